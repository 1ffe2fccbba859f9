#pragma once

#include "base/task_scope.h"
#include "client/client.h"

namespace quorumfs::mount {

// Keeps a node from releasing the transaction of a lagging listing while its directory is open. One
// getdents returns about 1,000 entries, so even a steady program can pause for long.
class ListingRenewer {
 public:
  // Call it for each READDIR. `view` must outlive this object.
  void record_read(client::Client& client, const client::ListingView& view);

 private:
  Task<> renew_view(client::Client& client, const client::ListingView& view);

  bool is_renewing_ = false;
  TaskScope tasks_;
};

}  // namespace quorumfs::mount
