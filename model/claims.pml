/* Write claims and read windows: one inode with two nested claims, one mount and its kernel, other
 * writers, and two read nodes. See journal/claims-and-windows.md.
 *
 * Property: neither the mount nor its kernel answers with a version that a commit has replaced.
 * Time is a global tick. Any process may pause between any two steps, and any reply may be lost.
 * scripts/check-model defines MAX_TXID, NODE_COUNT, INITIAL_REGISTRATION and HAS_OWN_CHANGES. */
#define WINDOW 1
#define FULL_WAIT 2 /* The window and the fence's allowance. */

#define NONE 0
#define MOUNT 1
#define OTHER 2 /* Another session, or a shared claim. */
#define BLOCK 0
#define INODE 1
#define UNREGISTERED 0
#define REGISTERED 1
#define RETIRED 2

typedef Claim { byte owner; byte txid; byte age; bool is_ready }
typedef Version { byte txid; byte owner; byte claim_txid; bool is_replaced }

/* The masters. Bit t of a mask describes the transaction t. */
bool has_started;
byte txid, claim_mask, loss_mask, release_mask;
Claim claims[2];
byte registration = INITIAL_REGISTRATION, retirement_age; /* Of node 1. Node 0 stays registered. */

typedef Node {
  Version version;
  bool is_registered = true;
  byte grant_ticks;    /* Until the kernel of its subscriber can no longer answer. */
  byte orphan_ticks;   /* The same, for subscribers that it has forgotten. */
  bool has_watch;
  byte pending_mask;   /* The claims that its subscriber has yet to acknowledge. */
  byte confirmed_txid
}
Node nodes[2];

/* The mount. */
bit home;
Version update, entry, result;
bool has_update, update_has_watch, has_entry, is_watched, is_changing, has_result;
byte update_ticks, view_txid, window_ticks, kernel_ticks;
byte own_claim_txid; /* Plus one, or zero if the last update showed no own claim. */
bool has_kernel_entry, is_kernel_replaced;

#define HAS_SPACE (txid < MAX_TXID)
#define LEVEL (claims[INODE].owner != NONE -> INODE : BLOCK)
#define MAY_CHANGE(writer) (claims[LEVEL].owner == writer && claims[LEVEL].is_ready)
#define IS_STABLE (has_entry && (entry.owner == MOUNT || entry.owner == NONE && is_watched))
#define IS_KERNEL_COVERED (!has_kernel_entry || IS_STABLE && !is_kernel_replaced)
#define COUNT_DOWN(ticks) ticks = (ticks > 0 -> ticks - 1 : 0)
#define COUNT_UP(age) age = (age < FULL_WAIT -> age + 1 : FULL_WAIT)

inline copy_tree(target) {
  target.txid = txid; target.owner = claims[LEVEL].owner; target.claim_txid = claims[LEVEL].txid;
  target.is_replaced = false
}
inline copy_version(target, source) {
  target.txid = source.txid; target.owner = source.owner; target.claim_txid = source.claim_txid;
  target.is_replaced = source.is_replaced
}
inline clear_version(target) {
  target.txid = 0; target.owner = NONE; target.claim_txid = 0; target.is_replaced = false
}
inline clear_update() {
  has_update = false; update_has_watch = false; update_ticks = 0; clear_version(update)
}
inline drop_entry() { has_entry = false; is_watched = false; clear_version(entry) }
inline commit_change() {
  nodes[0].version.is_replaced = true; nodes[1].version.is_replaced = true;
  update.is_replaced = has_update; entry.is_replaced = has_entry; result.is_replaced = has_result;
  is_kernel_replaced = has_kernel_entry
}
inline set_claim(index, new_owner) {
  claims[index].owner = new_owner; claims[index].txid = (new_owner == NONE -> 0 : txid);
  claims[index].age = 0; claims[index].is_ready = false
}
inline commit_claim(new_level, new_owner) {
  level = new_level;
  txid++; claim_mask = claim_mask | 1 << txid;
#ifdef BUG_RELEASE_SKIPS_OWNER
  if :: claims[LEVEL].owner == MOUNT && new_owner != NONE -> loss_mask = loss_mask | 1 << txid :: else fi;
#else
  if :: claims[LEVEL].owner == MOUNT -> loss_mask = loss_mask | 1 << txid :: else fi;
#endif
  set_claim(level, new_owner);
#ifndef BUG_EXPOSED_BLOCK_STAYS_READY
  if :: level == INODE && new_owner == NONE -> set_claim(BLOCK, claims[BLOCK].owner) :: else fi;
#endif
  if :: claims[LEVEL].owner == NONE -> release_mask = release_mask | 1 << txid :: else fi;
  level = BLOCK
}

