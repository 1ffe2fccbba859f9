#include "replication/matching/write_matcher.h"

#include "btree/tree_reader.h"
#include "chunk/chunk_source.h"
#include "replication/matching/anchors.h"

namespace quorumfs::replication {
namespace {

constexpr size_t kMaxStreamCount = 4096;
constexpr size_t kMaxAttemptCount = 8;

// After a change, the source is searched this far around the expected offset.
constexpr int64_t kSearchDistance = 256 * kKiB;
constexpr int64_t kReadAheadSize = 2 * kMiB;
constexpr uint64_t kMaxSequentialGap = 64 * kKiB;  // Small writes may lie in between.

// After this many new bytes a stream's source is no longer tried, and then no longer expected.
constexpr uint64_t kMaxContinuedSize = 4 * kMiB;
constexpr uint64_t kMaxExpectedSize = 64 * kMiB;

// A write of which less than this fraction matches is not worth its extents.
constexpr size_t kMinMatchedDivisor = 16;

// Data that shares only short runs with its sources, like rebuilt machine code, is compared ever
// more rarely.
constexpr uint32_t kFailuresPerSkip = 4;
constexpr uint32_t kMaxSkipCount = 16;

// Waiting in vain for chunks suspends matching for a multiple of that time.
constexpr Duration kTimeout = 2s;
constexpr Duration kMinPenalizedDuration = 100ms;
constexpr int kPenaltyFactor = 4;

fs::MatchedData describe_matches(const MatchList& matches, uint64_t membership_epoch) {
  fs::MatchedData data{.membership_epoch = membership_epoch};
  uint32_t end = 0;
  for (const MatchList::Match& match : matches.get_matches()) {
    data.ranges.push_back({match.offset - end, match.range});
    end = match.get_end();
  }
  return data;
}

}  // namespace

// With this salt, the index does not show a confined credential what others have written.
ScannedData scan_data(Buffer bytes, const WriteOrigin& origin) {
  ScannedData data{std::move(bytes)};
  data.anchors = find_anchors(data.bytes.view(), origin.get_salt());
  data.indexed_anchors =
      select_indexed_anchors(data.anchors, origin.destination.offset.value_or(0) == 0);
  return data;
}

WriteMatcher::WriteMatcher(Runtime& runtime, Disk& disk, btree::Tree& tree,
                           MasterChunkReplica& chunks, uint64_t index_size)
    : runtime_(runtime),
      tree_(tree),
      index_(runtime, disk, index_size),
      sources_(runtime, chunks) {}

bool WriteMatcher::has_recent_match(const WriteOrigin& origin) const {
  return get_stream(origin.owner, origin.destination.file).unmatched_size < kMaxExpectedSize;
}

Task<bool> WriteMatcher::has_source(const WriteOrigin& origin, const ScannedData& prefix) {
  for (const fs::Anchor& anchor : prefix.indexed_anchors) {
    for (const auto [file, offset] : index_.find_positions(anchor.fingerprint)) {
      if (!(co_await list_extents(origin, file, offset, offset + 1)).empty()) co_return true;
    }
  }
  co_return false;
}

Task<std::optional<WriteMatcher::Outcome>> WriteMatcher::match_write(const WriteOrigin& origin,
                                                                     const ScannedData& data) {
  const MonotonicTime start_time = runtime_.get_time();
  const auto size = static_cast<uint32_t>(data.bytes.size());
  Stream stream = get_stream(origin.owner, origin.destination.file);
  // The client has supplied the offset, which the shifts must not overflow.
  const auto offset =
      static_cast<int64_t>(origin.destination.offset.value_or(stream.end_offset) % (1ULL << 60));
  const bool is_sequential =
      offset - std::exchange(stream.end_offset, offset + size) <= kMaxSequentialGap;
  Search search{origin, data, start_time + kTimeout};
  if (stream.skip_count > 0) {
    --stream.skip_count;
  } else if (start_time >= resume_time_) {
    if (stream.unmatched_size < kMaxContinuedSize) {
      co_await try_source(search, {stream.source.file, stream.source.shift + offset}, {0, size},
                          /*is_indexed=*/false);
    }
    co_await try_indexed_sources(search);
  }

  MatchList& matches = search.matches;
  const auto is_worthwhile = [&] { return matches.get_matched_size() > size / kMinMatchedDivisor; };
  stream.unmatched_size += size;
  if (is_worthwhile()) {
    const MatchList::Match& last = matches.get_matches().back();
    stream = {{last.file, last.shift - offset}, stream.end_offset, size - last.get_end()};
    if (is_sequential && origin.destination.file != InodeId{}) {
      tasks_.spawn(read_ahead(origin, last.file, last.shift + size));
    }
  } else if (search.indexed_attempt_count > 0) {
    stream.skip_count = std::min(++stream.failure_count / kFailuresPerSkip, kMaxSkipCount);
  }

  matches.limit_fragmentation();
  stream.ends_with_match = is_worthwhile() && matches.get_matches().back().get_end() == size;
  if (stream.unmatched_size < 2 * kMaxExpectedSize || stream.failure_count > 0) {
    put_stream(origin, stream);
  }
  const uint64_t epoch = is_worthwhile() ? co_await prove_matches(search) : 0;
  record_outcome(search);
  if (!is_worthwhile()) co_return std::nullopt;
  co_return Outcome{describe_matches(matches, epoch), matches.copy_remainder()};
}

bool WriteMatcher::continues_match(uint64_t owner, const operation::Write& write) const {
  const Stream stream = get_stream(owner, write.location.base);
  return stream.ends_with_match && write.location.path.empty() &&
         (write.appends || write.offset == stream.end_offset) &&
         runtime_.get_time() >= resume_time_;
}

Task<std::optional<fs::MatchedData>> WriteMatcher::match_tail(const WriteOrigin& origin,
                                                              Buffer bytes) {
  const ScannedData data{std::move(bytes)};
  const auto size = static_cast<int64_t>(data.bytes.size());
  Stream stream = get_stream(origin.owner, origin.destination.file);
  const int64_t shift = stream.source.shift + static_cast<int64_t>(stream.end_offset);
  stream.end_offset += size;
  stream.ends_with_match = false;
  put_stream(origin, stream);

  Search search{origin, data, runtime_.get_time() + kTimeout};
  auto extents = co_await list_extents(origin, stream.source.file, shift, shift + size);
  co_await read_extents(search, extents);
  search.matches.compare_bytes(extents, shift);
  const auto is_whole = [&] { return search.matches.get_matched_size() == size; };
  const uint64_t epoch = is_whole() ? co_await prove_matches(search) : 0;
  record_outcome(search);
  if (!is_whole()) co_return std::nullopt;
  co_return describe_matches(search.matches, epoch);
}

void WriteMatcher::append_metrics(std::vector<Metric>& metrics) const {
  metrics.emplace_back("match_index_entries", index_.get_entry_count());
  metrics.emplace_back("match_failures_total", failure_count_);
}

WriteMatcher::Stream WriteMatcher::get_stream(uint64_t owner, InodeId file) const {
  for (const auto* streams : {&streams_, &older_streams_}) {
    const auto entry = streams->find({owner, file});
    if (entry != streams->end()) return entry->second;
  }
  return {};
}

void WriteMatcher::put_stream(const WriteOrigin& origin, const Stream& stream) {
  if (origin.destination.file == InodeId{}) return;
  if (streams_.size() >= kMaxStreamCount) older_streams_ = std::exchange(streams_, {});
  streams_[{origin.owner, origin.destination.file}] = stream;
}

Task<> WriteMatcher::try_indexed_sources(Search& search) {
  for (const fs::Anchor& anchor : search.data.indexed_anchors) {
    const std::optional<MatchList::Gap> gap = search.matches.find_gap(anchor.offset);
    if (!gap || gap->end - gap->begin < MatchList::kMinMatchSize) continue;
    for (const auto [file, offset] : index_.find_positions(anchor.fingerprint)) {
      if (search.attempt_count == kMaxAttemptCount || search.has_failed) co_return;
      const Candidate candidate{file, static_cast<int64_t>(offset) - anchor.offset};
      if (co_await try_source(search, candidate, *gap, /*is_indexed=*/true)) break;
    }
  }
}

// Returns whether it has added a match.
Task<bool> WriteMatcher::try_source(Search& search, Candidate candidate, MatchList::Gap gap,
                                    bool is_indexed) {
  const auto [file, shift] = candidate;
  MatchList& matches = search.matches;
  const uint32_t initial_size = matches.get_matched_size();
  auto extents = co_await list_extents(search.origin, file, shift + gap.begin, shift + gap.end);
  if (extents.empty() && is_indexed) co_return false;
  ++search.attempt_count;
  search.indexed_attempt_count += is_indexed ? 1 : 0;
  co_await read_extents(search, extents);
  matches.compare_bytes(extents, shift);  // A hand-off to another thread would take as long.
  const std::vector<MatchList::Gap> gaps = matches.list_gaps(MatchList::kMinMatchSize);
  const bool has_matched = matches.get_matched_size() > initial_size;
  if (gaps.empty() || (is_indexed && !has_matched)) co_return has_matched;

  const int64_t begin = shift + gaps.front().begin - kSearchDistance;
  const int64_t end = shift + gaps.back().end + kSearchDistance;
  extents = co_await list_extents(search.origin, file, begin, end);
  co_await read_extents(search, extents);
  matches = co_await chunk::process_bytes(runtime_, end - begin,
                                          [list = matches, extents, anchors = search.data.anchors,
                                           salt = search.origin.get_salt()]() mutable {
                                            list.search_bytes(extents, anchors, salt);
                                            return std::move(list);
                                          });
  co_return matches.get_matched_size() > initial_size;
}

// A file is no source for itself, so that repeating one buffer still allocates and tests the disks.
Task<std::vector<SourceExtent>> WriteMatcher::list_extents(const WriteOrigin& origin, InodeId file,
                                                           int64_t begin, int64_t end) {
  if (file == origin.destination.file || end <= 0) co_return {};
  btree::TreeReader reader(tree_);
  auto extents = co_await btree::run_read(reader, [&] {
    return list_source_extents(reader, origin, file, std::max<int64_t>(begin, 0), end);
  });
  co_return std::move(extents).value_or(std::vector<SourceExtent>());
}

// Removes the extents whose bytes are not available.
Task<> WriteMatcher::read_extents(Search& search, std::vector<SourceExtent>& extents) {
  std::vector<std::shared_ptr<SourceCache::Source>> sources;
  sources.reserve(extents.size());
  for (const SourceExtent& extent : extents) {
    sources.push_back(sources_.request_bytes(extent.range.chunk));
  }
  for (size_t index = 0; index < extents.size(); ++index) {
    SourceCache::Source& source = *sources[index];
    while (!source.bytes && runtime_.get_time() < search.deadline) {
      co_await runtime_.wait_until(source.state_changed, search.deadline);
    }
    SourceExtent& extent = extents[index];
    if (source.bytes && *source.bytes) {
      extent.bytes = (*source.bytes)->slice(extent.range.offset, extent.range.size);
    } else {
      search.has_failed = true;
    }
  }
  std::erase_if(extents, [](const SourceExtent& extent) { return extent.bytes.empty(); });
}

// Removes the matches without a proof. Returns the lowest membership epoch of the proofs.
Task<uint64_t> WriteMatcher::prove_matches(Search& search) {
  std::vector<std::shared_ptr<SourceCache::Source>> sources;
  for (const MatchList::Match& match : search.matches.get_matches()) {
    sources.push_back(sources_.request_proof(match.range.chunk));
  }
  uint64_t epoch = UINT64_MAX;
  for (const auto& source : sources) {
    while (!source->proven_epoch && runtime_.get_time() < search.deadline) {
      co_await runtime_.wait_until(source->state_changed, search.deadline);
    }
    if (source->proven_epoch && *source->proven_epoch) {
      epoch = std::min(epoch, **source->proven_epoch);
    } else {
      search.matches.remove_chunk(source->chunk.id);
      search.has_failed = true;
    }
  }
  co_return epoch;
}

void WriteMatcher::record_outcome(const Search& search) {
  if (!search.has_failed) return;
  ++failure_count_;
  const MonotonicTime now = runtime_.get_time();
  const Duration duration = std::min(now - (search.deadline - kTimeout), kTimeout);
  if (duration >= kMinPenalizedDuration) resume_time_ = now + kPenaltyFactor * duration;
}

Task<> WriteMatcher::read_ahead(WriteOrigin origin, InodeId file, int64_t offset) {
  const auto extents = co_await list_extents(origin, file, offset, offset + kReadAheadSize);
  for (const SourceExtent& extent : extents) {
    sources_.request_bytes(extent.range.chunk);
    sources_.request_proof(extent.range.chunk);
  }
}

}  // namespace quorumfs::replication
