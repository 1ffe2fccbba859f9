#include "cli/bench/file_content.h"

#include <algorithm>
#include <array>

#include "base/random.h"

namespace quorumfs::cli::bench {
namespace {

// Each block is one random pattern combined with a key of its own. That is several times faster
// than drawing every word, and still leaves a compressor no repeated bytes to find.
using Block = std::array<uint64_t, 512>;

const Block& get_pattern() {
  static const Block pattern = [] {
    Block block;
    std::ranges::generate(block, Random(0));
    return block;
  }();
  return pattern;
}

// Returns up to `size` bytes from `offset`, as far as the end of their block.
std::string_view generate_in_block(Block& block, uint64_t seed, uint64_t offset, uint64_t size) {
  const Block& pattern = get_pattern();
  const uint64_t key = derive_seed(seed, offset / sizeof block);
  const size_t begin = offset % sizeof block;
  const size_t end = std::min(begin + size, sizeof block);
  const size_t word_count = align_up(end, sizeof key) / sizeof key;
  for (size_t index = 0; index < word_count; ++index) block[index] = pattern[index] ^ key;
  return {reinterpret_cast<const char*>(block.data()) + begin, end - begin};
}

uint64_t clip_size(FileContent content, uint64_t offset, uint64_t size) {
  return std::min(size, content.size - std::min(offset, content.size));
}

}  // namespace

uint64_t derive_seed(uint64_t seed, uint64_t index) { return Random(Random(seed)() ^ index)(); }

Buffer generate_bytes(FileContent content, uint64_t offset, uint64_t size) {
  size = clip_size(content, offset, size);
  if (size == 0) return {};
  Buffer buffer = Buffer::allocate(size);
  Block block;
  for (uint64_t position = 0; position < size;) {
    const auto bytes = generate_in_block(block, content.seed, offset + position, size - position);
    position += bytes.copy(buffer.mutable_data() + position, bytes.size());
  }
  return buffer;
}

Status verify_bytes(const BufferChain& actual, FileContent content, uint64_t offset,
                    uint64_t size) {
  size = clip_size(content, offset, size);
  if (get_total_size(actual) != size) {
    return make_error(ErrorCode::corruption,
                      "wrong read size: offset={} expected_size={} actual_size={}", offset, size,
                      get_total_size(actual));
  }
  Block block;
  for (const Buffer& piece : actual) {
    for (std::string_view rest = piece.view(); !rest.empty();) {
      const auto expected = generate_in_block(block, content.seed, offset, rest.size());
      if (!rest.starts_with(expected)) {
        return make_error(ErrorCode::corruption, "wrong bytes: offset={} size={}", offset,
                          expected.size());
      }
      rest.remove_prefix(expected.size());
      offset += expected.size();
    }
  }
  return {};
}

}  // namespace quorumfs::cli::bench
