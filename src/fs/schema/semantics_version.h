// The version of the rules by which commands change records. See docs/formats/README.md.
#pragma once

#include "base/result.h"
#include "btree/record.h"

namespace quorumfs::fs {

// The newest rules that this build can apply. The first entry of a new volume selects them.
constexpr uint32_t kMaxSemanticsVersion = 4;

// Confined credentials and sealed ranges need it.
constexpr uint32_t kConfinementSemanticsVersion = 4;

// Fails with version_mismatch if `version` exceeds kMaxSemanticsVersion.
Status check_semantics_version(uint32_t version);

// Returns the first field of a Volume record, whatever fields a later build has appended.
uint32_t decode_semantics_version(std::string_view volume_record);

// Returns the version that results from a transaction, or zero if it has no Volume record.
uint32_t find_semantics_version(const btree::ChangeSet& change_set);

}  // namespace quorumfs::fs
