#include "fs/operations/transaction.h"

#include <algorithm>

namespace quorumfs::fs {
namespace {

// The tree retains exactly the roots that have a snapshot record.
void derive_snapshot_changes(btree::ChangeSet& change_set) {
  for (const btree::RecordChange& change : select_changes(change_set, KeySpace::snapshot)) {
    if (change.value) {
      change_set.creates_snapshot = true;
    } else {
      change_set.deleted_snapshots.push_back(parse_key(change.key).read_integer());
    }
  }
}

}  // namespace

Transaction::Transaction(Overlay& overlay, DecodedRecords& decoded, PathCache& path_cache,
                         const Volume& volume, const SourceOpener& open_source)
    : Reader(overlay, &path_cache, overlay.get_txid() - 1),
      overlay_(overlay),
      decoded_(decoded),
      path_cache_(path_cache),
      open_source_(open_source),
      volume_(volume),
      savepoint_{volume} {}

Result<Inode> Transaction::get_inode(InodeId id) {
  if (const auto* cached = decoded_.directories.find_value(id)) {
    if (!*cached) return ErrorCode::stale_inode;
    return **cached;
  }
  Result<Inode> inode = Reader::get_inode(id);
  if (inode && inode->is_directory()) decoded_.directories.add_clean_value(id, *inode);
  return inode;
}

std::optional<Session> Transaction::find_session(SessionId id) {
  if (const auto* cached = decoded_.sessions.find_value(id)) return *cached;
  std::optional<Session> session = Reader::find_session(id);
  if (session) decoded_.sessions.add_clean_value(id, *session);
  return session;
}

std::optional<uint64_t> Transaction::find_session_owner(SessionId id) {
  const auto get_owner = [](const std::optional<Session>& session) {
    return session ? std::optional(session->owner) : std::nullopt;
  };
  const auto* cached = decoded_.sessions.find_value(id);
  return cached != nullptr ? get_owner(*cached) : get_owner(find_session(id));
}

void Transaction::put_blob(const Key& key, std::string_view blob) {
  for (size_t part = 0; part <= blob.size() / kBlobPartSize; ++part) {
    overlay_.write_record(Key(key, part), blob.substr(part * kBlobPartSize, kBlobPartSize));
  }
}

void Transaction::erase_blob(const Key& key, size_t blob_size) {
  for (size_t part = 0; part <= blob_size / kBlobPartSize; ++part) erase_record(Key(key, part));
}

void Transaction::put_inode(const Inode& inode) {
  if (inode.is_directory()) return decoded_.directories.write_value(inode.id, inode);
  put_value(make_key(inode.id, InodePart::attributes), inode);
}

void Transaction::erase_inode(const Inode& inode) {
  if (!inode.is_directory()) return erase_record(make_key(inode.id, InodePart::attributes));
  invalidate_binding(inode.primary_link, inode.id);
  decoded_.directories.write_value(inode.id, std::nullopt);
}

void Transaction::put_session(SessionId id, const Session& session) {
  decoded_.sessions.write_value(id, session);
}

void Transaction::erase_session(SessionId id) { decoded_.sessions.write_value(id, std::nullopt); }

LeaseSummary Transaction::read_lease_summary(InodeId directory) {
  if (const auto* cached = decoded_.lease_summaries.find_value(directory)) {
    return cached->value_or(LeaseSummary());
  }
  const LeaseSummary summary =
      find_value<LeaseSummary>(make_key(directory, LeaseStatePart::summary))
          .value_or(LeaseSummary());
  if (!has_misses()) decoded_.lease_summaries.add_clean_value(directory, summary);
  return summary;
}

void Transaction::put_lease_summary(InodeId directory, const LeaseSummary& summary) {
  decoded_.lease_summaries.write_value(directory,
                                       summary.is_empty() ? std::nullopt : std::optional(summary));
}

void Transaction::add_change(NotedChange change) {
  if (std::ranges::count(changes_, change) == 0) changes_.push_back(change);
}

void Transaction::add_member_change(const Inode& inode) {
  if (volume_.exclusive_lease_count == 0) return;
  add_change({NotedChangeKind::member, inode.is_directory() ? inode.id : inode.get_parent()});
}

void Transaction::add_ancestry(InodeId directory, const Ancestry& ancestry) {
  ancestries_.emplace_back(directory, ancestry);
}

const Ancestry* Transaction::find_ancestry(InodeId directory) const {
  for (const auto& [known_directory, ancestry] : ancestries_) {
    if (known_directory == directory) return &ancestry;
  }
  return nullptr;
}

void Transaction::add_totals_delta(InodeId directory, Totals change) {
  change.last_change_txid = get_txid();
  totals_deltas_.push_back({directory, change});
}

Result<btree::RecordSource*> Transaction::open_snapshot(Txid txid) {
  if (!snapshots_.contains(txid)) {
    auto source = open_source_(txid);
    if (source == nullptr) {
      Error error = make_error(ErrorCode::corruption, "snapshot has no root: txid={}", txid);
      report_error(error);
      return error;
    }
    snapshots_[txid] = std::move(source);
  }
  return snapshots_[txid].get();
}

bool Transaction::has_misses() const {
  return overlay_.has_misses() ||
         std::ranges::any_of(snapshots_, [](auto& pair) { return pair.second->has_misses(); });
}

Task<Status> Transaction::load_misses() {
  for (const auto& [txid, source] : snapshots_) QFS_CO_TRY(co_await source->load_misses());
  co_return co_await overlay_.load_misses();
}

Error Transaction::fail_with_changes(ErrorCode code) {
  keeps_changes_ = true;
  return {code};
}

void Transaction::add_changed_inode(const Inode& inode, ClaimScope scope, bool is_new) {
  if (volume_.window_node_count == 0) return;
  auto* change = std::ranges::find(changed_inodes_, inode.id, &ChangedInode::inode);
  if (change == changed_inodes_.end()) {
    changed_inodes_.push_back({inode.id, scope, inode.is_directory(), is_new, inode.change_time});
  } else {
    change->scope = std::max(change->scope, scope);
  }
}

void Transaction::add_changed_entry(const Inode& directory, const EntryDelta& entry) {
  if (volume_.window_node_count == 0) return;
  add_changed_inode(directory, ClaimScope::contents);
  std::ranges::find(changed_inodes_, directory.id, &ChangedInode::inode)->entries.push_back(entry);
}

void Transaction::set_savepoint() {
  overlay_.set_savepoint();
  decoded_.directories.set_savepoint();
  decoded_.sessions.set_savepoint();
  decoded_.lease_summaries.set_savepoint();
  changes_.clear();
  changed_inodes_.clear();
  ancestries_.clear();
  savepoint_ = {volume_, totals_deltas_.size(), embedded_chunks_.size(), recalled_sessions_.size()};
  keeps_changes_ = false;
}

void Transaction::roll_back() {
  overlay_.roll_back();
  decoded_.directories.roll_back();
  decoded_.sessions.roll_back();
  decoded_.lease_summaries.roll_back();
  changes_.clear();
  changed_inodes_.clear();
  awaited_claim_txid_ = 0;
  ancestries_.clear();
  volume_ = savepoint_.volume;
  totals_deltas_.resize(savepoint_.totals_delta_count);
  embedded_chunks_.resize(savepoint_.embedded_chunk_count);
  recalled_sessions_.resize(savepoint_.recalled_session_count);
  keeps_changes_ = false;
}

AppliedEntry Transaction::take_effects() {
  const auto write_record = [&](const Key& key, const auto& value) {
    value ? put_value(key, *value) : erase_record(key);
  };
  decoded_.directories.flush_writes([&](InodeId id, const std::optional<Inode>& inode) {
    write_record(make_key(id, InodePart::attributes), inode);
  });
  decoded_.sessions.flush_writes([&](SessionId id, const std::optional<Session>& session) {
    write_record(Key(KeySpace::session, id), session);
  });
  decoded_.lease_summaries.flush_writes(
      [&](InodeId id, const std::optional<LeaseSummary>& summary) {
        write_record(make_key(id, LeaseStatePart::summary), summary);
      });
  put_value(Key(KeySpace::volume), volume_);

  AppliedEntry applied{.changes = overlay_.take_changes(),
                       .embedded_chunks = std::move(embedded_chunks_),
                       .recalled_sessions = std::move(recalled_sessions_)};
  derive_snapshot_changes(applied.changes.change_set);
  return applied;
}

}  // namespace quorumfs::fs
