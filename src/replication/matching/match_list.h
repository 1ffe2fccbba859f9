#pragma once

#include <span>

#include "fs/schema/command.h"

namespace quorumfs::replication {

// An extent of a stored file, with its verified bytes.
struct SourceExtent {
  InodeId file{};
  uint64_t file_offset = 0;
  ChunkRange range;
  Buffer bytes;
};

// The ranges of one write that are equal to stored bytes. Only a comparison adds one.
class MatchList {
 public:
  struct Match {
    uint32_t get_end() const { return offset + range.size; }

    uint32_t offset = 0;  // In the write.
    ChunkRange range;
    ChunkRange extent;  // The source's extent that contains `range`.
    InodeId file{};
    int64_t shift = 0;  // The offset in `file` minus that in the write.
  };

  struct Gap {
    uint32_t begin = 0;
    uint32_t end = 0;
  };

  // A shorter range is a match only if it fills a gap or an extent.
  static constexpr uint32_t kMinMatchSize = 4 * kKiB;

  explicit MatchList(Buffer data) : data_(std::move(data)) {}

  // Compares each unmatched offset with the one that is `shift` higher in `extents`.
  void compare_bytes(std::span<const SourceExtent> extents, int64_t shift);

  // Does so for each shift at which `extents` have one of the write's unmatched `anchors`.
  void search_bytes(std::span<const SourceExtent> extents, std::span<const fs::Anchor> anchors,
                    uint64_t salt);

  // A reader fetches whole blocks. Gives up the matches in the least used blocks until it fetches
  // at most a fifth more than the write, so that generations of changes do not slow it down.
  void limit_fragmentation();

  void remove_chunk(ChunkId chunk);

  const std::vector<Match>& get_matches() const { return matches_; }  // Ascending and disjoint.
  uint32_t get_matched_size() const;
  std::vector<Gap> list_gaps(uint32_t min_size = 1) const;
  std::optional<Gap> find_gap(uint32_t offset) const;

  // Returns the bytes of all gaps.
  Buffer copy_remainder() const;

 private:
  void compare_extent(const SourceExtent& extent, int64_t shift, Gap gap);

  Buffer data_;
  std::vector<Match> matches_;
};

}  // namespace quorumfs::replication
