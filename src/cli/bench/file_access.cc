#include "cli/bench/file_access.h"

namespace quorumfs::cli::bench {
namespace {

constexpr uint64_t kTransferSize = 4 * kMiB;

}  // namespace

Task<Status> OpenFile::write_content(FileContent content) {
  for (uint64_t offset = 0; offset < content.size; offset += kTransferSize) {
    QFS_CO_TRY(co_await write_at(offset, generate_bytes(content, offset, kTransferSize)));
  }
  co_return {};
}

Task<Status> FileAccess::write_file(const Location& file, OpenMode mode, FileContent content) {
  const auto handle = QFS_CO_TRY(co_await open_file(file, mode));
  co_return co_await handle->write_content(content);
}

Task<Status> FileAccess::verify_file(const Location& file, FileContent content) {
  const auto handle = QFS_CO_TRY(co_await open_file(file, OpenMode::read));
  for (uint64_t offset = 0; offset < content.size; offset += kTransferSize) {
    const uint64_t size = std::min(kTransferSize, content.size - offset);
    const BufferChain bytes = QFS_CO_TRY(co_await handle->read_at(offset, size));
    QFS_CO_TRY(verify_bytes(bytes, content, offset, size));
  }
  co_return {};
}

}  // namespace quorumfs::cli::bench
