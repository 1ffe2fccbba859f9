#include "client/data/attached_data.h"

#include <sys/stat.h>

#include "chunk/chunk_codec.h"

namespace quorumfs::client {

Status check_extents(const std::vector<FileExtent>& extents, uint64_t offset, uint64_t end_offset) {
  bool is_valid = end_offset > offset && end_offset <= kMaxFileSize;
  for (const FileExtent& extent : extents) {
    if (extent.inline_data.empty()) QFS_TRY(chunk::check_range(extent.range));
    is_valid &= extent.file_offset >= offset && extent.file_offset < end_offset;
    offset = extent.file_offset + extent.get_size();
  }
  if (is_valid) return {};
  return make_error(ErrorCode::corruption, "malformed extent list: end_offset={}", end_offset);
}

std::optional<BufferChain> take_whole_contents(FetchedInode& file) {
  if (!S_ISREG(file.attributes.mode)) return std::nullopt;
  BufferChain chain;
  uint64_t offset = 0;
  for (FileExtent& extent : file.extents) {
    if (extent.file_offset != offset) return std::nullopt;
    offset += extent.get_size();
    if (!extent.inline_data.empty()) {
      chain.push_back(std::move(extent.inline_data));
      continue;
    }
    if (!extent.slice) return std::nullopt;
    Result<Buffer> bytes = chunk::decode_slice(*extent.slice, extent.range);
    if (!bytes) return std::nullopt;
    chain.push_back(std::move(*bytes));
  }
  if (offset != file.attributes.size) return std::nullopt;
  return chain;
}

}  // namespace quorumfs::client
