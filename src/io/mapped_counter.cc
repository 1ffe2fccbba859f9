#include "io/mapped_counter.h"

#include <fcntl.h>
#include <sys/mman.h>

#include <atomic>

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

}  // namespace quorumfs
