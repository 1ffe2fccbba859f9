#include "io/mapped_counter.h"

#include <fcntl.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <unistd.h>

#include <atomic>
#include <map>

#include "base/checksum.h"
#include "io/blocking_io.h"

namespace quorumfs {
namespace {

constexpr uint64_t kMagicAndVersion = 0x31'52'54'4e'43'53'46'51;  // "QFSCNTR1"
constexpr size_t kMaxBootIdSize = 64;

// See docs/formats/runtime-counter.md.
struct CounterFile {
  std::atomic<uint64_t> magic_and_version;
  std::atomic<Checksum> boot_id_checksum;
  std::atomic<uint64_t> value;
};

// Matches NODE_NAME-CHECKSUM.counter.
bool is_legacy_counter(const std::filesystem::path& path, const std::string& node_name) {
  constexpr size_t kChecksumDigitCount = 16;
  const std::string stem = path.stem();
  const std::string prefix = node_name + "-";
  return path.extension() == ".counter" && stem.starts_with(prefix) &&
         stem.size() == prefix.size() + kChecksumDigitCount &&
         stem.find_first_not_of("0123456789abcdef", prefix.size()) == stem.npos;
}

class MappedCounter final : public RuntimeCounter {
 public:
  MappedCounter(CounterFile& file, Checksum boot_id_checksum)
      : file_(file), boot_id_checksum_(boot_id_checksum) {}
  ~MappedCounter() override { munmap(&file_, sizeof(file_)); }

  std::optional<uint64_t> load() const override {
    if (file_.magic_and_version != kMagicAndVersion) return std::nullopt;
    if (file_.boot_id_checksum != boot_id_checksum_) return std::nullopt;
    return file_.value.load();
  }

  // The value is stored first, so a crash cannot validate the one from an earlier boot.
  void store(uint64_t value) override {
    file_.value = value;
    file_.boot_id_checksum = boot_id_checksum_;
    file_.magic_and_version = kMagicAndVersion;
  }

 private:
  CounterFile& file_;
  const Checksum boot_id_checksum_;
};

}  // namespace

Result<std::unique_ptr<RuntimeCounter>> open_mapped_counter(const std::filesystem::path& path) {
  const std::string boot_id =
      QFS_TRY(read_small_file("/proc/sys/kernel/random/boot_id", kMaxBootIdSize));
  if (path.has_parent_path()) QFS_TRY(create_durable_directory(path.parent_path()));
  const FileDescriptor file = QFS_TRY(open_descriptor(path, O_RDWR | O_CREAT));
  // Without allocated space, a store on a full filesystem would raise SIGBUS.
  QFS_TRY(check_system_call(fallocate(file.get(), 0, 0, sizeof(CounterFile)), "fallocate",
                            path.native()));
  void* address =
      mmap(nullptr, sizeof(CounterFile), PROT_READ | PROT_WRITE, MAP_SHARED, file.get(), 0);
  QFS_TRY(check_system_call(address == MAP_FAILED ? -1 : 0, "mmap", path.native()));
  return std::make_unique<MappedCounter>(*static_cast<CounterFile*>(address),
                                         compute_checksum(boot_id));
}

Result<std::unique_ptr<RuntimeCounter>> open_node_counter(const std::filesystem::path& directory,
                                                          const std::string& name) {
  // By change time, which each start of the node has set.
  std::multimap<std::pair<time_t, int64_t>, std::filesystem::path> legacy_paths;
  std::error_code error;
  for (const auto& entry : std::filesystem::directory_iterator(directory, error)) {
    if (!is_legacy_counter(entry.path(), name)) continue;
    struct stat status{};
    QFS_TRY(check_system_call(stat(entry.path().c_str(), &status), "stat", entry.path().native()));
    legacy_paths.emplace(std::pair(status.st_ctim.tv_sec, status.st_ctim.tv_nsec), entry.path());
  }
  const std::filesystem::path path = directory / (name + ".counter");
  for (const auto& [change_time, legacy_path] : legacy_paths) {
    // An earlier release creates its file before it refuses the data directory, and stores nothing.
    const std::string contents = QFS_TRY(read_small_file(legacy_path, sizeof(CounterFile)));
    if (contents.find_first_not_of('\0') == std::string::npos) {
      QFS_TRY(check_system_call(unlink(legacy_path.c_str()), "unlink", legacy_path.native()));
      continue;
    }
    QFS_TRY(check_system_call(rename(legacy_path.c_str(), path.c_str()), "rename",
                              legacy_path.native()));
  }
  return open_mapped_counter(path);
}

}  // namespace quorumfs
