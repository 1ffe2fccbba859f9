#pragma once

#include <functional>

#include "fs/applier.h"

namespace quorumfs::fs {

// Proposes the commands that no client sends: expiry and follow-up work. A master owns one while it
// is the sequencer, so all timers start again after a takeover.
class Maintenance {
 public:
  // Need not succeed: a command that is not applied is proposed again.
  using ProposeFunction = std::function<void(CommandBody)>;

  Maintenance(Runtime& runtime, btree::Tree& tree, ProposeFunction propose);

  // Call it for each entry, after the tree has applied its changes.
  void observe_entry(const AppliedEntry& entry);
};

}  // namespace quorumfs::fs
