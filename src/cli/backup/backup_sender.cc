#include "cli/backup/backup_sender.h"

#include <sys/stat.h>

#include <deque>
#include <map>
#include <ranges>
#include <set>

#include "base/task_scope.h"
#include "base/text.h"
#include "cli/backup/data_planner.h"
#include "cli/progress_line.h"
#include "cli/snapshot_access.h"
#include "protocol/abbreviated_path.h"

namespace quorumfs::cli {
namespace {

// The reads of one batch run concurrently, and overlap those of the next batches.
constexpr size_t kMaxBatchSlotCount = 512;
constexpr uint64_t kMaxBatchSize = 16 * kMiB;
constexpr size_t kMaxRunningBatchCount = 4;
constexpr uint64_t kWindowSize = kMaxChunkSize;

using RecordList = std::vector<backup::Record>;

// Consecutive records of the stream.
struct Slot {
  RecordList records;
  InodeId inode{};  // The file of `window`.
  DataPlanner::Window window;
};

struct Batch {
  std::deque<Slot> slots;           // In stream order.
  std::vector<Task<Status>> reads;  // Each fills at most one slot.
  uint64_t size = 0;
};

// The steps that the batches take in order. Each has its result once it has ended or cannot begin.
struct BatchProgress {
  Future<Status> planned;
  Future<Status> written;
};

struct BaseLink {
  InodeId parent{};
  std::string name;
};

bool continues_clone(const backup::CloneData& first, const backup::CloneData& second) {
  return first.offset + first.size == second.offset &&
         first.source_offset + first.size == second.source_offset && first.source == second.source;
}

// Its calls block, so they run on a worker thread, one after another.
class RecordWriter {
 public:
  explicit RecordWriter(BackupStream stream) : stream_(stream) {}

  // Returns the size of the stream.
  Result<uint64_t> write_slots(const std::deque<Slot>& slots) {
    for (const Slot& slot : slots) {
      for (const backup::Record& record : slot.records) QFS_TRY(write_record(record));
    }
    return stream_.get_offset();
  }

 private:
  // Holds a clone back, since the next one may continue it.
  Status write_record(const backup::Record& record) {
    const auto* clone = std::get_if<backup::CloneData>(&record);
    if (clone != nullptr && pending_clone_ && continues_clone(*pending_clone_, *clone)) {
      pending_clone_->size += clone->size;
      return {};
    }
    if (pending_clone_) QFS_TRY(stream_.write_record(*std::exchange(pending_clone_, {})));
    if (clone == nullptr) return stream_.write_record(record);
    pending_clone_ = *clone;
    return {};
  }

  BackupStream stream_;
  std::optional<backup::CloneData> pending_clone_;
};

class BackupSender {
 public:
  BackupSender(client::Client& client, const backup::Header& header, BackupStream stream)
      : client_(client),
        writer_(std::make_shared<RecordWriter>(stream)),
        base_txid_(header.base ? header.base->txid : 0),
        target_txid_(header.snapshot.txid),
        planner_(client, base_txid_, target_txid_) {
    last_batch_.planned.set_value({});
    last_batch_.written.set_value({});
  }

