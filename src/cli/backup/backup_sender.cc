#include "cli/backup/backup_sender.h"

#include <sys/stat.h>

#include <deque>
#include <ranges>
#include <set>

#include "base/task_scope.h"
#include "base/text.h"
#include "cli/copy/file_tree.h"
#include "cli/progress_line.h"
#include "cli/snapshot_access.h"
#include "protocol/abbreviated_path.h"

namespace quorumfs::cli {
namespace {

// The reads of one batch run concurrently.
constexpr size_t kMaxBatchSlotCount = 1024;
constexpr uint64_t kMaxBatchSize = 64 * kMiB;
constexpr uint64_t kWindowSize = kMaxChunkSize;

using RecordList = std::vector<backup::Record>;

// Chunks are immutable, so equal references mean equal bytes.
bool contains_extent(const FileContents& contents, const FileExtent& extent) {
  const auto other =
      std::ranges::lower_bound(contents.extents, extent.file_offset, {}, &FileExtent::file_offset);
  return other != contents.extents.end() && other->file_offset == extent.file_offset &&
         other->inline_data == extent.inline_data && other->range == extent.range;
}

class BackupSender {
 public:
  BackupSender(client::Client& client, const backup::Header& header, BackupStream& stream)
      : client_(client),
        stream_(stream),
        base_txid_(header.base ? header.base->txid : 0),
        target_txid_(header.snapshot.txid) {}

  Task<Status> send_records() {
    QFS_CO_TRY(co_await send_phase(&BackupSender::queue_removal));
    selected_inode_ = {};
    QFS_CO_TRY(co_await send_phase(&BackupSender::queue_file));
    // The receiver's staging directory changes the root, so it is sent even if it is unchanged.
    queue_directory(QFS_CO_TRY(co_await query_target(query::GetAttributes{})));
    QFS_CO_TRY(co_await send_phase(&BackupSender::queue_subdirectory));
    const DirectoryTotals totals = QFS_CO_TRY(co_await query_target(query::GetDirectoryTotals{}));
    co_return stream_.write_record(backup::make_trailer(totals));
  }

 private:
  template <typename TypedQuery>
  Task<Result<typename TypedQuery::Answer>> query_target(TypedQuery typed_query) {
    return client_.query({}, std::move(typed_query), target_txid_);
  }

  Task<Status> send_phase(Task<Status> (BackupSender::*queue_change)(const PathChange&)) {
    const auto queue_changes = [&](const std::vector<PathChange>& changes) -> Task<Status> {
      for (PathChange change : changes) {
        if (change.attributes.inode == kRootInode) continue;
        if (const auto link = parse_abbreviated_path(change.base_path)) {
          QFS_CO_TRY(co_await declare_base_directory(link->base));
          change.base_path = abbreviate_path("", link->base, link->path);
        }
        QFS_CO_TRY(co_await (this->*queue_change)(change));
        if (is_batch_full()) QFS_CO_TRY(co_await flush_batch());
      }
      co_return {};
    };
    QFS_CO_TRY(co_await visit_changes(client_, {base_txid_}, target_txid_, queue_changes));
    queue_record(backup::Barrier{});
    co_return co_await flush_batch();
  }

  // Declares `directory` and those of its ancestors that are not yet declared, from the top down.
  Task<Status> declare_base_directory(InodeId directory) {
    std::vector<backup::DeclareBaseDirectory> declarations;
    while (base_directories_.insert(directory).second) {
      const InodeId parent =
          QFS_CO_TRY(
              co_await client_.query({}, query::GetAttributes{{directory, ".."}}, base_txid_))
              .inode;
      const auto entries =
          QFS_CO_TRY(co_await client_.list_directory({}, {parent}, false, base_txid_));
      const auto entry = std::ranges::find(entries, directory, &DirectoryEntry::inode);
      if (entry == entries.end()) {
        co_return make_error(ErrorCode::corruption, "directory has no entry: inode={}", directory);
      }
      declarations.push_back({directory, parent, entry->name});
      directory = parent;
    }
    for (const auto& declaration : std::views::reverse(declarations)) queue_record(declaration);
    co_return {};
  }