active proctype clock() {
  byte index;
  do
  :: d_step {
       for (index : 0 .. 1) {
         if :: claims[index].owner != NONE && !claims[index].is_ready -> COUNT_UP(claims[index].age) :: else fi;
         COUNT_DOWN(nodes[index].grant_ticks); COUNT_DOWN(nodes[index].orphan_ticks)
       }
       index = 0;
       if :: registration == RETIRED -> COUNT_UP(retirement_age) :: else fi;
       COUNT_DOWN(update_ticks); COUNT_DOWN(window_ticks); COUNT_DOWN(kernel_ticks)
     }
  od
}

#ifdef BUG_ONE_NODE_SUFFICES
#define IS_CONFIRMED(claim) (nodes[0].confirmed_txid >= claim.txid || nodes[1].confirmed_txid >= claim.txid)
#elif defined(BUG_RETIRED_NODE_IS_IGNORED)
#define IS_CONFIRMED(claim) (nodes[0].confirmed_txid >= claim.txid && \
                             (nodes[1].confirmed_txid >= claim.txid || registration != REGISTERED))
#else
#define IS_CONFIRMED(claim) (nodes[0].confirmed_txid >= claim.txid && \
                             (nodes[1].confirmed_txid >= claim.txid || registration == UNREGISTERED))
#endif
#ifdef BUG_NO_ALLOWANCE
#define HAS_WAITED(claim) (claim.age >= WINDOW)
#else
#define HAS_WAITED(claim) (claim.age >= FULL_WAIT)
#endif

active proctype masters() {
  bit level;
  /* Any claim may be ready from the start. */
  if
  :: true
  :: d_step { claims[BLOCK].owner = OTHER; claims[BLOCK].is_ready = true; copy_tree(nodes[0].version); copy_tree(nodes[1].version) }
  :: d_step { HAS_OWN_CHANGES -> claims[BLOCK].owner = MOUNT; claims[BLOCK].is_ready = true; copy_tree(nodes[0].version); copy_tree(nodes[1].version) }
  fi;
  has_started = true;
  do
  :: d_step { HAS_SPACE && HAS_OWN_CHANGES && claims[LEVEL].owner != MOUNT -> commit_claim(LEVEL, MOUNT) }
  :: d_step { HAS_SPACE && claims[LEVEL].owner != OTHER -> commit_claim(LEVEL, OTHER) }
  :: d_step { HAS_SPACE && claims[LEVEL].owner != NONE -> commit_claim(LEVEL, NONE) }
  :: d_step { HAS_SPACE && HAS_OWN_CHANGES && LEVEL == BLOCK && claims[BLOCK].owner == OTHER -> commit_claim(INODE, MOUNT) }
  :: d_step { HAS_SPACE && LEVEL == BLOCK && claims[BLOCK].owner == MOUNT -> commit_claim(INODE, OTHER) }
  :: d_step { claims[LEVEL].owner != NONE && (HAS_WAITED(claims[LEVEL]) || IS_CONFIRMED(claims[LEVEL])) ->
       claims[LEVEL].is_ready = true; claims[LEVEL].age = 0 }
  /* It takes no txid, since that of its claim already orders it. */
  :: d_step { MAY_CHANGE(OTHER) -> commit_change() }
  :: d_step { HAS_SPACE && MAY_CHANGE(MOUNT) && is_changing && !has_result ->
       txid++; commit_change(); copy_tree(result); has_result = true }
  :: d_step { HAS_SPACE && NODE_COUNT > 1 && registration == UNREGISTERED -> txid++; registration = REGISTERED }
  :: d_step { HAS_SPACE && registration == REGISTERED -> txid++; registration = RETIRED }
  :: d_step { registration == RETIRED && retirement_age == FULL_WAIT ->
       registration = UNREGISTERED; retirement_age = 0 }
  od
}

#ifdef BUG_FORMER_OWNER_IS_NOT_ASKED
#define CONCERNS(node) (node.has_watch -> claim_mask : 0)
#else
#define CONCERNS(node) (node.has_watch -> claim_mask : loss_mask)
#endif
#define AFTER(first_txid) (255 << (first_txid + 1) & 255)

inline apply_feed(index) {
  if
  :: home == index -> nodes[index].pending_mask =
       nodes[index].pending_mask | CONCERNS(nodes[index]) & AFTER(nodes[index].version.txid)
  :: else
  fi;
  copy_tree(nodes[index].version);
  nodes[index].is_registered = index == 0 || registration == REGISTERED
}
/* The node restarts, or drops the subscription. */
inline forget_subscriber(index) {
#ifndef BUG_DROPPED_SUBSCRIBER_IS_IGNORED
  if
  :: nodes[index].grant_ticks > nodes[index].orphan_ticks -> nodes[index].orphan_ticks = nodes[index].grant_ticks
  :: else
  fi;
#endif
  nodes[index].grant_ticks = 0; nodes[index].has_watch = false; nodes[index].pending_mask = 0
}

