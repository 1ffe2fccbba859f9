#pragma once

#include "fs/reader.h"

namespace quorumfs::fs {

Result<Inode> resolve_location(Reader& reader, const Caller& caller, const Location& location);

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

// Visits `directory` and then its ancestors until `visitor` returns false. Fails with `corruption`
// if they form a cycle.
Status visit_ancestors(Reader& reader, InodeId directory,
                       absl::FunctionRef<bool(const Inode&)> visitor);

}  // namespace quorumfs::fs
