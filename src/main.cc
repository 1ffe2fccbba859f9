#include "cli/command_table.h"

int main(int argc, char** argv) { return quorumfs::cli::run_command_line({argv, argv + argc}); }
