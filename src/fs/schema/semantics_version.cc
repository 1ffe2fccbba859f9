#include "fs/schema/semantics_version.h"

#include "base/codec.h"
#include "fs/schema/key.h"

namespace quorumfs::fs {

Status check_semantics_version(uint32_t version) {
  if (version <= kMaxSemanticsVersion) return {};
  return make_error(ErrorCode::version_mismatch,
                    "the volume needs a newer build: semantics_version={} supported_version={}",
                    version, kMaxSemanticsVersion);
}

uint32_t decode_semantics_version(std::string_view volume_record) {
  Decoder decoder(volume_record);
  const uint64_t field_count = decoder.read_varint();
  return field_count > 0 ? decoder.read_value<uint32_t>() : 0;
}

uint32_t find_semantics_version(const btree::ChangeSet& change_set) {
  const auto changes = select_changes(change_set, KeySpace::volume);
  return changes.empty() ? 0 : decode_semantics_version(changes.front().value.value_or(""));
}

}  // namespace quorumfs::fs
