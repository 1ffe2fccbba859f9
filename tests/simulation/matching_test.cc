// What the masters store when a write repeats the bytes of another file.
#include <unistd.h>

#include "replication/matching/anchors.h"
#include "simulation/client_fixture.h"
#include "support/random_bytes.h"

namespace quorumfs {
namespace {

class MatchingTest : public ClientFixture {
 protected:
  MatchingTest() : ClientFixture({.master_count = 3, .slave_count = 0, .cache_count = 0}) {
    start_writer(CredentialRole::admin);
  }

  void start_writer(CredentialRole role) {
    reader = cluster.create_client(cluster.add_client_machine(role),
                                   {.preferred_node = "master-2", .uses_leases = false});
    mutate(operation::SetAttributes{.mode = 0777});
  }

  std::string make_bytes(size_t size) { return make_random_bytes(simulation.get_random(), size); }

  // Returns the number of bytes that were not matched.
  uint64_t write_file(const std::string& path, const std::string& contents,
                      size_t write_size = kMiB, const Caller& caller = {}) {
    simulation.run_for(10ms);  // Every master applies the earlier writes.
    const double initial_size = sum_metric("matched_bytes_total");
    const operation::Create create{{.path = path}, S_IFREG | 0644};
    const InodeId file = run_task(reader->mutate(caller, create)).value().attributes->inode;
    for (size_t offset = 0; offset < contents.size(); offset += write_size) {
      const Buffer piece = Buffer::copy_from(contents.substr(offset, write_size));
      EXPECT_TRUE(run_task(reader->mutate(caller, operation::Write{{file}, offset}, piece)));
    }
    const auto bytes = run_task(writer->read_file({}, {file}, 0, contents.size() + 1)).value();
    EXPECT_TRUE(flatten_chain(bytes).view() == contents);
    return contents.size() - (sum_metric("matched_bytes_total") - initial_size);
  }

  uint64_t get_live_bytes() {
    return run_task(writer->query({}, query::GetVolumeUsage{})).value().live_bytes;
  }

