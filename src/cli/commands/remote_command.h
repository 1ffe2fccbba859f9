// Commands that are coroutines and talk to a cluster.
#pragma once

#include "cli/admin/admin_client.h"
#include "cli/cluster_path.h"
#include "cli/commands/command.h"
#include "client/client.h"
#include "client/client_config.h"
#include "io/event_loop.h"

namespace quorumfs::cli {

// Writes to stdout on a worker thread, so that a full pipe does not delay the session's heartbeats.
Task<Status> print_text(client::Client& client, std::string text);

// Waits through an election. Fails with no_quorum.
Task<Result<NodeDescriptor>> wait_for_sequencer(AdminClient& admin);

// Makes all later reads show every acknowledged change, also through a slave or cache. A command
// calls it before the reads that decide what it changes.
Task<Status> require_current_view(client::Client& client);

Error add_path_to_error(const Error& error, std::string_view path);

Result<std::unique_ptr<Network>> create_client_network(EventLoop& loop,
                                                       const client::ClientConfig& config);

// Runs a task with a client that may write and takes no leases, and then closes its session.
Status run_client_task(EventLoop& loop, client::ClientConfig config,
                       const std::function<Task<Status>(client::Client&)>& create_task);

// Both run a task on the real event loop, with the client configuration at `config_path`.
Status run_remote_task(const std::string& config_path,
                       const std::function<Task<Status>(AdminClient&)>& create_task);
Status run_remote_task(const std::string& config_path,
                       const std::function<Task<Status>(client::Client&)>& create_task);

// Like add_command, and adds --config as `Options::config_path`. `ClientType` is AdminClient or
// client::Client.
template <typename ClientType, typename Options>
Command<Options> add_remote_command(CLI::App& parent, const std::string& name,
                                    const std::string& description,
                                    Task<Status> (*run)(ClientType&, const Options&)) {
  const Command<Options> command =
      add_command<Options>(parent, name, description, [run](const Options& options) {
        return run_remote_task(options.config_path,
                               [&](ClientType& client) { return run(client, options); });
      });
  add_config_option(command.parser, command.options.config_path);
  return command;
}

}  // namespace quorumfs::cli
