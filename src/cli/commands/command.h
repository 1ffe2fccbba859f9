// What every command group uses to declare its commands and options.
#pragma once

#include <CLI/App.hpp>
#include <CLI/Config.hpp>
#include <CLI/Formatter.hpp>
#include <functional>
#include <memory>
#include <string>

#include "base/result.h"
#include "base/units.h"

namespace quorumfs::cli {

template <typename Options>
struct Command {
  CLI::App& parser;
  Options& options;  // Lives as long as `parser`.
};

// Makes the selected command call `run`. An error is printed and gives exit status 1.
void set_command_function(CLI::App& parser, std::function<Status()> run);

// Adds a command that calls `run` with its parsed options:
//
//   auto [parser, options] = add_command(parent, "stop", "Stop a node", run_stop);
//   parser.add_option("NODE", options.node_name, "The node to stop")->required();
template <typename Options>
Command<Options> add_command(CLI::App& parent, const std::string& name,
                             const std::string& description,
                             std::function<Status(const Options&)> run) {
  auto options = std::make_shared<Options>();
  CLI::App& parser = *parent.add_subcommand(name, description);
  set_command_function(parser, [options, run = std::move(run)] { return run(*options); });
  return {parser, *options};
}

template <typename Options>
Command<Options> add_command(CLI::App& parent, const std::string& name,
                             const std::string& description, Status (*run)(const Options&)) {
  return add_command(parent, name, description, std::function(run));
}

// Adds a command that only selects one of its subcommands.
CLI::App& add_command_group(CLI::App& parent, const std::string& name,
                            const std::string& description);

// Adds the required --config of a client command, which defaults to $QUORUMFS_CONFIG.
void add_config_option(CLI::App& parser, std::string& config_path);

// Both accept units, and show a non-zero initial value as the default.
CLI::Option* add_size_option(CLI::App& parser, const std::string& name, uint64_t& size,
                             const std::string& description, uint64_t minimum = 0);
CLI::Option* add_duration_option(CLI::App& parser, const std::string& name, Duration& duration,
                                 const std::string& description, Duration minimum = 0s);

}  // namespace quorumfs::cli
