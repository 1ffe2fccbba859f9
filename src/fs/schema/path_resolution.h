#pragma once

#include "fs/schema/reader.h"

namespace quorumfs::fs {

// It and resolve_name enforce the confinement of `caller`: a base outside it gives stale_inode, and
// a path that leaves it access_denied.
Result<Inode> resolve_location(Reader& reader, const Caller& caller, const Location& location);

// The same, but it also accepts the directories above a confined caller's own, so that a client can
// resolve a path name by name. Such an Inode has only its number, and a mode that permits
// searching.
Result<Inode> resolve_visible_location(Reader& reader, const Caller& caller,
                                       const Location& location);

// The last component of a path.
struct ResolvedName {
  // The path is empty or ends in "." or "..": `child` exists, but no entry has this name.
  bool is_special() const { return name.empty() || name == "." || name == ".."; }

  Inode parent;
  std::string_view name;
  std::optional<Inode> child;
};

// Like resolve_location, but the last component need not exist.
Result<ResolvedName> resolve_name(Reader& reader, const Caller& caller, const Location& location);

// A path of which the components up to `directory` are resolved.
struct PathCursor {
  InodeId directory{};
  std::string_view remainder;
};

// Loads the slots of `cache` along all paths into the CPU cache. It walks them together, one level
// at a time, so that their misses overlap. Each cursor ends at the parent of its last component, or
// at the last cached directory before that.
void prefetch_paths(PathCache& cache, std::span<PathCursor> cursors);

// Visits `directory` and then its ancestors until `visitor` returns false. Fails with `corruption`
// if they form a cycle.
Status visit_ancestors(Reader& reader, InodeId directory,
                       absl::FunctionRef<bool(const Inode&)> visitor);

}  // namespace quorumfs::fs
