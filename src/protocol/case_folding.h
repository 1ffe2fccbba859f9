#pragma once

#include <absl/container/inlined_vector.h>

#include <string_view>

#include "protocol/file_types.h"

namespace quorumfs {

using FoldedName = absl::InlinedVector<char16_t, kMaxNameSize>;

// Returns equal sequences for UTF-8 names that differ only in letter case. Accepts any bytes. Keys
// depend on the result, so it must never change.
FoldedName fold_case(std::string_view name);

}  // namespace quorumfs
