#pragma once

#include <absl/container/btree_map.h>

#include <deque>
#include <optional>

#include "mount/coherence/node_table.h"

namespace quorumfs::mount {

// Assigns names to kernel inodes for as long as the kernel references those, so that an alias stays
// valid across lookups. It holds only the files that need this: those looked up by callers without
// a thread ID, and working directories that the kernel could not move. See
// journal/mount-rename-race.md.
class EntryTable {
 public:
  struct Entry {
    auto operator<=>(const Entry&) const = default;

    InodeId parent{};
    std::string name;
  };

  // Returns one of the nodes that the table holds for `inode`.
  std::optional<Node> find_any_node(InodeId inode) const;

  // Return the node that was last assigned to `entry`, the second only if it is one of `inode`.
  std::optional<Node> find_node(const Entry& entry) const;
  std::optional<Node> find_node(const Entry& entry, InodeId inode) const;

  // Returns all entries but `entry` under which a rename in progress may have found `node`.
  std::vector<Entry> list_other_entries(const Node& node, const Entry& entry) const;

  // Returns true if `node` was last assigned below the same alias as `parent`.
  bool has_parent_alias(const Node& node, const Node& parent) const;

  // The kernel must receive a reference to `node` next.
  void assign_node(const Node& parent, const std::string& name, const Node& node);

  // Record changes through this mount. The kernel excludes other renames of the names meanwhile.
  // record_removal returns the node that the name had.
  std::optional<Node> record_removal(const Node& parent, std::string_view name);
  void record_rename(const Node& parent, std::string_view name, const Node& new_parent,
                     std::string_view new_name, bool exchanges);

  // Both ignore a node that is not in the table.
  void add_reference(const Node& node);
  void remove_references(const Node& node, uint64_t reference_count);

 private:
  struct Assignment {
    std::vector<Entry> entries;
    uint32_t parent_alias_number = 0;
    uint64_t reference_count = 0;  // Counts only the references since the first assignment.
  };

  void erase_if_unreferenced(const Node& node);

  absl::btree_map<Entry, Node> nodes_;
  absl::btree_map<Node, Assignment> assignments_;
  std::deque<Node> forgotten_nodes_;
};

}  // namespace quorumfs::mount