  Task<Status> queue_removal(const PathChange& change) {
    const bool is_directory = S_ISDIR(change.attributes.mode);
    const bool is_removed = change.kind == ChangeKind::removed;
    if (is_directory && !is_removed) {
      queue_record(backup::DeclareDirectory{change.attributes.inode, change.base_path});
    }
    if (is_removed && !is_directory) {
      queue_record(backup::RemoveLink{change.base_path});
    } else if (is_removed || change.kind == ChangeKind::renamed) {
      queue_record(backup::DetachLink{change.base_path});
    }
    if (const Attributes& file = change.attributes;
        !is_removed && S_ISREG(file.mode) && !change.base_path.empty() &&
        std::exchange(selected_inode_, file.inode) != file.inode) {
      reads_.push_back(read_truncation({file, change.base_path}, add_slot()));
    }
    co_return {};
  }

  Task<Status> queue_file(const PathChange& change) {
    if (change.kind == ChangeKind::removed) co_return {};
    const Attributes& file = change.attributes;
    const bool is_first_link = std::exchange(selected_inode_, file.inode) != file.inode;
    if (is_first_link) reads_.push_back(read_selection({file, change.base_path}, add_slot()));
    const std::string name(get_file_name(change.path));
    if (change.kind == ChangeKind::added) queue_record(backup::AddLink{change.directory, name});
    if (change.kind == ChangeKind::renamed) {
      queue_record(backup::MoveLink{change.directory, name, change.base_path});
    }
    if (!is_first_link || S_ISDIR(file.mode)) co_return {};
    if (S_ISREG(file.mode)) QFS_CO_TRY(co_await queue_contents(file, !change.base_path.empty()));
    reads_.push_back(read_metadata(file.inode, add_slot()));
    co_return {};
  }

  Task<Status> queue_subdirectory(const PathChange& change) {
    if (change.kind != ChangeKind::removed && S_ISDIR(change.attributes.mode)) {
      queue_directory(change.attributes);
    }
    co_return {};
  }

  void queue_directory(Attributes directory) {
    directory.move_count = 0;  // The stream's format does not have it.
    queue_record(backup::SelectFile{directory});
    reads_.push_back(read_metadata(directory.inode, add_slot()));
  }

  Task<Status> queue_contents(const Attributes& file, bool has_base) {
    for (uint64_t offset = 0; offset < file.size;) {
      Result<uint64_t> data_offset = offset;
      if (file.allocated_size < file.size) {
        data_offset = co_await query_target(query::SeekExtent{{file.inode}, offset});
        if (data_offset.has_error(ErrorCode::no_such_offset)) data_offset = file.size;
      }
      const uint64_t begin = QFS_CO_TRY(data_offset);
      if (has_base && begin > offset) queue_record(backup::PunchHole{offset, begin - offset});
      offset = std::min(align_down(begin, kWindowSize) + kWindowSize, file.size);
      reads_.push_back(read_window(file.inode, {begin, offset}, has_base, add_slot()));
      batch_size_ += offset - begin;
      if (is_batch_full()) QFS_CO_TRY(co_await flush_batch());
    }
    co_return {};
  }

  Task<Status> read_selection(backup::SelectFile selection, RecordList& records) {
    if (const Attributes& file = selection.attributes; S_ISLNK(file.mode)) {
      selection.symlink_target =
          QFS_CO_TRY(co_await query_target(query::ReadSymlink{{file.inode}}));
    }
    selection.attributes.was_renamed = false;  // The stream's format does not have it.
    records.emplace_back(std::move(selection));
    co_return {};
  }

