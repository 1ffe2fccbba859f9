// The CPU column of the store benchmarks is the time of the event loop's thread.
#include <benchmark/benchmark.h>

#include "chunk/chunk_store.h"
#include "io/local_disk.h"
#include "support/random_chunks.h"
#include "support/temporary_directory.h"

namespace quorumfs::chunk {
namespace {

constexpr uint64_t kStoredSize = kGiB;

void encode_incompressible_chunk(benchmark::State& state) {
  Random random(1);
  const std::string bytes = make_random_bytes(random, state.range(0));
  while (state.KeepRunning()) benchmark::DoNotOptimize(encode_chunk(bytes));
  state.SetBytesProcessed(state.iterations() * state.range(0));
}
BENCHMARK(encode_incompressible_chunk)->Arg(280)->Arg(4 * kKiB)->Arg(kMiB);

void decode_incompressible_chunk(benchmark::State& state) {
  Random random(1);
  const Buffer encoded = make_random_chunk(random, {}, state.range(0)).encoded;
  while (state.KeepRunning()) benchmark::DoNotOptimize(decode_chunk(encoded));
  state.SetBytesProcessed(state.iterations() * state.range(0));
}
BENCHMARK(decode_incompressible_chunk)->Arg(280)->Arg(4 * kKiB)->Arg(kMiB);

// Stores kStoredSize bytes in consecutive segments.
class StoreWorkload {
 public:
  StoreWorkload(SegmentId first_segment, size_t chunk_size)
      : next_(make_random_chunk(loop_.get_random(), {first_segment}, chunk_size)) {}

  void run_workload(benchmark::State& state, size_t writer_count) {
    while (state.KeepRunning()) {
      remaining_count_ = kStoredSize / next_.chunk.logical_size;
      TaskScope writers;
      for (size_t index = 0; index < writer_count; ++index) writers.spawn(write_chunks());
      loop_.run_task(writers.join_all());
      loop_.run_task(store_.sync_buffered_chunks());
    }
    state.SetBytesProcessed(state.iterations() * kStoredSize);
  }

 private:
  Task<> write_chunks() {
    while (remaining_count_ > 0) {
      const EncodedChunk chunk = take_next_chunk();
      if (is_aligned_segment(chunk.chunk.id.segment)) {
        const Status status = co_await store_.write_chunks({chunk});
        QFS_ASSERT(status, "error={}", status.error());
      } else {
        store_.get_buffer().append_chunk(chunk.chunk.id, chunk.encoded.view());
        co_await store_.get_buffer().wait_for_space();
      }
    }
  }

  EncodedChunk take_next_chunk() {
    --remaining_count_;
    ChunkId& id = next_.chunk.id;
    id = get_next_id(next_.chunk);
    if (id.offset + next_.chunk.stored_size > kAlignedSegmentSize) {
      id = {SegmentId{to_underlying(id.segment) + 1}};
    }
    return next_;
  }

  TemporaryDirectory directory_;
  EventLoop loop_;
  std::unique_ptr<Disk> disk_ = open_local_disk(loop_, directory_.get_path()).value();
  ChunkStore store_{loop_, *disk_, "chunks"};
  EncodedChunk next_;
  uint64_t remaining_count_ = 0;
};

void write_durable_chunks(benchmark::State& state) {
  StoreWorkload(SegmentId{kAlignedSegmentBit}, state.range(0)).run_workload(state, 48);
}
BENCHMARK(write_durable_chunks)
    ->Arg(64 * kKiB)
    ->Arg(kMiB)
    ->UseRealTime()
    ->Unit(benchmark::kMillisecond);

void write_embedded_chunks(benchmark::State& state) {
  StoreWorkload(SegmentId{1}, state.range(0)).run_workload(state, 1);
}
BENCHMARK(write_embedded_chunks)->Arg(4 * kKiB)->UseRealTime()->Unit(benchmark::kMillisecond);

}  // namespace
}  // namespace quorumfs::chunk

BENCHMARK_MAIN();
