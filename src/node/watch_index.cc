#include "node/watch_index.h"

#include "fs/queries/fetched_inodes.h"
#include "protocol/permissions.h"

namespace quorumfs::node {
namespace {

using RecordSpan = std::span<const btree::RecordChange>;

// Returns the records of `inode`, given that none of `records` precedes them.
RecordSpan take_inode_records(RecordSpan& records, InodeId inode) {
  const fs::Key prefix(fs::KeySpace::inode, inode);
  const auto end = std::ranges::find_if(records, [&](const btree::RecordChange& record) {
    return !std::string_view(record.key).starts_with(prefix);
  });
  const RecordSpan taken(records.begin(), end);
  records = {end, records.end()};
  return taken;
}

RecordSpan find_inode_records(const btree::ChangeSet& change_set, InodeId inode) {
  const fs::Key prefix(fs::KeySpace::inode, inode);
  RecordSpan records(std::ranges::lower_bound(change_set.changes, std::string_view(prefix), {},
                                              &btree::RecordChange::key),
                     change_set.changes.end());
  return take_inode_records(records, inode);
}

// It disregards what an ACL grants.
bool may_list(const Attributes& directory, const PeerIdentity& peer) {
  if (directory.is_case_insensitive() && peer.wire_version < kCaseFoldingWireVersion) return false;
  return peer.allows_root ||
         (get_squashed_access(directory.get_permissions(), {}, peer.confinement) & R_OK) != 0;
}

}  // namespace

std::vector<InodeChange> Subscriber::list_changes(const PeerIdentity& peer) const {
  std::vector<InodeChange> changes;
  changes.reserve(changes_.size());
  for (const auto& [inode, change] : changes_) {
    InodeChange& listed = changes.emplace_back(inode, change.attributes);
    if (!change.attributes || !S_ISDIR(change.attributes->mode) || change.gap_txid != 0 ||
        !may_list(*change.attributes, peer)) {
      continue;
    }
    EntryChanges& entries = listed.changed_entries.emplace(change.parent);
    for (const auto& [offset, bucket] : change.buckets) entries.ranges.push_back(*bucket.entries);
  }
  return changes;
}

void Subscriber::acknowledge_changes(Txid txid) {
  for (auto& [inode, change] : changes_) {
    if (change.gap_txid <= txid) change.gap_txid = 0;
    bucket_count_ -= absl::erase_if(change.buckets,
                                    [&](const auto& bucket) { return bucket.second.txid <= txid; });
  }
  absl::erase_if(changes_, [&](const auto& entry) { return entry.second.txid <= txid; });
}

// Returns a txid of zero unless `records` include the attributes.
Subscriber::Delta Subscriber::decode_delta(Txid txid, InodeId inode, RecordSpan records) {
  Delta delta;
  for (const btree::RecordChange& record : records) {
    fs::KeyParser key = fs::parse_key(record.key);
    key.read_integer<InodeId>();
    const auto part = key.read_integer<fs::InodePart>();
    Decoder decoder(record.value.value_or(""));
    if (part == fs::InodePart::attributes) {
      delta.txid = txid;
      if (!record.value) continue;
      fs::Inode stored;
      fs::decode_record(decoder, stored);
      stored.id = inode;
      delta.attributes = stored.get_attributes();
      delta.parent = inode == kRootInode ? kRootInode : stored.get_parent();
    } else if (part == fs::InodePart::entry) {
      const auto bucket = record.value ? decoder.read_value<fs::EntryBucket>() : fs::EntryBucket();
      delta.buckets.push_back(
          std::make_shared<EntryRange>(fs::to_entry_range(key.read_integer(), bucket)));
    }
  }
  return delta;
}

void Subscriber::add_delta(InodeId inode, const Delta& delta) {
  Change& change = changes_[inode];
  change.txid = std::max(change.txid, delta.txid);
  change.attributes = delta.attributes;
  change.parent = delta.parent;
  bucket_count_ -= change.buckets.size();
  for (const auto& entries : delta.buckets) {
    change.buckets[entries->begin_offset] = {delta.txid, entries};
  }
  if (bucket_count_ + change.buckets.size() > kMaxBucketCount) {
    change.buckets.clear();
    change.gap_txid = change.txid;
  }
  bucket_count_ += change.buckets.size();
  notifier_.notify_all();
}

void Subscriber::remove_change(InodeId inode) {
  if (const auto change = changes_.extract(inode)) bucket_count_ -= change.mapped().buckets.size();
}

std::span<Subscriber* const> WatchIndex::list_subscribers(InodeId inode) const {
  const WatchedInode* watched = inodes_.find(inode);
  if (watched == nullptr) return {};
  return watched->subscribers;
}

void WatchIndex::add_watch(Subscriber& subscriber, const Watch& watch, Txid txid,
                           const std::optional<Attributes>& attributes) {
  WatchedInode& watched = inodes_.try_emplace(watch.inode).first;
  watched.fingerprint = compute_fingerprint(attributes);
  add_subscriber(subscriber, watch.inode, watched);
  if (watch.fingerprint == watched.fingerprint) return;
  subscriber.add_delta(watch.inode, {txid, attributes});
  subscriber.changes_.at(watch.inode).gap_txid = txid;
}

bool WatchIndex::try_add_current_watch(Subscriber& subscriber, const Watch& watch) {
  const auto [watched, is_new] = inodes_.try_emplace(watch.inode);
  if (is_new) watched.fingerprint = watch.fingerprint;
  if (watched.fingerprint != watch.fingerprint) return false;
  add_subscriber(subscriber, watch.inode, watched);
  return true;
}

void WatchIndex::add_subscriber(Subscriber& subscriber, InodeId inode, WatchedInode& watched) {
  if (subscriber.inodes_.insert(inode).second) {
    watched.subscribers.push_back(&subscriber);
    ++watch_count_;
  }
  subscriber.remove_change(inode);
}

std::optional<Attributes> WatchIndex::get_attributes(InodeId inode,
                                                     const btree::ChangeSet& change_set) {
  const RecordSpan records = find_inode_records(change_set, inode);
  return Subscriber::decode_delta(change_set.txid, inode, records).attributes;
}

void WatchIndex::replay_changes(Subscriber& subscriber, InodeId directory,
                                const btree::ChangeSet& change_set) {
  const Subscriber::Delta delta = Subscriber::decode_delta(
      change_set.txid, directory, find_inode_records(change_set, directory));
  if (delta.txid == 0) return;
  // Only the gap that add_watch has recorded is closed. It left the parent unknown.
  Subscriber::Change& change = subscriber.changes_.at(directory);
  if (change.parent == InodeId{}) change.gap_txid = 0;
  subscriber.add_delta(directory, delta);
}

void WatchIndex::remove_watch(Subscriber& subscriber, InodeId inode) {
  if (subscriber.inodes_.erase(inode) == 0) return;
  subscriber.remove_change(inode);
  --watch_count_;
  auto& subscribers = inodes_.at(inode).subscribers;
  subscribers.erase(std::ranges::find(subscribers, &subscriber));
  if (subscribers.empty()) inodes_.erase(inode);
}

void WatchIndex::remove_watches(Subscriber& subscriber, size_t max_count) {
  auto next = subscriber.inodes_.begin();
  for (size_t count = 0; count < max_count && next != subscriber.inodes_.end(); ++count) {
    remove_watch(subscriber, *next++);
  }
}

void WatchIndex::apply_changes(const btree::ChangeSet& change_set) {
  RecordSpan records = fs::select_changes(change_set, fs::KeySpace::inode);
  while (!records.empty()) {
    const auto inode = fs::parse_key(records.front().key).read_integer<InodeId>();
    const RecordSpan inode_records = take_inode_records(records, inode);
    WatchedInode* watched = inodes_.find(inode);
    if (watched == nullptr) continue;

    // The record of a directory is also written for each change of its totals.
    const Subscriber::Delta delta = Subscriber::decode_delta(change_set.txid, inode, inode_records);
    if (delta.txid == 0) continue;
    const Checksum fingerprint = compute_fingerprint(delta.attributes);
    if (std::exchange(watched->fingerprint, fingerprint) == fingerprint) continue;
    for (Subscriber* subscriber : watched->subscribers) subscriber->add_delta(inode, delta);
  }
}

}  // namespace quorumfs::node
