#include "io/local_disk.h"

#include <fcntl.h>
#include <gmock/gmock.h>
#include <linux/filter.h>
#include <linux/seccomp.h>
#include <sys/prctl.h>
#include <sys/syscall.h>

#include "io/blocking_io.h"
#include "io/mapped_counter.h"
#include "io/root_directory.h"
#include "support/temporary_directory.h"

namespace quorumfs {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

// Makes io_uring_setup fail on the calling thread, as the default policy of containers does.
void block_io_uring() {
  sock_filter instructions[] = {
      BPF_STMT(BPF_LD + BPF_W + BPF_ABS, offsetof(seccomp_data, nr)),
      BPF_JUMP(BPF_JMP + BPF_JEQ + BPF_K, SYS_io_uring_setup, 0, 1),
      BPF_STMT(BPF_RET + BPF_K, SECCOMP_RET_ERRNO | EPERM),
      BPF_STMT(BPF_RET + BPF_K, SECCOMP_RET_ALLOW),
  };
  const sock_fprog program{std::size(instructions), instructions};
  ASSERT_EQ(prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0), 0);
  ASSERT_EQ(prctl(PR_SET_SECCOMP, SECCOMP_MODE_FILTER, &program), 0);
}

Buffer make_block(size_t index) {
  Buffer block = Buffer::allocate_aligned(kDiskBlockSize);
  std::generate_n(block.mutable_data(), block.size(), Random(index));
  return block;
}

// The parameter tells whether io_uring is blocked.
class LocalDiskTest : public testing::TestWithParam<bool> {
 protected:
  void run_with_disk(const std::function<Task<>(Disk&)>& test) {
    const std::jthread thread([&] {
      if (GetParam()) block_io_uring();
      EventLoop loop;
      const auto disk = open_local_disk(loop, directory.get_path() / "data").value();
      loop.run_task(test(*disk));
    });
  }

  TemporaryDirectory directory;
};

INSTANTIATE_TEST_SUITE_P(Backends, LocalDiskTest, testing::Bool());

TEST_P(LocalDiskTest, ReadsWritesAndResizesAFile) {
  run_with_disk([](Disk& disk) -> Task<> {
    const auto file = (co_await disk.open_file("a/b/file", {.create = true})).value();
    const BufferChain data = {Buffer::copy_from("abc"), {}, Buffer::copy_from("def")};
    EXPECT_TRUE(co_await file->write(2, data));
    EXPECT_TRUE(co_await file->punch_hole(3, 2));
    EXPECT_TRUE(co_await file->truncate(7));
    EXPECT_TRUE(co_await file->sync());
    EXPECT_EQ((co_await file->get_size()).value(), 7);
    EXPECT_EQ((co_await file->read(0, 100)).value().view(), std::string_view("\0\0a\0\0de", 7));
    EXPECT_TRUE((co_await file->read(50, 100)).value().empty());
  });
}

TEST_P(LocalDiskTest, RunsMoreDirectReadsThanTheQueueDepth) {
  run_with_disk([](Disk& disk) -> Task<> {
    constexpr size_t kBlockCount = 1500;  // Also above IOV_MAX.
    const auto file = (co_await disk.open_file("file", {.create = true, .direct = true})).value();
    BufferChain blocks;
    for (size_t index = 0; index < kBlockCount; ++index) blocks.push_back(make_block(index));
    EXPECT_TRUE(co_await file->write_durably(0, blocks));
    std::vector<Future<Result<Buffer>>> reads(kBlockCount);
    for (size_t index = 0; index < kBlockCount; ++index) {
      reads[index] = file->read(index * kDiskBlockSize, kDiskBlockSize);
    }
    for (size_t index = 0; index < kBlockCount; ++index) {
      EXPECT_EQ((co_await reads[index]).value(), blocks[index]);
    }
    EXPECT_TRUE(co_await file->truncate(kDiskBlockSize + 5));
    EXPECT_EQ((co_await file->read(0, 4 * kDiskBlockSize)).value().size(), kDiskBlockSize + 5);
  });
}

