#include "client/view/reader_table.h"

#include <algorithm>

#include "base/log.h"

namespace quorumfs::client {
namespace {

constexpr Duration kInvalidationRetryInterval = 50ms;

}  // namespace

ReaderTable::File::~File() {
  if (table_ == nullptr) return;
  table_->files_.erase(inode_);
  if (is_exposed_) --table_->exposed_count_;
  table_->on_close_(inode_);
}

void ReaderTable::File::mark_exposed() {
  QFS_ASSERT(attributes.inode == inode_, "inode={} attributes_inode={}", inode_, attributes.inode);
  if (!std::exchange(is_exposed_, true)) ++table_->exposed_count_;
}

ReaderTable::~ReaderTable() {
  for (const auto& [inode, file] : files_) file.lock()->table_ = nullptr;
}

std::shared_ptr<ReaderTable::File> ReaderTable::add_reader(InodeId inode) {
  std::shared_ptr<File> file = find_file(inode);
  if (!file) files_[inode] = file = std::make_shared<File>(*this, inode);
  return file;
}

std::shared_ptr<ReaderTable::File> ReaderTable::find_file(InodeId inode) const {
  const auto entry = files_.find(inode);
  return entry == files_.end() ? nullptr : entry->second.lock();
}

std::vector<InodeId> ReaderTable::list_exposed_files() const {
  std::vector<InodeId> inodes;
  for (const auto& [inode, file] : files_) {
    if (file.lock()->is_exposed()) inodes.push_back(inode);
  }
  std::ranges::sort(inodes);
  return inodes;
}

Task<> ReaderTable::invalidate_files(std::vector<FileVersion> files) {
  while (cache_ != nullptr && !files.empty()) {
    const Status status = co_await cache_->invalidate_files(files);
    if (status) break;
    QFS_LOG(debug, "cannot invalidate open files: file_count={}: {}", files.size(), status.error());
    co_await runtime_.sleep_for(kInvalidationRetryInterval);
  }
}

}  // namespace quorumfs::client
