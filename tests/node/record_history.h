#pragma once

#include <map>
#include <memory>

#include "btree/record_source.h"

namespace quorumfs::node {

// Every version of every record: the model against which lagging answers are checked.
class RecordHistory {
 public:
  using Versions = std::map<Txid, std::optional<std::string>>;
  using Records = std::map<std::string, Versions, std::less<>>;

  void apply_changes(const btree::ChangeSet& change_set);
  Txid get_txid() const { return txid_; }

  // Zero selects the newest transaction.
  std::unique_ptr<btree::RecordSource> open_source(Txid txid) const;

 private:
  Txid txid_ = 0;
  Records records_;
};

}  // namespace quorumfs::node
