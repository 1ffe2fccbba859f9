#include "btree/checkpoint_store.h"

#include <algorithm>

#include "base/codec.h"
#include "base/log.h"
#include "btree/page_cache.h"
#include "io/read_retry.h"
#include "io/write_retry.h"

namespace quorumfs::btree {
namespace {

constexpr uint64_t kMagic = 0x0a45455254534651;  // "QFSTREE\n"
// Covers every file of the data directory. Opening an older directory raises its version before
// anything else is written, so that the build that wrote it refuses it from then on.
constexpr uint32_t kFormatVersion = 5;
constexpr uint32_t kMinFormatVersion = 2;
constexpr OpenOptions kOpenOptions{.create = true, .direct = true, .is_exclusive = true};
constexpr std::array<uint64_t, 2> kSuperblockOffsets = {0, kFirstPageOffset / 2};

bool is_valid_page_size(size_t page_size) {
  return std::has_single_bit(page_size) && page_size >= kMinPageSize && page_size <= kMaxPageSize;
}

// Returns `chain` in zero-padded blocks for direct I/O.
Buffer copy_to_blocks(const BufferChain& chain) {
  Buffer blocks = Buffer::allocate_aligned(align_up(get_total_size(chain), kDiskBlockSize));
  char* output = blocks.mutable_data();
  for (const Buffer& piece : chain) output = std::copy_n(piece.data(), piece.size(), output);
  std::fill(output, blocks.mutable_data() + blocks.size(), 0);
  return blocks;
}

}  // namespace

Checksum CheckpointStore::Superblock::compute_own_checksum() const {
  return compute_checksum({reinterpret_cast<const char*>(this), offsetof(Superblock, checksum)});
}

Task<Result<CheckpointStore>> CheckpointStore::open(Runtime& runtime, Disk& disk,
                                                    const TreeOptions& options) {
  if (!is_valid_page_size(options.page_size)) {
    co_return make_error(ErrorCode::invalid_argument,
                         "page_size={} is not a power of two in [{}, {}]", options.page_size,
                         kMinPageSize, kMaxPageSize);
  }
  CheckpointStore store(runtime);
  for (size_t index = 0; index < store.manifest_files_.size(); ++index) {
    const std::string path = fmt::format("{}/manifest.{}", options.directory, index);
    store.manifest_files_[index] = QFS_CO_TRY(co_await disk.open_file(path, kOpenOptions));
  }
  store.page_file_ =
      QFS_CO_TRY(co_await disk.open_file(options.directory + "/pages", kOpenOptions));
  QFS_CO_TRY(co_await store.read_superblock(options.page_size));
  // A crash may have left one copy older, or the newer one not durable.
  co_await store.write_superblocks();
  co_return store;
}

Task<Result<Manifest>> CheckpointStore::read_manifest() {
  if (superblock_.sequence == 0) co_return Manifest();
  const uint64_t size = superblock_.manifest_size;
  if (size <= QFS_CO_TRY(co_await get_manifest_file().get_size())) {
    const Result<Buffer> contents =
        co_await read_with_retries(get_manifest_file(), 0, align_up(size, kDiskBlockSize));
    if (!contents) {
      co_return make_error(ErrorCode::corruption, "tree manifest is unreadable: sequence={}: {}",
                           superblock_.sequence, contents.error());
    }
    manifest_blocks_ = copy_to_blocks({*contents});  // A truncated file lacks the padding.
  }
  const std::string_view bytes = manifest_blocks_.view().substr(0, size);
  if (compute_checksum(bytes) != superblock_.manifest_checksum) {
    co_return make_error(ErrorCode::corruption,
                         "tree manifest checksum mismatch: sequence={} manifest_size={}",
                         superblock_.sequence, size);
  }
  co_return decode<Manifest>(bytes);
}

Task<> CheckpointStore::write_manifest(const Manifest& manifest) {
  Encoder encoder;
  encoder.write(manifest);
  const BufferChain chain = encoder.take_chain();
  manifest_blocks_ = copy_to_blocks(chain);
  ++superblock_.sequence;
  superblock_.manifest_size = get_total_size(chain);
  superblock_.manifest_checksum =
      compute_checksum(manifest_blocks_.view().substr(0, superblock_.manifest_size));
  co_await write_block(get_manifest_file(), 0, manifest_blocks_);
  co_await write_superblocks();
}

Task<uint64_t> CheckpointStore::repair_metadata() {
  uint64_t repaired_count = 0;
  for (const uint64_t offset : kSuperblockOffsets) {
    if (co_await repair_block(*page_file_, offset, encode_superblock())) ++repaired_count;
  }
  if (superblock_.sequence == 0) co_return repaired_count;
  if (co_await repair_block(get_manifest_file(), 0, manifest_blocks_)) ++repaired_count;
  co_return repaired_count;
}

Task<Status> CheckpointStore::read_superblock(size_t default_page_size) {
  std::optional<Superblock> newest;
  Status read_status;
  for (const uint64_t offset : kSuperblockOffsets) {
    const Result<Buffer> block = co_await read_with_retries(*page_file_, offset, kDiskBlockSize);
    if (!block) {
      // If neither copy is readable, the fault is more likely in the device than in its sectors.
      QFS_CO_TRY(std::exchange(read_status, block.error()));
      QFS_LOG(warning, "rewriting an unreadable tree superblock: offset={}: {}", offset,
              block.error());
      continue;
    }
    Superblock copy;
    block->view().copy(reinterpret_cast<char*>(&copy), sizeof copy);
    if (copy.magic != kMagic || copy.checksum != copy.compute_own_checksum()) continue;
    if (!newest || copy.sequence > newest->sequence) newest = copy;
  }
  if (!newest) {
    // Both superblocks are durable before a page or a manifest is first written.
    const uint64_t file_size = QFS_CO_TRY(co_await page_file_->get_size());
    const uint64_t manifest_size = QFS_CO_TRY(co_await manifest_files_[1]->get_size());
    if (file_size > kFirstPageOffset || manifest_size > 0) {
      co_return make_error(ErrorCode::corruption, "both tree superblocks are damaged: file_size={}",
                           file_size);
    }
    newest = {kMagic, kFormatVersion, static_cast<uint32_t>(default_page_size)};
  }
  if (newest->version < kMinFormatVersion || newest->version > kFormatVersion ||
      !is_valid_page_size(newest->page_size)) {
    co_return make_error(ErrorCode::version_mismatch,
                         "unsupported tree format: version={} supported_version={} page_size={}",
                         newest->version, kFormatVersion, newest->page_size);
  }
  superblock_ = *newest;
  superblock_.version = kFormatVersion;
  co_return {};
}

Buffer CheckpointStore::encode_superblock() const {
  Superblock superblock = superblock_;
  superblock.checksum = superblock.compute_own_checksum();
  return copy_to_blocks(
      {Buffer::copy_from({reinterpret_cast<const char*>(&superblock), sizeof superblock})});
}

Task<> CheckpointStore::write_superblocks() {
  for (const uint64_t offset : kSuperblockOffsets) {
    co_await write_block(*page_file_, offset, encode_superblock());
  }
}

Task<> CheckpointStore::write_block(File& file, uint64_t offset, Buffer block) {
  co_await write_or_abort(*runtime_, [&] { return file.write_durably(offset, {block}); });
}

Task<bool> CheckpointStore::repair_block(File& file, uint64_t offset, Buffer expected) {
  const Result<Buffer> actual = co_await file.read(offset, expected.size());
  if (actual && *actual == expected) co_return false;
  QFS_LOG(warning, "rewriting a damaged tree superblock or manifest: offset={}", offset);
  co_await write_block(file, offset, expected);
  co_return true;
}

}  // namespace quorumfs::btree
