#pragma once

#include "replication/matching/anchor_index.h"
#include "replication/matching/source_cache.h"
#include "replication/matching/source_files.h"

namespace quorumfs::replication {

// The decoded data of a large write.
struct ScannedData {
  Buffer bytes;
  std::vector<fs::Anchor> anchors;
  std::vector<fs::Anchor> indexed_anchors;
};

// Thread-safe.
ScannedData scan_data(Buffer bytes, const WriteOrigin& origin);

// Finds the bytes of a write that the volume already has. It compares the write with the file that
// the previous write matched, and with those that the index names. Any failure only means fewer
// matches. See journal/matching.md.
class WriteMatcher {
 public:
  struct Outcome {
    fs::MatchedData data;  // Without its remainder.
    Buffer remainder;      // Decoded.
  };

  WriteMatcher(Runtime& runtime, Disk& disk, btree::Tree& tree, MasterChunkReplica& chunks,
               uint64_t index_size);

  AnchorIndex& get_index() { return index_; }

  // True if the earlier writes of this file have matched, so that this one probably will.
  bool has_recent_match(const WriteOrigin& origin) const;

  // True if the index names a source for `prefix`, which is the start of the write.
  Task<bool> has_source(const WriteOrigin& origin, const ScannedData& prefix);

  // Returns nothing if the write should be stored whole.
  Task<std::optional<Outcome>> match_write(const WriteOrigin& origin, const ScannedData& data);

  // A small write is matched only if it continues a match, and only as a whole. The kernel splits a
  // large write from an unaligned buffer, and each generation would add the extents of its tail.
  bool continues_match(uint64_t owner, const operation::Write& write) const;
  Task<std::optional<fs::MatchedData>> match_tail(const WriteOrigin& origin, Buffer bytes);

  void append_metrics(std::vector<Metric>& metrics) const;

 private:
  struct Candidate {
    InodeId file{};
    int64_t shift = 0;  // See MatchList::Match.
  };

  // The writes of one credential to one file, from the first for which the index had a source.
  struct Stream {
    Candidate source;  // For a write at offset 0.
    uint64_t end_offset = 0;
    uint64_t unmatched_size = UINT64_MAX / 2;  // Since the last match.
    uint32_t failure_count = 0;                // Of the writes that were compared in vain.
    uint32_t skip_count = 0;
    bool ends_with_match = false;
  };

  using StreamKey = std::pair<uint64_t, InodeId>;

  // The state of one match_write.
  struct Search {
    const WriteOrigin& origin;
    const ScannedData& data;
    MonotonicTime deadline;
    MatchList matches{data.bytes};
    size_t attempt_count = 0;
    size_t indexed_attempt_count = 0;
    bool has_failed = false;  // A chunk was not read or not proven.
  };

  Stream get_stream(uint64_t owner, InodeId file) const;
  void put_stream(const WriteOrigin& origin, const Stream& stream);
  Task<> try_indexed_sources(Search& search);
  Task<bool> try_source(Search& search, Candidate candidate, MatchList::Gap gap, bool is_indexed);
  Task<std::vector<SourceExtent>> list_extents(const WriteOrigin& origin, InodeId file,
                                               int64_t begin, int64_t end);
  Task<> read_extents(Search& search, std::vector<SourceExtent>& extents);
  Task<uint64_t> prove_matches(Search& search);
  void record_outcome(const Search& search);
  Task<> read_ahead(WriteOrigin origin, InodeId file, int64_t offset);

  Runtime& runtime_;
  btree::Tree& tree_;
  AnchorIndex index_;
  SourceCache sources_;
  absl::btree_map<StreamKey, Stream> streams_;
  absl::btree_map<StreamKey, Stream> older_streams_;
  MonotonicTime resume_time_;
  uint64_t failure_count_ = 0;
  TaskScope tasks_;
};

}  // namespace quorumfs::replication
