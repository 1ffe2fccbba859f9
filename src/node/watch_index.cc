#include "node/watch_index.h"

#include "fs/schema/key.h"
#include "fs/schema/records.h"

namespace quorumfs::node {
namespace {

std::optional<Attributes> decode_attributes(InodeId id, std::optional<std::string_view> value) {
  if (!value) return std::nullopt;
  Decoder decoder(*value);
  fs::Inode inode;
  fs::decode_record(decoder, inode);
  inode.id = id;
  return inode.get_attributes();
}

}  // namespace

std::vector<InodeChange> Subscriber::list_changes() const {
  std::vector<InodeChange> changes;
  changes.reserve(changes_.size());
  for (const auto& [inode, change] : changes_) changes.push_back({inode, change.attributes});
  return changes;
}

void Subscriber::acknowledge_changes(Txid txid) {
  absl::erase_if(changes_, [&](const auto& entry) { return entry.second.txid <= txid; });
}

void Subscriber::add_change(InodeId inode, const Change& change) {
  changes_[inode] = change;
  notifier_.notify_all();
}

void WatchIndex::add_watch(Subscriber& subscriber, const Watch& watch, Txid txid,
                           const std::optional<Attributes>& attributes) {
  WatchedInode& watched = inodes_[watch.inode];
  watched.fingerprint = compute_fingerprint(attributes);
  if (subscriber.inodes_.insert(watch.inode).second) {
    watched.subscribers.push_back(&subscriber);
    ++watch_count_;
  }
  subscriber.changes_.erase(watch.inode);
  if (watch.fingerprint != watched.fingerprint) {
    subscriber.add_change(watch.inode, {txid, attributes});
  }
}

void WatchIndex::remove_watch(Subscriber& subscriber, InodeId inode) {
  if (subscriber.inodes_.erase(inode) == 0) return;
  subscriber.changes_.erase(inode);
  --watch_count_;
  const auto entry = inodes_.find(inode);
  auto& subscribers = entry->second.subscribers;
  subscribers.erase(std::ranges::find(subscribers, &subscriber));
  if (subscribers.empty()) inodes_.erase(entry);
}

void WatchIndex::remove_subscriber(Subscriber& subscriber) {
  const std::vector<InodeId> inodes(subscriber.inodes_.begin(), subscriber.inodes_.end());
  for (const InodeId inode : inodes) remove_watch(subscriber, inode);
}

void WatchIndex::apply_changes(const btree::ChangeSet& change_set) {
  for (const btree::RecordChange& record : fs::select_changes(change_set, fs::KeySpace::inode)) {
    fs::KeyParser key = fs::parse_key(record.key);
    const auto inode = key.read_integer<InodeId>();
    if (key.read_integer<fs::InodePart>() != fs::InodePart::attributes) continue;
    const auto entry = inodes_.find(inode);
    if (entry == inodes_.end()) continue;

    // The record of a directory is also written for each change of its totals.
    const Subscriber::Change change{change_set.txid, decode_attributes(inode, record.value)};
    const Checksum fingerprint = compute_fingerprint(change.attributes);
    if (std::exchange(entry->second.fingerprint, fingerprint) == fingerprint) continue;
    for (Subscriber* subscriber : entry->second.subscribers) subscriber->add_change(inode, change);
  }
}

}  // namespace quorumfs::node
