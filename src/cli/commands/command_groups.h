#pragma once

namespace CLI {
class App;
}

namespace quorumfs::cli {

// The command groups. Each is defined in the file of its name.
void add_cluster_commands(CLI::App& program);
void add_init_command(CLI::App& program);
void add_serve_command(CLI::App& program);
void add_mount_command(CLI::App& program);
void add_wait_command(CLI::App& program);
void add_copy_commands(CLI::App& program);
void add_sync_command(CLI::App& program);
void add_rm_command(CLI::App& program);
void add_directory_commands(CLI::App& program);
void add_status_command(CLI::App& program);
void add_top_command(CLI::App& program);
void add_snapshot_commands(CLI::App& program);
void add_diff_command(CLI::App& program);
void add_watch_command(CLI::App& program);
void add_backup_commands(CLI::App& program);
void add_cache_command(CLI::App& program);
void add_usage_commands(CLI::App& program);
void add_scrub_command(CLI::App& program);
void add_node_commands(CLI::App& program);
void add_upgrade_commands(CLI::App& program);
void add_credential_commands(CLI::App& program);
void add_bench_command(CLI::App& program);

// Makes `program` accept the arguments that mount(8) passes to mount.quorumfs.
void configure_mount_helper(CLI::App& program);

// Makes `program` the supervisor of the mount that has started it.
void configure_mount_supervisor(CLI::App& program);

}  // namespace quorumfs::cli
