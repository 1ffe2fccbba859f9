// Small files that are overwritten in place and whose loss costs only time. A torn write is
// detected by a checksum. The format is in docs/formats/chunk.md.
#pragma once

#include "base/codec.h"
#include "base/task.h"
#include "io/disk.h"

namespace quorumfs::chunk {

// The checksummed record that a state file or a segment stamp holds. Other bytes may follow it.
Buffer encode_state_record(Buffer payload);
Result<Buffer> decode_state_record(const Buffer& bytes);

// Creates or overwrites the file durably.
Task<Status> write_state_file(Disk& disk, std::string path, Buffer payload);

// Returns the payload. Fails with not_found, `corruption` or io_error.
Task<Result<Buffer>> read_state_file(Disk& disk, std::string path);

template <typename T>
Task<Result<T>> decode_state_file(Disk& disk, std::string path) {
  const Buffer payload = QFS_CO_TRY(co_await read_state_file(disk, std::move(path)));
  co_return decode<T>(payload);
}

}  // namespace quorumfs::chunk
