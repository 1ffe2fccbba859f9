#pragma once

#include "client/view/external_cache.h"

namespace quorumfs::client {

// Forwards to an ExternalCache, and keeps its deadline at or before a second one.
class LimitedCache final : public ExternalCache {
 public:
  void set_target(ExternalCache* target) { target_ = target; }

  void set_limit(MonotonicTime limit) {
    if (std::exchange(limit_, limit) != limit) set_lease_deadline(deadline_);
  }

  Task<Status> invalidate_files(std::span<const FileVersion> files) override {
    return target_->invalidate_files(files);
  }
  void record_view(Txid txid) override { target_->record_view(txid); }
  void set_lease_deadline(MonotonicTime deadline) override {
    deadline_ = deadline;
    if (target_ != nullptr) target_->set_lease_deadline(std::min(deadline_, limit_));
  }
  Duration get_deadline_margin() const override { return target_->get_deadline_margin(); }
  void set_lease_lost(InodeId file, bool is_lost) override {
    target_->set_lease_lost(file, is_lost);
  }

 private:
  ExternalCache* target_ = nullptr;
  MonotonicTime deadline_ = MonotonicTime::max();
  MonotonicTime limit_ = MonotonicTime::max();
};

}  // namespace quorumfs::client
