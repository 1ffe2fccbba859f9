// The leases that keep a strict client's ExternalCache current, against real nodes.
#include <deque>

#include "simulation/client_fixture.h"

namespace quorumfs {
namespace {

class OpenFileLeaseTest : public ClientFixture {
 protected:
  OpenFileLeaseTest()
      : ClientFixture({.slave_count = 0,
                       .cache_count = 0,
                       .node_options = {.page_cache_size = 64 * kMiB, .log_size = 64 * kMiB}}) {}

  // Makes the reader open `count` new files.
  void open_new_files(size_t count) {
    start_reader({.preferred_node = "master-2"});
    files.resize(count);
    const auto open_new_file = [&](size_t index) -> Task<Status> {
      const operation::Create create{{.path = std::to_string(index)}, S_IFREG | 0644};
      const InodeId inode = QFS_CO_TRY(co_await writer->mutate({}, create)).attributes->inode;
      files[index] = QFS_CO_TRY(co_await cache->open_file(inode));
      co_return {};
    };
    std::vector<Task<Status>> opens;
    while (opens.size() < count) opens.push_back(open_new_file(opens.size()));
    ASSERT_TRUE(run_task(run_concurrently(std::move(opens))));
    ASSERT_TRUE(cache->may_answer());
  }

  uint64_t get_cached_size(size_t index) const {
    return cache->get_version(files[index]->get_inode()).attributes.size;
  }

  // Returns the number of frames that the reader sends until its cache may answer again.
  uint64_t wait_for_restoration() {
    EXPECT_FALSE(cache->may_answer());
    const uint64_t frame_count = reader_machine.get_network().get_sent_frame_count();
    EXPECT_TRUE(simulation.run_until([&] { return cache->may_answer(); }, 1s));
    return reader_machine.get_network().get_sent_frame_count() - frame_count;
  }