TEST_P(LocalDiskTest, ProcessesBlocksOnAnotherThread) {
  run_with_disk([](Disk& disk) -> Task<> {
    constexpr size_t kBlockCount = 600;  // Above the queue depth.
    const auto file = (co_await disk.open_file("file", {.create = true, .direct = true})).value();
    const std::thread::id loop_thread = std::this_thread::get_id();
    std::vector<Future<Status>> transfers(kBlockCount);
    for (size_t index = 0; index < kBlockCount; ++index) {
      transfers[index] =
          file->write_block(index * kDiskBlockSize, kDiskBlockSize, [=](std::span<char> bytes) {
            EXPECT_NE(std::this_thread::get_id(), loop_thread);
            make_block(index).view().copy(bytes.data(), bytes.size());
          });
    }
    for (const Future<Status>& transfer : transfers) EXPECT_TRUE(co_await transfer);
    // The last read reaches the end of the file.
    for (size_t index = 0; index < kBlockCount; ++index) {
      transfers[index] =
          file->read_block(index * kDiskBlockSize, 2 * kDiskBlockSize, [=](std::span<char> bytes) {
            EXPECT_NE(std::this_thread::get_id(), loop_thread);
            EXPECT_EQ(bytes.size(), std::min<size_t>(kBlockCount - index, 2) * kDiskBlockSize);
            EXPECT_EQ(std::string_view(bytes.data(), kDiskBlockSize), make_block(index).view());
          });
    }
    for (const Future<Status>& transfer : transfers) EXPECT_TRUE(co_await transfer);
  });
}

TEST_P(LocalDiskTest, FinishesOperationsAfterTheFileIsDestroyed) {
  run_with_disk([](Disk& disk) -> Task<> {
    const auto file = (co_await disk.open_file("file", {.create = true, .direct = true})).value();
    std::ignore = file->write(0, {make_block(1)});
    std::ignore = file->read(0, kDiskBlockSize);
    std::ignore = disk.open_file("file", {});
  });
  EXPECT_EQ(read_small_file(directory.get_path() / "data/file", kMiB).value(),
            make_block(1).view());
}

TEST_P(LocalDiskTest, ManagesNames) {
  run_with_disk([](Disk& disk) -> Task<> {
    EXPECT_TRUE((co_await disk.open_file("log/b", {})).has_error(ErrorCode::not_found));
    EXPECT_THAT((co_await disk.list_directory("log")).value(), IsEmpty());
    for (const char* path : {"log/c", "log/b", "log/d"}) {
      EXPECT_TRUE(co_await disk.open_file(path, {.create = true}));
    }
    EXPECT_TRUE(co_await disk.rename_file("log/d", "log/a"));
    EXPECT_TRUE(co_await disk.remove_file("log/b"));
    EXPECT_THAT((co_await disk.list_directory("log")).value(), ElementsAre("a", "c"));
  });
}

TEST_P(LocalDiskTest, ExcludesReservedBlocksFromTheTotalSize) {
  const auto space = std::filesystem::space(directory.get_path());
  const uint64_t expected_bytes = space.capacity - space.free + space.available;
  run_with_disk([&](Disk& disk) -> Task<> {
    EXPECT_NEAR((co_await disk.get_space()).value().total_bytes, expected_bytes,
                0.02 * space.capacity);
  });
}

TEST(LocalDiskLockTest, RefusesADirectoryThatIsInUse) {
  const TemporaryDirectory directory;
  EventLoop loop;
  auto disk = open_local_disk(loop, directory.get_path()).value();
  EXPECT_TRUE(open_local_disk(loop, directory.get_path()).has_error(ErrorCode::busy));
  disk.reset();
  EXPECT_TRUE(open_local_disk(loop, directory.get_path()));
}

