#include "support/simulated_disk.h"

#include <set>

#include "support/simulation.h"

namespace quorumfs {
namespace {

constexpr size_t kSectorSize = 512;

Error make_not_found_error(const std::string& path) {
  return make_error(ErrorCode::not_found, "no such file: path={}", path);
}

}  // namespace

template <typename Operation>
auto SimulatedDisk::submit_operation(Operation operation, size_t size)
    -> Future<decltype(operation())> {
  Future<decltype(operation())> future;
  schedule_completion(
      [this, future, operation = std::move(operation)]() mutable {
        machine_.deliver_event(
            [future, result = operation()]() mutable { future.set_value(std::move(result)); });
      },
      size);
  return future;
}

class SimulatedDisk::OpenFile : public File {
 public:
  OpenFile(SimulatedDisk& disk, std::shared_ptr<FileState> state, bool is_direct)
      : disk_(disk), state_(std::move(state)), is_direct_(is_direct) {}

  Future<Result<Buffer>> read(uint64_t offset, size_t size) override {
    return disk_.submit_operation(make_reader(offset, size), size);
  }

  Future<Status> read_block(uint64_t offset, size_t size, BlockFunction consume) override {
    return disk_.submit_operation(
        [read_bytes = make_reader(offset, size), consume = std::move(consume)]() mutable -> Status {
          Buffer bytes = QFS_TRY(read_bytes());
          consume({bytes.mutable_data(), bytes.size()});
          return {};
        });
  }

  // A real thread may call `produce` at any time before the completion, so this calls it twice.
  Future<Status> write_block(uint64_t offset, size_t size, BlockFunction produce) override {
    Buffer bytes = Buffer::allocate_aligned(size);
    produce({bytes.mutable_data(), size});
    check_alignment(offset | size);
    auto check_source = [bytes, produce = std::move(produce)]() mutable {
      Buffer later_bytes = Buffer::allocate_aligned(bytes.size());
      produce({later_bytes.mutable_data(), later_bytes.size()});
      QFS_ASSERT(later_bytes == bytes, "the source of a block changed during its write");
    };
    return disk_.submit_modification(state_, {Modification::Kind::write, offset, size, bytes},
                                     std::move(check_source));
  }

  Future<Status> write(uint64_t offset, BufferChain data) override {
    return submit_write(offset, data, false);
  }

  Future<Status> write_durably(uint64_t offset, BufferChain data) override {
    return submit_write(offset, data, true);
  }

  Future<Status> sync() override {
    const uint64_t target_count = state_->synced_count + state_->modifications.size();
    return disk_.submit_operation([&disk = disk_, state = state_, target_count] {
      Status status = disk.draw_io_error();
      for (; state->synced_count < target_count; ++state->synced_count) {
        const Modification& modification = state->modifications.front();
        if (status || modification.is_durable) modification.apply_to(state->synced);
        state->modifications.pop_front();
      }
      if (status) return status;
      state->has_dropped_pages = disk.keeps_pages_;
      if (!disk.keeps_pages_) state->cached = state->get_flushable_contents();
      return status;
    });
  }

  Future<Status> punch_hole(uint64_t offset, uint64_t size) override {
    return disk_.submit_modification(state_, {Modification::Kind::punch_hole, offset, size});
  }

  Future<Status> truncate(uint64_t size) override {
    return disk_.submit_modification(state_, {Modification::Kind::truncate, 0, size});
  }

  Future<Result<uint64_t>> get_size() override {
    return disk_.submit_operation(
        [state = state_]() -> Result<uint64_t> { return state->cached.get_size(); });
  }

  Future<Result<uint64_t>> get_allocated_size() override {
    return disk_.submit_operation(
        [state = state_]() -> Result<uint64_t> { return state->cached.get_allocated_size(); });
  }

 private:
  void check_alignment(uint64_t value) const {
    QFS_ASSERT(!is_direct_ || value % kDiskBlockSize == 0, "unaligned direct I/O");
  }

  std::function<Result<Buffer>()> make_reader(uint64_t offset, size_t size) const {
    check_alignment(offset | size);
    return
        [&disk = disk_, state = state_, is_direct = is_direct_, offset, size]() -> Result<Buffer> {
          QFS_TRY(disk.draw_io_error());
          QFS_TRY(state->check_sectors(offset, size));
          ++disk.statistics_.read_count;
          disk.statistics_.read_bytes += size;
          if (is_direct && state->has_dropped_pages) {
            return state->get_flushable_contents().read(offset, size);
          }
          return state->cached.read(offset, size);
        };
  }

  Future<Status> submit_write(uint64_t offset, const BufferChain& data, bool is_durable) {
    for (const Buffer& piece : data) {
      check_alignment(offset | piece.size() | reinterpret_cast<uintptr_t>(piece.data()));
    }
    return disk_.submit_modification(
        state_,
        {Modification::Kind::write, offset, get_total_size(data), flatten_chain(data), is_durable});
  }

