#include "client/data/write_encoder.h"

#include <absl/cleanup/cleanup.h>

#include "chunk/chunk_codec.h"

namespace quorumfs::client {
namespace {

// For all writes together. More concurrent writes than this keep the cores busy by themselves.
constexpr size_t kMaxSharedThreadCount = 4;

struct Job {
  Buffer data;
  chunk::ChunkEncoder encoder{data.view()};
};

}  // namespace

Task<Buffer> WriteEncoder::encode_data(Buffer data) {
  if (data.size() <= kMaxInlineSize) co_return chunk::encode_chunk(data.view());
  ++active_count_;
  const absl::Cleanup finish_encoding = [this] { --active_count_; };
  const size_t thread_count =
      std::clamp<size_t>(kMaxSharedThreadCount / active_count_, 1, data.size() / kMaxInlineSize);
  const auto job = std::make_shared<Job>(std::move(data));
  absl::InlinedVector<Future<Buffer>, kMaxSharedThreadCount> results;
  while (results.size() < thread_count) {
    results.push_back(runtime_.offload([job] { return job->encoder.encode_blocks(); }));
  }
  Buffer encoded;
  for (auto result = results.begin(); encoded.empty(); ++result) encoded = co_await *result;
  co_return encoded;
}

}  // namespace quorumfs::client
