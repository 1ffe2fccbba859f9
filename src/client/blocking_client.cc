#include "client/blocking_client.h"

#include <sys/stat.h>
#include <unistd.h>

#include "client/client.h"
#include "client/client_config.h"
#include "client/client_thread.h"
#include "client/path_access.h"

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
    QFS_CO_TRY(co_await client->mutate(caller, std::move(operation), std::move(data)));
    co_return {};
  }

  Task<Result<Attributes>> get_attributes(Location location) {
    co_return co_await client->query(caller, query::GetAttributes{std::move(location)});
  }

  Task<Result<std::vector<DirectoryEntry>>> list_directory(Location location) {
    co_return co_await client->list_directory(caller, std::move(location));
  }

  Task<Result<BufferChain>> read_file(Location location) {
    const auto file = QFS_CO_TRY(co_await client->open_file(caller, std::move(location), R_OK));
    co_return co_await client->read_file(*file, 0, kMaxFileSize);
  }

  Task<Status> write_file(operation::Create create, Buffer data) {
    if (data.size() <= kMaxChunkSize) co_return co_await mutate(std::move(create), std::move(data));
    const auto file = QFS_CO_TRY(co_await client->create_file(caller, std::move(create)));
    co_return co_await client->write_file(*file, 0, std::move(data));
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
  const Attributes file = QFS_TRY(state_->run_task(state_->get_attributes(make_location(path))));
  return FileStatus{to_underlying(file.inode), file.mode, file.uid, file.gid, file.size,
                    file.modify_time};
}

Result<std::vector<std::string>> BlockingClient::list_directory(std::string_view path) {
  auto entries = QFS_TRY(state_->run_task(state_->list_directory(make_location(path))));
  std::vector<std::string> names;
  names.reserve(entries.size());
  for (DirectoryEntry& entry : entries) names.push_back(std::move(entry.name));
  std::ranges::sort(names);
  return names;
}

Result<std::string> BlockingClient::read_file(std::string_view path) {
  const BufferChain pieces = QFS_TRY(state_->run_task(state_->read_file(make_location(path))));
  std::string contents;
  contents.reserve(get_total_size(pieces));
  for (const Buffer& piece : pieces) contents += piece.view();
  return contents;
}

Status BlockingClient::write_file(std::string_view path, std::string_view contents, uint32_t mode) {
  return state_->run_task(state_->write_file({.location = make_location(path),
                                              .mode = S_IFREG | (mode & ALLPERMS),
                                              .is_exclusive = false,
                                              .truncates = true,
                                              .access_mask = W_OK},
                                             Buffer::copy_from(contents)));
}

Status BlockingClient::create_directory(std::string_view path, uint32_t mode) {
  return state_->run_task(
      state_->mutate(operation::Create{make_location(path), S_IFDIR | (mode & ALLPERMS)}));
}

Status BlockingClient::rename_path(std::string_view source, std::string_view destination) {
  return state_->run_task(
      state_->mutate(operation::Rename{make_location(source), make_location(destination)}));
}

Status BlockingClient::remove_path(std::string_view path) {
  Status status = state_->run_task(state_->mutate(operation::Unlink{make_location(path)}));
  if (!status.has_error(ErrorCode::is_directory)) return status;
  return state_->run_task(state_->mutate(operation::RemoveDirectory{make_location(path)}));
}

}  // namespace quorumfs::client
