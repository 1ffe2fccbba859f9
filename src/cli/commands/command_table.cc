#include "cli/commands/command_table.h"

#include <fcntl.h>
#include <unistd.h>

#include <charconv>
#include <filesystem>

#include "cli/commands/command.h"
#include "cli/commands/command_groups.h"
#include "mount/supervisor/supervisor.h"

namespace quorumfs::cli {
namespace {

constexpr int kUsageErrorStatus = 2;

void add_all_commands(CLI::App& program) {
  add_cluster_commands(program);
  add_init_command(program);
  add_serve_command(program);
  add_mount_command(program);
  add_wait_command(program);
  add_copy_commands(program);
  add_sync_command(program);
  add_rm_command(program);
  add_directory_commands(program);
  add_status_command(program);
  add_top_command(program);
  add_snapshot_commands(program);
  add_diff_command(program);
  add_watch_command(program);
  add_backup_commands(program);
  add_cache_command(program);
  add_usage_commands(program);
  add_scrub_command(program);
  add_node_commands(program);
  add_upgrade_commands(program);
  add_credential_commands(program);
  add_bench_command(program);

  // CLI11's own check for a missing command would hide the name of a misspelled one.
  program.require_subcommand(0, 1)->callback([&program] {
    if (program.get_subcommands().empty()) throw CLI::RequiredError("A command");
  });
}

// CLI11 splits a value of the form "[a,b]". No argument contains this byte, so it can hide the "]".
constexpr char kBracketEscape = '\0';

std::string remove_bracket_escape(std::string value) {
  if (value.ends_with(kBracketEscape)) value.pop_back();
  return value;
}

// CLI11 would read "010" as 8, "" as 0, and an unsigned "-1" as the maximum.
template <typename Integer>
std::string normalize_decimal(const std::string& text) {
  Integer value = 0;
  const char* const end = text.data() + text.size();
  const auto result = std::from_chars(text.data(), end, value);
  if (result.ec == std::errc() && result.ptr == end) return std::to_string(value);
  throw CLI::ValidationError(fmt::format(R"("{}" is not a decimal integer in range)", text));
}

// Corrects CLI11's conversions for every option of `parser` and its commands.
void add_value_transforms(CLI::App& parser) {
  for (CLI::Option* option : parser.get_options()) {
    const std::string type_name = option->get_type_name();
    if (type_name.starts_with("INT")) option->transform(normalize_decimal<int64_t>);
    if (type_name.starts_with("UINT") || type_name == "TXID") {
      option->transform(normalize_decimal<uint64_t>);
    }
    option->transform(remove_bracket_escape);  // The last one added runs first.
  }
  for (CLI::App* command : parser.get_subcommands({})) add_value_transforms(*command);
}

// Keeps other files from getting the number of a closed stream. Using that stream still fails.
void reserve_standard_descriptors() {
  for (const int descriptor : {STDIN_FILENO, STDOUT_FILENO, STDERR_FILENO}) {
    if (fcntl(descriptor, F_GETFD) >= 0) continue;
    std::ignore = open("/dev/null", descriptor == STDIN_FILENO ? O_WRONLY : O_RDONLY);
  }
}

}  // namespace

int run_command_line(std::vector<std::string> arguments) {
  reserve_standard_descriptors();
  const std::string program_name = std::filesystem::path(arguments.front()).filename();
  CLI::App program("QuorumFS, a clustered filesystem", program_name);
  program.set_version_flag("--version", "quorumfs " QUORUMFS_VERSION);
  // The mount table has the type fuse.quorumfs, for which mount(8) runs "quorumfs CONFIG ...".
  const bool starts_with_path = arguments.size() > 2 && arguments[1].starts_with('/');
  if (program_name == mount::kSupervisorName) {
    configure_mount_supervisor(program);
  } else if (program_name.starts_with("mount.") || starts_with_path) {
    configure_mount_helper(program);
  } else {
    add_all_commands(program);
  }
  add_value_transforms(program);
  for (std::string& argument : arguments) {
    if (argument.ends_with(']')) argument += kBracketEscape;
  }
  try {
    program.parse(std::vector<std::string>(arguments.rbegin(), arguments.rend() - 1));
  } catch (const CLI::ParseError& error) {
    return std::min(program.exit(error), kUsageErrorStatus);
  }
  return 0;
}

}  // namespace quorumfs::cli
