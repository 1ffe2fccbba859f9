// A credential that may not read every file gets only the bytes that its files refer to.
#include "chunk/chunk_codec.h"
#include "chunk/slice_cache.h"
#include "protocol/piece_messages.h"
#include "protocol/sealed_range_messages.h"
#include "simulation/client_fixture.h"
#include "support/random_bytes.h"

namespace quorumfs {
namespace {

class SealedRangeTest : public ClientFixture {
 protected:
  // The bounds are inside blocks.
  static constexpr uint32_t kSharedOffset = 70'001;
  static constexpr uint32_t kSharedSize = 200'003;

  SealedRangeTest() : ClientFixture({.master_count = 3, .slave_count = 1, .cache_count = 1}) {
    mutate(operation::CloneRange{{secret}, 0, kSharedOffset, {shared}, 0, kSharedSize});
    QFS_ASSERT(cluster.wait_for_convergence());
  }

  template <typename Request>
  Result<typename Request::Response> call_node(const SimulatedNode& node, const Request& request) {
    RpcChannel channel(machine, machine.get_network(), node.get_descriptor(),
                       TrafficClass::control);
    return run_task(channel.call(request, 20s));
  }

  ChunkRange query_range(const SimulatedNode& node) {
    const QueryRequest request{.query = query::ReadFile{{shared}, 0, kMiB}};
    return client::take_answer<FileContents>(call_node(node, request)).value().extents.at(0).range;
  }

