#pragma once

#include <memory>

#include "base/ids.h"
#include "io/runtime.h"

namespace quorumfs::client {

class Session;

// A lease on the contents of one file, for a cache outside the client. Another session's change
// waits until the holder has released it, or for about kLeaseTerm. A lease that is destroyed
// without a release is released when it is recalled.
class FileLease {
 public:
  FileLease(Runtime& runtime, std::shared_ptr<Session> session, InodeId file)
      : runtime_(runtime), session_(std::move(session)), file_(file) {}

  // Returns false once the lease is known to be recalled or expired.
  bool is_valid() const;

  Notifier& get_recall_notifier() { return recall_received_; }

  Task<> release_lease();

 private:
  friend class Client;
  friend class LeaseManager;

  // Returns whether the lease was granted.
  Task<bool> acquire_lease();

  // Records that the session's recalls at `txid` include the file.
  void record_recall(Txid txid);

  Runtime& runtime_;
  const std::shared_ptr<Session> session_;
  const InodeId file_;
  uint64_t epoch_ = 0;
  Txid grant_txid_ = 0;
  Txid recall_txid_ = 0;  // Below `grant_txid_` if it concerned an earlier lease.
  Notifier recall_received_;
};

}  // namespace quorumfs::client
