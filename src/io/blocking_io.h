// File system calls that block, for worker threads and for start-up. A `path` that accompanies a
// descriptor appears only in error messages.
#pragma once

#include <filesystem>

#include "base/buffer.h"
#include "base/result.h"
#include "io/file_descriptor.h"

namespace quorumfs {

// Converts errno to an Error if `result` is negative.
Status check_system_call(int64_t result, std::string_view name, std::string_view path);

Result<FileDescriptor> open_descriptor(const std::filesystem::path& path, int flags,
                                       mode_t mode = 0600);

// Returns the result of openat, which sets errno. Waits for a free descriptor, as the above does.
int open_at(int directory, const std::filesystem::path& path, int flags, mode_t mode = 0600);

// Creates `directory` and its missing ancestors durably.
Status create_durable_directory(const std::filesystem::path& directory);

Status sync_directory(const std::filesystem::path& directory);

Status rename_durably(const std::filesystem::path& source,
                      const std::filesystem::path& destination);

// Writes all of `data`. `flags` are those of pwritev2.
Status write_fully(const FileDescriptor& file, std::string_view path, uint64_t offset,
                   const BufferChain& data, int flags);

// Fills `buffer` and returns the part of it that precedes the end of the file. A read that ends off
// a multiple of `alignment` has reached that end.
Result<Buffer> read_fully(const FileDescriptor& file, std::string_view path, uint64_t offset,
                          Buffer buffer, size_t alignment = 1);

// Fails with file_too_large beyond `max_size` bytes.
Result<std::string> read_small_file(const std::filesystem::path& path, size_t max_size);

// Replaces the file atomically and durably.
Status replace_file(const std::filesystem::path& path, std::string_view contents, mode_t mode);

}  // namespace quorumfs
