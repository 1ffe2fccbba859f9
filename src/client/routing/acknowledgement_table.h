#pragma once

#include <map>

#include "protocol/client_messages.h"

namespace quorumfs::client {

// The newest DirectAcknowledgement of each master. One may arrive before the result that it proves.
class AcknowledgementTable {
 public:
  void record_acknowledgement(const DirectAcknowledgement& acknowledgement) {
    acknowledgements_[acknowledgement.sender.node] = acknowledgement;
  }

  // Returns whether the entry of `result` is committed.
  bool proves_commit(const TentativeResult& result) const;

 private:
  std::optional<DiskState> find_answer(const Voter& voter, const TentativeResult& result) const;

  std::map<NodeId, DirectAcknowledgement> acknowledgements_;
};

}  // namespace quorumfs::client
