#include "replication/pins/pin_service.h"

#include <algorithm>

namespace quorumfs::replication {
namespace {

struct PinLimits {
  size_t max_count = 0;  // One more evicts the least recently used pin.
  Duration term{};       // After the last use.
  Duration max_age{};
  Duration max_age_on_full_disk{};
  // The disk's available space limits the pages that only a pin keeps, within these bounds.
  uint64_t min_page_bytes = 0;
  uint64_t max_page_bytes = UINT64_MAX;
};

// Indexed by PinPurpose.
constexpr PinLimits kPinLimits[] = {
    {.max_count = 1024, .term = kRecentTxidTerm, .max_age = 10min, .max_age_on_full_disk = 30s},
    {.max_count = 16, .term = 15s, .max_age = 24h, .max_age_on_full_disk = 24h},
    {.max_count = 128, .term = 10min, .max_age = Duration::max(), .max_page_bytes = 256 * kMiB},
    {.max_count = 256,
     .term = kResyncPinTerm,
     .max_age = 24h,
     .max_age_on_full_disk = 24h,
     .min_page_bytes = 64 * kMiB},
};

// With less available space a disk is full: checkpoints and new chunks need what the pins keep.
constexpr uint64_t kMinAvailableBytes = kGiB;

// A pin may keep pages in this part of the available space.
constexpr uint64_t kAvailableBytesDivisor = 4;

constexpr uint64_t kMaxIndexBytes = 256 * kMiB;  // The memory of all rebuilt views.
constexpr size_t kSliceChangeCount = 1024;       // Changes that are copied between two yields.
constexpr Duration kTickInterval = 1s;

const PinLimits& get_limits(PinPurpose purpose) { return kPinLimits[to_underlying(purpose)]; }

uint64_t get_written_bytes(const btree::TreeStatistics& statistics) {
  return statistics.page_write_count * statistics.page_size;
}

Error make_coverage_error(Txid txid, std::string_view cause) {
  return make_error(ErrorCode::txid_not_covered, "no snapshot or pin, and {}: txid={}", cause,
                    txid);
}

}  // namespace

PinService::PinService(Runtime& runtime, btree::Tree& tree, const ChangeFeed& feed,
                       RetainChunks retain_chunks)
    : runtime_(runtime), tree_(tree), feed_(feed), retain_chunks_(std::move(retain_chunks)) {
  reset_history();
  tasks_.spawn(run_timer());
}

// The earlier roots may belong to a fork. A resync verifies digests, so its pins can stay.
void PinService::reset_history() {
  for (const auto purpose : {PinPurpose::reader, PinPurpose::diff_base, PinPurpose::history}) {
    get_pins(purpose).clear();
  }
  indexes_.clear();
  add_pin(PinPurpose::history, fs::PastRoot(tree_.pin_root()));
  recent_txids_ = {tree_.get_txid()};
  retain_chunks_(tree_.get_txid());
}

void PinService::record_checkpoint() {
  auto& [previous_txid, previous_pin] = *get_pins(PinPurpose::history).rbegin();
  if (tree_.get_checkpoint_txid() <= previous_txid) return;
  previous_pin.use_time = runtime_.get_time();
  add_pin(PinPurpose::history, fs::PastRoot(tree_.pin_checkpoint_root()));
  expire_pins();
}

void PinService::record_available_bytes(uint64_t available_bytes) {
  available_bytes_ = available_bytes;
  if (available_bytes < kMinAvailableBytes) expire_pins();
}

Task<Result<fs::PastRoot>> PinService::open_view(Txid txid, PinPurpose purpose) {
  QFS_ASSERT(purpose == PinPurpose::reader || purpose == PinPurpose::diff_base);
  if (btree::PinnedRoot root = tree_.pin_snapshot(txid)) co_return fs::PastRoot(std::move(root));
  if (const Pin* pin = renew_pin(purpose, txid)) co_return pin->view;

  // The chunks of an older txid may be gone. That can also happen while the view is rebuilt.
  const auto is_too_old = [&] {
    return purpose == PinPurpose::reader && txid < recent_txids_.front();
  };
  if (!is_too_old()) {
    Result<fs::PastRoot> view = co_await rebuild_view(txid);
    if (!view) {
      ++refusal_count_;
      co_return view;
    }
    if (!is_too_old()) co_return add_pin(purpose, std::move(*view)).view;
  }
  ++refusal_count_;
  co_return make_coverage_error(txid, "the transaction is not recent");
}

void PinService::pin_newest_view() {
  if (renew_pin(PinPurpose::reader, tree_.get_txid()) != nullptr) return;
  add_pin(PinPurpose::reader, fs::PastRoot(tree_.pin_root()));
}

Status PinService::pin_resync_roots() {
  const PinMap& pins = get_pins(PinPurpose::resync);
  const size_t max_count = get_limits(PinPurpose::resync).max_count;
  if (pins.size() == max_count && !pins.contains(tree_.get_txid())) {
    ++refusal_count_;
    return make_error(ErrorCode::unavailable, "too many resyncs are in progress: limit={}",
                      max_count);
  }
  Pin& pin = add_pin(PinPurpose::resync, fs::PastRoot(tree_.pin_root()));
  for (const Txid txid : tree_.list_snapshots()) pin.snapshots.push_back(tree_.pin_snapshot(txid));
  return {};
}

Result<btree::PinnedRoot> PinService::find_resync_root(Txid txid) {
  const Pin* const root_pin = renew_pin(PinPurpose::resync, txid);
  // The snapshot comes first, since the pin may belong to a damaged tree that has been replaced.
  if (btree::PinnedRoot snapshot = tree_.pin_snapshot(txid)) return snapshot;
  if (root_pin != nullptr) return root_pin->view.get_base_root();
  for (const auto& [pinned_txid, pin] : get_pins(PinPurpose::resync)) {
    const auto snapshot = std::ranges::lower_bound(pin.snapshots, txid, {}, &btree::Root::txid);
    if (snapshot != pin.snapshots.end() && (*snapshot)->txid == txid) return *snapshot;
  }
  ++refusal_count_;
  return make_error(ErrorCode::txid_not_covered, "root is not pinned: txid={}", txid);
}

void PinService::append_metrics(std::vector<Metric>& metrics) const {
  size_t pin_count = 0;
  for (const PinMap& pins : pins_) pin_count += pins.size();
  metrics.emplace_back("pins", pin_count);
  metrics.emplace_back("pin_index_bytes", count_index_bytes());
  metrics.emplace_back("pin_refusals_total", refusal_count_);
}

PinService::Pin& PinService::add_pin(PinPurpose purpose, fs::PastRoot view) {
  PinMap& pins = get_pins(purpose);
  const Txid txid = view.get_txid();
  if (pins.size() == get_limits(purpose).max_count && !pins.contains(txid)) {
    QFS_ASSERT(purpose != PinPurpose::resync);
    pins.erase(std::ranges::min_element(pins, {},
                                        [](const auto& entry) { return entry.second.use_time; }));
  }
  const btree::TreeStatistics statistics = tree_.get_statistics();
  const MonotonicTime now = runtime_.get_time();
  Pin pin{.view = std::move(view),
          .create_time = now,
          .use_time = now,
          .tree_bytes = statistics.used_bytes,
          .written_bytes = get_written_bytes(statistics)};
  return pins.insert_or_assign(txid, std::move(pin)).first->second;
}

PinService::Pin* PinService::renew_pin(PinPurpose purpose, Txid txid) {
  const auto entry = get_pins(purpose).find(txid);
  if (entry == get_pins(purpose).end()) return nullptr;
  entry->second.use_time = runtime_.get_time();
  return &entry->second;
}

// Returns the newest root at or before `txid` that is retained anyway, or null.
btree::PinnedRoot PinService::find_preceding_root(Txid txid) const {
  const std::vector<Txid> snapshots = tree_.list_snapshots();
  const auto later_snapshot = std::ranges::upper_bound(snapshots, txid);
  btree::PinnedRoot root;
  if (later_snapshot != snapshots.begin()) root = tree_.pin_snapshot(*std::prev(later_snapshot));
  for (const auto purpose : {PinPurpose::reader, PinPurpose::history}) {
    const PinMap& pins = pins_[to_underlying(purpose)];
    const auto later_pin = pins.upper_bound(txid);
    if (later_pin == pins.begin()) continue;
    const btree::PinnedRoot& base = std::prev(later_pin)->second.view.get_base_root();
    if (!root || base->txid > root->txid) root = base;
  }
  return root;
}

Task<Result<fs::PastRoot>> PinService::rebuild_view(Txid txid) {
  if (txid == tree_.get_txid()) co_return fs::PastRoot(tree_.pin_root());
  const Semaphore::Permit permit = co_await rebuild_slot_.acquire();
  const btree::PinnedRoot root = find_preceding_root(txid);
  if (!root) co_return make_coverage_error(txid, "the history starts later");
  std::shared_ptr<fs::ChangeIndex> index = indexes_[root->txid].lock();
  if (!index) indexes_[root->txid] = index = std::make_shared<fs::ChangeIndex>(root);

  const uint64_t other_bytes = count_index_bytes() - index->get_memory_size();
  for (size_t change_count = 0; index->get_txid() < txid;) {
    const btree::ChangeSet* change_set = feed_.find_changes(index->get_txid() + 1);
    if (change_set == nullptr) co_return make_coverage_error(txid, "the feed does not cover it");
    if (other_bytes + index->get_memory_size() > kMaxIndexBytes) {
      co_return make_coverage_error(txid, "the rebuilt views have reached their memory limit");
    }
    index->add_changes(*change_set);
    change_count += change_set->changes.size();
    if (change_count < kSliceChangeCount) continue;
    change_count = 0;
    co_await runtime_.yield();
    if (!indexes_.contains(root->txid))
      co_return make_coverage_error(txid, "the node has resynced");
  }
  co_return fs::PastRoot(std::move(index), txid);
}

uint64_t PinService::count_index_bytes() const {
  uint64_t size = 0;
  for (const auto& [txid, weak_index] : indexes_) {
    if (const auto index = weak_index.lock()) size += index->get_memory_size();
  }
  return size;
}

bool PinService::has_expired(PinPurpose purpose, const Pin& pin) const {
  const Txid txid = pin.view.get_txid();
  if (purpose == PinPurpose::history) {
    if (txid == pins_[to_underlying(purpose)].rbegin()->first) return false;
    if (feed_.find_changes(txid + 1) == nullptr) return true;
  }
  const PinLimits& limits = get_limits(purpose);
  const MonotonicTime now = runtime_.get_time();
  const Duration max_age =
      available_bytes_ < kMinAvailableBytes ? limits.max_age_on_full_disk : limits.max_age;
  // Each page that only pins keep was replaced, so this bounds those of this pin and all later
  // ones.
  uint64_t page_bytes = get_written_bytes(tree_.get_statistics()) - pin.written_bytes;
  if (purpose == PinPurpose::history) {
    page_bytes = std::min(page_bytes, tree_.get_used_bytes());  // Each may keep a whole tree.
  } else if (purpose != PinPurpose::reader) {
    page_bytes = std::min(page_bytes, pin.tree_bytes);
  }
  // Without space for its next checkpoint a node could never free any.
  const uint64_t min_page_bytes = std::min(limits.min_page_bytes, available_bytes_ / 2);
  return now - pin.use_time >= limits.term || now - pin.create_time >= max_age ||
         page_bytes > std::clamp(available_bytes_ / kAvailableBytesDivisor, min_page_bytes,
                                 limits.max_page_bytes);
}

void PinService::expire_pins() {
  for (size_t index = 0; index < pins_.size(); ++index) {
    std::erase_if(pins_[index], [&](const auto& entry) {
      return has_expired(static_cast<PinPurpose>(index), entry.second);
    });
  }
  std::erase_if(indexes_, [](const auto& entry) { return entry.second.expired(); });
}

Task<> PinService::run_timer() {
  while (true) {
    co_await runtime_.sleep_for(kTickInterval);
    expire_pins();

    recent_txids_.push_back(tree_.get_txid());
    if (recent_txids_.size() > kRecentTxidTerm / kTickInterval + 1) recent_txids_.pop_front();
    const PinMap& readers = get_pins(PinPurpose::reader);
    retain_chunks_(
        std::min(recent_txids_.front(), readers.empty() ? UINT64_MAX : readers.begin()->first));
  }
}

}  // namespace quorumfs::replication
