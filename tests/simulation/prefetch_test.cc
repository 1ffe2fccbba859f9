// What a client fetches ahead of its callers, and what that costs, against real nodes.
#include "simulation/client_fixture.h"
#include "support/random_bytes.h"

namespace quorumfs {
namespace {

constexpr size_t kFileSize = 4 * kKiB;
constexpr Duration kMaxLag = 100ms;

struct Cost {
  double request_count = 0;  // Of all kinds.
  uint64_t byte_count = 0;
};

// The parameter is the reader's node.
class PrefetchTest : public ClientFixture, public testing::WithParamInterface<std::string> {
 protected:
  struct File {
    std::string directory;
    std::string name;
  };

  static std::string make_content(const File& file) {
    return make_random_bytes(kFileSize, compute_checksum(file.directory + file.name));
  }

  // The names sort in another order than the inodes.
  void publish_build(size_t directory_count, size_t files_per_directory) {
    build = create_file({.path = "build"}, {}, S_IFDIR | 0755);
    std::vector<Task<Status>> writers;
    const auto fill_directory = [&](InodeId directory, std::string name) -> Task<Status> {
      for (size_t index = 0; index < files_per_directory; ++index) {
        const File file = files.emplace_back(name, std::to_string(index * 7919 % 10007));
        QFS_CO_TRY(
            co_await writer->mutate({}, operation::Create{{directory, file.name}, S_IFREG | 0644},
                                    Buffer::copy_from(make_content(file))));
      }
      co_return {};
    };
    for (size_t index = 0; index < directory_count; ++index) {
      const std::string name = std::to_string(index * 7919 % 10007);
      writers.push_back(fill_directory(create_file({build, name}, {}, S_IFDIR | 0755), name));
    }
    ASSERT_TRUE(run_task(run_concurrently(std::move(writers))));
    simulation.run_for(kMaxLag);
    start_reader({.preferred_node = GetParam()});
  }

  InodeId look_up(InodeId directory, const std::string& name) {
    return run_task(reader->lookup({}, directory, name)).value().inode;
  }

  DirectoryPage list_directory(InodeId directory) {
    client::ListingView view;
    const query::ListDirectory listing{.location = {directory}, .includes_attributes = true};
    return run_task(reader->read_directory({}, listing, view)).value();
  }

  void read_file(const File& file) {
    const InodeId inode = look_up(look_up(build, file.directory), file.name);
    EXPECT_TRUE(read_text(*open_file(inode)) == make_content(file)) << file.name;
    simulation.run_for(50us);
  }

  template <typename Projection>
  void copy_build(Projection projection) {
    const auto list_sorted = [&](InodeId directory) {
      std::vector<DirectoryEntry> entries = list_directory(directory).entries;
      std::ranges::sort(entries, {}, projection);
      return entries;
    };
    size_t file_count = 0;
    for (const DirectoryEntry& directory : list_sorted(build)) {
      for (const DirectoryEntry& file : list_sorted(directory.inode)) {
        read_file({directory.name, file.name});
        ++file_count;
      }
    }
    EXPECT_EQ(file_count, files.size());
  }

  void shuffle_files() {
    Random random(1);
    for (size_t index = 1; index < files.size(); ++index) {
      std::swap(files[index], files[random.draw_index(index + 1)]);
    }
  }

  Cost measure_cost(const std::function<void()>& function) {
    const auto get_totals = [&] {
      simulation.run_for(50ms);
      SimulatedNetwork& network = reader_machine.get_network();
      return Cost{static_cast<double>(network.get_sent_frame_count()),
                  network.get_received_bytes() + network.get_sent_bytes()};
    };
    const Cost before = get_totals();
    function();
    const Cost after = get_totals();
    const Cost cost{after.request_count - before.request_count,
                    after.byte_count - before.byte_count};
    fmt::print("request_count={} byte_count={}\n", cost.request_count, cost.byte_count);
    return cost;
  }

  double count_queries(const std::function<void()>& function) {
    simulation.run_for(50ms);
    const double query_count = sum_metric("queries_total");
    function();
    return sum_metric("queries_total") - query_count;
  }

  // A strict client keeps nothing of the answers that precede its first leases.
  int get_unleased_request_count() const { return reader->is_lagging() ? 0 : 5; }

  void expect_few_requests(const std::function<void()>& fetch) {
    const Cost cost = measure_cost(fetch);
    EXPECT_LE(cost.request_count, files.size() / 10);
    EXPECT_LE(cost.byte_count, files.size() * kFileSize * 5 / 4);
    EXPECT_LE(count_queries(fetch), get_unleased_request_count());
  }

