#include "cli/command_table.h"

#include "cli/command.h"

namespace quorumfs::cli {

int run_command_line(std::vector<std::string> arguments) {
  CLI::App program("QuorumFS, a clustered filesystem", "quorumfs");
  program.set_version_flag("--version", "quorumfs " QUORUMFS_VERSION);
  program.require_subcommand(0, 1);

  try {
    program.parse(std::vector<std::string>(arguments.rbegin(), arguments.rend() - 1));
  } catch (const CLI::ParseError& error) {
    constexpr int kUsageErrorStatus = 2;
    return std::min(program.exit(error), kUsageErrorStatus);
  }
  return 0;
}

}  // namespace quorumfs::cli
