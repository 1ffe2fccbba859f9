// What `quorumfs top --by` asks of the nodes.
#pragma once

#include "protocol/file_types.h"
#include "protocol/message_type.h"

namespace quorumfs {

// One query or mutation of a client.
struct LoadSample {
  uint32_t uid = 0;
  Location location;
  bool is_mutation = false;
  uint64_t written_size = 0;
};

struct LoadSamples {
  uint64_t request_count = 0;
  std::vector<LoadSample> samples;  // Each request had the same chance to be among them.
};

// Any node answers after `duration`, with samples of the requests about files in that time.
struct SampleLoadRequest {
  static constexpr MessageType kType{32};
  static constexpr size_t kMaxSampleCount = 1024;
  static constexpr Duration kMaxDuration = 1h;
  using Response = LoadSamples;

  Duration duration{};
};

}  // namespace quorumfs
