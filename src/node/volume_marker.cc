#include "node/volume_marker.h"

#include <algorithm>

#include "base/checksum.h"
#include "io/read_retry.h"
#include "io/write_retry.h"

namespace quorumfs::node {
namespace {

constexpr const char* kPath = "volume";
constexpr const char* kTemporaryPath = "volume.new";
constexpr uint64_t kMagicAndVersion = 0x31'4d'4c'4f'56'53'46'51;  // "QFSVOLM1"

struct MarkerFile {
  uint64_t magic_and_version = kMagicAndVersion;
  VolumeId volume{};
  Checksum checksum = 0;  // Of the fields above.
};
static_assert(sizeof(MarkerFile) == 24);

std::string encode_marker(VolumeId volume) {
  MarkerFile marker{.volume = volume};
  const std::string_view bytes(reinterpret_cast<const char*>(&marker), sizeof marker);
  marker.checksum = compute_checksum(bytes.substr(0, offsetof(MarkerFile, checksum)));
  return std::string(bytes);
}

Task<Status> write_marker(Disk& disk, VolumeId volume) {
  const auto file = QFS_CO_TRY(co_await disk.open_file(kTemporaryPath, {.create = true}));
  QFS_CO_TRY(co_await file->write_durably(0, {Buffer::copy_from(encode_marker(volume))}));
  co_return co_await disk.rename_file(kTemporaryPath, kPath);
}

}  // namespace

VolumeMarker::VolumeMarker(const Environment& environment)
    : runtime_(environment.runtime),
      identity_(environment.network.get_process_identity()),
      disks_{&environment.data_disk} {
  if (&environment.log_disk != &environment.data_disk) disks_.push_back(&environment.log_disk);
}

Task<Status> VolumeMarker::load_volume() {
  for (Disk* disk : disks_) {
    const VolumeId volume = QFS_CO_TRY(co_await read_marker(*disk));
    QFS_CO_TRY(identity_.bind_volume(volume));
    stored_volume_ = disk == disks_.front() || volume == stored_volume_ ? volume : kNoVolume;
  }
  tasks_.spawn(store_changes());
  co_return {};
}

// Returns kNoVolume if the marker is missing or damaged.
Task<Result<VolumeId>> VolumeMarker::read_marker(Disk& disk) {
  const auto file = co_await disk.open_file(kPath, {});
  if (file.has_error(ErrorCode::not_found)) co_return kNoVolume;
  if (!file) co_return file.error();
  was_found_ = true;
  const Buffer bytes =
      (co_await read_with_retries(**file, 0, sizeof(MarkerFile))).value_or(Buffer());
  MarkerFile marker;
  bytes.view().copy(reinterpret_cast<char*>(&marker), sizeof marker);
  if (bytes.view() == encode_marker(marker.volume)) co_return marker.volume;
  QFS_LOG(warning, "ignoring the damaged volume marker: path={}", kPath);
  co_return kNoVolume;
}

Task<> VolumeMarker::wait_until_stored() {
  while (stored_volume_ != identity_.get_volume()) co_await volume_stored_.wait();
}

Task<> VolumeMarker::store_changes() {
  while (true) {
    while (stored_volume_ == identity_.get_volume())
      co_await identity_.get_volume_notifier().wait();
    const VolumeId volume = identity_.get_volume();
    for (Disk* disk : disks_) {
      co_await write_or_abort(runtime_, [=] { return write_marker(*disk, volume); });
    }
    stored_volume_ = volume;
    volume_stored_.notify_all();
  }
}

void append_refusals(const Environment& environment, NodeStatus& status) {
  const ProcessIdentity& identity = environment.network.get_process_identity();
  std::ranges::move(identity.list_refusals(environment.runtime.get_time()),
                    std::back_inserter(status.problems));
}

}  // namespace quorumfs::node
