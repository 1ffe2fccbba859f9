#pragma once

#include <mutex>

#include "btree/huge_page_region.h"
#include "fs/schema/records.h"

namespace quorumfs::fs {

// A direct-mapped cache of the bindings of directories, by name and by inode. Execution has one and
// queries have another, each coherent with its own view. It changes their speed, never their
// outcome.
//
// Each slot has the txid of the last transaction that may have changed a binding that maps to it.
// Only readers of that txid or of a later one use or fill the slot. A running transaction reads as
// its predecessor, so the cache never holds an uncommitted binding and needs no rollback.
//
// A binding that loses its name slot to another becomes a victim of that slot, and the slot's txid
// still covers it. Victims save up to two page reads per path component in a tree that exceeds the
// page cache: see journal/btree-page-io.md.
class PathCache {
 public:
  struct Invalidation {
    Link link;
    InodeId directory{};
  };

  // Bounds the memory of the victims, but allows at least one per slot.
  void limit_victim_size(uint64_t size);

  // Readers of later txids bypass the cache.
  Txid get_txid() const { return max_txid_; }

  // Call when the transaction get_txid() + 1 has made all its invalidations.
  void advance_txid();

  // Those of the transaction get_txid(), with which another cache can follow this one.
  const std::vector<Invalidation>& get_last_invalidations() const { return last_invalidations_; }

  // Drops all bindings. Call when the tree has reached `txid` in another way.
  void reset_txid(Txid txid);

  // Call when the transaction get_txid() + 1 adds or removes the `link` of `directory`, changes its
  // permissions or erases it.
  void invalidate_binding(const Link& link, InodeId directory);

  // Between these calls several threads may find and add bindings, and nothing else may happen. The
  // additions take effect at the end.
  void begin_sharing() { is_shared_ = true; }
  void end_sharing();

  // Each starts to load the slot that find_binding reads into the CPU cache.
  void prefetch_binding(InodeId parent, std::string_view name);
  void prefetch_binding(InodeId directory);

  // In the rest, `txid` is that of the caller's committed records.
  std::optional<Binding> find_binding(Txid txid, InodeId parent, std::string_view name);
  std::optional<Binding> find_binding(Txid txid, InodeId directory);
  void add_binding(Txid txid, const Binding& binding, std::string_view name);
  void add_binding(Txid txid, const Binding& binding);

 private:
  struct Slot {
    Txid min_txid;
    Binding binding;  // All zero in an empty slot.
  };

  // Names of up to 23 bytes need only the first cache line. Those that do not fit are not cached.
  struct NameSlot : Slot {
    uint8_t name_size;
    char name[87];
  };
  static_assert(sizeof(NameSlot) == 128);

  struct Victim {
    Binding binding;
    std::string name;
  };
  using VictimList = std::vector<Victim>;  // Oldest first.

  struct DeferredBinding {
    Txid txid = 0;
    Binding binding;
    std::optional<std::string> name;
  };

  static constexpr int kSlotIndexBits = 16;

  struct Tables {
    NameSlot by_name[1 << kSlotIndexBits];
    Slot by_inode[1 << kSlotIndexBits];
  };

  static size_t get_slot_index(uint64_t key);
  Tables& get_tables() { return *reinterpret_cast<Tables*>(region_.data()); }
  NameSlot& get_name_slot(InodeId parent, uint64_t exact_name_hash);
  Slot& get_inode_slot(InodeId directory);
  VictimList* find_victims(const NameSlot& slot);
  void evict_binding(const NameSlot& slot);
  std::optional<Binding> restore_victim(Txid txid, NameSlot& slot, InodeId parent,
                                        std::string_view name);
  void defer_binding(DeferredBinding binding);
  std::optional<Binding> read_slot(const Slot& slot, Txid txid) const;

  bool is_usable(const Slot& slot, Txid txid) const {
    return txid >= std::max(min_txid_, slot.min_txid) && txid <= max_txid_;
  }

  btree::HugePageRegion region_{sizeof(Tables)};
  std::vector<VictimList> victims_;  // By name slot. Empty until the first eviction.
  size_t max_slot_victim_count_ = 1;
  Txid min_txid_ = 0;
  Txid max_txid_ = 0;
  std::vector<Invalidation> invalidations_;
  std::vector<Invalidation> last_invalidations_;
  bool is_shared_ = false;
  std::mutex deferred_mutex_;
  std::vector<DeferredBinding> deferred_bindings_;  // Guarded by deferred_mutex_.
};

}  // namespace quorumfs::fs
