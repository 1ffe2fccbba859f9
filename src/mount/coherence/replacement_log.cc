#include "mount/coherence/replacement_log.h"

#include "client/view/view.h"

namespace quorumfs::mount {
namespace {

// In Linux 6.12, a page can be dropped while a copy of it is still on its way to the daemon.
constexpr Duration kExpiryDelay = 1s;

}  // namespace

Task<Result<Txid>> ReplacementLog::fetch_replacements(client::Client& client, InodeId file) {
  const client::ReplacementList list =
      QFS_CO_TRY(co_await client.get_view().get_sender().list_replacements({file}));
  for (const Replacement& replacement : list.replacements) {
    if (replacement.txid > fetched_txid_) entries_.push_back({replacement});
  }
  fetched_txid_ = std::max(fetched_txid_, list.txid);
  co_return fetched_txid_;
}

void ReplacementLog::record_drop(Txid txid, MonotonicTime now) {
  for (Entry& entry : entries_) {
    if (entry.txid < txid) entry.expiry_time = std::min(entry.expiry_time, now + kExpiryDelay);
  }
}

void ReplacementLog::remove_expired_entries(MonotonicTime time) {
  std::erase_if(entries_, [time](const Entry& entry) { return entry.expiry_time < time; });
}

}  // namespace quorumfs::mount
