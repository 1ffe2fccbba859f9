// The commands `ls` and `mkdir`.
#include <sys/stat.h>

#include <nlohmann/json.hpp>

#include "base/print.h"
#include "base/text.h"
#include "cli/commands/command_groups.h"
#include "cli/commands/remote_command.h"
#include "cli/output.h"
#include "client/path_access.h"

namespace quorumfs::cli {
namespace {

struct ListOptions {
  std::string config_path;
  std::string path = "/";
  bool prints_details = false;
  bool prints_json = false;
};

struct CreateOptions {
  std::string config_path;
  std::vector<std::string> paths;
  bool creates_parents = false;
  bool is_case_insensitive = false;
};

std::string_view get_type_name(uint32_t file_type) {
  switch (file_type) {
    case S_IFREG:
      return "file";
    case S_IFDIR:
      return "directory";
    case S_IFLNK:
      return "symlink";
    case S_IFIFO:
      return "fifo";
    case S_IFSOCK:
      return "socket";
    case S_IFBLK:
      return "block_device";
    default:
      return "character_device";
  }
}

// An entry has no attributes if the caller may read its directory, but not search it.
Json convert_entry(const DirectoryEntry& entry, const std::string& target) {
  Json object = {{"name", escape_bytes(entry.name)},
                 {"type", get_type_name(entry.file_type)},
                 {"inode", to_underlying(entry.inode)}};
  if (!entry.attributes) return object;
  const Attributes& file = *entry.attributes;
  object.update({{"mode", fmt::format("{:04o}", file.mode & ALLPERMS)},
                 {"link_count", file.link_count},
                 {"uid", file.uid},
                 {"gid", file.gid},
                 {"size", file.size},
                 {"modify_time", format_time(file.modify_time)}});
  if (S_ISDIR(file.mode)) object["is_case_insensitive"] = file.is_case_insensitive();
  if (!target.empty()) object["target"] = escape_bytes(target);
  return object;
}

TableRow format_entry(const DirectoryEntry& entry, const std::string& target) {
  const std::string type_name(get_type_name(entry.file_type));
  std::string name = escape_bytes(entry.name);
  if (!entry.attributes) return {type_name, "?", "?", "?", "?", "?", name};
  if (!target.empty()) name += " -> " + escape_bytes(target);
  const Attributes& file = *entry.attributes;
  return {type_name,
          fmt::format("{:04o}", file.mode & ALLPERMS),
          std::to_string(file.uid),
          std::to_string(file.gid),
          std::to_string(file.size),
          format_time(file.modify_time),
          name};
}

Task<Status> print_entries(client::Client& client, const ListOptions& options) {
  const Caller caller = client::get_process_caller();
  const client::ResolvedPath resolved = QFS_CO_TRY(
      co_await resolve_existing_operand(make_path_context(client, caller), options.path));
  const Attributes& file = *resolved.attributes;
  const bool needs_attributes = options.prints_details || options.prints_json;
  std::vector<DirectoryEntry> entries = {
      {.name = resolved.path.substr(resolved.path.rfind('/') + 1),
       .inode = file.inode,
       .file_type = file.mode & S_IFMT,
       .attributes = file}};
  if (S_ISDIR(file.mode)) {
    entries = QFS_CO_TRY(
        co_await client.list_directory(caller, {file.inode}, needs_attributes, resolved.view_txid));
  }
  std::ranges::sort(entries, {}, &DirectoryEntry::name);

  Json objects = Json::array();
  std::vector<TableRow> rows = {{"TYPE", "MODE", "UID", "GID", "SIZE", "MODIFIED", "NAME"}};
  for (const DirectoryEntry& entry : entries) {
    std::string target;
    if (needs_attributes && entry.attributes && S_ISLNK(entry.file_type)) {
      auto link =
          co_await client.query(caller, query::ReadSymlink{{entry.inode}}, resolved.view_txid);
      if (link.has_error(ErrorCode::stale_inode)) continue;  // It was removed after the listing.
      target = QFS_CO_TRY(std::move(link));
    }
    if (options.prints_json) {
      objects.push_back(convert_entry(entry, target));
    } else if (options.prints_details) {
      rows.push_back(format_entry(entry, target));
    } else {
      print_to(stdout, "{}\n", escape_bytes(entry.name));
    }
  }
  if (options.prints_json) {
    print_json({{"entries", objects}});
  } else if (options.prints_details) {
    print_table(rows);
  }
  co_return {};
}

Task<Status> list_path(client::Client& client, const ListOptions& options) {
  const Status status = co_await print_entries(client, options);
  co_return status ? status : add_path_to_error(status.error(), options.path);
}

// With `creates_parents`, an existing directory or a symbolic link to one is no error.
Task<Status> create_directory(client::Client& client, const CreateOptions& options,
                              std::string path) {
  const Caller caller = client::get_process_caller();
  const auto resolve = [&](client::FinalLink final_link) {
    return resolve_path(make_path_context(client, caller), path, final_link);
  };
  const client::ResolvedPath resolved = QFS_CO_TRY(co_await resolve(client::FinalLink::keep));
  Status status = ErrorCode::already_exists;
  if (!resolved.attributes) {
    QFS_CO_TRY(resolved.check_writable());
    status = co_await client::discard_result(client.mutate(
        caller, operation::Create{.location = resolved.location,
                                  .mode = S_IFDIR | ACCESSPERMS,
                                  .umask = client::get_process_umask(),
                                  .is_case_insensitive = options.is_case_insensitive}));
  }
  if (!options.creates_parents || !status.has_error(ErrorCode::already_exists)) co_return status;
  const client::ResolvedPath target = QFS_CO_TRY(co_await resolve(client::FinalLink::follow));
  if (!target.attributes || !S_ISDIR(target.attributes->mode)) co_return status;
  if (!options.is_case_insensitive || target.attributes->is_case_insensitive()) co_return {};
  co_return make_error(ErrorCode::already_exists, "the directory exists, and is case-sensitive");
}

Task<Status> create_path(client::Client& client, const CreateOptions& options,
                         const std::string& operand) {
  const std::string path = QFS_CO_TRY(parse_cluster_operand(operand));
  const size_t last_index = path.find_last_not_of('/');
  for (size_t index = 1; options.creates_parents && index < path.size() && index < last_index;
       ++index) {
    if (path[index] != '/' || path[index - 1] == '/') continue;
    QFS_CO_TRY(co_await create_directory(client, {.creates_parents = true}, path.substr(0, index)));
  }
  co_return co_await create_directory(client, options, path);
}

Task<Status> create_paths(client::Client& client, const CreateOptions& options) {
  QFS_CO_TRY(co_await require_current_view(client));
  for (const std::string& path : options.paths) {
    const Status status = co_await create_path(client, options, path);
    if (!status) co_return add_path_to_error(status.error(), path);
  }
  co_return {};
}

}  // namespace

void add_directory_commands(CLI::App& program) {
  const auto list =
      add_remote_command(program, "ls", "List a directory, without a mount", list_path);
  list.parser.add_option("PATH", list.options.path, "A path in the cluster; default: /");
  list.parser.add_flag("-l,--long", list.options.prints_details,
                       "Also show types, modes, owners, sizes and times");
  list.parser.add_flag("--json", list.options.prints_json, "Print all that as JSON");

  const auto create =
      add_remote_command(program, "mkdir", "Create directories, without a mount", create_paths);
  create.parser.add_option("PATH", create.options.paths, "A path in the cluster")->required();
  create.parser.add_flag("-p,--parents", create.options.creates_parents,
                         "Create missing parents, and accept an existing directory");
  create.parser.add_flag(
      "--case-insensitive", create.options.is_case_insensitive,
      "Ignore the letter case of the names in it, and in its new subdirectories");
}

}  // namespace quorumfs::cli
