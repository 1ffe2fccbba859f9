#include "cli/copy/extent_comparison.h"

#include <span>

namespace quorumfs::cli {
namespace {

// Walks through the extents of a file in ascending order.
class ExtentCursor {
 public:
  explicit ExtentCursor(std::span<const FileExtent> extents) : extents_(extents) {}

  // Returns the first offset after `offset` at which an extent begins or ends.
  uint64_t seek_boundary(uint64_t offset) {
    while (!extents_.empty() && get_end(extents_.front()) <= offset) extents_ = extents_.subspan(1);
    if (extents_.empty()) return UINT64_MAX;
    const FileExtent& extent = extents_.front();
    return extent.file_offset > offset ? extent.file_offset : get_end(extent);
  }

  // `range` lies between the last seek and its boundary. Returns nullopt for a hole.
  std::optional<FileExtent> clip_extent(ByteRange range) const {
    if (extents_.empty() || extents_.front().file_offset > range.begin) return std::nullopt;
    const FileExtent& extent = extents_.front();
    const auto offset = static_cast<uint32_t>(range.begin - extent.file_offset);
    const auto size = static_cast<uint32_t>(range.end - range.begin);
    if (!extent.inline_data.empty()) {
      return FileExtent{range.begin, extent.inline_data.slice(offset, size)};
    }
    return FileExtent{
        range.begin, {}, extent.range.with_bounds(extent.range.offset + offset, size)};
  }

 private:
  static uint64_t get_end(const FileExtent& extent) {
    return extent.file_offset + extent.get_size();
  }

  std::span<const FileExtent> extents_;
};

// The checksums of one chunk differ if only one of the ranges is sealed. The sizes are equal.
bool have_same_source(const FileExtent& first, const FileExtent& second) {
  return first.range.chunk.id == second.range.chunk.id &&
         first.range.offset == second.range.offset && first.inline_data == second.inline_data;
}

Task<Result<FileContents>> read_extents(client::Client& client, const Caller& caller,
                                        StoredFile file, ByteRange range) {
  const query::ReadFile read{{file.inode}, range.begin, range.end - range.begin};
  return client.query(caller, read, file.view_txid);
}

}  // namespace

Task<Result<ExtentDifference>> compare_extents(client::Client& client, const Caller& caller,
                                               StoredFile target, StoredFile base,
                                               ByteRange range) {
  const FileContents contents = QFS_CO_TRY(co_await read_extents(client, caller, target, range));
  range.end = std::max(range.begin, contents.end_offset);
  FileContents base_contents;
  if (base.inode != InodeId{} && range.begin < range.end) {
    base_contents = QFS_CO_TRY(co_await read_extents(client, caller, base, range));
    if (base_contents.end_offset < base_contents.attributes.size) {
      range.end = base_contents.end_offset;
    }
  }
  ExtentDifference difference{.end_offset = range.end};
  ExtentCursor cursor(contents.extents);
  ExtentCursor base_cursor(base_contents.extents);
  for (uint64_t offset = range.begin; offset < range.end;) {
    const ByteRange piece{offset, std::min({cursor.seek_boundary(offset),
                                            base_cursor.seek_boundary(offset), range.end})};
    offset = piece.end;
    std::optional<FileExtent> extent = cursor.clip_extent(piece);
    const std::optional<FileExtent> base_extent = base_cursor.clip_extent(piece);
    if (!extent) {
      if (base_extent) append_range(difference.holes, piece);
    } else if (!base_extent || !have_same_source(*base_extent, *extent)) {
      difference.extents.push_back(std::move(*extent));
    }
  }
  co_return difference;
}

Task<Result<bool>> ExtentComparer::have_equal_extents(StoredFile first, StoredFile second,
                                                      uint64_t size) {
  if (size == 0) co_return true;
  const Future<std::optional<Digest>> second_digest = request_digest(second);
  const std::optional<Digest> digest = co_await request_digest(first);
  if (digest && digest == co_await second_digest) co_return true;
  // Extents that are divided differently have different digests.
  for (uint64_t offset = 0; offset < size;) {
    const ExtentDifference difference =
        QFS_CO_TRY(co_await compare_extents(client_, caller_, first, second, {offset, size}));
    if (!difference.extents.empty() || !difference.holes.empty()) co_return false;
    if (difference.end_offset <= offset) co_return false;  // It was truncated meanwhile.
    offset = difference.end_offset;
  }
  co_return true;
}

Future<std::optional<Digest>> ExtentComparer::request_digest(StoredFile file) {
  std::deque<DigestRequest>& requests = requests_[file.view_txid];
  if (requests.empty()) tasks_.spawn(send_requests(file.view_txid));
  return requests.emplace_back(DigestRequest{file}).digest;
}

// The requests that arrive during one query make up the next. After a failure there is no digest,
// and the comparison of the extents reports any error that persists.
Task<> ExtentComparer::send_requests(Txid view_txid) {
  std::deque<DigestRequest>& requests = requests_.at(view_txid);
  while (!requests.empty()) {
    co_await client_.get_runtime().wait_for_batch_end();
    query::DigestExtents batch;
    batch.files.resize(std::min(requests.size(), kMaxDigestedFileCount));
    for (size_t index = 0; index < batch.files.size(); ++index) {
      batch.files[index] = requests[index].file.inode;
    }
    auto digests = (co_await client_.query(caller_, batch, view_txid))
                       .value_or(query::DigestExtents::Answer());
    digests.resize(batch.files.size());
    for (const std::optional<Digest>& digest : digests) {
      requests.front().digest.set_value(digest);
      requests.pop_front();
    }
  }
}

}  // namespace quorumfs::cli