  Task<Status> send_records() {
    QFS_CO_TRY(co_await send_phase(&BackupSender::queue_removal));
    selected_inode_ = {};
    QFS_CO_TRY(co_await planner_.find_base_sources(
        std::bind_front(&BackupSender::declare_base_link, this)));
    QFS_CO_TRY(co_await send_phase(&BackupSender::queue_file));
    // The receiver's staging directory changes the root, so it is sent even if it is unchanged.
    queue_directory(QFS_CO_TRY(co_await query_target(query::GetAttributes{})));
    QFS_CO_TRY(co_await send_phase(&BackupSender::queue_subdirectory));
    const DirectoryTotals totals = QFS_CO_TRY(co_await query_target(query::GetDirectoryTotals{}));
    queue_record(backup::make_trailer(totals));
    co_return co_await finish_batches();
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
          change.base_path = QFS_CO_TRY(co_await declare_base_link(*link));
        }
        QFS_CO_TRY(co_await (this->*queue_change)(change));
        if (is_batch_full()) QFS_CO_TRY(co_await start_batch());
      }
      co_return {};
    };
    QFS_CO_TRY(co_await visit_changes(client_, {base_txid_}, target_txid_, queue_changes));
    queue_record(backup::Barrier{});
    co_return co_await finish_batches();
  }

  Task<Result<std::string>> declare_base_link(Location link) {
    QFS_CO_TRY(co_await declare_base_directory(link.base));
    co_return abbreviate_path("", link.base, link.path);
  }

  // Declares `directory` and those of its ancestors that are not yet declared, from the top down.
  Task<Status> declare_base_directory(InodeId directory) {
    std::vector<backup::DeclareBaseDirectory> declarations;
    while (base_directories_.insert(directory).second) {
      if (!base_links_.contains(directory)) QFS_CO_TRY(co_await list_base_siblings(directory));
      const auto link = base_links_.extract(directory);
      if (!link) {
        co_return make_error(ErrorCode::corruption, "directory has no entry: inode={}", directory);
      }
      declarations.push_back({directory, link.mapped().parent, link.mapped().name});
      directory = link.mapped().parent;
    }
    for (const auto& declaration : std::views::reverse(declarations)) queue_record(declaration);
    co_return {};
  }

  Task<Status> list_base_siblings(InodeId directory) {
    const InodeId parent =
        QFS_CO_TRY(co_await client_.query({}, query::GetAttributes{{directory, ".."}}, base_txid_))
            .inode;
    auto entries = QFS_CO_TRY(co_await client_.list_directory({}, {parent}, false, base_txid_));
    for (DirectoryEntry& entry : entries) {
      if (S_ISDIR(entry.file_type)) base_links_[entry.inode] = {parent, std::move(entry.name)};
    }
    co_return {};
  }

  Task<Status> queue_removal(const PathChange& change) {
    const bool is_directory = S_ISDIR(change.attributes.mode);
    const bool is_removed = change.kind == ChangeKind::removed;
    if (is_directory && !is_removed) {
      queue_record(backup::DeclareDirectory{change.attributes.inode, change.base_path,
                                            change.attributes.is_case_insensitive()});
    }
    if (is_removed && !is_directory) {
      queue_record(backup::RemoveLink{change.base_path});
    } else if (is_removed || change.kind == ChangeKind::renamed) {
      queue_record(backup::DetachLink{change.base_path});
    }
    if (const Attributes& file = change.attributes;
        base_txid_ != 0 && !is_removed && S_ISREG(file.mode) &&
        std::exchange(selected_inode_, file.inode) != file.inode) {
      const bool has_base = !change.base_path.empty();
      if (has_base) batch_->reads.push_back(read_truncation({file, change.base_path}, add_slot()));
      batch_->reads.push_back(planner_.examine_file(file, has_base));
    }
    co_return {};
  }

  Task<Status> queue_file(const PathChange& change) {
    if (change.kind == ChangeKind::removed) co_return {};
    const Attributes& file = change.attributes;
    const bool is_first_link = std::exchange(selected_inode_, file.inode) != file.inode;
    if (is_first_link)
      batch_->reads.push_back(read_selection({file, change.base_path}, add_slot()));
    const std::string name(get_file_name(change.path));
    if (change.kind == ChangeKind::added) queue_record(backup::AddLink{change.directory, name});
    if (change.kind == ChangeKind::renamed) {
      queue_record(backup::MoveLink{change.directory, name, change.base_path});
    }
    if (!is_first_link || S_ISDIR(file.mode)) co_return {};
    if (S_ISREG(file.mode)) QFS_CO_TRY(co_await queue_contents(change));
    queue_metadata(file);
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
    queue_metadata(directory);
  }

  void queue_metadata(const Attributes& file) {
    if (!file.has_xattrs) return queue_record(backup::SetMetadata{});
    batch_->reads.push_back(read_metadata(file.inode, add_slot()));
  }

  Task<Status> queue_contents(const PathChange& change) {
    const Attributes& file = change.attributes;
    const bool has_base = !change.base_path.empty();
    const auto source = std::make_shared<backup::CloneSource>(
        has_base
            ? backup::CloneSource{change.base_path}
            : backup::CloneSource{{}, change.directory, std::string(get_file_name(change.path))});
    for (uint64_t offset = 0; offset < file.size;) {
      Result<uint64_t> data_offset = offset;
      if (file.allocated_size < file.size) {
        data_offset = co_await query_target(query::SeekExtent{{file.inode}, offset});
        if (data_offset.has_error(ErrorCode::no_such_offset)) data_offset = file.size;
      }
      const uint64_t begin = QFS_CO_TRY(data_offset);
      if (has_base && begin > offset) queue_record(backup::PunchHole{offset, begin - offset});
      offset = std::min(align_down(begin, kWindowSize) + kWindowSize, file.size);
      Slot& slot = batch_->slots.emplace_back(Slot{.inode = file.inode, .window = {source}});
      batch_->reads.push_back(read_extents({begin, offset}, has_base, slot));
      batch_->size += offset - begin;
      if (is_batch_full()) QFS_CO_TRY(co_await start_batch());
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

  // Adds the holes of `range`, and the extents that the base does not have there.
  Task<Status> read_extents(ByteRange range, bool has_base, Slot& slot) {
    const StoredFile base{has_base ? slot.inode : InodeId{}, base_txid_};
    while (range.begin < range.end) {
      ExtentDifference difference = QFS_CO_TRY(
          co_await compare_extents(client_, {}, {slot.inode, target_txid_}, base, range));
      for (const auto [begin, end] : difference.holes) {
        slot.records.emplace_back(backup::PunchHole{begin, end - begin});
      }
      std::ranges::move(difference.extents, std::back_inserter(slot.window.extents));
      range.begin = difference.end_offset;
    }
    co_return {};
  }

  // Adds the writes and clones of all extents of the batch.
  Task<Status> read_windows(Batch& batch, Future<Status> previous_plan, Future<Status> plan) {
    std::vector<DataPlanner::Window*> windows;
    std::vector<Task<Status>> reads;
    for (Slot& slot : batch.slots) {
      if (slot.window.extents.empty()) continue;
      windows.push_back(&slot.window);
      reads.push_back(read_data(slot));
    }
    const auto counts = QFS_CO_TRY(co_await planner_.count_window_references(windows));
    QFS_CO_TRY(co_await previous_plan);
    planner_.plan_windows(windows, counts);
    plan.set_value({});
    co_return co_await run_concurrently(std::move(reads));
  }

  Task<Status> read_data(Slot& slot) {
    for (const auto [begin, end] : slot.window.writes) {
      const FileExtent& first = slot.window.extents.front();
      if (first.file_offset == begin && first.inline_data.size() == end - begin) {
        slot.records.emplace_back(backup::WriteData{begin, first.inline_data});
        continue;
      }
      const BufferChain pieces = QFS_CO_TRY(
          co_await client_.read_file({}, {slot.inode}, begin, end - begin, target_txid_));
      slot.records.emplace_back(backup::WriteData{begin, flatten_chain(pieces)});
    }
    std::ranges::move(slot.window.clones, std::back_inserter(slot.records));
    co_return {};
  }

  RecordList& add_slot() { return batch_->slots.emplace_back().records; }
  void queue_record(backup::Record record) { add_slot().push_back(std::move(record)); }
  bool is_batch_full() const {
    return std::max(batch_->slots.size(), batch_->reads.size()) >= kMaxBatchSlotCount ||
           batch_->size >= kMaxBatchSize;
  }

  // Fails if an earlier batch has failed.
  Task<Status> start_batch() {
    const BatchProgress previous = std::exchange(last_batch_, {});
    running_batches_.emplace_back();
    tasks_.spawn(run_batch(std::exchange(batch_, std::make_unique<Batch>()), previous, last_batch_,
                           running_batches_.back()));
    return wait_for_batches(kMaxRunningBatchCount - 1);
  }

  Task<Status> finish_batches() {
    QFS_CO_TRY(co_await start_batch());
    co_return co_await wait_for_batches(0);
  }

  Task<Status> wait_for_batches(size_t max_count) {
    for (; running_batches_.size() > max_count; running_batches_.pop_front()) {
      QFS_CO_TRY(co_await running_batches_.front());
    }
    co_return {};
  }

  Task<> run_batch(std::unique_ptr<Batch> batch, BatchProgress previous, BatchProgress progress,
                   Future<Status> result) {
    const Status status = co_await send_batch(*batch, previous, progress);
    for (const Future<Status>& future : {progress.planned, progress.written, result}) {
      future.set_value(status);
    }
  }

  Task<Status> send_batch(Batch& batch, BatchProgress previous, BatchProgress progress) {
    QFS_CO_TRY(co_await run_concurrently(std::move(batch.reads)));
    QFS_CO_TRY(co_await planner_.select_base_chunks());
    QFS_CO_TRY(co_await read_windows(batch, previous.planned, progress.planned));
    QFS_CO_TRY(co_await previous.written);
    const uint64_t size = QFS_CO_TRY(co_await client_.get_runtime().offload(
        [writer = writer_, slots = std::move(batch.slots)] { return writer->write_slots(slots); }));
    progress_.show_text("Sending: " + format_size(size));
    co_return {};
  }

  client::Client& client_;
  const std::shared_ptr<RecordWriter> writer_;
  const Txid base_txid_;
  const Txid target_txid_;
  DataPlanner planner_;
  InodeId selected_inode_{};
  std::set<InodeId> base_directories_{kRootInode};            // Those that the receiver knows.
  std::map<InodeId, BaseLink> base_links_;                    // Of the directories beside those.
  std::unique_ptr<Batch> batch_ = std::make_unique<Batch>();  // It has not started yet.
  BatchProgress last_batch_;
  std::deque<Future<Status>> running_batches_;
  ProgressLine progress_;
  TaskScope tasks_;
};

}  // namespace

Task<Status> send_backup(client::Client& client, const backup::Header& header,
                         BackupStream stream) {
  QFS_CO_TRY(stream.write_header(header));
  BackupSender sender(client, header, stream);
  co_return co_await sender.send_records();
}

}  // namespace quorumfs::cli
