#pragma once

#include "client/fetch/attachment_policy.h"
#include "client/fetch/prefetcher.h"
#include "client/session/lease_manager.h"
#include "client/view/call_barrier.h"
#include "client/view/stable_view.h"

namespace quorumfs::client {

// The reads of one view that name an inode, or one name in a directory. Each is answered from
// the InodeCache if a lease or the view proves that the cached version is current, and otherwise by
// a query that fills the cache. Hits and misses drive the Prefetcher.
class CachedTree final : private Prefetcher::Source {
 public:
  // The calls of the client that the tree uses. It outlasts sessions.
  class LeaseSource {
   public:
    virtual ~LeaseSource() = default;
    virtual const std::shared_ptr<Session>& get_session() = 0;

    // Returns the leases of the current session, or null if they do not apply to `view_txid`. The
    // pointer is valid until the caller next suspends.
    virtual LeaseManager* get_leases(Txid view_txid) = 0;
  };

  CachedTree(Runtime& runtime, TreeView& view, FileReader& reader, LeaseSource& lease_source);

  // These never wait, and `caller` may omit any of its groups. See Client.
  std::optional<Result<Attributes>> find_entry(const Caller& caller, InodeId parent,
                                               std::string_view name);
  std::optional<Attributes> find_attributes(const Caller& caller, InodeId inode,
                                            uint32_t access_mask);
  std::optional<Attributes> find_leased_file(const Caller& caller, InodeId inode,
                                             uint32_t access_mask);
  std::optional<Attributes> find_permissions(const Caller& caller, InodeId inode,
                                             uint32_t access_mask);

  // For a strict client and a complete `caller`. Only the permissions of the result are current.
  std::optional<Attributes> find_stable_permissions(const Caller& caller, InodeId inode,
                                                    uint32_t access_mask);

  // For a strict client with windows. See StableView.
  std::optional<FileVersion> find_renamed_file(const Caller& caller, CallerDetail detail,
                                               InodeId inode, uint32_t access_mask);

  Task<Result<Attributes>> look_up_name(Caller caller, Location location, CallBarrier* barrier);
  Task<Result<Attributes>> get_attributes(Caller caller, InodeId inode, uint32_t access_mask,
                                          CallBarrier* barrier);
  // Unlike look_up_name, it shows every earlier change of the name on a lagging client too.
  Task<Result<Attributes>> look_up_current_name(Caller caller, Location location,
                                                CallBarrier* barrier);

  // Like find_attributes for a complete `caller`, but waits for the view and for a pending watch.
  Task<Result<std::optional<Attributes>>> wait_for_attributes(const Caller& caller, InodeId inode,
                                                              uint32_t access_mask);

  // Returns all entries as one page, or nullopt if the directory cannot be cached. An entry may
  // lack its attributes even if `listing` asks for them.
  Task<Result<std::optional<DirectoryPage>>> read_listing(const Caller& caller,
                                                          const query::ListDirectory& listing);

  // Answers ReadSymlink, and the queries of xattrs that the attributes and the ACL determine.
  std::optional<Result<QueryAnswer>> find_answer(const Caller& caller, const Query& query);

  // Call it before a read at the start of `file`. If it `may_wait`, it does so for a prefetch.
  Task<> prepare_read(const Attributes& file, bool may_wait);

  // A LeaseManager::CoverageHandler.
  void record_coverage(InodeId directory, bool is_walked) {
    prefetcher_.record_coverage(directory, is_walked);
  }

 private:
  // What one call may show.
  struct Access {
    const Caller& caller;
    CallerDetail detail;
    Txid minimum_txid;  // The txid that was required when the call began.
  };

  bool is_tracked(InodeId inode) override;
  bool may_fetch(InodeId directory) override;
  uint64_t get_listing_offset(InodeId directory) override;
  Task<Result<std::vector<FetchedInode>>> fetch_inodes(query::FetchInodes query) override;

  Access begin_access(const Caller& caller, CallerDetail detail) const;
  LeaseManager* find_usable_leases();
  std::optional<Attributes> find_version(const Access& access, InodeId inode, uint32_t access_mask);
  std::optional<Attributes> find_stable_version(const Access& access, InodeId inode,
                                                uint32_t access_mask, ClaimScope scope);
  std::optional<InodeId> find_child(const Access& access, InodeId parent, std::string_view name);
  std::optional<InodeId> find_probable_child(InodeId parent, std::string_view name);
  bool is_watching() const;
  bool is_claimed(InodeId directory) const;
  std::optional<Result<Attributes>> find_entry(const Access& access, InodeId parent,
                                               std::string_view name);
  std::optional<Result<Attributes>> find_stable_entry(const Access& access, InodeId parent,
                                                      std::string_view name);
  std::optional<DirectoryPage> find_listing(const Access& access,
                                            const query::ListDirectory& listing);
  Task<Result<std::optional<DirectoryPage>>> fetch_listing(const Access& access,
                                                           const query::ListDirectory& listing);
  LeaseScope get_coverage(InodeId directory);
  Task<Result<std::vector<FetchedInode>>> query_inodes(query::FetchInodes query, bool is_prefetch);
  Task<Result<Attributes>> query_attributes(const Caller& caller, query::GetAttributes lookup,
                                            CallBarrier* barrier);
  Task<std::optional<Result<Attributes>>> query_covered_entry(const Access& access,
                                                              const query::GetAttributes& lookup);
  Task<Result<QueryResponse>> send_and_store(QueryRequest request);

  TreeView& view_;
  InodeCache& cache_;
  FileReader& reader_;
  LeaseSource& lease_source_;
  Prefetcher prefetcher_;
  AttachmentPolicy attachments_;
};

}  // namespace quorumfs::client
