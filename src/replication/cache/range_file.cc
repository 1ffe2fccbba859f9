#include "replication/cache/range_file.h"

#include "base/checksum.h"
#include "base/codec.h"

namespace quorumfs::replication {
namespace {

constexpr const char* kPath = "ranges";
constexpr const char* kTemporaryPath = "ranges.new";
constexpr uint64_t kMagic = 0x45474e4152534651;  // "QFSRANGE"
constexpr uint32_t kVersion = 1;
constexpr size_t kTargetBlockSize = 256 * kKiB;
constexpr size_t kMaxBlockSize = 16 * kMiB;
// Without a pause, a save takes half of the event loop from the feed.
constexpr Duration kBlockInterval = 30ms;

struct BlockHeader {
  uint64_t magic = kMagic;
  uint32_t version = kVersion;
  uint32_t size = 0;
  Checksum checksum = 0;
};
static_assert(sizeof(BlockHeader) == 24);

// Returns the ranges of one block, starting with the first that begins at or after `key`.
std::vector<RecordRange> collect_ranges(const RangeCache& cache, std::string key) {
  std::vector<RecordRange> ranges;
  for (uint64_t size = 0; size < kTargetBlockSize;) {
    const std::optional<std::string_view> begin = cache.find_next_range(key);
    if (!begin) break;
    size += estimate_memory_size(ranges.emplace_back(cache.copy_range(*begin)));
    key = ranges.back().keys.end;
    if (key.empty()) break;
  }
  return ranges;
}

BufferChain encode_block(const std::vector<RecordRange>& ranges) {
  const Buffer body = encode_to_buffer(ranges);
  const BlockHeader header{.size = static_cast<uint32_t>(body.size()),
                           .checksum = compute_checksum(body.view())};
  return {Buffer::copy_from({reinterpret_cast<const char*>(&header), sizeof header}), body};
}

Task<Result<Buffer>> read_block(File& file, uint64_t offset) {
  const Buffer prefix = QFS_CO_TRY(co_await file.read(offset, sizeof(BlockHeader)));
  BlockHeader header{.magic = 0};
  prefix.view().copy(reinterpret_cast<char*>(&header), sizeof header);
  if (header.magic != kMagic || header.version != kVersion || header.size > kMaxBlockSize) {
    co_return make_error(ErrorCode::corruption,
                         "invalid block header: offset={} magic={:#x} version={} size={}", offset,
                         header.magic, header.version, header.size);
  }
  Buffer body = QFS_CO_TRY(co_await file.read(offset + sizeof header, header.size));
  if (compute_checksum(body.view()) != header.checksum) {
    co_return make_error(ErrorCode::corruption, "block checksum mismatch: offset={}", offset);
  }
  co_return body;
}

}  // namespace

Task<Status> save_ranges(Runtime& runtime, Disk& disk, const RangeCache& cache) {
  const std::shared_ptr<File> file =
      QFS_CO_TRY(co_await disk.open_file(kTemporaryPath, {.create = true}));
  QFS_CO_TRY(co_await file->truncate(0));
  uint64_t offset = 0;
  std::string key;
  do {
    const std::vector<RecordRange> ranges = collect_ranges(cache, key);
    if (ranges.empty()) break;
    key = ranges.back().keys.end;
    const BufferChain block = encode_block(ranges);
    QFS_CO_TRY(co_await file->write(offset, block));
    offset += get_total_size(block);
    co_await runtime.sleep_for(kBlockInterval);
  } while (!key.empty());
  QFS_CO_TRY(co_await file->sync());
  co_return co_await disk.rename_file(kTemporaryPath, kPath);
}

Task<Status> load_saved_ranges(Disk& disk, RangeCache& cache) {
  auto opened_file = co_await disk.open_file(kPath, {});
  if (opened_file.has_error(ErrorCode::not_found)) co_return {};
  const std::shared_ptr<File> file = QFS_CO_TRY(std::move(opened_file));
  const uint64_t file_size = QFS_CO_TRY(co_await file->get_size());
  for (uint64_t offset = 0; offset < file_size;) {
    const Buffer body = QFS_CO_TRY(co_await read_block(*file, offset));
    std::vector<RecordRange> ranges = QFS_CO_TRY(decode<std::vector<RecordRange>>(body));
    for (RecordRange& range : ranges) {
      QFS_CO_TRY(validate_range(range));
      cache.append_stale_range(std::move(range));
    }
    offset += sizeof(BlockHeader) + body.size();
  }
  co_return {};
}

}  // namespace quorumfs::replication
