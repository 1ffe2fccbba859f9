#pragma once

#include <absl/container/btree_set.h>

#include <array>

#include "base/semaphore.h"
#include "base/task_scope.h"
#include "fs/schema/anchor.h"
#include "io/disk.h"
#include "io/runtime.h"

namespace quorumfs::replication {

// Where recent writes have put each fingerprint. Each master has its own, and any entry may be
// missing, outdated or damaged. The files are specified in docs/formats/chunk.md.
//
// A fingerprint belongs to one of four levels. Each level gets an eighth as many entries as the one
// before it and has the same capacity, so old data keeps a few anchors for much longer. A level has
// two generations, and drops the older when the newer is full.
class AnchorIndex {
 public:
  struct Position {
    InodeId file{};
    uint64_t offset = 0;
  };

  using Positions = absl::InlinedVector<Position, 4>;

  // Takes about `capacity` bytes of memory at most. Loads the files in the background.
  AnchorIndex(Runtime& runtime, Disk& disk, uint64_t capacity);

  void add_anchors(const fs::WrittenAnchors& written);

  // Returns a few positions in different files, those of the newest files first.
  Positions find_positions(uint64_t fingerprint) const;

  // Makes the entries survive the process. That also happens shortly after each addition.
  Task<> save_entries();

  uint64_t get_entry_count() const;

 private:
  using Entry = __uint128_t;  // The fingerprint, the inode and the offset.

  struct Generation {
    uint64_t number = 0;
    absl::btree_set<Entry> entries;
    std::vector<Entry> unsaved_entries;
    std::shared_ptr<File> file;
    uint64_t file_size = 0;
    bool needs_sync = false;
  };

  static constexpr size_t kLevelCount = 4;
  using Level = std::array<std::shared_ptr<Generation>, 2>;  // The newer generation first.

  static size_t get_level_index(uint64_t fingerprint);
  void add_entry(Entry entry);
  Task<> maintain_files();
  Task<> load_files();
  Task<Status> load_generation(std::string path, Generation& generation);
  Task<Status> append_entries(std::string path, Generation& generation);
  Task<> sync_files();

  Runtime& runtime_;
  Disk& disk_;
  const size_t generation_capacity_;
  std::array<Level, kLevelCount> levels_;
  bool is_loaded_ = false;
  std::vector<Entry> early_entries_;  // Added while the files are being loaded.
  std::vector<std::string> obsolete_paths_;
  bool has_unsaved_entries_ = false;
  Notifier entry_added_;
  Semaphore save_mutex_{1};
  TaskScope tasks_;
};

}  // namespace quorumfs::replication
