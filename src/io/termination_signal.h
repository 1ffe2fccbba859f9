#pragma once

#include "io/event_loop.h"

namespace quorumfs {

// Catches SIGINT and SIGTERM while it exists. A process has at most one at a time.
class TerminationSignal {
 public:
  explicit TerminationSignal(EventLoop& loop);
  ~TerminationSignal();

  // Returns once a signal has arrived since construction. Repeating that signal ends the process.
  Task<> wait();

  // Ends the process by the signal, if one has arrived. A shell then stops its script too.
  void raise_if_arrived() const;

 private:
  bool has_arrived_ = false;
  Notifier arrived_;
  DescriptorWatch watch_;
};

}  // namespace quorumfs
