// Callers that run long after the daemon has sent their reply.
#include "simulation/client_fixture.h"
#include "simulation/mount_model.h"

namespace quorumfs {
namespace {

using Descriptor = MountModel::Descriptor;

constexpr Duration kSettleTime = 100ms;

class LateCallerTest : public ClientFixture {
 protected:
  void start_mount(client::ClientOptions client_options, KernelModel::Options kernel_options) {
    reader = cluster.create_client(reader_machine, std::move(client_options));
    mount.emplace(kernel_machine, reader_machine, *reader, kernel_options);
    mount->get_kernel().disable_starvation();
  }

  // Creates a file that contains "old", and returns once its page is in the kernel.
  Descriptor open_cached_file(std::string path) {
    const InodeId inode = create_file({.path = std::move(path)}, "old");
    simulation.run_for(kSettleTime);
    const Descriptor file = run_task(mount->open_file(inode)).value();
    EXPECT_EQ(run_task(mount->splice_page(file, 0)).value(), "old");
    return file;
  }

  template <typename T>
  static Task<> forward_result(Task<T> call, Future<T> result) {
    result.set_value(co_await call);
  }

  template <typename T>
  Future<T> start_call(Task<T> call) {
    const Future<T> result;
    mount->spawn_process(forward_result(std::move(call), result));
    return result;
  }

  template <typename T>
  T wait_for_result(Future<T> result) {
    return run_task([](Future<T> future) -> Task<T> { co_return co_await future; }(result));
  }

  // Returns after the reply, which the caller applies `delay` later.
  Future<Result<uint64_t>> start_late_seek(Descriptor file, Duration delay) {
    mount->get_kernel().delay_next_wake_up(delay);
    const auto size = start_call(mount->seek_end(file));
    simulation.run_for(10ms);
    return size;
  }

  // Appends "new" to each of `files` in order, so that one advance of the view has all appends.
  void append_in_one_advance(Descriptor unrelated_file, std::initializer_list<Descriptor> files) {
    reader_machine.set_paused(true);
    append_text(InodeId{unrelated_file.node_id}, "new");  // It answers the pending update request.
    simulation.run_for(kSettleTime);
    for (const Descriptor& file : files) append_text(InodeId{file.node_id}, "new");
    simulation.run_for(kSettleTime);
    reader_machine.set_paused(false);
  }

  // An lseek of the second file that shows its append implies the earlier one to the first file.
  void check_seek_during_advance(bool seeks_both_files) {
    start_mount({.preferred_node = "slave-1"}, {});
    const Descriptor unrelated_file = open_cached_file("unrelated");
    const Descriptor first_file = open_cached_file("first");
    const Descriptor second_file = open_cached_file("second");
    mount->get_kernel().get_inode(first_file.node_id).drop_delay = 1s;
    if (seeks_both_files) std::ignore = start_late_seek(first_file, 900ms);
    const auto late_size = start_late_seek(second_file, 600ms);
    append_in_one_advance(unrelated_file, {first_file, second_file});

    const uint64_t size = wait_for_result(late_size).value();
    const std::string contents = run_task(mount->splice_page(first_file, 0)).value();
    EXPECT_TRUE(size == 3 || contents == "oldnew") << "size=" << size << " contents=" << contents;
    EXPECT_EQ(run_task(mount->seek_end(second_file)).value(), 6);
    EXPECT_EQ(run_task(mount->splice_page(first_file, 0)).value(), "oldnew");
  }

  // Runs `grow_file` between the reply to an open with O_TRUNC and the kernel's truncation. The
  // opener's close, which would prove that truncation, arrives only after the check.
  void check_copy_after_late_truncation(const std::function<void(Descriptor)>& grow_file) {
    start_mount({.preferred_node = "master-2", .is_writable = true}, {.shows_callers = false});
    const Descriptor file = open_cached_file("file");
    const Future<Status> reply;
    mount->get_kernel().delay_next_wake_up(60ms);
    std::ignore = start_call(mount->truncate_by_open(
        InodeId{file.node_id}, [reply](const auto&) { reply.set_value({}); }, 1s));
    ASSERT_TRUE(wait_for_result(reply));
    grow_file(file);
    simulation.run_for(kSettleTime);
    EXPECT_FALSE(run_task(mount->is_copy_at_end(file, 2)).value());
    simulation.run_for(2s);
  }

  SimulatedMachine& kernel_machine = simulation.add_machine();
  std::optional<MountModel> mount;
};

TEST_F(LateCallerTest, SeekIsNotAheadOfAnotherFile) {
  check_seek_during_advance(/*seeks_both_files=*/false);
}

TEST_F(LateCallerTest, SeekIsNotAheadOfAnotherFileWithALateSeek) {
  check_seek_during_advance(/*seeks_both_files=*/true);
}

TEST_F(LateCallerTest, AnonymousCopySeesARemoteAppendAfterATruncatingOpen) {
  check_copy_after_late_truncation(
      [&](Descriptor file) { append_text(InodeId{file.node_id}, "new"); });
}

TEST_F(LateCallerTest, AnonymousCopySeesAnOwnWriteAfterATruncatingOpen) {
  check_copy_after_late_truncation([&](Descriptor file) {
    ASSERT_TRUE(run_task(mount->write_file(file, 0, "new", [](const auto&) {})));
  });
}

TEST_F(LateCallerTest, AnonymousCopySeesAnOwnExtensionAfterATruncatingOpen) {
  check_copy_after_late_truncation(
      [&](Descriptor file) { ASSERT_TRUE(run_task(mount->set_attributes(file, 3, nullptr))); });
}

}  // namespace
}  // namespace quorumfs
