// Usage: program CONFIG USES_HANDLE. As the process's user, writes /read-only and reads
// /write-only, through handles that were opened for the other kind of access, or else by path.
#include <unistd.h>

#include "client/client.h"
#include "client/client_config.h"
#include "client/client_thread.h"
#include "client/path_access.h"

using namespace quorumfs;
using namespace quorumfs::client;

Task<Status> access_files(ClientThread& thread, ClientOptions options, bool uses_handle) {
  const auto client =
      QFS_CO_TRY(Client::create(thread.get_runtime(), thread.get_network(), options));
  const Caller caller = get_process_caller();
  const Location read_only = make_location("/read-only");
  const Location write_only = make_location("/write-only");
  const Buffer data = Buffer::copy_from(std::string_view("modified"));
  const auto reader = QFS_CO_TRY(co_await client->open_file(caller, read_only, R_OK));
  const auto writer = QFS_CO_TRY(co_await client->open_file(caller, write_only, W_OK));
  bool has_written = false;
  bool has_read = false;
  if (uses_handle) {
    has_written = (co_await client->write_file(*reader, 0, data)).has_value();
    has_read = (co_await client->read_file(*writer, 0, 8)).has_value();
  } else {
    has_written = (co_await client->mutate(caller, operation::Write{read_only}, data)).has_value();
    has_read = (co_await client->read_file(caller, write_only, 0, 8)).has_value();
  }
  fmt::print("has_written={} has_read={}\n", has_written, has_read);
  co_return {};
}

int main(int, char** arguments) {
  const ClientConfig config = *load_client_config(arguments[1]);
  const auto thread = std::move(*ClientThread::start(config.credential_directory));
  const bool uses_handle = std::atoi(arguments[2]) != 0;
  return thread->submit_task(access_files(*thread, config.options, uses_handle)).get() ? 0 : 1;
}
