#include "cli/copy/content_comparison.h"

#include "chunk/chunk_codec.h"
#include "chunk/chunk_source.h"
#include "client/path_access.h"

namespace quorumfs::cli {
namespace {

class ContentComparison {
 public:
  ContentComparison(client::Client& client, const TreeFile& stored, FileTree& other_tree,
                    const TreeFile& other, uint64_t max_transfer_size)
      : client_(client),
        stored_(stored),
        other_tree_(other_tree),
        other_(other),
        remaining_transfer_size_(max_transfer_size) {}

  Task<Result<bool>> compare_all() {
    const uint64_t size = other_.attributes.size;
    for (uint64_t offset = 0; offset < size;) {
      const FileContents contents = QFS_CO_TRY(co_await client_.query(
          caller_, query::ReadFile{{stored_.attributes.inode}, offset, size - offset},
          stored_.view_txid));
      if (contents.attributes.size != size || contents.end_offset <= offset) co_return false;
      for (const FileExtent& extent : contents.extents) {
        if (!QFS_CO_TRY(co_await is_zero({offset, extent.file_offset})) ||
            !QFS_CO_TRY(co_await matches_extent(extent))) {
          co_return false;
        }
        offset = extent.file_offset + extent.get_size();
      }
      if (!QFS_CO_TRY(co_await is_zero({offset, contents.end_offset}))) co_return false;
      offset = contents.end_offset;
    }
    co_return true;
  }

 private:
  Task<Result<bool>> is_zero(ByteRange range) {
    while (range.begin < range.end) {
      const Result<ByteRange> run = co_await other_tree_.find_data(other_, range.begin);
      if (run.has_error(ErrorCode::no_such_offset) || QFS_CO_TRY(run).begin >= range.end) break;
      range.begin = std::min({run->begin + kMaxChunkSize, run->end, range.end});
      const Buffer data =
          QFS_CO_TRY(co_await other_tree_.read_range(other_, {run->begin, range.begin}));
      if (data.view().find_first_not_of('\0') != std::string_view::npos) co_return false;
    }
    co_return true;
  }

  Task<Result<bool>> matches_extent(const FileExtent& extent) {
    const ByteRange range{extent.file_offset, extent.file_offset + extent.get_size()};
    const Buffer data = QFS_CO_TRY(co_await other_tree_.read_range(other_, range));
    if (!extent.inline_data.empty()) co_return data.view() == extent.inline_data.view();
    if (const ChunkReference& chunk = extent.range.chunk; data.size() == chunk.logical_size) {
      co_return co_await chunk::process_bytes(client_.get_runtime(), data.size(), [data, chunk] {
        // Masters store a run of small appends uncompressed.
        return has_reference(chunk::encode_chunk(data.view()), chunk) ||
               has_reference(chunk::encode_uncompressed_chunk(data.view()), chunk);
      });
    }
    if (data.size() > remaining_transfer_size_) co_return ErrorCode::file_too_large;
    // A round trip costs more than the bytes of a small extent.
    remaining_transfer_size_ -=
        std::min(remaining_transfer_size_, std::max(data.size(), chunk::kBlockSize));
    const BufferChain pieces = QFS_CO_TRY(co_await client_.read_file(
        caller_, {stored_.attributes.inode}, range.begin, data.size(), stored_.view_txid));
    co_return flatten_chain(pieces).view() == data.view();
  }

  static bool has_reference(const Buffer& encoded, ChunkReference chunk) {
    chunk.id = {};
    const Result<ChunkReference> reference = chunk::describe_chunk(encoded.view());
    return reference && *reference == chunk;
  }

  client::Client& client_;
  const TreeFile& stored_;
  FileTree& other_tree_;
  const TreeFile& other_;
  uint64_t remaining_transfer_size_;
  const Caller caller_ = client::get_process_caller();
};

}  // namespace

Task<Result<bool>> have_equal_contents(client::Client& client, const TreeFile& stored,
                                       FileTree& other_tree, const TreeFile& other,
                                       uint64_t max_transfer_size) {
  ContentComparison comparison(client, stored, other_tree, other, max_transfer_size);
  co_return co_await comparison.compare_all();
}

}  // namespace quorumfs::cli
