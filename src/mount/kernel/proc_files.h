// Reads and parses the files in which /proc describes a thread.
#pragma once

#include <sys/types.h>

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

// Parses blank-separated numbers up to the end of the line. The prefix "0x" overrides `base`.
std::vector<uint64_t> parse_numbers(std::string_view text, int base);

// Returns the numbers that follow `label` in the contents of a status file.
std::vector<uint64_t> parse_status_field(const Buffer& status, std::string_view label, int base);

}  // namespace quorumfs::mount