  SimulatedDisk& disk_;
  std::shared_ptr<FileState> state_;
  bool is_direct_;
};

void SimulatedDisk::Modification::apply_to(SparseBytes& contents) const {
  switch (kind) {
    case Kind::write:
      return contents.write(offset, data.view());
    case Kind::punch_hole:
      return contents.punch_hole(offset, size);
    case Kind::truncate:
      return contents.truncate(size);
  }
}

void SimulatedDisk::FileState::add_modification(Modification modification) {
  modification.apply_to(cached);
  if (modification.is_durable && modifications.empty()) return modification.apply_to(synced);
  // The writer may reuse its buffer once the write has completed.
  modification.data = Buffer::copy_from(modification.data.view());
  modifications.push_back(std::move(modification));
}

SparseBytes SimulatedDisk::FileState::get_flushable_contents() const {
  SparseBytes contents = synced;
  for (const Modification& modification : modifications) modification.apply_to(contents);
  return contents;
}

Status SimulatedDisk::FileState::check_sectors(uint64_t offset, uint64_t size) const {
  const auto block = failed_block_offsets.lower_bound(align_down(offset, kDiskBlockSize));
  if (block == failed_block_offsets.end() || *block >= offset + size) return {};
  return make_error(ErrorCode::io_error, "unreadable sector: offset={}", *block);
}

// The kernel reads a block before it changes a part of it.
Status SimulatedDisk::FileState::replace_failed_sectors(const Modification& modification) {
  const bool truncates = modification.kind == Modification::Kind::truncate;
  const uint64_t begin = truncates ? modification.size : modification.offset;
  const uint64_t end = truncates ? UINT64_MAX - kDiskBlockSize + 1 : begin + modification.size;
  for (const uint64_t boundary : {begin, end}) {
    if (boundary % kDiskBlockSize != 0) QFS_TRY(check_sectors(boundary, 1));
  }
  failed_block_offsets.erase(failed_block_offsets.lower_bound(begin),
                             failed_block_offsets.lower_bound(end));
  return {};
}

Future<Result<std::shared_ptr<File>>> SimulatedDisk::open_file(std::string path,
                                                               OpenOptions options) {
  return submit_operation(
      [this, path = std::move(path), options]() -> Result<std::shared_ptr<File>> {
        if (!files_.contains(path)) {
          if (!options.create) return make_not_found_error(path);
          files_[path] = std::make_shared<FileState>();
          removed_files_.clear();
        }
        return std::make_shared<OpenFile>(*this, files_[path], options.direct);
      });
}

Future<Status> SimulatedDisk::remove_file(std::string path) {
  return submit_operation([this, path = std::move(path)]() -> Status {
    if (!files_.contains(path)) return make_not_found_error(path);
    removed_files_.insert(files_.extract(path));
    return {};
  });
}

Future<Status> SimulatedDisk::rename_file(std::string source, std::string destination) {
  return submit_operation(
      [this, source = std::move(source), destination = std::move(destination)]() -> Status {
        if (!files_.contains(source)) return make_not_found_error(source);
        files_[destination] = files_.extract(source).mapped();
        removed_files_.clear();
        return {};
      });
}

Future<Result<std::vector<std::string>>> SimulatedDisk::list_directory(std::string directory) {
  std::string prefix = directory.empty() || directory == "." ? "" : directory + "/";
  return submit_operation([this, prefix = std::move(prefix)]() -> Result<std::vector<std::string>> {
    std::set<std::string> names;
    for (const auto& [path, file] : files_) {
      if (!path.starts_with(prefix)) continue;
      const std::string suffix = path.substr(prefix.size());
      names.insert(suffix.substr(0, suffix.find('/')));
    }
    return std::vector(names.begin(), names.end());
  });
}

Future<Result<DiskSpace>> SimulatedDisk::get_space() {
  return submit_operation([this]() -> Result<DiskSpace> {
    return DiskSpace{capacity_, capacity_ - std::min(capacity_, get_allocated_size())};
  });
}

void SimulatedDisk::set_stalled(bool is_stalled) {
  is_stalled_ = is_stalled;
  for (auto& completion : std::exchange(stalled_completions_, {})) {
    schedule_completion(std::move(completion));
  }
}

SimulatedDisk::Image SimulatedDisk::save_image() const {
  Image image;
  for (const auto& [path, file] : files_) {
    SparseBytes& contents = image[path] = file->synced;
    for (const Modification& modification : file->modifications) {
      if (modification.is_durable) modification.apply_to(contents);
    }
  }
  return image;
}

SimulatedDisk::Image SimulatedDisk::save_cached_image() const {
  Image image;
  for (const auto& [path, file] : files_) image[path] = file->cached;
  return image;
}

void SimulatedDisk::restore_image(const Image& image) {
  restore_files(image, [](const std::string&) { return true; });
}

void SimulatedDisk::restore_files(const Image& image,
                                  absl::FunctionRef<bool(const std::string&)> is_selected) {
  std::erase_if(files_, [&](const auto& file) { return is_selected(file.first); });
  removed_files_.clear();
  for (const auto& [path, contents] : image) {
    if (!is_selected(path)) continue;
    files_[path] = std::make_shared<FileState>(FileState{.cached = contents, .synced = contents});
  }
}

void SimulatedDisk::fail_sector(const std::string& path, uint64_t offset) {
  files_.at(path)->failed_block_offsets.insert(align_down(offset, kDiskBlockSize));
}

void SimulatedDisk::flip_bit(const std::string& path, uint64_t offset) {
  FileState& file = *files_.at(path);
  Buffer byte = file.cached.read(offset, 1);
  QFS_ASSERT(!byte.empty(), "offset is past the end: path={} offset={}", path, offset);
  *byte.mutable_data() ^= static_cast<char>(1 << machine_.get_random().draw_index(8));
  file.add_modification({Modification::Kind::write, offset, 1, std::move(byte), true});
}

std::vector<std::string> SimulatedDisk::list_paths() const {
  std::vector<std::string> paths;
  paths.reserve(files_.size());
  for (const auto& [path, file] : files_) paths.push_back(path);
  return paths;
}

uint64_t SimulatedDisk::get_allocated_size() const {
  uint64_t size = 0;
  for (const auto& [path, file] : files_) size += file->cached.get_allocated_size();
  return size;
}

void SimulatedDisk::schedule_completion(absl::AnyInvocable<void()> completion, size_t size) {
  Duration delay = latency_.draw_latency(machine_.get_random());
  if (transfer_rate_ > 0 && size >= 128 * kKiB) {
    const MonotonicTime now = machine_.get_simulation().get_time();
    idle_time_ = std::max(idle_time_, now) +
                 Duration(1s) * static_cast<int64_t>(size) / static_cast<int64_t>(transfer_rate_);
    delay += idle_time_ - now;
  }
  machine_.get_simulation().schedule_event(
      delay, [this, process_number = machine_.get_process_number(),
              completion = std::move(completion)]() mutable {
        if (process_number != machine_.get_process_number()) return;
        if (is_stalled_) return stalled_completions_.push_back(std::move(completion));
        completion();
      });
}

Future<Status> SimulatedDisk::submit_modification(std::shared_ptr<FileState> file,
                                                  Modification modification,
                                                  absl::AnyInvocable<void()> on_completion) {
  const uint64_t write_number = statistics_.write_count++;
  const size_t data_size = modification.data.size();
  statistics_.written_bytes += data_size;
  pending_writes_[write_number] = {std::move(file), std::move(modification)};
  return submit_operation(
      [this, write_number, on_completion = std::move(on_completion)]() mutable -> Status {
        if (on_completion) on_completion();
        PendingWrite write = std::move(pending_writes_.extract(write_number).mapped());
        QFS_TRY(draw_io_error());
        if (write.modification.kind == Modification::Kind::write) {
          const uint64_t size = write.file->cached.get_unallocated_size(write.modification.offset,
                                                                        write.modification.size);
          if (size > 0 && get_allocated_size() + size > capacity_) {
            return make_error(ErrorCode::no_space, "disk is full: capacity={}", capacity_);
          }
        }
        QFS_TRY(write.file->replace_failed_sectors(write.modification));
        write.file->add_modification(std::move(write.modification));
        return {};
      },
      data_size);
}

Status SimulatedDisk::draw_io_error() {
  if (!machine_.get_random().draw_bool(error_probability_)) return {};
  return make_error(ErrorCode::io_error, "injected I/O error");
}

// A write that was in progress may have reached the cache, but it was not flushed.
void SimulatedDisk::abandon_operations() {
  stalled_completions_.clear();
  for (auto& [write_number, write] : std::exchange(pending_writes_, {})) {
    write.modification.is_durable = false;
    if (machine_.get_random().draw_bool(0.5)) {
      write.file->add_modification(std::move(write.modification));
    }
  }
}

void SimulatedDisk::discard_unsynced_writes() {
  Random& random = machine_.get_random();
  for (auto& [path, file] : std::exchange(removed_files_, {})) {
    if (random.draw_bool(0.25)) files_[path] = file;
  }
  for (auto& [path, file] : files_) {
    for (const Modification& modification : std::exchange(file->modifications, {})) {
      if (modification.is_durable || random.draw_bool(0.3)) {
        modification.apply_to(file->synced);
      } else if (random.draw_bool(0.4)) {
        std::string_view bytes = modification.data.view();
        for (uint64_t offset = modification.offset; !bytes.empty();) {
          const std::string_view sector = bytes.substr(0, kSectorSize - offset % kSectorSize);
          if (random.draw_bool(0.5)) file->synced.write(offset, sector);
          bytes.remove_prefix(sector.size());
          offset += sector.size();
        }
      }
    }
    file->cached = file->synced;
    file->has_dropped_pages = false;
  }
}

}  // namespace quorumfs