  std::string read_file(client::Client& client, InodeId file) {
    const auto handle = run_task(client.open_file({}, {file}, R_OK)).value();
    std::string bytes;
    while (true) {
      const Buffer part =
          flatten_chain(run_task(client.read_file(*handle, bytes.size(), 100'000)).value());
      if (part.empty()) return bytes;
      bytes += part.view();
    }
  }

  // Returns the number of bytes that the machine has received.
  uint64_t read_with_disk_cache(InodeId file, std::string_view expected) {
    const uint64_t initial_size = machine.get_network().get_received_bytes();
    chunk::SliceCache disk_cache(machine, machine.get_disk(), 64 * kMiB);
    simulation.run_for(1s);
    const auto client = cluster.create_client(machine, {.disk_cache = &disk_cache});
    EXPECT_TRUE(read_file(*client, file) == expected);
    run_task(disk_cache.flush_cache());
    return machine.get_network().get_received_bytes() - initial_size;
  }

  SimulatedMachine& machine = cluster.add_client_machine(CredentialRole::read_write);
  const std::string contents = make_random_bytes(kMiB);
  const std::string shared_contents = contents.substr(kSharedOffset, kSharedSize);
  const InodeId secret = create_file({.path = "secret"}, contents, S_IFREG | 0600);
  const InodeId shared = create_file({.path = "shared"});
};

TEST_F(SealedRangeTest, EveryNodeServesTheSealedBytesOfEveryOtherNode) {
  for (const SimulatedNode* issuer : cluster.get_nodes()) {
    const ChunkRange range = query_range(*issuer);
    for (const SimulatedNode* node : cluster.get_nodes()) {
      const Buffer encoded = call_node(*node, ReadSealedRangeRequest{range}).value();
      EXPECT_TRUE(chunk::decode_chunk(encoded).value().view() == shared_contents);
    }
  }
  EXPECT_TRUE(
      call_node(get_node("cache-1"), WarmSealedRangeRequest{query_range(get_node("slave-1"))}));
}

TEST_F(SealedRangeTest, ANodeReadsTheRangesOfAFileWithSealedExtents) {
  const FileSelection file{.version = run_task(writer->get_attributes({}, shared)).value()};
  for (const SimulatedNode* node : cluster.get_nodes()) {
    const Buffer encoded =
        call_node(*node, ReadRangesRequest{.file = file, .ranges = {{0, kSharedSize}}}).value();
    EXPECT_TRUE(chunk::decode_chunk(encoded).value().view() == shared_contents);
  }
}

TEST_F(SealedRangeTest, NoNodeServesAByteOutsideTheSeal) {
  for (const SimulatedNode* node : cluster.get_nodes()) {
    SCOPED_TRACE(node->get_descriptor().name);
    const ChunkRange range = query_range(*node);
    for (ChunkRange wider : {range.with_bounds(range.offset - 1, range.size),
                             range.with_bounds(range.offset, range.size + 1)}) {
      EXPECT_FALSE(call_node(*node, ReadSealedRangeRequest{wider}));
      wider.seal = {wider.offset, wider.offset + wider.size, range.seal.token};
      EXPECT_FALSE(call_node(*node, ReadSealedRangeRequest{wider}));
    }
    ChunkRange unsealed{range.chunk, 0, 1};
    EXPECT_FALSE(call_node(*node, ReadSealedRangeRequest{unsealed}));
    for (const Checksum guess : {range.chunk.checksum, range.seal.token}) {
      unsealed.chunk.checksum = guess;
      EXPECT_FALSE(call_node(*node, ReadChunkRequest{unsealed}));
    }
    EXPECT_TRUE(call_node(*node, QueryRequest{.query = query::GetSealKey{}})
                    .has_error(ErrorCode::unauthorized));
  }
}

TEST_F(SealedRangeTest, NoAnswerHoldsTheChecksumOrANeighboringByte) {
  const FileContents source = run_task(writer->query({}, query::ReadFile{{secret}, 0, 1})).value();
  const std::string secrets[] = {encode_to_string(source.extents.at(0).range.chunk.checksum),
                                 contents.substr(kSharedOffset - 8, 8),
                                 contents.substr(kSharedOffset + kSharedSize, 8)};
  const QueryRequest requests[] = {
      {.query = query::ReadFile{{shared}, 0, kMiB}},
      {.query = query::ReadFile{{shared}, 0, kMiB, kMiB}},
      {.query = query::ReadFile{{shared}, 0, 1, kMiB}, .retains_view = true},
      {.query = query::FetchInodes{.directories = {{kRootInode}}, .includes_data = true}},
      {.query = query::GetAttributes{{.path = "shared"}, R_OK, kMiB}, .includes_inodes = true}};
  for (const SimulatedNode* node : cluster.get_nodes()) {
    for (const QueryRequest& request : requests) {
      const QueryResponse response = call_node(*node, request).value();
      ASSERT_TRUE(response.answer);
      const Buffer encoded = encode_to_buffer(response);
      for (const std::string& bytes : secrets)
        EXPECT_EQ(encoded.view().find(bytes), std::string::npos);
    }
  }
}

TEST_F(SealedRangeTest, EachKindOfClientReadsAFragmentedFile) {
  Random random(1);
  std::string expected = contents + contents;
  const InodeId file = create_file({.path = "fragmented"}, contents);
  append_text(file, contents);
  for (int index = 0; index < 20; ++index) {
    const std::string bytes(1 + random.draw_index(50'000), static_cast<char>(index));
    const uint64_t offset = random.draw_index(expected.size() - bytes.size());
    mutate(operation::Write{{file}, offset}, bytes);
    expected.replace(offset, bytes.size(), bytes);
  }
  ASSERT_TRUE(cluster.wait_for_convergence());
  for (const char* name : {"master-1", "slave-1", "cache-1"}) {
    const auto client = cluster.create_client(machine, {.preferred_node = name});
    EXPECT_TRUE(read_file(*client, file) == expected);
    EXPECT_TRUE(read_file(*client, shared) == shared_contents);
  }
  EXPECT_GE(read_with_disk_cache(file, expected), kMiB);
}

TEST_F(SealedRangeTest, TheCachesKeepSealedRangesAndServeThemFromWholeChunks) {
  const InodeId large_part = create_file({.path = "large_part"});
  const std::string expected = contents.substr(kSharedOffset);
  mutate(operation::CloneRange{{secret}, 0, kSharedOffset, {large_part}, 0, kMiB});
  EXPECT_GE(read_with_disk_cache(large_part, expected), expected.size());
  EXPECT_LT(read_with_disk_cache(large_part, expected), 100 * kKiB);

  const std::string other_contents(contents.rbegin(), contents.rend());
  const InodeId whole = create_file({.path = "whole"}, other_contents);
  mutate(operation::CloneRange{{whole}, 0, kSharedOffset, {large_part}, 0, kMiB});
  EXPECT_GE(read_with_disk_cache(whole, other_contents), kMiB);
  EXPECT_LT(read_with_disk_cache(large_part, other_contents.substr(kSharedOffset)), 100 * kKiB);

  const auto client = cluster.create_client(machine, {});
  read_file(*client, whole);
  const double read_size = sum_metric("chunk_read_bytes_total");
  EXPECT_TRUE(read_file(*client, large_part) == other_contents.substr(kSharedOffset));
  EXPECT_LT(sum_metric("chunk_read_bytes_total") - read_size, kMaxAttachedFileSize);
}

}  // namespace
}  // namespace quorumfs
