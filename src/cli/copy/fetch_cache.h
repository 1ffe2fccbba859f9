// Lets a repeated fetch skip the listings of subtrees that have not changed. See journal/sync.md.
#pragma once

#include "cli/copy/file_tree.h"

namespace quorumfs::cli {

// A digest of the entries of a directory that does not depend on their order. If those of a source
// and its copy are equal, `sync` would change no entry.
class ListingDigest {
 public:
  void add_entry(const TreeFile& entry);

  // Returns nullopt if an entry takes more than its attributes to compare.
  std::optional<Checksum> get_value() const { return sum_; }

 private:
  std::optional<Checksum> sum_ = 0;
};

// A fact about the cluster. It says nothing about any local copy, so it becomes wrong only if all
// masters are restored to an earlier state.
struct ListingRecord {
  InodeId directory{};
  Txid txid = 0;  // The transaction at which the directory had this digest and change time.
  Checksum digest = 0;
  WallTime change_time;
};

// A table of fixed size in a file that all fetches of this user share. A record may be lost to a
// collision, a torn write or an error, which only costs a listing.
class FetchCache {
 public:
  // Records are found only with the same `scope`, and if their age at `now` is at most `max_age`.
  // Returns null if there is no usable file.
  static std::unique_ptr<FetchCache> open_user_cache(Checksum scope, WallTime now,
                                                     Duration max_age);

  // The directory is the entry of `parent` at `relative_path`. The root of a fetch is its own
  // parent.
  std::optional<ListingRecord> find_record(InodeId parent, std::string_view relative_path) const;
  void put_record(InodeId parent, std::string_view relative_path,
                  const ListingRecord& record) const;

 private:
  FetchCache(FileDescriptor file, Checksum scope, WallTime now, Duration max_age)
      : file_(std::move(file)), scope_(scope), now_(now), min_time_(now - max_age) {}

  Checksum compute_key(InodeId parent, std::string_view relative_path) const;

  const FileDescriptor file_;
  const Checksum scope_;
  const WallTime now_;
  const WallTime min_time_;
};

}  // namespace quorumfs::cli
