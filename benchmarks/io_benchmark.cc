#include <benchmark/benchmark.h>

#include "base/checksum.h"
#include "io/local_disk.h"
#include "io/tls_network.h"
#include "support/loopback_address.h"
#include "support/random_bytes.h"
#include "support/temporary_directory.h"

namespace quorumfs {
namespace {

// Answers each frame with an empty one, on its own thread.
class AcknowledgingServer {
 public:
  AcknowledgingServer(const Credential& credential, const std::string& address)
      : thread_([this, credential, address] { serve(credential, address); }) {
    is_listening_.wait(false);
  }
  ~AcknowledgingServer() { loop_.stop(); }

 private:
  void serve(const Credential& credential, const std::string& address) {
    const auto network = create_tls_network(loop_, credential).value();
    std::vector<std::unique_ptr<Connection>> connections;
    const auto listener = network->listen(address, [&](std::unique_ptr<Connection> accepted) {
      Connection* connection = connections.emplace_back(std::move(accepted)).get();
      connection->start_receiving({[=](Buffer) { connection->send_frame({}); }, [](Error) {}});
    });
    is_listening_ = true;
    is_listening_.notify_one();
    loop_.run();
  }

  EventLoop loop_;
  std::atomic<bool> is_listening_ = false;
  std::jthread thread_;
};

struct Endpoints {
  Credential credential =
      issue_credential(create_authority("benchmark", 1h).value(), {"node"}, 1h).value();
  LoopbackAddress address;
  AcknowledgingServer server{credential, address.to_string()};
  EventLoop loop;
  std::unique_ptr<Network> network = create_tls_network(loop, credential).value();
};

// Arguments: frame size, connection count, frames in flight on each connection.
void measure_frames(benchmark::State& state, TrafficClass traffic_class) {
  Endpoints endpoints;
  const Buffer frame = make_random_buffer(state.range(0));
  endpoints.loop.run_task([&]() -> Task<> {
    int64_t acknowledged_count = 0;
    Notifier acknowledged;
    std::vector<std::unique_ptr<Connection>> connections(state.range(1));
    for (auto& connection : connections) {
      auto attempt = endpoints.network->connect(endpoints.address.to_string(), traffic_class, 10s);
      connection = (co_await attempt).value();
      const auto send_next_frame = [&](Buffer) {
        ++acknowledged_count;
        acknowledged.notify_all();
        connection->send_frame({frame});
      };
      connection->start_receiving({send_next_frame, [](Error) {}});
    }
    for (int index = 0; index < state.range(2); ++index) {
      for (auto& connection : connections) connection->send_frame({frame});
    }
    while (state.KeepRunning()) {
      while (acknowledged_count == 0) co_await acknowledged.wait();
      --acknowledged_count;
    }
  }());
  state.SetBytesProcessed(state.iterations() * state.range(0));
}
BENCHMARK_CAPTURE(measure_frames, control, TrafficClass::control)
    ->Args({100, 1, 1})
    ->Args({100, 1, 64})
    ->UseRealTime()
    ->MeasureProcessCPUTime();
BENCHMARK_CAPTURE(measure_frames, bulk, TrafficClass::bulk)
    ->Args({kMiB, 1, 8})
    ->Args({kMiB, 4, 8})
    ->UseRealTime()
    ->MeasureProcessCPUTime();

// Argument: the number of clients that connect at once.
void measure_connection_storm(benchmark::State& state) {
  Endpoints endpoints;
  endpoints.loop.run_task([&]() -> Task<> {
    while (state.KeepRunning()) {
      std::vector<Future<Result<std::unique_ptr<Connection>>>> attempts(state.range(0));
      for (auto& attempt : attempts) {
        attempt =
            endpoints.network->connect(endpoints.address.to_string(), TrafficClass::control, 60s);
      }
      for (auto& attempt : attempts) state.counters["failed"] += co_await attempt ? 0 : 1;
    }
  }());
}
BENCHMARK(measure_connection_storm)->Arg(5000)->UseRealTime()->MeasureProcessCPUTime();

// Argument: the number of direct 4 KiB reads that are started together, or zero for durable writes.
void measure_disk(benchmark::State& state) {
  constexpr size_t kFileSize = 64 * kMiB;
  const TemporaryDirectory directory;
  EventLoop loop;
  const auto disk = open_local_disk(loop, directory.get_path()).value();
  const Buffer contents = make_random_buffer(kFileSize);
  const auto draw_offset = [&] {
    return align_down(loop.get_random()() % kFileSize, kDiskBlockSize);
  };
  loop.run_task([&]() -> Task<> {
    const auto file = (co_await disk->open_file("file", {.create = true, .direct = true})).value();
    QFS_ASSERT(co_await file->write_durably(0, {contents}));
    std::vector<Future<Result<Buffer>>> reads(state.range(0));
    while (state.KeepRunning()) {
      for (auto& read : reads) read = file->read(draw_offset(), kDiskBlockSize);
      for (auto& read : reads) QFS_ASSERT(co_await read);
      if (!reads.empty()) continue;
      QFS_ASSERT(co_await file->write_durably(draw_offset(), {contents.slice(0, kDiskBlockSize)}));
    }
  }());
}
BENCHMARK(measure_disk)->Arg(0)->Arg(1)->Arg(128)->UseRealTime()->MeasureProcessCPUTime();

void measure_checksum(benchmark::State& state) {
  const Buffer input = make_random_buffer(state.range(0));
  while (state.KeepRunning()) benchmark::DoNotOptimize(compute_checksum(input.view()));
  state.SetBytesProcessed(state.iterations() * state.range(0));
}
BENCHMARK(measure_checksum)->Arg(64)->Arg(64 * kKiB);

}  // namespace
}  // namespace quorumfs

BENCHMARK_MAIN();
