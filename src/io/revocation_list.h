#pragma once

#include <filesystem>
#include <vector>

#include "base/result.h"

namespace quorumfs {

// The file in a credential directory that lists revoked serial numbers, one on each line.
constexpr char kRevocationListName[] = "revoked";

// A missing file is an empty list. It blocks.
Result<std::vector<uint64_t>> read_revocation_list(const std::filesystem::path& directory);

}  // namespace quorumfs
