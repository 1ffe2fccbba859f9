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
// answer as covered. It does no I/O. See journal/subtree-leases.md.
//
// The cluster recalls a lease before another session changes what it covers, but not before this
// session does. So nothing that an own mutation may affect is answered while it is in flight, and a
// response is stored only if no other such mutation overlapped its request. See PendingChange.
class LeaseCache {
 public:
  // Where the answer of a query stands among the own mutations and among the transactions.
  struct AnswerOrigin {
    uint64_t version = 0;  // From get_version, before the query was sent.
    Txid txid = 0;         // The transaction that it shows.
  };

  // Who asks, and the txid from which on the answer has to hold.
  struct Reader {
    const Caller& caller;
    CallerDetail detail = CallerDetail::partial;
    Txid minimum_txid = UINT64_MAX;
  };

  explicit LeaseCache(InodeCache& inodes) : inodes_(inodes) {}

  // Call it when the session ends, before another LeaseCache uses the InodeCache. Drops all leases,
  // and ignores later grants.
  void close();

  // Each returns the answer if the leases determine it. It holds only if is_term_valid. Of a
  // directory, lookup and find_permissions may return attributes of which only the Permissions are
  // current. find_file returns a file of any type, if `access_mask` is granted.
  std::optional<Result<Attributes>> lookup(const Reader& reader, InodeId parent,
                                           std::string_view name);
  std::optional<Attributes> find_file(const Reader& reader, InodeId inode, uint32_t access_mask);
  std::optional<Attributes> find_permissions(const Reader& reader, InodeId directory,
                                             uint32_t access_mask);

  // Returns a version of `inode` whose size, data and permissions are current. The file may have
  // been unlinked since.
  std::optional<FileVersion> find_renamed_file(const Reader& reader, InodeId inode,
                                               uint32_t access_mask);

  // Each stores the part of an answer that is covered. `file` is null if the name is absent.
  uint64_t get_version() const { return version_; }
  void record_attributes(const Location& location, const Attributes* file, AnswerOrigin origin);
  void record_inodes(std::span<const FetchedInode> inodes, AnswerOrigin origin);
  // Only for a strict client, since no view can show such a version.
  void record_renamed_file(const Location& location, const Attributes& file, AnswerOrigin origin);

  // Returns the widest scope that covers `directory`, by its own lease or by one above it.
  LeaseScope get_coverage(InodeId directory);

  // True if an own mutation of a name in `directory` may be in flight.
  bool has_pending_entries(InodeId directory) {
    return get_slot(directory).pending_child_count > 0;
  }

  // Returns the parent and name of a directory that has a lease of its own, or null.
  const Location* find_binding(InodeId directory);

  uint64_t get_epoch() const { return epoch_; }
  bool is_term_valid(MonotonicTime now) const { return now < term_end_time_; }
  MonotonicTime get_term_end_time() const { return term_end_time_; }
  void extend_term(uint64_t epoch, MonotonicTime send_time);

  // What the cluster has granted on one directory, whether or not it is trusted.
  struct Grant {
    LeaseScope scope = LeaseScope::none;
    uint64_t use_count = 0;  // The answers that it has given.
    uint32_t age = 0;        // The number of calls of age_leases since the last of them.
  };

  Grant get_grant(InodeId directory) const;
  size_t get_lease_count() const { return grants_.size(); }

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

    uint32_t pending_count = 0;
    uint32_t pending_child_count = 0;   // The same for the names in a directory with this hash.
    uint64_t change_version = 0;        // The cache's version when one last ended.
    uint64_t child_change_version = 0;  // The same for those names.
  };

  // A grant that no own mutation has put in doubt.
  struct TrustedLease {
    Reach reach = 0;
    bool covers_renamed_files = false;
    Txid txid = 0;
    Attributes attributes;  // Only the permissions stay current.
    Location binding;       // The path is empty if the name is not known.
  };

  // A covered directory, and the directory whose lease covers it.
  struct Coverage {
    LeasedDirectory* directory = nullptr;
    InodeId root{};
  };

  Coverage find_coverage(InodeId directory, Txid minimum_txid = UINT64_MAX);
  const Attributes* use_permissions(InodeId directory, Txid minimum_txid);
  void record_use(InodeId root);
  TrustedLease* find_trusted_lease(InodeId directory);
  static std::pair<InodeId, std::string> make_child_key(InodeId parent, std::string_view name);
  InodeId find_leased_child(InodeId parent, std::string_view name);

  LeasedDirectory* find_storable_directory(InodeId directory, AnswerOrigin origin);
  void record_directory(const Attributes& directory, AnswerOrigin origin);
  void record_entries(InodeId directory, const EntryRange& range,
                      const absl::flat_hash_map<InodeId, const Attributes*>& versions,
                      AnswerOrigin origin);
  void record_child(const Location& location, const Attributes& child, AnswerOrigin origin);
  void store_child(const Location& location, const Attributes& child, AnswerOrigin origin,
                   bool is_empty = false);
  void store_directory(const Attributes& attributes, const Location* covering_entry,
                       AnswerOrigin origin, bool is_empty = false);
  static void merge_attributes(LeasedDirectory& directory, const Attributes& attributes,
                               AnswerOrigin origin);

  void distrust_lease(InodeId directory);
  void distrust_all_leases();
  bool adopt_epoch(uint64_t epoch);
  Slot& get_slot(InodeId base, std::string_view name = {});
  // For the mutations that may affect any renamed file in `directory`.
  Slot& get_renamed_files_slot(InodeId directory) { return get_slot(directory, "/"); }

  InodeCache& inodes_;
  bool is_closed_ = false;
  uint64_t epoch_ = 0;
  MonotonicTime term_end_time_;
  absl::flat_hash_map<InodeId, Grant> grants_;
  absl::flat_hash_map<InodeId, TrustedLease> trusted_leases_;
  absl::flat_hash_map<std::pair<InodeId, std::string>, InodeId> leased_children_;  // By binding.

  uint64_t version_ = 0;
  std::array<Slot, 8192> slots_;
  Slot unresolved_slot_;           // For mutations that may affect any directory.
  uint64_t unknown_sequence_ = 0;  // The last relevant mutation whose outcome is unknown.
};

}  // namespace quorumfs::client
