#include "node/claim_table.h"

namespace quorumfs::node {
namespace {

// A malformed claim counts as the widest.
ClaimScope decode_scope(std::string_view value) {
  return decode<fs::Claim>(value).value_or(fs::Claim{.scope = ClaimScope::all}).scope;
}

bool is_active_registration(std::string_view value) {
  const auto record = decode<fs::WindowNodeRecord>(value);
  return record && record->retirement_txid == 0;
}

}  // namespace

Result<ClaimTable> ClaimTable::read_table(btree::RecordSource& source, uint64_t instance) {
  ClaimTable table;
  table.instance_ = instance;
  table.txid_ = source.get_txid();
  const auto registration = source.find_record(fs::Key(fs::KeySpace::window_node, instance));
  table.is_registered_ = registration && is_active_registration(registration->value);
  fs::Reader reader(source);
  reader.scan_prefix(fs::Key(fs::KeySpace::claim), [&](fs::KeyParser key, std::string_view value) {
    table.scopes_[fs::ClaimTarget::parse(key)] = decode_scope(value);
    return true;
  });
  QFS_TRY(reader.get_status());
  return table;
}

ClaimScope ClaimTable::get_scope(InodeId inode) const {
  auto claim = scopes_.find({inode});
  if (claim == scopes_.end()) claim = scopes_.find(fs::ClaimTarget::for_block(inode));
  return claim == scopes_.end() ? ClaimScope::none : claim->second;
}

std::vector<fs::ClaimTarget> ClaimTable::apply_changes(const btree::ChangeSet& change_set) {
  QFS_ASSERT(change_set.txid == txid_ + 1, "txid={} table_txid={}", change_set.txid, txid_);
  txid_ = change_set.txid;
  for (const auto& [key, value] : fs::select_changes(change_set, fs::KeySpace::window_node)) {
    if (fs::parse_key(key).read_integer() != instance_) continue;
    is_registered_ = value && is_active_registration(*value);
  }
  std::vector<fs::ClaimTarget> targets;
  for (const auto& [key, value] : fs::select_changes(change_set, fs::KeySpace::claim)) {
    const fs::ClaimTarget target = fs::ClaimTarget::parse(fs::parse_key(key));
    const ClaimScope scope = value ? decode_scope(*value) : ClaimScope::none;
    if (std::exchange(scopes_[target], scope) != scope) targets.push_back(target);
    if (!value) scopes_.erase(target);
  }
  return targets;
}

}  // namespace quorumfs::node