// A request of io_uring refers to its open file as this second descriptor does.
TEST(LocalDiskLockTest, ExclusiveOpenWaitsForTheLastReferenceOfAnEarlierProcess) {
  const TemporaryDirectory directory;
  FileDescriptor reference = RootDirectory::open_and_lock(directory.get_path())
                                 .value()
                                 .open_file("log/entries", {.create = true, .is_exclusive = true})
                                 .take_value()
                                 .descriptor;
  EventLoop loop;
  const auto disk = open_local_disk(loop, directory.get_path()).value();
  const auto close_later = [&]() -> Task<> {
    co_await loop.sleep_for(100ms);
    reference = FileDescriptor();
  };
  const auto open_again = [&]() -> Task<> {
    TaskScope tasks;
    tasks.spawn(close_later());
    EXPECT_TRUE(co_await disk->open_file("log/entries", {.is_exclusive = true}));
    EXPECT_FALSE(reference.is_open());
  };
  loop.run_task(open_again());
}

TEST(RootDirectoryTest, StaysWithItsDirectoryAndNoticesReplacedNames) {
  const TemporaryDirectory directory;
  const auto path = directory.get_path() / "data";
  const RootDirectory root = RootDirectory::open_and_lock(path).take_value();
  const OpenedFile file = root.open_file("log/a", {.create = true}).take_value();
  EXPECT_TRUE(root.check_own_name());
  EXPECT_TRUE(root.check_name("log/a", file.identity));

  std::filesystem::rename(path, directory.get_path() / "moved");
  std::filesystem::create_directory(path);
  EXPECT_FALSE(root.check_own_name());
  EXPECT_TRUE(root.open_file("log/b", {.create = true}));
  EXPECT_TRUE(std::filesystem::is_empty(path));
  EXPECT_TRUE(root.rename_file("log/b", "log/a"));
  EXPECT_FALSE(root.check_name("log/a", file.identity));
}

TEST(MappedCounterTest, SurvivesARestartButNotAReboot) {
  const TemporaryDirectory directory;
  const auto path = directory.get_path() / "run/counter";
  EXPECT_EQ(open_mapped_counter(path).value()->load(), std::nullopt);
  open_mapped_counter(path).value()->store(42);
  EXPECT_EQ(open_mapped_counter(path).value()->load(), 42);

  const FileDescriptor file = open_descriptor(path, O_WRONLY).value();
  ASSERT_TRUE(write_fully(file, path.native(), 8, {Buffer::copy_from("old boot")}, 0));
  EXPECT_EQ(open_mapped_counter(path).value()->load(), std::nullopt);
}

TEST(MappedCounterTest, TakesOverTheLastCounterOfAnEarlierRelease) {
  const TemporaryDirectory directory;
  const auto& path = directory.get_path();
  uint64_t value = 0;
  for (const char* name : {"node-ffffffffffffffff.counter", "node-0000000000000000.counter",
                           "node-2-0000000000000000.counter"}) {
    open_mapped_counter(path / name).value()->store(++value);
    usleep(20'000);  // Exceeds the resolution of file times.
  }
  EXPECT_EQ(open_node_counter(path, "node").value()->load(), 2);
  open_node_counter(path, "node").value()->store(7);
  EXPECT_EQ(open_node_counter(path, "node").value()->load(), 7);
  EXPECT_EQ(open_node_counter(path, "node-2").value()->load(), 3);
}

TEST(MappedCounterTest, IgnoresAnEmptyCounterOfAnEarlierRelease) {
  const TemporaryDirectory directory;
  const auto& path = directory.get_path();
  open_node_counter(path, "node").value()->store(7);
  ASSERT_TRUE(open_mapped_counter(path / "node-0000000000000000.counter"));
  EXPECT_EQ(open_node_counter(path, "node").value()->load(), 7);
}

}  // namespace
}  // namespace quorumfs
