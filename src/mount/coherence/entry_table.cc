#include "mount/coherence/entry_table.h"

#include <absl/algorithm/container.h>

namespace quorumfs::mount {
namespace {

// A FORGET for references from before an assignment can arrive after it, while a rename uses the
// node. So a node is erased only after this many others have been forgotten.
constexpr size_t kMaxForgottenNodeCount = 4096;

}  // namespace

std::optional<Node> EntryTable::find_any_node(InodeId inode) const {
  const auto assignment = assignments_.lower_bound({inode});
  if (assignment == assignments_.end() || assignment->first.inode != inode) return std::nullopt;
  return assignment->first;
}

std::optional<Node> EntryTable::find_node(const Entry& entry) const {
  const auto node = nodes_.find(entry);
  return node == nodes_.end() ? std::nullopt : std::optional(node->second);
}

std::optional<Node> EntryTable::find_node(const Entry& entry, InodeId inode) const {
  const std::optional<Node> node = find_node(entry);
  return node && node->inode == inode ? node : std::nullopt;
}

std::vector<EntryTable::Entry> EntryTable::list_other_entries(const Node& node,
                                                              const Entry& entry) const {
  const auto assignment = assignments_.find(node);
  if (assignment == assignments_.end()) return {};
  std::vector<Entry> entries = assignment->second.entries;
  std::erase(entries, entry);
  return entries;
}

bool EntryTable::has_parent_alias(const Node& node, const Node& parent) const {
  return assignments_.at(node).parent_alias_number == parent.alias_number;
}

// The previous node of the name keeps the entry, because a rename may just have found it there.
void EntryTable::assign_node(const Node& parent, const std::string& name, const Node& node) {
  const Entry entry{parent.inode, name};
  nodes_[entry] = node;
  Assignment& assignment = assignments_[node];
  assignment.parent_alias_number = parent.alias_number;
  if (!absl::c_linear_search(assignment.entries, entry)) assignment.entries.push_back(entry);
}

std::optional<Node> EntryTable::record_removal(const Node& parent, std::string_view name) {
  if (nodes_.empty()) return std::nullopt;
  const auto removed = nodes_.extract({parent.inode, std::string(name)});
  if (!removed) return std::nullopt;
  std::erase(assignments_.at(removed.mapped()).entries, removed.key());
  return removed.mapped();
}

void EntryTable::record_rename(const Node& parent, std::string_view name, const Node& new_parent,
                               std::string_view new_name, bool exchanges) {
  const std::optional<Node> source = record_removal(parent, name);
  const std::optional<Node> destination = record_removal(new_parent, new_name);
  if (source) assign_node(new_parent, std::string(new_name), *source);
  if (destination && exchanges) assign_node(parent, std::string(name), *destination);
}

void EntryTable::add_reference(const Node& node) {
  const auto assignment = assignments_.find(node);
  if (assignment != assignments_.end()) ++assignment->second.reference_count;
}

void EntryTable::remove_references(const Node& node, uint64_t reference_count) {
  const auto assignment = assignments_.find(node);
  if (assignment == assignments_.end()) return;
  uint64_t& remaining_count = assignment->second.reference_count;
  remaining_count -= std::min(reference_count, remaining_count);
  if (remaining_count > 0) return;
  forgotten_nodes_.push_back(node);
  if (forgotten_nodes_.size() <= kMaxForgottenNodeCount) return;
  erase_if_unreferenced(forgotten_nodes_.front());
  forgotten_nodes_.pop_front();
}

void EntryTable::erase_if_unreferenced(const Node& node) {
  const auto assignment = assignments_.find(node);
  if (assignment == assignments_.end() || assignment->second.reference_count > 0) return;
  for (const Entry& entry : assignment->second.entries) {
    if (find_node(entry, node.inode) == node) nodes_.erase(entry);
  }
  assignments_.erase(assignment);
}

}  // namespace quorumfs::mount
