// The buffers of a mount with --writeback, and the staged chunks that let them overlap.
#include "mount/coherence/write_buffers.h"

#include <unistd.h>

#include "chunk/chunk_codec.h"
#include "simulation/client_fixture.h"
#include "support/random_bytes.h"

namespace quorumfs {
namespace {

constexpr size_t kPieceCount = 48;

class WriteBuffersTest : public ClientFixture {
 protected:
  WriteBuffersTest() : ClientFixture({.slave_count = 0, .cache_count = 0}) {
    reader =
        cluster.create_client(reader_machine, {.preferred_node = "master-5", .uses_leases = false});
    mutate(operation::Create{{.path = "directory"}, S_IFDIR | 0755});
    inode = create_file({.path = "directory/file"});
    file.handle = run_task(writer->open_file({}, {inode}, R_OK | W_OK)).value();
  }

  Task<Status> record_commit(const MutationResult& result) {
    committed_sizes.push_back(result.attributes->size);
    co_return {};
  }

  Task<> write_stream(bool appends) {
    while (expected.size() < kPieceCount * kMiB && file.write_status) {
      const auto offset = appends ? std::nullopt : std::optional(expected.size());
      const std::string piece = make_random_bytes(simulation.get_random(), kMiB);
      EXPECT_TRUE(co_await buffers.buffer_write(file, offset, Buffer::copy_from(piece)));
      expected += piece;
      max_pending_count =
          std::max(max_pending_count, expected.size() / kMiB - committed_sizes.size());
    }
    co_await buffers.flush_buffer(inode);
  }

  void expect_ordered_pieces(size_t piece_count) {
    ASSERT_EQ(committed_sizes.size(), piece_count);
    for (size_t index = 0; index < piece_count; ++index)
      EXPECT_EQ(committed_sizes[index], (index + 1) * kMiB);
    const BufferChain bytes =
        run_task(reader->read_file({}, {inode}, 0, kPieceCount * kMiB)).value();
    EXPECT_TRUE(flatten_chain(bytes).view() == expected.substr(0, piece_count * kMiB));
  }

  InodeId inode{};
  mount::OpenFile file;
  std::string expected;
  std::vector<uint64_t> committed_sizes;
  size_t max_pending_count = 0;
  mount::WriteBuffers buffers{writer_machine, *writer,
                              std::bind_front(&WriteBuffersTest::record_commit, this)};
};

TEST_F(WriteBuffersTest, EightWritesOverlapAndFillALinkWithOneCopyOfEach) {
  constexpr uint64_t kLinkRate = 160'000'000;
  simulation.set_network_latency({1100us, 1200us});
  writer_machine.get_network().set_access_link(kLinkRate, 2300us);
  const MonotonicTime start_time = simulation.get_time();
  run_task(write_stream(/*appends=*/false));
  const double rate =
      static_cast<double>(expected.size()) / to_seconds(simulation.get_time() - start_time);
  RecordProperty("bytes_per_second", static_cast<int>(rate));
  EXPECT_GT(rate, kLinkRate * 2 / 3);
  EXPECT_EQ(max_pending_count, 8);
  EXPECT_EQ(writer_machine.get_network().get_sent_bytes() / kMiB, kPieceCount);
  expect_ordered_pieces(kPieceCount);
}

TEST_F(WriteBuffersTest, ASlowLinkGetsTwoWritesAtATime) {
  writer_machine.get_network().set_access_link(10'000'000 / 8, 100ms);
  run_task(write_stream(/*appends=*/false));
  EXPECT_EQ(max_pending_count, 2);
  expect_ordered_pieces(kPieceCount);
}

TEST_F(WriteBuffersTest, AppendsKeepTheirOrderWhileMastersPauseAndCrash) {
  TaskScope faults;
  const auto inject_faults = [this]() -> Task<> {
    for (size_t round = 0; round < 4; ++round) {
      while (committed_sizes.size() < 10 * (round + 1)) co_await reader_machine.sleep_for(100us);
      SimulatedNode& master = *cluster.get_masters()[round];
      if (round % 2 == 0) {
        master.get_machine().set_paused(true);
        simulation.schedule_event(300ms, [&master] { master.get_machine().set_paused(false); });
      } else {
        simulation.schedule_event(0ms, [&master] { master.get_machine().crash_process(); });
        simulation.schedule_event(300ms, [&master] { master.start_process(); });
      }
    }
  };
  faults.spawn(inject_faults());
  run_task(write_stream(/*appends=*/true));
  EXPECT_TRUE(file.write_status);
  ASSERT_TRUE(cluster.wait_for_convergence());
  expect_ordered_pieces(kPieceCount);
}

TEST_F(WriteBuffersTest, AFailedBufferDiscardsTheLaterOnes) {
  mutate(operation::SetQuota{{.path = "directory"}, 20 * kMiB + kMiB / 2, 100});
  run_task(write_stream(/*appends=*/false));
  ASSERT_FALSE(file.write_status);
  EXPECT_GT(expected.size(), 22 * kMiB);
  expect_ordered_pieces(20);
}

TEST_F(WriteBuffersTest, OnlyACoveredRangeIsReadFromTheBuffer) {
  for (const uint64_t offset : {10, 13, 20}) {
    ASSERT_TRUE(run_task(buffers.buffer_write(file, offset, Buffer::copy_from("abc"))));
  }
  EXPECT_EQ(buffers.find_buffered_bytes(*file.handle, 11, 5).value_or(Buffer()).view(), "bcabc");
  for (const uint64_t offset : {9, 12, 19})
    EXPECT_FALSE(buffers.find_buffered_bytes(*file.handle, offset, 5));
}

TEST_F(WriteBuffersTest, AnExpiredOrUsedTicketIsReplacedByItsData) {
  const std::string piece = make_random_bytes(simulation.get_random(), kMiB);
  const operation::Write append{.location = {inode}, .appends = true, .is_open = true};
  for (const Duration delay : {0s, 20s}) {
    const client::StagedData staged =
        run_task(writer->stage_data(*file.handle, append, Buffer::copy_from(piece)));
    ASSERT_TRUE(staged.ticket);
    simulation.run_for(delay);
    for (const bool is_first : {true, false}) {
      const uint64_t initial_size = writer_machine.get_network().get_sent_bytes();
      ASSERT_TRUE(run_task(writer->write_staged_data(*file.handle, append, staged)));
      const bool has_sent_data =
          writer_machine.get_network().get_sent_bytes() - initial_size >= kMiB;
      EXPECT_EQ(has_sent_data, !is_first || delay > 0s);
      expected += piece;
    }
  }
  EXPECT_TRUE(flatten_chain(run_task(reader->read_file({}, {inode}, 0, 8 * kMiB)).value()).view() ==
              expected);
}

TEST_F(WriteBuffersTest, AMasterStagesNoDamagedChunkAndNoneOfAReadOnlyClient) {
  const SimulatedNode& master = *cluster.get_masters().front();
  Buffer encoded = chunk::encode_chunk(make_random_bytes(simulation.get_random(), kMiB));
  SimulatedMachine& machine = cluster.add_client_machine(CredentialRole::read_only);
  RpcChannel channel(machine, machine.get_network(), master.get_descriptor(), TrafficClass::bulk);
  EXPECT_TRUE(
      run_task(channel.call(StageChunkRequest{encoded}, 1s)).has_error(ErrorCode::unauthorized));
  encoded.mutable_data()[kMiB / 2] ^= 1;
  EXPECT_TRUE(run_task(cluster.call_node(master, StageChunkRequest{encoded}))
                  .has_error(ErrorCode::corruption));
}

}  // namespace
}  // namespace quorumfs
