#include "mount/operations/listing_renewer.h"

#include "client/view/view.h"

namespace quorumfs::mount {
namespace {

// A node keeps the transaction for 5 s after its last use.
constexpr Duration kRenewalInterval = 1s;

}  // namespace

void ListingRenewer::record_read(client::Client& client, const client::ListingView& view) {
  if (view.retained_txid == 0 || !client.is_lagging()) return;
  if (!std::exchange(is_renewing_, true)) tasks_.spawn(renew_view(client, view));
}

// The node limits the age of a view. The next page reports one that is gone.
Task<> ListingRenewer::renew_view(client::Client& client, const client::ListingView& view) {
  while (true) {
    co_await client.get_runtime().sleep_for(kRenewalInterval);
    if (view.retained_txid == 0) break;
    const auto response = co_await client.get_view().fetch_answer(
        {.query = query::GetAttributes{}, .view_txid = view.retained_txid, .retains_view = true});
    if (response.has_error(ErrorCode::txid_not_covered)) break;
  }
  is_renewing_ = false;
}

}  // namespace quorumfs::mount
