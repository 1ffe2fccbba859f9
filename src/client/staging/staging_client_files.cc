// The open files of a StagingClient. It reads their data from the cluster, after their last change.
#include <unistd.h>

#include "client/staging/staging_client.h"

namespace quorumfs::client {

SubtreeTable::Pointer StagingClient::find_creator(InodeId file) const {
  SubtreeTable::Pointer subtree = subtrees_.find_subtree(file);
  return subtree && subtree->store.find_inode(file)->is_created ? subtree : nullptr;
}

// The file is linked after the last commit, so the session's watermark is below any unlink of it.
std::unique_ptr<FileHandle> StagingClient::make_handle(Subtree& subtree, Caller caller,
                                                       const Attributes& file,
                                                       uint32_t access_mask) {
  std::unique_ptr<FileHandle> handle(
      new FileHandle(components_->open_set, std::move(caller), {subtree.txid, file}));
  handle->access_mask_ = access_mask;
  if (needs_external_cache(access_mask))
    handle->reader_ = subtrees_.add_reader(subtree, file.inode);
  return handle;
}

Task<Result<FileVersion>> StagingClient::expose_version(FileVersion version) {
  QFS_CO_TRY(co_await components_->confirm_session());
  const Result<QueryResponse> response = co_await components_->view.send_query(
      {.query = query::GetAttributes{{version.attributes.inode}}});
  version.txid = response ? response->txid : 0;
  version.attributes = QFS_CO_TRY(take_answer<Attributes>(Result<QueryResponse>(response)));
  FileHandle file(nullptr, {}, version);
  file.access_mask_ = R_OK | W_OK;  // A window covers no file that is open for writing.
  QFS_CO_TRY(co_await expose_file(file));
  co_return file.get_version();
}

Task<Result<std::unique_ptr<FileHandle>>> StagingClient::open_file(Caller caller, Location location,
                                                                   uint32_t access_mask,
                                                                   Txid view_txid) {
  const InodeId inode = location.base;
  const SubtreeTable::Pointer subtree = view_txid == 0 ? subtrees_.find_subtree(inode) : nullptr;
  if (view_txid == 0 && !location.path.empty()) {
    location = {QFS_CO_TRY(co_await query(caller, query::GetAttributes{location})).inode};
    co_return co_await open_file(std::move(caller), std::move(location), access_mask);
  }
  if (subtree && subtree->store.find_inode(inode)->is_created) {
    const Attributes file = QFS_CO_TRY(co_await get_attributes(caller, inode, access_mask));
    if (file.link_count > 0 && subtrees_.is_valid(*subtree)) {
      co_return make_handle(*subtree, std::move(caller), file, access_mask);
    }
    QFS_CO_TRY(co_await subtrees_.end_subtree(*subtree));
  } else if (subtree) {
    QFS_CO_TRY(co_await wait_for_change(subtree->store.find_inode(inode)->change_number));
  }
  co_return co_await Client::open_file(std::move(caller), std::move(location), access_mask,
                                       view_txid);
}

Task<Result<std::unique_ptr<FileHandle>>> StagingClient::create_file(Caller caller,
                                                                     operation::Create create) {
  const uint32_t access_mask = create.access_mask;
  const std::optional<MutationResult> staged =
      QFS_CO_TRY(co_await try_staging({caller, create, {}, {}}));
  if (!staged) {
    auto file = co_await Client::create_file(std::move(caller), std::move(create));
    if (file) stream_.record_time((*file)->get_attributes_at_open().change_time);
    co_return file;
  }
  std::unique_ptr<FileHandle> file =
      make_handle(*find_creator(staged->attributes->inode), std::move(caller), *staged->attributes,
                  access_mask);
  file->was_created_ = staged->was_created;
  if (staged->was_created && access_mask == 0) file->access_mask_ = R_OK | W_OK;
  co_return file;
}

// Returns nullopt once an ordinary read is right.
Task<Result<std::optional<FileData>>> StagingClient::read_staged_file(FileHandle& file,
                                                                      uint64_t offset,
                                                                      uint64_t size,
                                                                      bool waits_for_view) {
  const InodeId inode = file.get_inode();
  const SubtreeTable::Pointer subtree = file.view_txid_ == 0 ? find_creator(inode) : nullptr;
  if (!subtree) co_return std::nullopt;
  QFS_CO_TRY(co_await subtrees_.wait_until_valid(*subtree));
  if (!subtrees_.is_valid(*subtree)) co_return std::nullopt;
  const FileVersion version{subtree->txid, subtree->store.read_attributes(inode)};
  if (offset < version.attributes.size) {
    QFS_CO_TRY(co_await wait_for_change(subtree->store.find_inode(inode)->change_number));
  }
  if (!stream_.get_status())
    co_return co_await read_staged_file(file, offset, size, waits_for_view);
  FileData data{.version = version};
  if (offset < version.attributes.size) {
    const ReadOptions options{.pattern = &file.read_pattern_,
                              .known_version = version,
                              .is_leased = true,
                              .waits_for_view = waits_for_view};
    data = QFS_CO_TRY(co_await read_through_handle(file, offset, size, options));
  }
  // The caller may have a later version by now, which the cluster's txid must not outrank.
  if (subtree->state >= Subtree::State::closed) co_return std::nullopt;
  data.version.txid = subtree->txid;
  if (data.version.attributes.change_time == version.attributes.change_time) data.version = version;
  co_return std::optional(std::move(data));
}

Task<Result<FileData>> StagingClient::read_file_data(FileHandle& file, uint64_t offset,
                                                     uint64_t size) {
  auto data = QFS_CO_TRY(co_await read_staged_file(file, offset, size, /*waits_for_view=*/true));
  if (data) co_return std::move(*data);
  co_return co_await Client::read_file_data(file, offset, size);
}

Task<Result<FileData>> StagingClient::read_version(FileHandle& file, FileVersion version,
                                                   uint64_t offset, uint64_t size) {
  auto data = QFS_CO_TRY(co_await read_staged_file(file, offset, size, /*waits_for_view=*/false));
  if (data) co_return std::move(*data);
  co_return co_await Client::read_version(file, version, offset, size);
}

Task<Result<BufferChain>> StagingClient::read_file(Caller caller, Location location,
                                                   uint64_t offset, uint64_t size, Txid view_txid) {
  if (view_txid == 0) QFS_CO_TRY(co_await wait_for_commits());
  co_return co_await Client::read_file(std::move(caller), std::move(location), offset, size,
                                       view_txid);
}

Task<Result<BufferChain>> StagingClient::read_open_file(Caller caller, InodeId file,
                                                        uint64_t offset, uint64_t size,
                                                        Txid view_txid) {
  if (is_staged(file)) QFS_CO_TRY(co_await wait_for_commits());
  co_return co_await Client::read_open_file(std::move(caller), file, offset, size, view_txid);
}

Task<Result<FileLock>> StagingClient::test_lock(FileHandle& file, FileLock lock) {
  if (is_staged(file.get_inode())) QFS_CO_TRY(co_await wait_for_commits());
  co_return co_await Client::test_lock(file, lock);
}

bool StagingClient::needs_mapping_lease(InodeId file) const {
  return is_staged_file(file) || Client::needs_mapping_lease(file);
}

// The write-back of mapped pages compares txids, which only the masters assign.
Task<> StagingClient::acquire_mapping_lease(InodeId file) {
  if (const SubtreeTable::Pointer subtree = find_creator(file)) {
    if (!co_await subtrees_.end_subtree(*subtree)) co_return;
  }
  if (Client::needs_mapping_lease(file)) co_await Client::acquire_mapping_lease(file);
}

}  // namespace quorumfs::client
