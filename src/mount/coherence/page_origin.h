#pragma once

#include "protocol/file_types.h"

namespace quorumfs::mount {

// Knows whether all pages that the kernel has of a file are of one version, so that an open need
// not drop them.
class PageOrigin {
 public:
  bool is_known() const { return state_ == State::one_version; }
  bool is_version(const Attributes& attributes) const {
    return is_known() && change_time_ == attributes.change_time;
  }

  // Call it once the pages so far are gone, or will be before the next READ.
  void record_drop() { state_ = State::no_pages; }

  void record_read(const Attributes& attributes) {
    state_ =
        state_ == State::no_pages || is_version(attributes) ? State::one_version : State::unknown;
    change_time_ = attributes.change_time;
  }

 private:
  enum class State : uint8_t { unknown, no_pages, one_version };

  State state_ = State::unknown;
  WallTime change_time_;
};

}  // namespace quorumfs::mount
