#include "io/volume_id.h"

#include <fmt/format.h>

namespace quorumfs {
namespace {

constexpr uint64_t kUpgradeBit = 1;
constexpr uint64_t kNameBit = uint64_t{1} << 63;  // Excludes kNoVolume and kUnnamedVolume.

}  // namespace

VolumeId draw_new_volume_id(Random& random) {
  return VolumeId{(random() | kNameBit) & ~kUpgradeBit};
}

VolumeId draw_upgraded_volume_id(Random& random) {
  return VolumeId{random() | kNameBit | kUpgradeBit};
}

bool can_become_volume(VolumeId earlier, VolumeId later) {
  if (earlier == later) return false;
  return earlier == kNoVolume ||
         (earlier == kUnnamedVolume && (to_underlying(later) & kUpgradeBit) != 0);
}

bool can_be_same_volume(VolumeId left, VolumeId right) {
  return left == right || can_become_volume(left, right) || can_become_volume(right, left);
}

std::string format_volume_id(VolumeId volume) {
  if (volume == kNoVolume) return "none";
  return volume == kUnnamedVolume ? "unnamed" : fmt::format("{:016x}", to_underlying(volume));
}

}  // namespace quorumfs
