// The calls of Client that read and write files.
#include <unistd.h>

#include "client/client.h"
#include "client/client_components.h"

namespace quorumfs::client {
namespace {

constexpr size_t kMaxConcurrentPieceCount = 16;
// A smaller chunk adds little to the time of its commit.
constexpr size_t kMinStagedSize = 66 * kKiB;

Buffer get_piece(const Buffer& data, uint64_t offset) {
  return data.slice(offset, std::min(kMaxChunkSize, data.size() - offset));
}

// The masters omit the permission check of such an operation.
bool relies_on_open(const Operation& operation) {
  return std::visit(
      [](const auto& alternative) {
        if constexpr (requires { alternative.is_open; }) return alternative.is_open;
        return false;
      },
      operation);
}

// Requires any bit of `required_mask`. An ExternalCache shares handles among the descriptors of a
// file, and checks the access mode of each itself.
Status check_access_mode(ClientComponents& components, uint32_t access_mask,
                         uint32_t required_mask) {
  if ((access_mask & required_mask) != 0 || components.readers.get_cache() != nullptr) return {};
  return make_error(ErrorCode::bad_descriptor,
                    "the file is not open for that access: access_mask={}", access_mask);
}

}  // namespace

Task<Result<BufferChain>> Client::read_file(FileHandle& file, uint64_t offset, uint64_t size) {
  co_return QFS_CO_TRY(co_await read_file_data(file, offset, size)).bytes;
}

Task<Result<FileData>> Client::read_file_data(FileHandle& file, uint64_t offset, uint64_t size) {
  View& view = components_->view;
  ReadOptions options{.view_txid = file.view_txid_, .pattern = &file.read_pattern_};
  if (file.view_txid_ == 0) {
    CachedTree& tree = components_->tree;
    if (offset == 0) co_await tree.prepare_read(file.get_attributes_at_open(), /*may_wait=*/true);
    const Txid minimum_txid = view.get_minimum_txid(file.get_inode());
    if (!view.has_reached(minimum_txid)) QFS_CO_TRY(co_await view.wait_for_txid(minimum_txid));
    std::optional<Attributes> current = tree.find_leased_file(file.caller_, file.get_inode(), F_OK);
    if (LeaseManager* leases = current ? nullptr : components_->get_leases(0)) {
      options.known_version =
          leases->find_renamed_file(file.caller_, CallerDetail::complete, file.get_inode(), F_OK);
      if (!options.known_version)
        leases->record_read_miss(file.caller_, file.get_attributes_at_open());
    }
    options.is_leased = current || options.known_version;
    if (!options.is_leased)
      current = QFS_CO_TRY(co_await tree.wait_for_attributes(file.caller_, file.get_inode(), F_OK));
    if (current) options.known_version = {view.get_txid(), *current};
    if (!options.known_version) {
      options.known_version =
          tree.find_renamed_file(file.caller_, CallerDetail::complete, file.get_inode(), F_OK);
    }
    options.is_leased |= options.known_version && view.is_strict_with_windows();
  } else if (CachedSnapshot* snapshot = components_->find_snapshot(file.view_txid_)) {
    CachedTree& tree = snapshot->tree;
    if (offset == 0) co_await tree.prepare_read(file.get_attributes_at_open(), /*may_wait=*/true);
    if (const auto cached = tree.find_attributes(file.caller_, file.get_inode(), F_OK)) {
      options.known_version = {file.view_txid_, *cached};
    }
  }
  co_return co_await read_through_handle(file, offset, size, options);
}

bool Client::has_cached_data(const Attributes& file) {
  return components_->reader.has_most_data(file);
}

Task<Result<FileData>> Client::read_version(FileHandle& file, FileVersion version, uint64_t offset,
                                            uint64_t size) {
  ReadOptions options{
      .view_txid = file.view_txid_, .pattern = &file.read_pattern_, .waits_for_view = false};
  const bool selects_version = version.txid != 0 && file.view_txid_ == 0;
  // A strict client must not answer without a quorum.
  View& view = components_->view;
  const Attributes* stable = view.is_strict_with_windows() ? view.get_stable_view()->find_version(
                                                                 file.get_inode(), ClaimScope::none)
                                                           : nullptr;
  if (selects_version && (is_lagging() || (stable != nullptr && *stable == version.attributes))) {
    options.known_version = version;
  }
  if (selects_version && offset == 0) {
    co_await components_->tree.prepare_read(version.attributes, components_->view.is_current());
  }
  FileData newest = QFS_CO_TRY(co_await read_through_handle(file, offset, size, options));
  if (selects_version && newest.version.attributes != version.attributes) {
    // A file that stays open is usually much older than the pins, but has changed only just now.
    const std::shared_ptr<Session> session = components_->get_session();
    const Txid recent_txid =
        is_lagging() ? components_->view.get_txid() : session->get_recent_txid();
    options = {.view_txid = std::max(version.txid, recent_txid), .waits_for_view = false};
    auto past = co_await read_through_handle(file, offset, size, options);
    if (past && past->version.attributes == version.attributes &&
        (is_lagging() || (session->get_file_leases().is_cache_valid() &&
                          get_runtime().get_time() < components_->coverage.get_deadline()))) {
      co_return past;
    }
  }
  if (newest.version.attributes != version.attributes) {
    components_->view.require_txid(newest.version.txid);
  }
  co_return newest;
}

Task<Result<FileData>> Client::read_through_handle(FileHandle& file, uint64_t offset, uint64_t size,
                                                   const ReadOptions& options) {
  QFS_CO_TRY(check_access_mode(*components_, file.access_mask_, R_OK | X_OK));
  CachedSnapshot* snapshot = components_->find_snapshot(options.view_txid);
  FileReader& reader = snapshot != nullptr ? snapshot->reader : components_->reader;
  auto data = co_await reader.read_file(
      file.caller_,
      {.location = file.get_location(), .offset = offset, .size = size, .is_open = true}, options);
  if (!file.reference_) co_return data;
  // The check comes last: it proves that the session's locks were still held during the read.
  QFS_CO_TRY(co_await check_file_locks(file, /*may_wait=*/!data.has_error(ErrorCode::timeout)));
  if (data && file.reader_ && components_->readers.find_file(file.get_inode())->is_lease_lost) {
    co_return make_error(ErrorCode::session_expired,
                         "the lease of the open file could not be restored: inode={}",
                         file.get_inode());
  }
  co_return data;
}

Task<Status> Client::check_file_locks(FileHandle& file, bool may_wait) {
  if (!file.reference_) co_return {};
  const std::shared_ptr<Session> session = components_->session;
  if (may_wait && !session->is_confirmed() &&
      components_->locks.has_locks(*session, file.get_inode())) {
    Status status = co_await session->wait_until_confirmed();
    // A read is never refused with EROFS.
    if (status.has_error(ErrorCode::no_quorum)) status.error().code = ErrorCode::timeout;
    if (!session->has_ended()) QFS_CO_TRY(status);
  }
  co_return LockManager::check_fence(*file.reference_);
}

Task<Result<BufferChain>> Client::read_file(Caller caller, Location location, uint64_t offset,
                                            uint64_t size, Txid view_txid) {
  const query::ReadFile read{.location = std::move(location), .offset = offset, .size = size};
  co_return QFS_CO_TRY(
      co_await components_->reader.read_file(std::move(caller), read, {.view_txid = view_txid}))
      .bytes;
}

Status Client::check_mutation_access(const FileHandle& file, const Operation& operation) const {
  if (!file.reference_) return ErrorCode::read_only;
  if (!relies_on_open(operation)) return {};
  return check_access_mode(*components_, file.access_mask_, W_OK);
}

Task<Result<MutationResult>> Client::mutate_file(FileHandle& file, Operation operation, Buffer data,
                                                 Preconditions preconditions) {
  QFS_CO_TRY(check_mutation_access(file, operation));
  co_return co_await components_->run_mutation(&*file.reference_,
                                               {.caller = file.caller_,
                                                .operation = std::move(operation),
                                                .preconditions = std::move(preconditions)},
                                               std::move(data));
}

Task<StagedData> Client::stage_data(const FileHandle& file, operation::Write write, Buffer data) {
  write.location = {file.get_inode()};
  return stage_data(file.caller_, std::move(write), std::move(data));
}

Task<StagedData> Client::stage_data(Caller caller, operation::Write write, Buffer data) {
  const Semaphore::Permit permit = co_await components_->write_memory.acquire(data.size());
  components_->chunks.evict_entries();  // They may have borrowed that memory.
  StagedData staged{co_await components_->encoder.encode_data(std::move(data))};
  if (staged.encoded_chunk.size() < kMinStagedSize) co_return staged;
  StageChunkRequest request{staged.encoded_chunk, std::move(caller), write.location.base};
  if (!write.appends) request.offset = write.offset;
  auto ticket = co_await stage_chunk(components_->router, std::move(request));
  if (ticket) staged.ticket = ticket.take_value();
  co_return staged;
}

Task<Result<MutationResult>> Client::write_staged_data(FileHandle& file, operation::Write write,
                                                       StagedData data) {
  if (!file.reference_) co_return ErrorCode::read_only;
  QFS_CO_TRY(check_access_mode(*components_, file.access_mask_, W_OK));
  co_return co_await components_->run_mutation(&*file.reference_,
                                               {.caller = file.caller_,
                                                .operation = std::move(write),
                                                .encoded_chunk = std::move(data.encoded_chunk),
                                                .ticket = std::move(data.ticket)},
                                               {});
}

Task<Result<MutationResult>> Client::write_back(FileHandle& file, operation::Write write,
                                                Buffer data, Preconditions preconditions) {
  return mutate(file.caller_, std::move(write), std::move(data), std::move(preconditions));
}

Task<Result<MutationResult>> Client::clone_range(FileHandle& source, FileHandle& destination,
                                                 operation::CloneRange clone) {
  if (!destination.reference_) co_return ErrorCode::read_only;
  QFS_CO_TRY(check_access_mode(*components_, source.access_mask_, R_OK));
  QFS_CO_TRY(check_access_mode(*components_, destination.access_mask_, W_OK));
  co_return co_await components_->run_mutation(
      &*destination.reference_, {.caller = destination.caller_, .operation = std::move(clone)}, {},
      source.reference_ ? &*source.reference_ : nullptr);
}

Task<Status> Client::write_file(FileHandle& file, uint64_t offset, Buffer data) {
  if (offset > kMaxFileSize - data.size()) co_return ErrorCode::file_too_large;
  uint64_t started_size = 0;
  const size_t piece_count = align_up(data.size(), kMaxChunkSize) / kMaxChunkSize;
  if (piece_count <= 1) co_return co_await write_pieces(file, offset, data, started_size);
  std::vector<Task<Status>> writers;
  while (writers.size() < std::min(piece_count, kMaxConcurrentPieceCount)) {
    writers.push_back(write_pieces(file, offset, data, started_size));
  }
  co_return co_await run_concurrently(std::move(writers));
}

Task<Status> Client::write_pieces(FileHandle& file, uint64_t offset, const Buffer& data,
                                  uint64_t& started_size) {
  while (started_size < data.size()) {
    Buffer piece = get_piece(data, started_size);
    operation::Write write{
        .location = file.get_location(), .offset = offset + started_size, .is_open = true};
    started_size += piece.size();
    const auto result = co_await mutate_file(file, std::move(write), std::move(piece));
    if (!result) {
      started_size = data.size();  // Stops the other writers.
      co_return result.error();
    }
  }
  co_return {};
}

Task<Result<uint64_t>> Client::append_file(FileHandle& file, Buffer data) {
  const operation::Write append{.location = file.get_location(), .appends = true, .is_open = true};
  const MutationResult first = QFS_CO_TRY(co_await mutate_file(file, append, get_piece(data, 0)));
  for (uint64_t offset = kMaxChunkSize; offset < data.size(); offset += kMaxChunkSize) {
    QFS_CO_TRY(co_await mutate_file(file, append, get_piece(data, offset)));
  }
  co_return first.offset;
}

}  // namespace quorumfs::client
