#include "client/fetch/walk_order.h"

#include <bit>

namespace quorumfs::client {
namespace {

constexpr int kMinMatchCount = 14;  // Random steps reach it with a probability of 0.2%.

}  // namespace

void WalkOrder::record_step(const Child& previous, const Child& next) {
  constexpr Key kKeys[] = {Key::inode, Key::name, Key::offset};
  for (const Key key : kKeys) {
    uint16_t& history = histories_[to_underlying(key)];
    history = history << 1 | (precedes(key, previous, next) ? 1 : 0);
  }
  for (const Key key : kKeys) {
    if (count_matches(key) > count_matches(key_)) key_ = key;
  }
}

bool WalkOrder::is_known() const { return count_matches(key_) >= kMinMatchCount; }

bool WalkOrder::precedes(Key key, const Child& left, const Child& right) {
  if (key == Key::name) return left.second.name < right.second.name;
  return key == Key::inode ? left.second.inode < right.second.inode : left.first < right.first;
}

int WalkOrder::count_matches(Key key) const {
  return std::popcount(histories_[to_underlying(key)]);
}

}  // namespace quorumfs::client
