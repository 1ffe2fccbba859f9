// Reads and parses the files in which /proc describes a thread.
#pragma once

#include <sys/types.h>

#include <array>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/buffer.h"
#include "io/file_descriptor.h"

namespace quorumfs::mount {

std::string make_proc_path(pid_t thread_id, std::string_view name);
FileDescriptor open_proc_file(pid_t thread_id, std::string_view name);

// Returns no bytes if the thread has exited.
Buffer read_proc_file(const FileDescriptor& file);

// Keeps one file in /proc open for each recent caller, because opening it costs several times as
// much as reading it. A descriptor never refers to a later thread with the same ID.
class ProcFileCache {
 public:
  explicit ProcFileCache(std::string_view name) : name_(name) {}

  // Return the current contents of a regular file, and the current target of a symbolic link. Both
  // are empty if the thread has exited.
  Buffer read_file(pid_t thread_id);
  Buffer read_link(pid_t thread_id);

 private:
  struct Slot {
    pid_t thread_id = 0;
    FileDescriptor file;
  };

  Buffer read_slot(pid_t thread_id, int open_flags, Buffer (*read)(const FileDescriptor&));

  const std::string name_;
  std::array<Slot, 512> slots_;  // Indexed by thread ID; a collision evicts.
};

// Parses blank-separated numbers up to the end of the line. The prefix "0x" overrides `base`.
std::vector<uint64_t> parse_numbers(std::string_view text, int base);

// The numbers of proc_pid_stat(5).
enum class StatField : uint8_t { flags = 9, user_ticks = 14, system_ticks = 15, last_core = 39 };

std::optional<uint64_t> parse_stat_field(const Buffer& stat, StatField field);

// Returns the numbers that follow `label` in the contents of a status file.
std::vector<uint64_t> parse_status_field(const Buffer& status, std::string_view label, int base);

}  // namespace quorumfs::mount
