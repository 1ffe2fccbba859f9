#pragma once

#include <string>
#include <vector>

namespace quorumfs::cli {

// Runs the command that `arguments` select and returns the exit status. The first argument is the
// program's path.
int run_command_line(std::vector<std::string> arguments);

}  // namespace quorumfs::cli
