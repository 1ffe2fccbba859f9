#pragma once

#include "protocol/file_types.h"

namespace quorumfs {

// A change that has written, punched or truncated the bytes of a file from `begin` up to `end`. A
// holder of a contents lease needs it for the bytes whose value has stayed the same.
struct Replacement {
  Txid txid = 0;
  WallTime change_time;  // Of the file, after the change.
  SessionId session{};
  uint64_t begin = 0;
  uint64_t end = 0;
  // If false, it spans several changes, and has the txid and the time of the last. `session` is
  // then zero unless one session has made all of them.
  bool is_exact = true;
};

constexpr uint32_t kReplacementWireVersion = 3;

}  // namespace quorumfs