  InodeId build{};
  std::vector<File> files;
};

using LaggingPrefetchTest = PrefetchTest;
using StrictPrefetchTest = PrefetchTest;

TEST_P(PrefetchTest, CopyOfOneDirectoryTakesFewRequests) {
  publish_build(1, 1000);
  expect_few_requests([&] { copy_build(&DirectoryEntry::inode); });
}

// The cached listing still has the removed names, whose files are no longer cached.
TEST_P(StrictPrefetchTest, RemovalRarelyRefetchesTheDirectory) {
  publish_build(1, 300);
  const InodeId directory = look_up(build, files.front().directory);
  const double query_count = count_queries([&] {
    for (const DirectoryEntry& entry : list_directory(directory).entries) {
      look_up(directory, entry.name);
      ASSERT_TRUE(run_task(reader->mutate({}, operation::Unlink{{directory, entry.name}})));
    }
  });
  EXPECT_LE(query_count, 5);
}

// The root's subtree is never leased, so no fetch of the root keeps its subdirectories.
TEST_P(StrictPrefetchTest, UncoveredSubdirectoriesCauseNoRefetch) {
  constexpr int kDirectoryCount = 100;
  for (int index = 0; index < kDirectoryCount; ++index) {
    create_file({.path = std::to_string(index)}, {}, S_IFDIR | 0755);
  }
  create_file({.path = "file"});
  start_reader({.preferred_node = GetParam()});
  ASSERT_TRUE(run_task(reader->connect()));
  for (int count = 0; count < 10; ++count) look_up(kRootInode, "file");
  const double query_count = count_queries([&] {
    for (int index = 0; index < kDirectoryCount; ++index)
      look_up(kRootInode, std::to_string(index));
  });
  EXPECT_EQ(query_count, kDirectoryCount);
}

TEST_P(PrefetchTest, AFileOfSmallWritesIsReadWithFewRequests) {
  constexpr size_t kWriteCount = 1024;
  const std::string content = make_random_bytes(kWriteCount * kFileSize, 1);
  const InodeId inode = create_file({.path = "library"}, {}, S_IFREG | 0644);
  for (size_t offset = 0; offset < content.size(); offset += kFileSize) {
    ASSERT_TRUE(run_task(writer->mutate({}, operation::Write{{inode}, offset},
                                        Buffer::copy_from(content.substr(offset, kFileSize)))));
  }
  simulation.run_for(kMaxLag);
  start_reader({.preferred_node = GetParam()});
  const auto file = open_file(inode);
  const Cost cost = measure_cost([&] {
    for (size_t offset = 0; offset < content.size(); offset += kMiB) {
      const BufferChain bytes = run_task(reader->read_file(*file, offset, kMiB)).value();
      ASSERT_TRUE(flatten_chain(bytes).view() == content.substr(offset, kMiB));
    }
  });
  EXPECT_LT(cost.request_count, kWriteCount / 8);
}

TEST_P(PrefetchTest, ACachedSnapshotIsFetchedAheadAndOnceUntilItIsDeleted) {
  publish_build(10, 30);
  mutate(operation::CreateSnapshot{"nightly"});
  const Txid txid = run_task(writer->query({}, query::ListSnapshots{})).value().at(0).txid;
  const InodeId first_file = look_up(look_up(build, files[0].directory), files[0].name);
  mutate(operation::Write{{first_file}}, "changed");
  mutate(operation::Unlink{{look_up(build, files[1].directory), files[1].name}});
  mutate(operation::SetAttributes{.location = {build}, .mode = S_IFDIR | 0700});
  simulation.run_for(30s);  // A recent txid would stay readable without its snapshot.
  start_reader({.preferred_node = GetParam()});
  reader->cache_snapshot(txid);

  const auto list_entries = [&](InodeId directory) {
    client::ListingView view{.snapshot_txid = txid};
    return run_task(reader->read_directory({}, {.location = {directory}}, view)).value().entries;
  };
  const auto copy_snapshot = [&] {
    size_t file_count = 0;
    for (const DirectoryEntry& directory : list_entries(build)) {
      for (const DirectoryEntry& entry : list_entries(directory.inode)) {
        const InodeId inode =
            run_task(reader->lookup({}, directory.inode, entry.name, txid)).value().inode;
        const auto file = run_task(reader->open_file({}, {inode}, R_OK, txid)).value();
        EXPECT_TRUE(read_text(*file) == make_content({directory.name, entry.name}));
        simulation.run_for(50us);
        ++file_count;
      }
    }
    EXPECT_EQ(file_count, files.size());
  };
  EXPECT_LT(count_queries(copy_snapshot), files.size() / 4);
  EXPECT_LE(count_queries(copy_snapshot), 1);

  // The snapshot's permissions apply, to each caller and to cached answers too.
  const Caller user{.uid = 1000, .gid = 1000};
  EXPECT_TRUE(run_task(reader->get_attributes(user, build, R_OK, txid)));
  EXPECT_TRUE(run_task(reader->get_attributes(user, first_file, W_OK, txid))
                  .has_error(ErrorCode::access_denied));

  mutate(operation::DeleteSnapshot{"nightly"});
  simulation.run_for(kMaxLag + 1s);
  EXPECT_TRUE(run_task(reader->open_file({}, {first_file}, R_OK, txid))
                  .has_error(ErrorCode::txid_not_covered));
}

INSTANTIATE_TEST_SUITE_P(, StrictPrefetchTest, testing::Values("master-2"));

TEST_P(PrefetchTest, CopyOfManyDirectoriesTakesFewRequests) {
  publish_build(100, 10);
  expect_few_requests([&] { copy_build(&DirectoryEntry::inode); });
}

TEST_P(PrefetchTest, CopyInListingOrderTakesFewRequests) {
  publish_build(20, 50);
  expect_few_requests([&] { copy_build(&DirectoryEntry::offset); });
}

TEST_P(PrefetchTest, ReadsOfASortedManifestTakeFewRequests) {
  publish_build(100, 10);
  std::ranges::sort(files, {},
                    [](const File& file) { return std::tie(file.directory, file.name); });
  expect_few_requests([&] {
    for (const File& file : files) read_file(file);
  });
}

TEST_P(PrefetchTest, ReadsOfAShuffledManifestGainToo) {
  publish_build(100, 10);
  shuffle_files();
  const Cost cost = measure_cost([&] {
    for (const File& file : files) read_file(file);
  });
  EXPECT_LE(cost.request_count, files.size() / 2);
}

TEST_P(PrefetchTest, RandomReadsMoveAtMostThreeTimesTheirBytes) {
  constexpr size_t kReadCount = 300;
  publish_build(100, 60);
  shuffle_files();
  const Cost cost = measure_cost([&] {
    for (size_t index = 0; index < kReadCount; ++index) read_file(files[index]);
  });
  EXPECT_LE(cost.byte_count, 3 * kReadCount * kFileSize);
}

TEST_P(PrefetchTest, AWalkWithoutReadsFetchesNoData) {
  publish_build(100, 10);
  const Cost cost = measure_cost([&] {
    for (const DirectoryEntry& directory : list_directory(build).entries) {
      for (const DirectoryEntry& file : list_directory(directory.inode).entries) {
        EXPECT_EQ(look_up(directory.inode, file.name), file.attributes.value().inode);
      }
      EXPECT_TRUE(
          run_task(reader->lookup({}, directory.inode, "absent")).has_error(ErrorCode::not_found));
    }
  });
  EXPECT_LE(cost.request_count, 30 + get_unleased_request_count());
  EXPECT_LE(cost.byte_count, files.size() * 256);
}

TEST_P(PrefetchTest, SmallXattrsComeWithTheirFiles) {
  publish_build(1, 400);
  const auto set_xattr = [&](const File& file, const std::string& value) {
    mutate(operation::SetXattr{{build, file.directory + "/" + file.name}, "user.DOSATTRIB", value});
  };
  const auto get_xattr = [&](const File& file, const char* name, const Caller& caller = {}) {
    const InodeId inode = look_up(look_up(build, file.directory), file.name);
    return run_task(reader->query(caller, query::GetXattr{{inode}, name}));
  };
  const auto list_xattrs = [&](const File& file) {
    const InodeId inode = look_up(look_up(build, file.directory), file.name);
    return run_task(reader->query({}, query::ListXattrs{{inode}})).value();
  };
  for (const File& file : files) set_xattr(file, file.name);
  mutate(operation::SetXattr{{build, "0/" + files.front().name}, "trusted.name"});
  mutate(operation::SetAttributes{{build, "0/" + files.back().name}, 0600});
  simulation.run_for(kMaxLag);
  const double query_count = count_queries([&] {
    list_directory(look_up(build, "0"));
    for (const File& file : files) {
      EXPECT_EQ(get_xattr(file, "user.DOSATTRIB").value(), file.name);
      EXPECT_TRUE(get_xattr(file, "user.other").has_error(ErrorCode::no_attribute));
      EXPECT_EQ(list_xattrs(file).size(), &file == &files.front() ? 2 : 1);
      simulation.run_for(50us);
    }
  });
  EXPECT_LT(query_count, files.size() / 2);
  EXPECT_TRUE(get_xattr(files.back(), "user.DOSATTRIB", {.uid = 1000, .gid = 1000})
                  .has_error(ErrorCode::access_denied));
  set_xattr(files.back(), "changed");
  simulation.run_for(kMaxLag);
  EXPECT_EQ(get_xattr(files.back(), "user.DOSATTRIB").value(), "changed");
}

TEST_P(PrefetchTest, ATreeThatExceedsTheMemoryStillTakesFewRequests) {
  publish_build(60, 100);
  start_reader({.preferred_node = GetParam(), .memory_limit = 8 * kMiB});
  const Cost cost = measure_cost([&] { copy_build(&DirectoryEntry::name); });
  EXPECT_LE(cost.request_count, files.size() / 10);
  EXPECT_LE(cost.byte_count, files.size() * kFileSize * 3 / 2);
  EXPECT_LT(sum_metric("watched_inodes"), files.size() / 2);
}

TEST_P(PrefetchTest, SmallReadsAtRandomOffsetsNeedFewQueries) {
  const std::string data = make_random_bytes(kMiB, 1);
  const InodeId inode = create_file({.path = "large"}, data);
  simulation.run_for(kMaxLag);
  start_reader({.preferred_node = GetParam()});
  ASSERT_EQ(look_up(kRootInode, "large"), inode);
  const auto handle = open_file(inode);
  Random random(1);
  const auto read_pieces = [&](int read_count) {
    for (int count = 0; count < read_count; ++count) {
      const size_t offset = random.draw_index(data.size() - 16);
      ASSERT_EQ(flatten_chain(run_task(reader->read_file(*handle, offset, 16)).value()).view(),
                data.substr(offset, 16));
    }
  };
  const double query_count = count_queries([&] {
    read_pieces(4);
    simulation.run_for(50ms);  // No read races the lease that these have requested.
    read_pieces(4996);
  });
  EXPECT_LE(query_count, 5 + get_unleased_request_count());
}

TEST_P(LaggingPrefetchTest, AChangingDirectoryKeepsItsNames) {
  publish_build(1, 20);
  const InodeId directory = look_up(build, "0");
  list_directory(directory);
  const auto change_and_list = [&] {
    for (size_t index = 0; index < files.size(); ++index) {
      mutate(operation::Rename{{directory, files[index].name}, {directory, "new"}});
      simulation.run_for(kMaxLag);
      EXPECT_FALSE(run_task(reader->lookup({}, directory, files[index].name)));
      EXPECT_TRUE(run_task(reader->lookup({}, directory, "new")));
      EXPECT_EQ(list_directory(directory).entries.size(), files.size() - index);
    }
  };
  EXPECT_EQ(count_queries(change_and_list), 0);
}

TEST_P(PrefetchTest, AMovedDirectoryListsItsNewParent) {
  publish_build(1, 1);
  const InodeId directory = look_up(build, "0");
  EXPECT_EQ(list_directory(directory).parent, build);
  mutate(operation::Rename{{build, "0"}, {.path = "moved"}});
  simulation.run_for(kMaxLag);
  EXPECT_EQ(list_directory(directory).parent, kRootInode);
}

TEST_P(PrefetchTest, PrefetchedAnswersAreCheckedForEachCaller) {
  publish_build(1, 3);
  const Caller user{1000, 1000};
  const InodeId directory = run_task(writer->lookup({}, build, "0")).value().inode;
  mutate(operation::SetAttributes{.location = {directory}, .mode = 0744});
  const InodeId link = mutate(operation::Create{.location = {directory, "link"},
                                                .mode = S_IFLNK | 0777,
                                                .symlink_target = "target"})
                           .attributes->inode;
  simulation.run_for(kMaxLag);
  list_directory(directory);
  EXPECT_EQ(look_up(directory, "link"), link);  // A strict client then leases the directory.
  EXPECT_EQ(count_queries([&] {
              EXPECT_EQ(run_task(reader->query({}, query::ReadSymlink{{link}})).value(), "target");
            }),
            0);

  client::ListingView view;
  query::ListDirectory listing{.location = {directory}, .includes_attributes = true};
  const DirectoryPage page = run_task(reader->read_directory(user, listing, view)).value();
  EXPECT_EQ(page.entries.size(), 4);
  for (const DirectoryEntry& entry : page.entries) EXPECT_FALSE(entry.attributes);
  EXPECT_TRUE(
      run_task(reader->lookup(user, directory, "link")).has_error(ErrorCode::access_denied));

  mutate(operation::SetAttributes{.location = {directory}, .mode = 0711});
  simulation.run_for(kMaxLag);
  EXPECT_TRUE(
      run_task(reader->read_directory(user, listing, view)).has_error(ErrorCode::access_denied));
}

INSTANTIATE_TEST_SUITE_P(, PrefetchTest, testing::Values("master-2", "slave-1", "cache-1"));
INSTANTIATE_TEST_SUITE_P(, LaggingPrefetchTest, testing::Values("slave-1", "cache-1"));

}  // namespace
}  // namespace quorumfs
