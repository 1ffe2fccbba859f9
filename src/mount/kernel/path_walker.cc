#include "mount/kernel/path_walker.h"

#include <absl/functional/function_ref.h>
#include <absl/strings/escaping.h>
#include <absl/strings/str_split.h>
#include <fcntl.h>
#include <linux/openat2.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/sysmacros.h>
#include <unistd.h>

#include <filesystem>
#include <fstream>
#include <map>
#include <set>
#include <thread>

#include "mount/kernel/calling_thread.h"
#include "mount/kernel/own_filesystem.h"
#include "mount/kernel/proc_files.h"

namespace quorumfs::mount {
namespace {

// Returns nullopt unless `path` is in the filesystem with `device_number`. No filesystem is asked.
std::optional<uint64_t> read_inode_number(int directory, const char* path, dev_t device_number) {
  struct statx attributes{};
  const int flags = AT_EMPTY_PATH | AT_NO_AUTOMOUNT | AT_STATX_DONT_SYNC;
  if (statx(directory, path, flags, STATX_INO, &attributes) != 0 ||
      makedev(attributes.stx_dev_major, attributes.stx_dev_minor) != device_number) {
    return std::nullopt;
  }
  return attributes.stx_ino;
}

// Visits the entries of `directory` that are named by a number, until it vanishes.
void visit_numbered_entries(const std::filesystem::path& directory,
                            absl::FunctionRef<void(const std::filesystem::path&)> visitor) {
  std::error_code error;
  for (std::filesystem::directory_iterator entry(directory, error), end; !error && entry != end;
       entry.increment(error)) {
    if (std::isdigit(entry->path().filename().native().front()) != 0) visitor(entry->path());
  }
}

// Adds the paths in the filesystem with `device_number` on which `process` has a mount.
void add_mount_points(const std::filesystem::path& process, dev_t device_number,
                      std::set<PathWalker::Path>& paths) {
  struct Mount {
    std::string parent_id;
    std::string device;
    std::string root;
    std::string mount_point;
  };
  std::map<std::string, Mount> mounts;
  std::ifstream file(process / "mountinfo");
  for (std::string line; std::getline(file, line);) {
    const std::vector<std::string> fields = absl::StrSplit(line, ' ');
    if (fields.size() < 5) continue;
    Mount& mount = mounts[fields[0]] = {fields[1], fields[2]};
    absl::CUnescape(fields[3], &mount.root);
    absl::CUnescape(fields[4], &mount.mount_point);
  }
  const std::string device = fmt::format("{}:{}", major(device_number), minor(device_number));
  for (const auto& [id, mount] : mounts) {
    const auto parent = mounts.find(mount.parent_id);
    if (parent == mounts.end() || parent->second.device != device ||
        !mount.mount_point.starts_with(parent->second.mount_point))
      continue;
    const std::string text =
        parent->second.root + '/' + mount.mount_point.substr(parent->second.mount_point.size());
    PathWalker::Path path = absl::StrSplit(text, '/', absl::SkipEmpty());
    if (!path.empty()) paths.insert(std::move(path));
  }
}

PathWalker::Outcome walk_path(const FileDescriptor& root, const PathWalker::Path& path) {
  using enum PathWalker::Outcome;
  const open_how how{.flags = O_PATH | O_NOFOLLOW | O_CLOEXEC, .resolve = RESOLVE_NO_XDEV};
  FileDescriptor directory;
  for (const std::string& name : path) {
    const int parent = directory.is_open() ? directory.get() : root.get();
    const auto child = syscall(SYS_openat2, parent, name.c_str(), &how, sizeof(how));
    if (child < 0 && errno == ESTALE) return locked;
    if (child < 0) return errno == EINTR ? busy : failed;
    directory = FileDescriptor(static_cast<int>(child));
  }
  return resolved;
}

}  // namespace

// The pool's thread needs the descriptors of the event loop, so each walk gets a new thread.
Future<std::vector<PathWalker::Outcome>> PathWalker::start_walk(std::vector<Path> paths) {
  return loop_.offload_to(walk_thread_, [this, paths = std::move(paths)] {
    std::vector<Outcome> outcomes;
    std::thread([&] { outcomes = walk_paths(paths); }).join();
    return outcomes;
  });
}

bool PathWalker::is_blocked() const {
  const auto thread = is_walking_ ? read_thread_state(thread_id_) : std::nullopt;
  return thread && thread->activity == ThreadActivity::blocked;
}

Future<std::vector<uint64_t>> PathWalker::start_process_scan() {
  return loop_.offload_to(scan_thread_, [device_number = device_number_] {
    std::vector<uint64_t> inode_numbers;
    visit_numbered_entries("/proc", [&](const std::filesystem::path& process) {
      visit_numbered_entries(process / "task", [&](const std::filesystem::path& thread) {
        const auto number = read_inode_number(AT_FDCWD, (thread / "cwd").c_str(), device_number);
        if (number) inode_numbers.push_back(*number);
      });
    });
    return inode_numbers;
  });
}

Future<std::vector<PathWalker::Path>> PathWalker::start_mount_scan() {
  return loop_.offload_to(scan_thread_, [device_number = device_number_] {
    std::set<std::filesystem::path> namespaces;
    std::set<Path> paths;
    visit_numbered_entries("/proc", [&](const std::filesystem::path& process) {
      std::error_code ignored;
      if (namespaces.insert(std::filesystem::read_symlink(process / "ns/mnt", ignored)).second) {
        add_mount_points(process, device_number, paths);
      }
    });
    return std::vector<Path>(paths.begin(), paths.end());
  });
}

Result<FileDescriptor> PathWalker::open_root() const {
  Result<FileDescriptor> detached_root = open_detached_root(isolate_descriptors(device_));
  if (detached_root) return detached_root;
  FileDescriptor root(open(mount_point_.c_str(), O_PATH | O_CLOEXEC));
  if (read_inode_number(root.get(), "", device_number_) != to_underlying(root_)) {
    return ErrorCode::not_found;
  }
  return root;
}

std::vector<PathWalker::Outcome> PathWalker::walk_paths(const std::vector<Path>& paths) {
  const Result<FileDescriptor> root = open_root();
  if (!root) return {paths.size(), Outcome::failed};
  thread_id_ = gettid();
  is_walking_ = true;
  std::vector<Outcome> outcomes;
  outcomes.reserve(paths.size());
  for (const Path& path : paths) outcomes.push_back(walk_path(*root, path));
  is_walking_ = false;
  return outcomes;
}

bool PathWalker::has_nested_mounts(pid_t thread_id) const {
  std::set<Path> paths;
  add_mount_points(make_proc_path(thread_id, ""), device_number_, paths);
  return !paths.empty();
}

}  // namespace quorumfs::mount