  const std::string original = make_bytes(kMiB);
};

class MatchingSizesTest : public MatchingTest, public testing::WithParamInterface<size_t> {};

TEST_P(MatchingSizesTest, GenerationsCostTheirNewBytesAndStayCheapToRead) {
  constexpr size_t kNewSize = 120 * kKiB;
  Random& random = simulation.get_random();
  std::string contents = make_bytes(3 * kMiB);
  write_file("0", contents, GetParam());
  uint64_t stored_size = 0;
  for (int generation = 1; generation <= 40; ++generation) {
    for (int count = 0; count < 2; ++count) {
      contents.erase(random.draw_index(contents.size() - kNewSize), kNewSize / 2);
      contents.insert(random.draw_index(contents.size()), make_bytes(kNewSize / 2));
    }
    stored_size += write_file(std::to_string(generation), contents, GetParam());
    mutate(operation::Unlink{{.path = std::to_string(generation - 1)}});
    simulation.run_for(1s);
  }
  EXPECT_LT(stored_size, 40 * (2 * kNewSize + contents.size() / 50));
  simulation.run_for(10s);
  EXPECT_LT(get_live_bytes(), 2 * contents.size());

  start_reader({});
  const auto file = run_task(reader->open_file({}, {.path = "40"}, R_OK)).value();
  const uint64_t initial_size = reader_machine.get_network().get_received_bytes();
  for (size_t offset = 0; offset < contents.size(); offset += 128 * kKiB) {
    ASSERT_TRUE(run_task(reader->read_file(*file, offset, 128 * kKiB)));
  }
  EXPECT_LT(reader_machine.get_network().get_received_bytes() - initial_size,
            contents.size() * 5 / 4);
}

INSTANTIATE_TEST_SUITE_P(WriteSizes, MatchingSizesTest, testing::Values(128 * kKiB, kMiB));

// As the kernel splits them if their buffer is not aligned.
TEST_F(MatchingTest, TailsOfLargeWritesAddNoExtents) {
  constexpr size_t kTailSize = 48;
  simulation.set_network_latency({1ms, 1100us});
  std::string contents = make_bytes(4 * kMiB);
  write_file("0", contents);
  // At least two of the masters are not the sequencer, which takes a client's small writes.
  for (int generation = 1; generation <= 6; ++generation) {
    start_reader({.preferred_node = fmt::format("master-{}", generation % 3 + 1)});
    contents = contents.substr(1000);
    const InodeId file = create_file({.path = std::to_string(generation)});
    for (int count = 0; count < 200; ++count) {  // The client finds the direct path faster.
      ASSERT_TRUE(run_task(reader->mutate({}, operation::SetAttributes{{file}, 0644})));
    }
    for (size_t offset = 0, size = 0; offset < contents.size(); offset += size) {
      size = offset % kMiB == 0 ? kMiB - kTailSize : kTailSize;
      const Buffer piece = Buffer::copy_from(contents.substr(offset, size));
      ASSERT_TRUE(run_task(reader->mutate({}, operation::Write{{file}, offset}, piece)));
    }
    const FileContents map = run_task(writer->query({}, query::ReadFile{{file}, 0, kGiB})).value();
    EXPECT_EQ(map.extents.size(), 4);
    const auto bytes = run_task(writer->read_file({}, {file}, 0, 4 * kMiB)).value();
    EXPECT_TRUE(flatten_chain(bytes).view() == contents);
  }
}

TEST_F(MatchingTest, AConfinedWriterMatchesOnlyInsideItsDirectory) {
  for (const char* name : {"own", "other"}) create_file({.path = name}, {}, S_IFDIR | 0777);
  write_file("other/file", original);
  reader = cluster.create_client(
      cluster.add_client_machine(CredentialRole::read_write, Confinement{"/own"}),
      {.preferred_node = "master-2", .uses_leases = false});
  EXPECT_EQ(write_file("own/first", original), original.size());
  EXPECT_EQ(write_file("own/second", original), 0);
  for (const std::string name : {"first", "second"})
    mutate(operation::Rename{{.path = "own/" + name}, {.path = "other/" + name}});
  EXPECT_EQ(write_file("own/third", original), original.size());
}

TEST_F(MatchingTest, NewDataIsComparedWithNothing) {
  write_file("old", original);
  const double read_count = sum_metric("chunk_reads_total");
  const InodeId file = create_file({.path = "new"});
  for (int count = 0; count < 8; ++count) append_text(file, make_bytes(kMiB));
  EXPECT_EQ(sum_metric("chunk_reads_total"), read_count);
}

TEST_F(MatchingTest, CompressedAndAppendedDataIsMatched) {
  std::string text;
  while (text.size() < 2 * kMiB)
    text += fmt::format("<id>{}</id>{:40}", simulation.get_random()(), "");
  write_file("old", text);
  const InodeId file = create_file({.path = "new"}, "shift");
  for (size_t offset = 0; offset < 2 * kMiB; offset += kMiB / 4) {
    append_text(file, text.substr(offset, kMiB / 4));
  }
  EXPECT_EQ(sum_metric("matched_bytes_total"), 2 * kMiB);
}

TEST_F(MatchingTest, AnOlderFileServesOnceTheNewestIsDeleted) {
  write_file("first", original);
  EXPECT_EQ(write_file("second", original), 0);
  mutate(operation::Unlink{{.path = "second"}});
  EXPECT_EQ(write_file("third", original), 0);
  EXPECT_LT(get_live_bytes(), kMiB + kKiB);
}

TEST_F(MatchingTest, TheIndexSurvivesAPowerLoss) {
  write_file("old", original);
  simulation.run_for(10s);
  for (SimulatedNode* master : cluster.get_masters()) master->get_machine().lose_power();
  ASSERT_TRUE(cluster.wait_for_convergence());
  EXPECT_EQ(write_file("new", original), 0);
}

TEST_F(MatchingTest, APausedMasterDoesNotPreventMatching) {
  write_file("old", original);
  get_node("master-3").get_machine().set_paused(true);
  EXPECT_EQ(write_file("new", original, 128 * kKiB), 0);
}

TEST_F(MatchingTest, EqualFingerprintsOfDifferentBytesGiveNoMatch) {
  write_file("old", original);
  std::string crafted = make_bytes(kMiB);
  for (const fs::Anchor& anchor : replication::find_anchors(original, 0)) {
    original.copy(&crafted[anchor.offset], replication::kAnchorSize, anchor.offset);
  }
  const double read_count = sum_metric("chunk_reads_total");
  create_file({.path = "probe"}, crafted);
  EXPECT_GT(sum_metric("chunk_reads_total"), read_count);
  mutate(operation::Unlink{{.path = "probe"}});
  EXPECT_EQ(write_file("new", crafted), kMiB);
}

TEST_F(MatchingTest, OnlyAFileThatTheWriterCanFindAndReadIsASource) {
  const Caller user{.uid = 1000, .gid = 1000, .is_checked_by_host = true};
  const InodeId directory = create_file({.path = "home"}, {}, S_IFDIR | 0755);
  write_file("home/secret", original);
  const auto count_unmatched_bytes = [&](uint32_t directory_mode, uint32_t file_mode) {
    mutate(operation::SetAttributes{{directory}, directory_mode, 2000, 2000});
    mutate(operation::SetAttributes{{directory, "secret"}, file_mode, 2000, 2000});
    const uint64_t size = write_file("guess", original, kMiB, user);
    mutate(operation::Unlink{{.path = "guess"}});
    return size;
  };
  EXPECT_EQ(count_unmatched_bytes(0755, 0644), 0);
  EXPECT_EQ(count_unmatched_bytes(0755, 0640), kMiB);
  EXPECT_EQ(count_unmatched_bytes(0750, 0644), kMiB);
}

TEST_F(MatchingTest, SquashedCredentialsGetNoChunkOfAPrivateFileOfRoot) {
  write_file("secret", original);
  mutate(operation::SetAttributes{{.path = "secret"}, 0600});
  EXPECT_EQ(write_file("public", original.substr(0, kMiB / 2)), kMiB / 2);
  start_writer(CredentialRole::read_write);
  EXPECT_EQ(write_file("guess", original.substr(kMiB / 2)), kMiB / 2);
  EXPECT_EQ(write_file("copy", original.substr(0, kMiB / 2)), 0);
}

}  // namespace
}  // namespace quorumfs
