// The values of a VolumeId, and which of them can describe the same volume.
#pragma once

#include <string>

#include "base/ids.h"
#include "base/random.h"

namespace quorumfs {

// Of a process that holds no data yet.
constexpr VolumeId kNoVolume{};

// Of a volume from the first release, until `quorumfs upgrade finalize` assigns it an ID.
constexpr VolumeId kUnnamedVolume{1};

constexpr bool is_named_volume(VolumeId volume) { return volume > kUnnamedVolume; }

// The lowest bit is set only in the ID of a volume that was unnamed before.
VolumeId draw_new_volume_id(Random& random);
VolumeId draw_upgraded_volume_id(Random& random);

// Returns whether a process that holds `earlier` may come to hold the different ID `later`.
bool can_become_volume(VolumeId earlier, VolumeId later);

bool can_be_same_volume(VolumeId left, VolumeId right);

std::string format_volume_id(VolumeId volume);

}  // namespace quorumfs
