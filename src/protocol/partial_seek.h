#pragma once

#include <cstdint>

namespace quorumfs {

// A node reads a bounded number of extents for one SeekExtent. If that does not decide it, the
// answer is the offset that it reached plus this flag, and the client asks again from there.
constexpr uint64_t kPartialSeekFlag = uint64_t{1} << 63;

}  // namespace quorumfs