  std::vector<std::unique_ptr<client::FileHandle>> files;
};

TEST_F(OpenFileLeaseTest, AnOutageCostsNothingForEachFile) {
  open_new_files(5000);
  simulation.run_for(5s);
  simulation.isolate_machines({&reader_machine});
  simulation.run_for(2s);
  simulation.unblock_all_links();
  EXPECT_LT(wait_for_restoration(), 50);
  EXPECT_EQ(cache->call_count, 0);
}

TEST_F(OpenFileLeaseTest, AnAppendRecallsAllReadersConcurrently) {
  const InodeId inode = create_file({.path = "log"});
  std::vector<std::unique_ptr<client::Client>> readers;
  std::deque<RecordingCache> caches;
  std::vector<std::unique_ptr<client::FileHandle>> handles;
  uint64_t size = 0;
  const auto measure_append_time = [&](size_t reader_count) {
    while (readers.size() < reader_count) {
      readers.push_back(cluster.create_client(cluster.add_client_machine(), {}));
      handles.push_back(run_task(caches.emplace_back(*readers.back()).open_file(inode)).value());
    }
    constexpr int kAppendCount = 10;
    const MonotonicTime start_time = simulation.get_time();
    for (int count = 0; count < kAppendCount; ++count) {
      append_text(inode, "x");
      ++size;
      for (RecordingCache& each : caches) EXPECT_EQ(each.get_version(inode).attributes.size, size);
    }
    return (simulation.get_time() - start_time) / kAppendCount;
  };
  const Duration single_reader_time = measure_append_time(1);
  EXPECT_LT(measure_append_time(200), 3 * single_reader_time);
}

TEST_F(OpenFileLeaseTest, RevokedLeasesAreRestoredInBatches) {
  open_new_files(5000);
  simulation.run_for(5s);
  reader_machine.set_paused(true);
  for (const size_t index : {0, 4999}) append_text(files[index]->get_inode(), "text");
  reader_machine.set_paused(false);
  EXPECT_LT(wait_for_restoration(), 200);
  EXPECT_EQ(get_cached_size(0), 4);
  EXPECT_EQ(get_cached_size(4999), 4);
  EXPECT_EQ(cache->invalidated_file_count, 2);

  append_text(files[2500]->get_inode(), "x");
  EXPECT_EQ(get_cached_size(2500), 1);
}

TEST_F(OpenFileLeaseTest, ANewSessionRestoresTheLeasesAndTheOpenSet) {
  open_new_files(3);
  reader_machine.set_paused(true);
  simulation.run_for(20s);
  append_text(files[0]->get_inode(), "text");
  mutate(operation::Unlink{{.path = "2"}});
  simulation.run_for(10s);
  reader_machine.set_paused(false);
  wait_for_restoration();
  EXPECT_EQ(get_cached_size(0), 4);
  EXPECT_EQ(read_text(*files[2]), to_string(ErrorCode::stale_inode));

  append_text(files[1]->get_inode(), "x");
  EXPECT_EQ(get_cached_size(1), 1);
  mutate(operation::Unlink{{.path = "1"}});
  simulation.run_for(20s);
  EXPECT_EQ(read_text(*files[1]), "x");
}

TEST_F(OpenFileLeaseTest, AnOpenReturnsEachOwnChangeThatFinishedBeforeIt) {
  start_reader({});
  const InodeId file = create_file({.path = "file"});
  ASSERT_TRUE(run_task(reader->connect()));
  // The term has then ended, so the open waits for a renewal after it has read the attributes.
  simulation.run_for(2s);
  uint64_t size = 0;
  const auto append_repeatedly = [&]() -> Task<> {
    const operation::Write append{.location = {file}, .appends = true};
    while (true) {
      size = (co_await reader->mutate({}, append, Buffer::copy_from("x"))).value().attributes->size;
    }
  };
  const auto open_and_check = [&]() -> Task<> {
    const auto handle = (co_await cache->open_file(file)).value();
    EXPECT_GE(handle->get_attributes_at_open().size, size);
  };
  TaskScope tasks;
  tasks.spawn(append_repeatedly());
  run_task(open_and_check());
}

TEST_F(OpenFileLeaseTest, AnOwnChangeWithAnUnknownOutcomeIsInvalidated) {
  open_new_files(1);
  const operation::Write append{.location = {files[0]->get_inode()}, .appends = true};
  for (SimulatedNode* node : cluster.get_nodes()) {
    simulation.block_link(node->get_machine(), reader_machine);
  }
  EXPECT_TRUE(
      run_task(reader->mutate({}, append, Buffer::copy_from("new"))).has_error(ErrorCode::timeout));
  simulation.unblock_all_links();
  EXPECT_TRUE(simulation.run_until([&] { return get_cached_size(0) == 3; }, 3s));
  EXPECT_TRUE(cache->may_answer());
}

TEST_F(OpenFileLeaseTest, TheDeadlineEndsWithTheLastOpenFile) {
  open_new_files(2);
  const InodeId file = files[0]->get_inode();
  files.clear();
  simulation.run_for(1s);
  pause_reader(5s);
  EXPECT_TRUE(cache->may_answer());
  append_text(file, "text");
  EXPECT_EQ(cache->call_count, 0);
}

TEST_F(OpenFileLeaseTest, PagesOfTheCachedVersionAreReadableUntilTheWriterIsConfirmed) {
  open_new_files(1);
  client::FileHandle& file = *files[0];
  append_text(file.get_inode(), "old");
  simulation.run_for(20s);
  const client::FileVersion version = cache->get_version(file.get_inode());
  cache->delay = 200ms;
  const auto overwrite = [&]() -> Task<> {
    EXPECT_TRUE(co_await writer->mutate({}, operation::Write{file.get_location()},
                                        Buffer::copy_from("newer")));
  };
  TaskScope tasks;
  tasks.spawn(overwrite());
  simulation.run_for(50ms);
  const auto data = run_task(reader->read_version(file, version, 0, 100)).value();
  EXPECT_EQ(flatten_chain(data.bytes).view(), "old");
  run_task(tasks.join_all());
  EXPECT_EQ(get_cached_size(0), 5);
}

TEST_F(OpenFileLeaseTest, ARecallIsPromptWhicheverTwoMastersStop) {
  open_new_files(1);
  const std::vector<SimulatedNode*> masters = cluster.get_masters();
  uint64_t size = 0;
  for (size_t first = 0; first < masters.size(); ++first) {
    for (size_t second = 0; second < first; ++second) {
      simulation.run_for(15s);
      ASSERT_TRUE(cluster.wait_for_convergence());
      for (const size_t index : {first, second}) masters[index]->get_machine().set_paused(true);
      // This absorbs the writer's own failover and any takeover, but not the reader's.
      mutate(operation::SetAttributes{});
      const MonotonicTime start_time = simulation.get_time();
      append_text(files[0]->get_inode(), "x");
      EXPECT_LT(simulation.get_time() - start_time, 150ms) << first << ' ' << second;
      EXPECT_EQ(get_cached_size(0), ++size);
      for (const size_t index : {first, second}) masters[index]->get_machine().set_paused(false);
    }
  }
}

TEST_F(OpenFileLeaseTest, AFileInALeasedDirectoryIsReadAgainWithoutAQuery) {
  start_reader({});
  const auto create = [&](Location location, uint32_t mode, std::string_view data = {}) {
    const operation::Create request{std::move(location), mode};
    return run_task(reader->mutate({}, request, Buffer::copy_from(data))).value().attributes->inode;
  };
  const InodeId file =
      create({create({.path = "directory"}, S_IFDIR | 0755), "file"}, S_IFREG | 0644, "old");
  EXPECT_EQ(read_text(*open_file(file)), "old");
  const double query_count = sum_metric("queries_total");
  EXPECT_EQ(read_text(*open_file(file)), "old");
  EXPECT_EQ(sum_metric("queries_total"), query_count);
  append_text(file, "er");
  EXPECT_EQ(read_text(*open_file(file)), "older");
}

}  // namespace
}  // namespace quorumfs
