#pragma once

#include <algorithm>
#include <utility>

#include "base/units.h"

namespace quorumfs {

// A token bucket for the requests that hide a slow node, so that they cannot amplify an overload.
class RetryBudget {
 public:
  RetryBudget(double max_token_count, double tokens_per_second)
      : max_token_count_(max_token_count), tokens_per_second_(tokens_per_second) {}

  void add_tokens(double count) { token_count_ = std::min(token_count_ + count, max_token_count_); }

  // Returns false if the budget is exhausted.
  bool take_token(MonotonicTime now) {
    add_tokens(to_seconds(now - std::exchange(refill_time_, now)) * tokens_per_second_);
    if (token_count_ < 1) return false;
    token_count_ -= 1;
    return true;
  }

 private:
  const double max_token_count_;
  const double tokens_per_second_;
  double token_count_ = max_token_count_;
  MonotonicTime refill_time_;
};

}  // namespace quorumfs
