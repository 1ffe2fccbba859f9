#include "consensus/log_format.h"

#include <algorithm>
#include <functional>

#include "base/codec.h"
#include "consensus/log_limits.h"

namespace quorumfs::consensus {
namespace {

constexpr uint64_t kMagic = 0x0a47'4f4c'2d53'4651;  // "QFS-LOG\n"
constexpr uint32_t kFormatVersion = 3;
constexpr uint32_t kMinFormatVersion = 1;  // Its hard state lacks the last two fields.

struct SuperblockHeader {
  uint64_t magic = kMagic;
  uint32_t version = kFormatVersion;
  uint32_t payload_size = 0;
  Checksum payload_checksum = 0;  // Seeded with the version.
};

static_assert(sizeof(SuperblockHeader) == 24 && sizeof(BatchHeader) == 56);

template <typename Header>
Buffer make_blocks(const Header& header, std::string_view payload) {
  Buffer blocks =
      Buffer::allocate_aligned(align_up(sizeof header + payload.size(), kDiskBlockSize));
  char* output = blocks.mutable_data();
  std::memcpy(output, &header, sizeof header);
  const size_t size = sizeof header + payload.copy(output + sizeof header, payload.size());
  std::memset(output + size, 0, blocks.size() - size);
  return blocks;
}

template <typename Header>
std::optional<Header> read_header(std::string_view bytes) {
  if (bytes.size() < sizeof(Header)) return std::nullopt;
  Header header;
  bytes.copy(reinterpret_cast<char*>(&header), sizeof header);
  return header;
}

Checksum compute_header_checksum(const BatchHeader& header, uint64_t salt) {
  return compute_checksum({reinterpret_cast<const char*>(&header), offsetof(BatchHeader, checksum)},
                          salt);
}

// The parity is inverted, so that a batch of one block does not leave a second copy of its header.
constexpr char kInitialParity = '\xff';

void xor_block(char* __restrict output, std::string_view input) {
  std::transform(output, output + kDiskBlockSize, input.begin(), output, std::bit_xor<>());
}

}  // namespace

Buffer encode_superblock(const Superblock& superblock) {
  const std::string payload = encode_to_string(superblock);
  const SuperblockHeader header{.payload_size = static_cast<uint32_t>(payload.size()),
                                .payload_checksum = compute_checksum(payload, kFormatVersion)};
  return make_blocks(header, payload);
}

Result<Superblock> decode_superblock(std::string_view block) {
  const auto header = read_header<SuperblockHeader>(block);
  if (!header || header->magic != kMagic) {
    return make_error(ErrorCode::corruption, "log superblock has no magic number");
  }
  const std::string_view payload = block.substr(sizeof *header, header->payload_size);
  if (compute_checksum(payload, header->version) != header->payload_checksum) {
    return make_error(ErrorCode::corruption, "log superblock checksum mismatch: expected={:#x}",
                      header->payload_checksum);
  }
  if (header->version < kMinFormatVersion || header->version > kFormatVersion) {
    return make_error(ErrorCode::version_mismatch, "unsupported log format: version={} expected={}",
                      header->version, kFormatVersion);
  }
  Superblock superblock = QFS_TRY(decode<Superblock>(payload));
  if (superblock.ring_size < kMinLogSize || superblock.ring_size % kDiskBlockSize != 0 ||
      superblock.start.offset % kDiskBlockSize != 0 ||
      superblock.end_offset % kDiskBlockSize != 0 ||
      superblock.hard_state.disk_state > DiskState::stale) {
    return make_error(ErrorCode::corruption,
                      "invalid log superblock: ring_size={} start_offset={} disk_state={}",
                      superblock.ring_size, superblock.start.offset,
                      to_underlying(superblock.hard_state.disk_state));
  }
  return superblock;
}

Buffer encode_batch(BatchHeader header, const EntryBatch& batch, uint64_t salt) {
  const Buffer payload = encode_to_buffer(batch);
  header.payload_size = payload.size();
  header.payload_checksum = compute_checksum(payload.view());
  header.checksum = compute_header_checksum(header, salt);
  return make_blocks(header, payload.view());
}

std::optional<BatchHeader> decode_batch_header(std::string_view bytes, uint64_t salt) {
  const auto header = read_header<BatchHeader>(bytes);
  if (!header || header->checksum != compute_header_checksum(*header, salt)) return std::nullopt;
  return header;
}

Result<EntryBatch> decode_batch(const BatchHeader& header, const Buffer& blocks) {
  const std::string_view payload = blocks.view().substr(sizeof header, header.payload_size);
  if (payload.size() != header.payload_size ||
      compute_checksum(payload) != header.payload_checksum) {
    return make_error(ErrorCode::corruption, "log batch checksum mismatch: offset={} size={}",
                      header.cursor.offset, header.payload_size);
  }
  return decode<EntryBatch>(blocks.slice(sizeof header, payload.size()));
}

Buffer append_parity_block(const Buffer& blocks) {
  Buffer output = Buffer::allocate_aligned(blocks.size() + kDiskBlockSize);
  char* parity = output.mutable_data() + blocks.view().copy(output.mutable_data(), blocks.size());
  std::fill_n(parity, kDiskBlockSize, kInitialParity);
  for (size_t offset = 0; offset < blocks.size(); offset += kDiskBlockSize) {
    xor_block(parity, blocks.view().substr(offset));
  }
  return output;
}

// The header may be damaged, so this tries each size. The checksums identify the damaged block.
std::optional<Buffer> reconstruct_batch(std::string_view bytes, uint64_t salt) {
  std::string difference(kDiskBlockSize, kInitialParity);
  xor_block(difference.data(), bytes);
  for (size_t size = kDiskBlockSize; size < bytes.size(); size += kDiskBlockSize) {
    const auto find_header = [&](std::string_view block) {
      const auto header = decode_batch_header(block, salt);
      return header && get_batch_size(header->payload_size) == size ? header : std::nullopt;
    };
    xor_block(difference.data(), bytes.substr(size));
    std::string first_block(bytes.substr(0, kDiskBlockSize));
    xor_block(first_block.data(), difference);
    if (!find_header(bytes) && !find_header(first_block)) continue;

    Buffer blocks = Buffer::allocate_aligned(size);
    char* output = blocks.mutable_data();
    bytes.copy(output, size);
    for (size_t offset = 0; offset < size; offset += kDiskBlockSize) {
      xor_block(output + offset, difference);
      const auto header = find_header(blocks.view());
      if (header && decode_batch(*header, blocks)) return blocks;
      xor_block(output + offset, difference);
    }
  }
  return std::nullopt;
}

}  // namespace quorumfs::consensus
