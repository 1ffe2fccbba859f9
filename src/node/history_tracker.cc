#include "node/history_tracker.h"

#include <algorithm>

#include "btree/tree_reader.h"
#include "fs/schema/term_starts.h"

namespace quorumfs::node {

HistoryTracker::HistoryTracker(Runtime& runtime, btree::Tree& tree, VolumeHistory& history)
    : runtime_(runtime), tree_(tree), history_(history) {
  reload_history();
}

void HistoryTracker::reload_history() {
  is_loaded_ = false;
  tasks_.cancel_all();
  tasks_.spawn(load_history());
}

void HistoryTracker::record_transaction(const btree::ChangeSet& changes) {
  if (!is_loaded_ || changes.txid <= history_.get_position().txid) return;
  for (const btree::RecordChange& change : fs::select_changes(changes, fs::KeySpace::term_start)) {
    const auto start = decode<consensus::LogPosition>(change.value.value_or(""));
    if (start) history_.record_term_start({changes.txid, start->hash});
  }
  history_.record_txid(changes.txid);
}

Task<> HistoryTracker::load_history() {
  constexpr Duration kRetryInterval = 100ms;
  while (true) {
    {
      btree::TreeReader source(tree_);
      if (co_await btree::run_read(source, [&] { return read_history(source); })) co_return;
    }
    // An outdated history would refuse every client until the damaged page is repaired.
    history_ = {};
    co_await runtime_.sleep_for(kRetryInterval);
  }
}

Status HistoryTracker::read_history(btree::RecordSource& source) {
  fs::Reader reader(source);
  std::vector<TermStart> term_starts;
  reader.scan_prefix(fs::Key(fs::KeySpace::term_start), [&](fs::KeyParser, std::string_view value) {
    const auto start = reader.decode_value<consensus::LogPosition>(value);
    if (start) term_starts.push_back({start->txid, start->hash});
    return true;
  });
  QFS_TRY(reader.get_status());
  if (source.has_misses()) return ErrorCode::retry;
  std::ranges::reverse(term_starts);
  history_.load_tree_history(std::move(term_starts), source.get_txid());
  is_loaded_ = true;
  return {};
}

}  // namespace quorumfs::node
