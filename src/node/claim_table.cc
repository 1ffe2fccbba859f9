#include "node/claim_table.h"

#include "fs/schema/semantics_version.h"

namespace quorumfs::node {
namespace {

// A malformed claim counts as the widest, and as shared.
fs::Claim decode_claim(std::string_view value) {
  return decode<fs::Claim>(value).value_or(fs::Claim{.scope = ClaimScope::renamed_file});
}

uint64_t to_key(fs::ClaimTarget target) {
  return 2 * to_underlying(target.first_inode) + (target.is_block ? 1 : 0);
}

}  // namespace

Result<ClaimTable> ClaimTable::read_table(btree::RecordSource& source, uint64_t instance) {
  ClaimTable table;
  table.instance_ = instance;
  table.txid_ = source.get_txid();
  if (const auto record = source.find_record(fs::Key(fs::KeySpace::window_node, instance))) {
    table.set_registration(record->value);
  }
  fs::Reader reader(source);
  table.semantics_version_ = reader.read_volume().semantics_version;
  reader.scan_prefix(fs::Key(fs::KeySpace::claim), [&](fs::KeyParser key, std::string_view value) {
    const fs::ClaimTarget target = fs::ClaimTarget::parse(key);
    table.claims_[to_key(target)] = {target, decode_claim(value)};
    return true;
  });
  QFS_TRY(reader.get_status());
  return table;
}

const WindowNode* ClaimTable::find_registration() const {
  return registration_ && registration_->retirement_txid == 0 ? &registration_->node : nullptr;
}

fs::Claim ClaimTable::get_claim(fs::ClaimTarget target) const {
  const Record* record = find_record(target);
  return record != nullptr ? record->claim : fs::Claim();
}

const ClaimTable::Record* ClaimTable::find_record(fs::ClaimTarget target) const {
  auto claim = claims_.find(to_key(target));
  if (claim == claims_.end())
    claim = claims_.find(to_key(fs::ClaimTarget::for_block(target.first_inode)));
  return claim == claims_.end() ? nullptr : &claim->second;
}

std::vector<ClaimTable::Change> ClaimTable::apply_changes(const btree::ChangeSet& change_set,
                                                          MonotonicTime now) {
  QFS_ASSERT(change_set.txid == txid_ + 1, "txid={} table_txid={}", change_set.txid, txid_);
  txid_ = change_set.txid;
  if (!supports_windows()) {
    semantics_version_ = std::max(semantics_version_, fs::find_semantics_version(change_set));
  }
  for (const auto& [key, value] : fs::select_changes(change_set, fs::KeySpace::window_node)) {
    if (fs::parse_key(key).read_integer() == instance_) set_registration(value);
  }

  const auto records = fs::select_changes(change_set, fs::KeySpace::claim);
  std::vector<std::pair<fs::ClaimTarget, fs::Claim>> previous_claims;
  for (const auto& [key, value] : records) {
    const fs::ClaimTarget target = fs::ClaimTarget::parse(fs::parse_key(key));
    previous_claims.emplace_back(target, get_claim(target));
  }
  for (const auto& [key, value] : records) {
    const fs::ClaimTarget target = fs::ClaimTarget::parse(fs::parse_key(key));
    if (value) {
      claims_[to_key(target)] = {target, decode_claim(*value), now};
    } else {
      claims_.erase(to_key(target));
    }
  }
  std::vector<Change> changes;
  for (const auto& [target, previous] : previous_claims) {
    const fs::Claim claim = get_claim(target);
    if (claim.owner == previous.owner && claim.scope == previous.scope) continue;
    changes.push_back({target, claim.owner != previous.owner ? previous.owner : SessionId{},
                       target.is_block && previous.scope == ClaimScope::none && claim.txid == 0});
  }
  return changes;
}

void ClaimTable::set_registration(std::optional<std::string_view> value) {
  if (!std::exchange(registration_, std::nullopt)) registration_txid_ = txid_;
  if (!value) return;
  if (auto record = decode<fs::WindowNodeRecord>(*value)) registration_ = record.take_value();
}

}  // namespace quorumfs::node
