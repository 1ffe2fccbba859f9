#include "cli/bench/tree_setup.h"

#include <sys/stat.h>

#include <atomic>

#include "base/text.h"
#include "client/path_access.h"

namespace quorumfs::cli::bench {
namespace {

using client::join_location;
using ItemFunction = std::function<Task<Status>(FileAccess&, uint64_t index)>;

constexpr Duration kVisibilityPollInterval = 20ms;

Location get_completion_marker(const Dataset& dataset) {
  return join_location(dataset.get_root(), "complete");
}

Status run_on_first_client(Driver& driver, Task<Status> task) {
  return driver.start_task(driver.get_group(0), std::move(task)).get();
}

Task<Status> process_items(FileAccess& files, std::atomic<uint64_t>& next_index,
                           uint64_t item_count, const ItemFunction& process_item) {
  for (uint64_t index = next_index++; index < item_count; index = next_index++) {
    const Status status = co_await process_item(files, index);
    if (status) continue;
    next_index = item_count;
    co_return status;
  }
  co_return {};
}

Status process_in_parallel(Driver& driver, std::string_view activity, uint64_t item_count,
                           size_t task_count, const ItemFunction& process_item) {
  std::atomic<uint64_t> next_index = 0;
  std::vector<std::future<Status>> tasks;
  while (tasks.size() < std::min(task_count, item_count)) {
    const size_t client_index = tasks.size() % driver.get_client_count();
    tasks.push_back(driver.start_task(
        driver.get_group(client_index),
        process_items(driver.get_client(client_index), next_index, item_count, process_item)));
  }
  return wait_for_tasks(std::move(tasks), [&] {
    return fmt::format("{}: {}%", activity, std::min<uint64_t>(next_index * 100 / item_count, 99));
  });
}

Task<Result<Location>> ensure_directory(FileAccess& files, Location directory) {
  auto created = co_await files.create_directory(directory);
  const size_t separator = directory.path.rfind('/');
  if (created.has_error(ErrorCode::not_found) && separator != std::string::npos) {
    QFS_CO_TRY(co_await ensure_directory(files, {.path = directory.path.substr(0, separator)}));
    created = co_await files.create_directory(directory);
  }
  if (created.has_error(ErrorCode::already_exists)) co_return directory;
  co_return created;
}

Task<Status> write_part(const Dataset& dataset, FileAccess& files, uint64_t part) {
  const Location directory =
      QFS_CO_TRY(co_await ensure_directory(files, dataset.get_part_directory(part)));
  for (const auto& [name, content] : dataset.list_part_files(part)) {
    QFS_CO_TRY(co_await files.write_file(join_location(directory, name), OpenMode::create_or_write,
                                         content));
  }
  co_return {};
}

// A mutation comes first, because it brings the view of a lagging client up to date.
Task<Status> list_current_entries(FileAccess& files, const Location& directory,
                                  std::vector<DirectoryEntry>& entries) {
  QFS_CO_TRY(co_await files.set_permissions(directory, kDirectoryPermissions));
  entries = QFS_CO_TRY(co_await files.list_directory(directory));
  co_return {};
}

Task<Status> remove_entry(FileAccess& files, const Location& directory,
                          const DirectoryEntry& entry) {
  const Location location = join_location(directory, entry.name);
  if (!S_ISDIR(entry.file_type)) co_return co_await files.unlink_file(location);
  std::vector<DirectoryEntry> children;
  QFS_CO_TRY(co_await list_current_entries(files, location, children));
  for (const DirectoryEntry& child : children) {
    QFS_CO_TRY(co_await remove_entry(files, location, child));
  }
  co_return co_await files.remove_directory(location);
}

}  // namespace

Task<Status> poll_for_file(FileAccess& files, const Location& file, Duration timeout) {
  for (Duration waited{};; waited += kVisibilityPollInterval) {
    const auto attributes = co_await files.get_attributes(file);
    if (attributes) co_return {};
    if (!attributes.has_error(ErrorCode::not_found) || waited >= timeout) {
      co_return make_error(attributes.error().code, "a client cannot see {}: {}",
                           escape_bytes(file.path), attributes.error());
    }
    co_await files.sleep_for(kVisibilityPollInterval);
  }
}

Status populate_dataset(Driver& driver, const Dataset& dataset, size_t task_count) {
  FileAccess& files = driver.get_client(0);
  const Location marker = get_completion_marker(dataset);
  Status status = run_on_first_client(driver, poll_for_file(files, marker, 0s));
  if (!status.has_error(ErrorCode::not_found)) return status;
  QFS_TRY(create_directories(driver, dataset.get_root()));
  QFS_TRY(process_in_parallel(driver, "Populating", dataset.get_part_count(), task_count,
                              std::bind_front(write_part, std::cref(dataset))));
  return run_on_first_client(driver, files.write_file(marker, OpenMode::create_or_write, {}));
}

Status create_directories(Driver& driver, const Location& directory) {
  const auto create = [&]() -> Task<Status> {
    const auto result = co_await ensure_directory(driver.get_client(0), directory);
    co_return make_outcome(OperationType::mkdir, directory, result ? Status() : result.error())
        .status;
  };
  return run_on_first_client(driver, create());
}

Status wait_for_dataset(Driver& driver, const Dataset& dataset) {
  return wait_until_visible(driver, get_completion_marker(dataset));
}

Status wait_until_visible(Driver& driver, const Location& file) {
  std::vector<std::future<Status>> tasks;
  tasks.reserve(driver.get_client_count());
  for (size_t index = 0; index < driver.get_client_count(); ++index) {
    tasks.push_back(
        driver.start_task(driver.get_group(index), poll_for_file(driver.get_client(index), file)));
  }
  return wait_for_tasks(std::move(tasks), [&] {
    return fmt::format("Waiting until every client sees {}", escape_bytes(file.path));
  });
}

Status remove_tree(Driver& driver, const Location& directory, size_t task_count) {
  FileAccess& first_client = driver.get_client(0);
  std::vector<DirectoryEntry> entries;
  QFS_TRY(run_on_first_client(driver, list_current_entries(first_client, directory, entries)));
  QFS_TRY(process_in_parallel(driver, "Removing the files of the run", entries.size(), task_count,
                              [&](FileAccess& files, uint64_t index) {
                                return remove_entry(files, directory, entries[index]);
                              }));
  return run_on_first_client(driver, first_client.remove_directory(directory));
}

}  // namespace quorumfs::cli::bench
