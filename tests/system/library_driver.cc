// Lets the history recorder call the client library: library_driver CLIENT_CONFIG PREFERRED_NODE
//
// A request on stdin is "VERB PATH SIZE\n" and SIZE bytes. The reply on stdout is "ERRNO SIZE\n"
// and SIZE bytes. See harness/history/drivers.py.

#include <sys/stat.h>

#include <iostream>

#include "client/client.h"
#include "client/client_config.h"
#include "client/client_thread.h"
#include "client/path_access.h"

namespace quorumfs::client {
namespace {

struct DriverRequest {
  std::string verb;
  std::string path;
  std::string payload;
};

std::optional<DriverRequest> read_request() {
  DriverRequest request;
  size_t size = 0;
  if (!(std::cin >> request.verb >> request.path >> size)) return std::nullopt;
  request.payload.resize(size);
  std::cin.ignore().read(request.payload.data(), static_cast<std::streamsize>(size));
  return std::cin ? std::optional(std::move(request)) : std::nullopt;
}

Result<Operation> make_operation(const DriverRequest& request) {
  const Location location = make_location(request.path);
  if (request.verb == "create") return Operation(operation::Create{location, S_IFREG | 0666});
  if (request.verb == "unlink") return Operation(operation::Unlink{location});
  if (request.verb == "rename") {
    return Operation(operation::Rename{location, make_location(request.payload)});
  }
  if (request.verb == "write" || request.verb == "append") {
    return Operation(operation::Write{.location = location, .appends = request.verb == "append"});
  }
  return ErrorCode::invalid_argument;
}

Task<Result<std::string>> run_request(Client& client, DriverRequest request) {
  const Caller caller = get_process_caller();
  const Location location = make_location(request.path);
  if (request.verb == "stat") {
    const auto file = QFS_CO_TRY(co_await client.query(caller, query::GetAttributes{location}));
    co_return fmt::format("{}", file.inode);
  }
  if (request.verb == "read") {
    const auto pieces = QFS_CO_TRY(co_await client.read_file(caller, location, 0, kMaxFileSize));
    co_return std::string(flatten_chain(pieces).view());
  }
  if (request.verb == "list") {
    const auto entries = QFS_CO_TRY(co_await client.list_directory(caller, location));
    std::string lines;
    for (const auto& entry : entries) lines += fmt::format("{} {}\n", entry.name, entry.inode);
    co_return lines;
  }
  Operation operation = QFS_CO_TRY(make_operation(request));
  const Buffer data = request.verb == "rename" ? Buffer() : Buffer::copy_from(request.payload);
  const auto result = QFS_CO_TRY(co_await client.mutate(caller, std::move(operation), data));
  co_return result.attributes ? fmt::format("{}", result.attributes->inode) : "";
}

Task<Result<std::unique_ptr<Client>>> create_client(ClientThread& thread, ClientOptions options) {
  co_return Client::create(thread.get_runtime(), thread.get_network(), std::move(options));
}

Task<> destroy_client(std::unique_ptr<Client>& client) {
  co_await client->close_session();
  client.reset();
}

Status serve_requests(const std::string& config_path, const std::string& preferred_node) {
  ClientConfig config = QFS_TRY(load_client_config(config_path));
  config.options.preferred_node = preferred_node;
  config.options.is_writable = true;
  config.options.uses_leases = false;
  const auto thread = QFS_TRY(ClientThread::start(config.credential_directory));
  auto client = QFS_TRY(thread->submit_task(create_client(*thread, config.options)).get());
  while (const auto request = read_request()) {
    const auto reply = thread->submit_task(run_request(*client, *request)).get();
    const std::string payload = reply ? *reply : to_string(reply.error());
    std::cout << (reply ? 0 : to_errno(reply.error().code)) << ' ' << payload.size() << '\n'
              << payload << std::flush;
  }
  thread->submit_task(destroy_client(client)).get();
  return {};
}

}  // namespace
}  // namespace quorumfs::client

int main(int argc, char** argv) {
  if (argc != 3) {
    fmt::print(stderr, "Usage: library_driver CLIENT_CONFIG PREFERRED_NODE\n");
    return 2;
  }
  const quorumfs::Status status = quorumfs::client::serve_requests(argv[1], argv[2]);
  if (!status) fmt::print(stderr, "library_driver: {}\n", status.error());
  return status ? 0 : 1;
}
