#include <sys/stat.h>
#include <unistd.h>

#include "base/print.h"
#include "base/text.h"
#include "cli/backup/backup_receiver.h"
#include "cli/backup/backup_sender.h"
#include "cli/commands/command_groups.h"
#include "cli/commands/remote_command.h"
#include "cli/copy/local_files.h"
#include "cli/copy/staged_file.h"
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
  co_return make_snapshot_identity(snapshot);
}

// Returns the regular file that `path` leads to or would create. Returns nothing for a device, a
// FIFO, and stdout under any name.
std::optional<std::filesystem::path> find_replaceable_path(const std::string& path) {
  std::error_code error;
  std::filesystem::path target =
      std::filesystem::weakly_canonical(std::filesystem::absolute(path, error), error);
  if (path.empty() || error) return std::nullopt;
  struct stat status{};
  if (lstat(target.c_str(), &status) != 0) return target;
  struct stat output{};
  const bool is_stdout = fstat(STDOUT_FILENO, &output) == 0 && output.st_dev == status.st_dev &&
                         output.st_ino == status.st_ino;
  if (!S_ISREG(status.st_mode) || is_stdout) return std::nullopt;
  return target;
}

Task<Status> write_stream(client::Client& client, const backup::Header& header, std::string path) {
  QFS_CO_TRY(open_stream(path, stdout));
  BackupStream stream(stdout);
  QFS_CO_TRY(co_await send_backup(client, header, stream));
  // A pipe cannot be synced.
  if (std::fflush(stdout) == 0 && (fsync(fileno(stdout)) == 0 || errno == EINVAL)) co_return {};
  co_return make_system_error(errno, "write to the backup stream");
}

Task<Status> write_staged_stream(client::Client& client, const backup::Header& header,
                                 StagedFile& staged) {
  const TreeFile file = QFS_CO_TRY(co_await staged.create({.mode = S_IFREG}, {}));
  QFS_CO_TRY(co_await write_stream(client, header, local::get_access_path(file)));
  QFS_CO_TRY(co_await staged.publish(file));
  co_return {};
}

// A failure must not damage an earlier backup at `path`.
Task<Status> replace_with_stream(client::Client& client, const backup::Header& header,
                                 std::filesystem::path path) {
  const auto tree = make_local_tree(client);
  const TreeFile directory = QFS_CO_TRY(co_await tree->find_file(path.parent_path()));
  StagedFile staged(*tree, client.get_runtime().get_random(), directory, path.filename());
  const Status status = co_await write_staged_stream(client, header, staged);
  co_await staged.discard();
  QFS_CO_TRY(status);
  co_return sync_directory(directory.path);
}

Task<Status> run_send(client::Client& client, const BackupOptions& options) {
  backup::Header header;
  header.snapshot = QFS_CO_TRY(co_await identify_snapshot(client, options.snapshot_name));
  if (!options.base_name.empty()) {
    header.base = QFS_CO_TRY(co_await identify_snapshot(client, options.base_name));
  }
  umask(S_IRWXG | S_IRWXO);  // The stream holds the files of all users.
  const auto path = find_replaceable_path(options.stream_path);
  co_return co_await (path ? replace_with_stream(client, header, *path)
                           : write_stream(client, header, options.stream_path));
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
  print_to(stdout, "Verified a stream of snapshot \"{}\" with {}\n",
           escape_bytes(header.snapshot.name),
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
  const std::string path = QFS_CO_TRY(parse_cluster_operand(options.destination));
  QFS_CO_TRY(co_await require_current_view(client));
  const auto destination =
      co_await resolve_path(make_path_context(client, {}), path, client::FinalLink::follow);
  Status status = destination ? destination->check_writable() : destination.error();
  if (status) status = co_await receive_backup(client, header, stream, destination->location, name);
  if (!status) co_return add_path_to_error(status.error(), options.destination);
  print_to(stdout, "Received {} and created snapshot \"{}\"\n", format_size(stream.get_offset()),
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
