#include "client/blocking_client.h"

#include <sys/stat.h>
#include <unistd.h>

#include "client/client.h"
#include "client/client_config.h"
#include "client/client_thread.h"
#include "client/path_access.h"
#include "client/path_resolver.h"

namespace quorumfs::client {

// The coroutines run on `thread`.
struct BlockingClient::State {
  template <typename T>
  T run_task(Task<T> task) {
    return thread->submit_task(std::move(task)).get();
  }

  Task<Status> open_client(ClientOptions options) {
    client = QFS_CO_TRY(
        Client::create(thread->get_runtime(), thread->get_network(), std::move(options)));
    co_return co_await client->connect();
  }

  Task<> close_client() {
    if (client) co_await client->close_session();
    client.reset();
  }

  Task<Status> mutate(Operation operation, Buffer data = {}) {
    return discard_result(client->mutate(caller, std::move(operation), std::move(data)));
  }

  Task<Result<ResolvedPath>> find_file(std::string_view path, FinalLink final_link) {
    return resolve_existing_path(make_path_context(*client, caller), std::string(path), final_link);
  }

  // Resolves a path that is to be changed, and need not exist.
  Task<Result<ResolvedPath>> find_name(std::string_view path, FinalLink final_link) {
    ResolvedPath name = QFS_CO_TRY(
        co_await resolve_path(make_path_context(*client, caller), std::string(path), final_link));
    QFS_CO_TRY(name.check_writable());
    co_return name;
  }

  Task<Result<Attributes>> get_attributes(std::string_view path) {
    co_return QFS_CO_TRY(co_await find_file(path, FinalLink::follow_if_slash)).get_attributes();
  }

  Task<Result<std::vector<DirectoryEntry>>> list_directory(std::string_view path) {
    const ResolvedPath directory = QFS_CO_TRY(co_await find_file(path, FinalLink::follow));
    co_return co_await client->list_directory(caller, directory.location, false,
                                              directory.view_txid);
  }

  Task<Result<BufferChain>> read_file(std::string_view path) {
    const ResolvedPath name = QFS_CO_TRY(co_await find_file(path, FinalLink::follow));
    const auto file =
        QFS_CO_TRY(co_await client->open_file(caller, name.location, R_OK, name.view_txid));
    co_return co_await client->read_file(*file, 0, kMaxFileSize);
  }

  Task<Status> write_file(std::string_view path, uint32_t mode, Buffer data) {
    const ResolvedPath name = QFS_CO_TRY(co_await find_name(path, FinalLink::follow));
    if (name.has_trailing_slash) co_return ErrorCode::is_directory;
    operation::Create create{.location = name.location,
                             .mode = S_IFREG | (mode & ALLPERMS),
                             .is_exclusive = false,
                             .truncates = true,
                             .access_mask = W_OK};
    if (data.size() <= kMaxChunkSize) co_return co_await mutate(std::move(create), std::move(data));
    const auto file = QFS_CO_TRY(co_await client->create_file(caller, std::move(create)));
    co_return co_await client->write_file(*file, 0, std::move(data));
  }

  Task<Status> create_directory(std::string_view path, uint32_t mode) {
    const ResolvedPath name = QFS_CO_TRY(co_await find_name(path, FinalLink::keep));
    co_return co_await mutate(operation::Create{name.location, S_IFDIR | (mode & ALLPERMS)});
  }

  Task<Status> rename_path(std::string_view source, std::string_view destination) {
    const ResolvedPath old_name = QFS_CO_TRY(co_await find_name(source, FinalLink::keep));
    const ResolvedPath new_name = QFS_CO_TRY(co_await find_name(destination, FinalLink::keep));
    if (new_name.has_trailing_slash && !S_ISDIR(QFS_CO_TRY(old_name.get_attributes()).mode)) {
      co_return ErrorCode::not_directory;
    }
    co_return co_await mutate(operation::Rename{old_name.location, new_name.location});
  }

  Task<Status> remove_path(std::string_view path) {
    const ResolvedPath name = QFS_CO_TRY(co_await find_name(path, FinalLink::keep));
    const Status status = co_await mutate(operation::Unlink{name.location});
    if (!status.has_error(ErrorCode::is_directory)) co_return status;
    co_return co_await mutate(operation::RemoveDirectory{name.location});
  }

  const Caller caller = get_process_caller();
  std::unique_ptr<ClientThread> thread;
  std::unique_ptr<Client> client;
};

Result<std::unique_ptr<BlockingClient>> BlockingClient::connect(const std::string& config_path) {
  ClientConfig config = QFS_TRY(load_client_config(config_path));
  config.options.uses_leases = false;
  std::unique_ptr<BlockingClient> client(new BlockingClient);
  State& state = *client->state_;
  state.thread = QFS_TRY(ClientThread::start(config.credential_directory));
  QFS_TRY(state.run_task(state.open_client(std::move(config.options))));
  return client;
}

BlockingClient::BlockingClient() : state_(std::make_unique<State>()) {}

BlockingClient::~BlockingClient() {
  if (state_->thread) state_->run_task(state_->close_client());
}

Result<FileStatus> BlockingClient::get_status(std::string_view path) {
  const Attributes file = QFS_TRY(state_->run_task(state_->get_attributes(path)));
  return FileStatus{to_underlying(file.inode), file.mode, file.uid, file.gid, file.size,
                    file.modify_time};
}

Result<std::vector<std::string>> BlockingClient::list_directory(std::string_view path) {
  auto entries = QFS_TRY(state_->run_task(state_->list_directory(path)));
  std::vector<std::string> names;
  names.reserve(entries.size());
  for (DirectoryEntry& entry : entries) names.push_back(std::move(entry.name));
  std::ranges::sort(names);
  return names;
}

Result<std::string> BlockingClient::read_file(std::string_view path) {
  const BufferChain pieces = QFS_TRY(state_->run_task(state_->read_file(path)));
  std::string contents;
  contents.reserve(get_total_size(pieces));
  for (const Buffer& piece : pieces) contents += piece.view();
  return contents;
}

Status BlockingClient::write_file(std::string_view path, std::string_view contents, uint32_t mode) {
  return state_->run_task(state_->write_file(path, mode, Buffer::copy_from(contents)));
}

Status BlockingClient::create_directory(std::string_view path, uint32_t mode) {
  return state_->run_task(state_->create_directory(path, mode));
}

Status BlockingClient::rename_path(std::string_view source, std::string_view destination) {
  return state_->run_task(state_->rename_path(source, destination));
}

Status BlockingClient::remove_path(std::string_view path) {
  return state_->run_task(state_->remove_path(path));
}

}  // namespace quorumfs::client
