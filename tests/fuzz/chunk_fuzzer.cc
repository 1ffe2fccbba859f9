// Decodes and slices a chunk whose blocks have valid checksums, and reads a state file.
#include "chunk/chunk_codec.h"
#include "chunk/state_file.h"
#include "fuzz/fuzz_target.h"
#include "support/simulation.h"

namespace quorumfs {
namespace {

using namespace chunk;

struct Block {
  uint64_t saved_size = 0;
  std::string stored_bytes;
};

struct EncodedChunk {
  std::string tag = "\xc1";
  uint64_t logical_size = 0;
  std::vector<Block> blocks;
  uint32_t range_offset = 0;
  uint32_t range_size = 1;
};

// A string is the contents of a state file.
using Input = std::variant<EncodedChunk, std::string>;

Buffer build_chunk(const EncodedChunk& input) {
  Encoder encoder;
  encoder.write_bytes(input.tag);
  encoder.write_varint(input.logical_size);
  for (const Block& block : input.blocks) {
    encoder.write_varint(block.saved_size);
    encoder.write_bytes(pack_integers(compute_checksum(block.stored_bytes)));
  }
  for (const Block& block : input.blocks) encoder.write_bytes(block.stored_bytes);
  return encoder.take_buffer();
}

void decode_input(const EncodedChunk& input) {
  const Buffer encoded = build_chunk(input);
  const Result<Buffer> decoded = decode_chunk(encoded);
  QFS_ASSERT(validate_chunk(encoded.view()).has_value() == decoded.has_value());
  const Result<ChunkReference> reference = describe_chunk(encoded.view());
  if (!reference) return;
  const ChunkRange range{*reference, input.range_offset, input.range_size};
  const Result<ChunkSlice> slice = slice_chunk(encoded, range);
  if (!slice) return;
  const Result<Buffer> bytes = decode_slice(*slice, range);
  QFS_ASSERT(!decoded || bytes.value() == decoded->slice(range.offset, range.size));
}

void decode_input(const std::string& contents) {
  Simulation simulation;
  SimulatedDisk& disk = simulation.add_machine().get_disk();
  SimulatedDisk::Image image;
  image["state"].write(0, contents);
  disk.restore_image(image);
  std::ignore = simulation.run_task(read_state_file(disk, "state"));
}

void run_input(const Input& input) {
  std::visit([](const auto& alternative) { decode_input(alternative); }, input);
}

}  // namespace

FuzzTarget create_fuzz_target() {
  constexpr size_t kHeaderSize = 15;
  const Buffer repetitive = encode_chunk(std::string(kBlockSize, 'a'));
  const std::string compressed(repetitive.view().substr(kHeaderSize));
  const EncodedChunk seed{.logical_size = kBlockSize + 5,
                          .blocks = {{kBlockSize - compressed.size(), compressed}, {0, "plain"}}};
  QFS_ASSERT(decode_chunk(build_chunk(seed)));
  return make_fuzz_target(
      run_input, {seed, "\4\10QFSCHUNK\1" + encode_to_string(compute_checksum("a")) + "\1a"});
}

}  // namespace quorumfs
