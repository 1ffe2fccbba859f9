#include "mount/operations/listing_renewer.h"

#include "client/view/view.h"

namespace quorumfs::mount {
namespace {

// A node keeps the transaction for 5 s after its last use.
constexpr Duration kRenewalInterval = 1s;

}  // namespace

void ListingRenewer::record_read(client::Client& client, const client::ListingView& view) {
  if (view.retained_txid == 0 || !client.is_lagging()) return;
  read_time_ = client.get_runtime().get_time();
  if (!std::exchange(is_renewing_, true)) tasks_.spawn(renew_view(client, view));
}

// The last renewal follows the last READDIR. The next page reports a view that is gone.
Task<> ListingRenewer::renew_view(client::Client& client, const client::ListingView& view) {
  Runtime& runtime = client.get_runtime();
  for (MonotonicTime renewal_time; read_time_ >= renewal_time;) {
    co_await runtime.sleep_for(kRenewalInterval);
    if (view.retained_txid == 0) break;
    renewal_time = runtime.get_time();
    std::ignore = co_await client.get_view().fetch_answer(
        {.query = query::GetAttributes{}, .view_txid = view.retained_txid, .retains_view = true});
  }
  is_renewing_ = false;
}

}  // namespace quorumfs::mount
