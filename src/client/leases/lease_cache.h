#pragma once

#include <absl/container/flat_hash_map.h>

#include "client/view/inode_cache.h"
#include "protocol/client_messages.h"
#include "protocol/permissions.h"
#include "protocol/plain_name.h"

namespace quorumfs::client {

// The number of leases in one ReleaseLeases, which delays all commands behind it.
constexpr size_t kMaxReleaseCount = 32;

// The directory leases of one session, which decide what the client's InodeCache may store and
// answer as Validator::lease. It does no I/O.
//
// The cluster recalls a lease before another session changes what it covers, but not before this
// session does. So nothing that an own mutation may affect is answered while it is in flight, and a
// response is stored only if no other such mutation overlapped its request. See PendingChange.
class LeaseCache {
 public:
  explicit LeaseCache(InodeCache& inodes) : inodes_(inodes) {}

  // Call it when the session ends, before another LeaseCache uses the InodeCache. Drops all leases,
  // and ignores later grants.
  void close();

  // Each returns the answer if the leases determine it for all transactions from `minimum_txid` on.
  // It holds only if is_term_valid. find_file also requires that `access_mask` is granted.
  std::optional<Result<Attributes>> lookup(const Caller& caller, InodeId parent,
                                           std::string_view name, Txid minimum_txid);
  std::optional<Attributes> find_file(const Caller& caller, InodeId inode, uint32_t access_mask,
                                      Txid minimum_txid);
  bool grants_directory_access(const Caller& caller, InodeId directory, uint32_t access_mask,
                               Txid minimum_txid);

  // Returns the parent and name of a file that find_file has just returned.
  const Location& get_file_entry(InodeId inode) const {
    return *inodes_.find_covering_entry(inode);
  }

  // A query's answer is stored with the version from before it was sent, and the txid it shows.
  uint64_t get_version() const { return version_; }
  void record_file(const Location& location, const Attributes& file, uint64_t version, Txid txid);
  void record_page(const DirectoryPage& page, uint64_t version, Txid txid);

  // Returns the offset after which the next page of `directory` starts, if one is needed.
  std::optional<uint64_t> get_listing_offset(InodeId directory);

  uint64_t get_epoch() const { return epoch_; }
  bool is_term_valid(MonotonicTime now) const { return now < term_end_time_; }
  MonotonicTime get_term_end_time() const { return term_end_time_; }
  void extend_term(uint64_t epoch, MonotonicTime send_time);

  bool has_attributes(InodeId directory) { return find_trusted_lease(directory) != nullptr; }
  bool has_binding(InodeId directory);
  bool has_entries(InodeId directory) { return covers_response(directory, UINT64_MAX, UINT64_MAX); }

  // Counts all leases that the cluster has granted, trusted or not.
  size_t get_lease_count() const { return leases_.size(); }

  // Returns the directories whose lease was not used during the last `max_age` calls, and the least
  // recently used beyond `max_count`. A lease that was used since the previous call is never among
  // them.
  std::vector<InodeId> age_leases(uint32_t max_age, size_t max_count);

 private:
  friend class PendingChange;

  // The own mutations of the names and inodes that share a hash.
  struct Slot {
    bool is_unchanged_since(uint64_t version) const {
      return pending_count == 0 && change_version <= version;
    }

    uint64_t pending_count = 0;
    uint64_t change_version = 0;        // The cache's version when one last ended.
    uint64_t child_change_version = 0;  // The same for the names in a directory with this hash.
  };

  struct Lease {
    bool is_trusted = false;
    uint64_t version = 0;  // The cache's version when it was requested.
    // The version from which the InodeCache was told of every own change of an entry.
    std::optional<uint64_t> entries_version;
    Txid txid = 0;
    Attributes attributes;  // Only the permissions stay current, so this is not a cached version.
    Location binding;       // The path is empty if the name is not known.
    uint32_t age = 0;       // The number of calls of age_leases since the last use.
  };

  Lease* find_trusted_lease(InodeId directory);
  Lease* find_child(InodeId parent, std::string_view name);
  bool covers_response(InodeId directory, uint64_t version, Txid txid);
  bool is_unchanged_since(const Location& location, InodeId inode, uint64_t version);
  void distrust_lease(Lease& lease);
  void drop_leases();
  bool adopt_epoch(uint64_t epoch);
  Slot& get_slot(InodeId base, std::string_view name = {});

  InodeCache& inodes_;
  bool is_closed_ = false;
  uint64_t epoch_ = 0;
  MonotonicTime term_end_time_;
  absl::flat_hash_map<InodeId, Lease> leases_;
  absl::flat_hash_map<std::pair<InodeId, std::string>, InodeId> children_;

  uint64_t version_ = 0;
  std::array<Slot, 8192> slots_;
  Slot unresolved_slot_;           // For mutations by longer paths, which may affect any directory.
  uint64_t unknown_sequence_ = 0;  // The last relevant mutation whose outcome is unknown.
};

}  // namespace quorumfs::client