/* Nobody waits for the acknowledgement of a release, until the owner's inode is claimed again. */
#ifdef BUG_RELEASED_OWNER_IS_NOT_AWAITED
#define AWAITED(node) (node.pending_mask & ~release_mask)
#else
#define AWAITED(node) (node.pending_mask & (node.version.owner != NONE -> ~release_mask | loss_mask : ~release_mask))
#endif

active [NODE_COUNT] proctype read_node() {
  bit index = _pid % 2;
  do
  :: d_step { apply_feed(index) }
  :: d_step { nodes[index].orphan_ticks == 0 && (AWAITED(nodes[index]) == 0 || nodes[index].grant_ticks == 0) ->
       nodes[index].confirmed_txid = nodes[index].version.txid }
  od
}

#ifdef BUG_UNREGISTERED_NODE_GRANTS
#define MAY_GRANT true
#else
#define MAY_GRANT nodes[home].is_registered
#endif
#ifdef BUG_ACKNOWLEDGE_BEFORE_INVALIDATION
#define MAY_ACKNOWLEDGE true
#else
#define MAY_ACKNOWLEDGE IS_KERNEL_COVERED
#endif
#ifdef BUG_LATE_RESULT_IS_TRUSTED
#define IS_RESULT_OWNED true
#else
#define IS_RESULT_OWNED (result.txid > view_txid || own_claim_txid == result.claim_txid + 1)
#endif

/* The request, its acknowledgement and the node's reply, which then takes any time. A barrier at
 * the time of the request gives the longest window, and so stands for all older ones. */
inline request_update(watches, has_barrier) {
  if :: has_barrier -> apply_feed(home) :: else fi;
  if :: MAY_ACKNOWLEDGE -> nodes[home].pending_mask = nodes[home].pending_mask & AFTER(view_txid) :: else fi;
  if :: !watches && nodes[home].has_watch && is_watched -> drop_entry() :: else fi;
  nodes[home].has_watch = watches;
  has_update = true; update_has_watch = watches; copy_version(update, nodes[home].version);
  if :: has_barrier && MAY_GRANT -> update_ticks = WINDOW; nodes[home].grant_ticks = FULL_WAIT :: else fi
}
inline begin_subscription(index) {
  forget_subscriber(home); home = index; clear_update(); window_ticks = 0;
#ifndef BUG_WATCH_IS_CARRIED_OVER
  is_watched = false
#endif
}

#define MAY_REQUEST (!has_update && nodes[home].version.txid >= view_txid)
#define MAY_OMIT_WATCH (!nodes[home].has_watch || !has_kernel_entry)

active proctype mount() {
  has_started;
  do
  :: d_step { MAY_REQUEST -> request_update(true, true) }
  :: d_step { MAY_REQUEST -> request_update(true, false) }
  :: d_step { MAY_REQUEST && MAY_OMIT_WATCH -> request_update(false, true) }
  :: d_step { MAY_REQUEST && MAY_OMIT_WATCH -> request_update(false, false) }
  :: d_step { begin_subscription(home) }
  :: d_step { NODE_COUNT > 1 -> begin_subscription(1 - home) }
  :: d_step { has_update ->
       view_txid = update.txid; own_claim_txid = (update.owner == MOUNT -> update.claim_txid + 1 : 0);
       if
       :: has_entry && entry.txid > update.txid /* An own change is ahead of the node. */
       :: update_has_watch && (!has_entry || entry.txid <= update.txid) ->
          copy_version(entry, update); has_entry = true; is_watched = true
       :: !update_has_watch && has_entry && entry.txid <= update.txid && entry.owner == MOUNT &&
          entry.claim_txid + 1 != own_claim_txid -> drop_entry()
       :: else
       fi;
       if :: update_ticks > 0 -> window_ticks = update_ticks :: else fi;
       clear_update() }
  :: d_step { HAS_OWN_CHANGES && !is_changing && !has_kernel_entry -> is_changing = true }
  :: d_step { has_result ->
       drop_entry();
       if :: IS_RESULT_OWNED -> copy_version(entry, result); has_entry = true :: else fi;
       is_changing = false; has_result = false; clear_version(result) }
  :: d_step { window_ticks > 0 && IS_STABLE && !is_changing -> assert(!entry.is_replaced);
       has_kernel_entry = true }
  :: d_step { has_kernel_entry -> has_kernel_entry = false; is_kernel_replaced = false }
  /* The supervisor raises the fence at most its allowance after the window. */
#ifdef BUG_FENCE_COVERS_CLAIMED_ENTRY
  :: d_step { window_ticks > 0 -> kernel_ticks = window_ticks + FULL_WAIT - WINDOW }
#else
  :: d_step { window_ticks > 0 && IS_KERNEL_COVERED -> kernel_ticks = window_ticks + FULL_WAIT - WINDOW }
#endif
  :: d_step { kernel_ticks > 0 && has_kernel_entry -> assert(!is_kernel_replaced) }
  od
}
