#pragma once

#include <array>

#include "client/view/directory_names.h"

namespace quorumfs::client {

// Learns in which order callers visit the children of a directory. cp goes by inode number, tar and
// find by offset, and rsync, ls and most manifests by name.
class WalkOrder {
 public:
  using Child = DirectoryNames::ChildMap::value_type;

  void record_step(const Child& previous, const Child& next);

  // False if no order explains the recent steps.
  bool is_known() const;

  bool precedes(const Child& left, const Child& right) const { return precedes(key_, left, right); }

 private:
  enum class Key : uint8_t { inode, name, offset };

  static bool precedes(Key key, const Child& left, const Child& right);
  int count_matches(Key key) const;

  // For each Key, one bit for each recent step that followed it.
  std::array<uint16_t, 3> histories_{UINT16_MAX, UINT16_MAX, UINT16_MAX};
  Key key_ = Key::inode;
};

}  // namespace quorumfs::client