  // Files shrink before any grows, so that a quota that both snapshots fit admits the stream.
  Task<Status> read_truncation(backup::SelectFile selection, RecordList& records) {
    const Location location{selection.attributes.inode};
    const uint64_t size = selection.attributes.size;
    selection.attributes =
        QFS_CO_TRY(co_await client_.query({}, query::GetAttributes{location}, base_txid_));
    if (std::exchange(selection.attributes.size, size) <= size) co_return {};
    QFS_CO_TRY(co_await read_selection(std::move(selection), records));
    auto xattrs = QFS_CO_TRY(co_await client_.read_xattrs({}, location, base_txid_));
    records.emplace_back(backup::SetMetadata{std::move(xattrs)});
    co_return {};
  }

  Task<Status> read_metadata(InodeId inode, RecordList& records) {
    auto xattrs = QFS_CO_TRY(co_await client_.read_xattrs({}, {inode}, target_txid_));
    records.emplace_back(backup::SetMetadata{std::move(xattrs)});
    co_return {};
  }

  // Adds the holes of `window`, and the data of the extents that the base does not have.
  Task<Status> read_window(InodeId inode, ByteRange window, bool has_base, RecordList& records) {
    std::vector<ByteRange> ranges;
    const auto add_hole = [&](uint64_t begin, uint64_t end) {
      if (has_base && begin < end) records.emplace_back(backup::PunchHole{begin, end - begin});
    };
    for (uint64_t offset = window.begin; offset < window.end;) {
      const query::ReadFile read{{inode}, offset, window.end - offset};
      const FileContents target = QFS_CO_TRY(co_await query_target(read));
      FileContents base;
      if (has_base) base = QFS_CO_TRY(co_await client_.query({}, read, base_txid_));
      for (const FileExtent& extent : target.extents) {
        add_hole(offset, extent.file_offset);
        offset = extent.file_offset + extent.get_size();
        if (contains_extent(base, extent)) continue;
        if (ranges.empty() || ranges.back().end != extent.file_offset) {
          ranges.push_back({extent.file_offset});
        }
        ranges.back().end = offset;
      }
      add_hole(offset, target.end_offset);
      offset = target.end_offset;
    }
    for (const auto [begin, end] : ranges) {
      const BufferChain pieces =
          QFS_CO_TRY(co_await client_.read_file({}, {inode}, begin, end - begin, target_txid_));
      records.emplace_back(backup::WriteData{begin, flatten_chain(pieces)});
    }
    co_return {};
  }

  RecordList& add_slot() { return slots_.emplace_back(); }
  void queue_record(backup::Record record) { add_slot().push_back(std::move(record)); }
  bool is_batch_full() const {
    return slots_.size() >= kMaxBatchSlotCount || batch_size_ >= kMaxBatchSize;
  }

  // The writes may block the event loop, because there is no session and no request in progress.
  Task<Status> flush_batch() {
    QFS_CO_TRY(co_await run_concurrently(std::exchange(reads_, {})));
    for (const RecordList& records : std::exchange(slots_, {})) {
      for (const backup::Record& record : records) QFS_CO_TRY(stream_.write_record(record));
    }
    batch_size_ = 0;
    progress_.show_text("Sending: " + format_size(stream_.get_offset()));
    co_return {};
  }

  client::Client& client_;
  BackupStream& stream_;
  const Txid base_txid_;
  const Txid target_txid_;
  InodeId selected_inode_{};
  std::set<InodeId> base_directories_{kRootInode};  // Those that the receiver knows.
  std::deque<RecordList> slots_;                    // In stream order.
  std::vector<Task<Status>> reads_;                 // Each fills one slot.
  uint64_t batch_size_ = 0;
  ProgressLine progress_;
};

}  // namespace

Task<Status> send_backup(client::Client& client, const backup::Header& header,
                         BackupStream& stream) {
  QFS_CO_TRY(stream.write_header(header));
  BackupSender sender(client, header, stream);
  co_return co_await sender.send_records();
}

}  // namespace quorumfs::cli
