// The names of the segment files, and what a start reads of them.
#include <algorithm>
#include <array>
#include <charconv>

#include "base/log.h"
#include "chunk/segment_files.h"

namespace quorumfs::chunk {
namespace {

// The stamps that a start has not read by then follow in the background.
constexpr Duration kMaxStartDelay = 1s;

// A file whose inode is damaged can be neither removed nor renamed, so its successor has this
// suffix.
constexpr std::string_view kReplacementSuffix = ".replacement";

constexpr size_t kIdDigitCount = 16;

// A power loss or a restore from a backup can leave several files of one segment. The first counts.
constexpr std::array kLayouts{SegmentLayout::framed, SegmentLayout::bare, SegmentLayout::compacted};

std::string_view get_name_suffix(SegmentLayout layout) {
  if (layout == SegmentLayout::compacted) return ".compacted.segment";
  return layout == SegmentLayout::framed ? ".segment" : "";
}

std::optional<SegmentId> parse_file_name(std::string_view name, SegmentLayout layout) {
  while (name.ends_with(kReplacementSuffix)) name.remove_suffix(kReplacementSuffix.size());
  const std::string_view suffix = get_name_suffix(layout);
  if (name.size() != kIdDigitCount + suffix.size() || !name.ends_with(suffix)) return std::nullopt;
  uint64_t id = 0;
  const auto is_digit = [](char digit) {
    return (digit >= '0' && digit <= '9') || (digit >= 'a' && digit <= 'f');
  };
  const std::string_view digits = name.substr(0, kIdDigitCount);
  if (!std::ranges::all_of(digits, is_digit)) return std::nullopt;
  std::from_chars(digits.data(), digits.data() + digits.size(), id, 16);
  return SegmentId{id};
}

}  // namespace

std::string get_segment_path(std::string_view directory, SegmentId id, SegmentLayout layout) {
  return fmt::format("{}/{:016x}{}", directory, to_underlying(id), get_name_suffix(layout));
}

Task<Result<absl::btree_set<SegmentId>>> list_segment_ids(Disk& disk, std::string directory,
                                                          SegmentLayout layout) {
  const auto names = QFS_CO_TRY(co_await disk.list_directory(directory));
  absl::btree_set<SegmentId> ids;
  for (const std::string& name : names) {
    if (const auto id = parse_file_name(name, layout)) ids.insert(*id);
  }
  co_return ids;
}

Task<Status> SegmentFiles::load_segments() {
  const auto names = QFS_CO_TRY(co_await disk_.list_directory(directory_));
  for (std::string_view name : names) {
    while (name.ends_with(kReplacementSuffix)) {
      name.remove_suffix(kReplacementSuffix.size());
      replaced_paths_.insert(fmt::format("{}/{}", directory_, name));
    }
  }
  std::vector<SegmentId> bare_ids;
  std::vector<SegmentId> other_ids;
  for (const SegmentLayout layout : kLayouts) {
    for (const std::string& name : names) {
      const std::optional<SegmentId> id = parse_file_name(name, layout);
      if (!id ||
          !segments_.try_emplace(*id, Segment{layout, layout_ == SegmentLayout::bare}).second) {
        continue;
      }
      (layout == SegmentLayout::bare ? bare_ids : other_ids).push_back(*id);
    }
  }
  if (layout_ == SegmentLayout::bare) co_return {};
  QFS_CO_TRY(co_await load_stamps(std::move(bare_ids)));
  is_loading_stamps_ = is_start_waiting_ = true;
  tasks_.spawn(load_remaining_stamps(std::move(other_ids)));
  co_await runtime_.wait_for(stamps_loaded_, kMaxStartDelay);
  is_start_waiting_ = false;
  co_return load_status_;
}

Task<> SegmentFiles::wait_for_stamps() {
  while (is_loading_stamps_) co_await stamps_loaded_.wait();
}

Task<> SegmentFiles::load_remaining_stamps(std::vector<SegmentId> ids) {
  load_status_ = co_await load_stamps(std::move(ids));
  if (!load_status_ && !is_start_waiting_) co_await runtime_.abort_process(load_status_.error());
  is_loading_stamps_ = false;
  stamps_loaded_.notify_all();
}

Task<Status> SegmentFiles::load_stamps(std::vector<SegmentId> ids) {
  auto next = ids.begin();
  const auto load_next_stamps = [&]() -> Task<Status> {
    while (next != ids.end()) {
      const SegmentId id = *next++;
      const auto segment = acquire_segment(id);
      const auto lock = co_await segment->name_mutex.acquire();
      QFS_CO_TRY(co_await load_stamp(id));
    }
    co_return {};
  };
  std::vector<Task<Status>> readers;
  while (readers.size() < std::min(kConcurrentStampReadCount, ids.size())) {
    readers.push_back(load_next_stamps());
  }
  co_return co_await run_concurrently(std::move(readers));
}

// Requires `name_mutex`. It precedes any other access, so a file that is replaced after a write is
// compared with the stamp of the file that took the write.
Task<Status> SegmentFiles::load_stamp(SegmentId id) {
  if (!segments_.contains(id) || segments_.at(id).is_stamp_loaded) co_return {};
  const auto file = co_await disk_.open_file(get_path(id), {.direct = true});
  std::optional<SegmentStamp> stamp;
  if (file) {
    stamp = co_await read_segment_stamp(**file, id, segments_.at(id).layout);
  } else if (file.has_error(ErrorCode::io_error)) {
    QFS_LOG(warning, "a segment file counts as empty: {}", file.error());
  } else if (!file.has_error(ErrorCode::not_found)) {
    co_return file.error();
  }
  Segment& segment = segments_.at(id);
  segment.is_stamp_loaded = true;
  segment.stamp = stamp;
  // A file that is not final may have received chunks after its last stamp.
  if (segment.layout == SegmentLayout::bare && stamp &&
      (stamp->is_provisional || stamp->txid != SegmentStamp::kFinalTxid)) {
    segment.is_modified = true;
    segment.provisional_txid = std::exchange(segment.stamp->txid, 0);
  }
  co_return {};
}

std::string SegmentFiles::get_path(SegmentId id) const {
  const auto segment = segments_.find(id);
  return get_path(id, segment == segments_.end() ? layout_ : segment->second.layout);
}

std::string SegmentFiles::get_path(SegmentId id, SegmentLayout layout) const {
  std::string path = get_segment_path(directory_, id, layout);
  while (replaced_paths_.contains(path)) path += kReplacementSuffix;
  return path;
}

Task<Status> SegmentFiles::remove_files(SegmentId id) {
  for (const SegmentLayout layout : kLayouts) {
    std::string path = get_segment_path(directory_, id, layout);
    for (; replaced_paths_.contains(path); path += kReplacementSuffix) {
      std::ignore = co_await disk_.remove_file(path);
    }
    const Status status = co_await disk_.remove_file(path);
    if (!status.has_error(ErrorCode::not_found)) QFS_CO_TRY(status);
  }
  co_return {};
}

}  // namespace quorumfs::chunk
