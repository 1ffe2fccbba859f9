#include <absl/cleanup/cleanup.h>
#include <sys/stat.h>
#include <unistd.h>

#include "base/text.h"
#include "cli/backup/backup_receiver.h"
#include "cli/backup/backup_sender.h"
#include "cli/commands/command_groups.h"
#include "cli/commands/remote_command.h"
#include "cli/posix_file.h"
#include "cli/progress_line.h"
#include "cli/snapshot_access.h"

namespace quorumfs::cli {
namespace {

struct BackupOptions {
  std::string config_path;
  std::string snapshot_name;
  std::string base_name;
  std::string stream_path;  // Empty for stdin or stdout.
  std::string destination = "/";
};

// Redirects `file`, which is stdin or stdout, unless `path` is empty.
Status open_stream(const std::string& path, std::FILE* file) {
  if (!path.empty() && std::freopen(path.c_str(), file == stdin ? "r" : "w", file) == nullptr) {
    return check_system_call(-1, "open", path);
  }
  if (isatty(fileno(file)) == 0) return {};
  return make_error(ErrorCode::invalid_argument,
                    "the stream is a terminal; redirect it or use --file");
}

Task<Result<backup::SnapshotIdentity>> identify_snapshot(client::Client& client, std::string name) {
  const SnapshotInfo snapshot = QFS_CO_TRY(co_await find_snapshot(client, std::move(name)));
  co_return backup::SnapshotIdentity{snapshot.name, snapshot.txid, snapshot.create_time};
}

// False for stdout, a device, a FIFO, and a symbolic link such as /dev/stdout.
bool is_replaceable(const std::string& path) {
  struct stat status{};
  return !path.empty() && (lstat(path.c_str(), &status) != 0 || S_ISREG(status.st_mode));
}

Task<Status> write_stream(client::Client& client, const backup::Header& header, std::string path) {
  QFS_CO_TRY(open_stream(path, stdout));
  BackupStream stream(stdout);
  QFS_CO_TRY(co_await send_backup(client, header, stream));
  // A pipe cannot be synced.
  if (std::fflush(stdout) == 0 && (fsync(fileno(stdout)) == 0 || errno == EINVAL)) co_return {};
  co_return make_system_error(errno, "write to the backup stream");
}

Task<Status> run_send(client::Client& client, const BackupOptions& options) {
  backup::Header header;
  header.snapshot = QFS_CO_TRY(co_await identify_snapshot(client, options.snapshot_name));
  if (!options.base_name.empty()) {
    header.base = QFS_CO_TRY(co_await identify_snapshot(client, options.base_name));
  }
  umask(S_IRWXG | S_IRWXO);  // The stream holds the files of all users.
  const std::string& path = options.stream_path;
  if (!is_replaceable(path)) co_return co_await write_stream(client, header, path);
  // A failure must not damage an earlier backup at `path`.
  const std::string temporary_path =
      fmt::format("{}.partial-{:016x}", path, client.get_runtime().get_random()());
  const absl::Cleanup remove_temporary_file = [&] { unlink(temporary_path.c_str()); };
  QFS_CO_TRY(co_await write_stream(client, header, temporary_path));
  co_return rename_durably(temporary_path, path);
}

Result<backup::Header> verify_input() {
  BackupStream stream(stdin);
  ProgressLine progress;
  backup::Header header = QFS_TRY(stream.read_header());
  uint64_t report_offset = 0;
  while (true) {
    if (std::holds_alternative<backup::Trailer>(QFS_TRY(stream.read_record()))) return header;
    if (stream.get_offset() < report_offset + 64 * kMiB) continue;
    report_offset = stream.get_offset();
    progress.show_text("Verifying: " + format_size(report_offset));
  }
}

Status run_verify(const BackupOptions& options) {
  QFS_TRY(open_stream(options.stream_path, stdin));
  const backup::Header header = QFS_TRY(verify_input());
  fmt::print(
      "Verified a stream of snapshot \"{}\" with {}\n", escape_bytes(header.snapshot.name),
      header.base ? fmt::format(R"(base "{}")", escape_bytes(header.base->name)) : "no base");
  return {};
}

Task<Status> run_receive(client::Client& client, const BackupOptions& options) {
  QFS_CO_TRY(open_stream(options.stream_path, stdin));
  // A file can be read twice, so its damage is found before anything changes.
  if (const off_t offset = ftello(stdin); offset >= 0) {
    QFS_CO_TRY(verify_input());
    QFS_CO_TRY(check_system_call(fseeko(stdin, offset, SEEK_SET), "seek", "the backup stream"));
  }
  BackupStream stream(stdin);
  const backup::Header header = QFS_CO_TRY(stream.read_header());
  const std::string& name =
      options.snapshot_name.empty() ? header.snapshot.name : options.snapshot_name;
  const Status status =
      co_await receive_backup(client, header, stream, parse_location(options.destination), name);
  if (!status) co_return add_path_to_error(status.error(), options.destination);
  fmt::print("Received {} and created snapshot \"{}\"\n", format_size(stream.get_offset()),
             escape_bytes(name));
  co_return {};
}

}  // namespace

void add_backup_commands(CLI::App& program) {
  CLI::App& group = add_command_group(program, "backup", "Send and receive streams of snapshots");
  const auto send = add_remote_command(group, "send", "Write a snapshot as a stream", run_send);
  send.parser.add_option("SNAPSHOT", send.options.snapshot_name, "The snapshot to send")
      ->required();
  send.parser.add_option("--base", send.options.base_name, "Send only the changes since this one")
      ->type_name("SNAPSHOT");

  const auto receive =
      add_remote_command(group, "receive", "Restore a stream and snapshot the result", run_receive);
  receive.parser.add_option("PATH", receive.options.destination,
                            "The directory that receives the tree; default: /");
  receive.parser
      .add_option("--name", receive.options.snapshot_name, "The new snapshot; default: as sent")
      ->type_name("NAME");

  const auto verify =
      add_command(group, "verify", "Check a stream's checksums, without a cluster", run_verify);
  for (auto [parser, options] : {send, receive, verify}) {
    parser.add_option("--file", options.stream_path, "The stream; default: stdout or stdin")
        ->type_name("FILE");
  }
}

}  // namespace quorumfs::cli
