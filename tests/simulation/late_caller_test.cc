// Callers that run long after the daemon has sent their reply, on each kind of mount.
#include "fs/schema/command.h"
#include "simulation/client_fixture.h"
#include "simulation/mount_model.h"

namespace quorumfs {
namespace {

using namespace std::string_view_literals;
using Descriptor = MountModel::Descriptor;

constexpr Duration kSettleTime = 100ms;
// Longer than the cluster waits for a session that reports no progress with a recall.
constexpr Duration kStarvationTime = 6s;

class LateCallerTest : public ClientFixture,
                       public testing::WithParamInterface<std::tuple<bool, bool>> {
 protected:
  void start_mount(std::string node_name = "master-2") {
    reader = cluster.create_client(reader_machine,
                                   {.preferred_node = std::move(node_name), .is_writable = true});
    const auto [is_privileged, shows_callers] = GetParam();
    mount.emplace(kernel_machine, reader_machine, *reader,
                  KernelModel::Options{is_privileged, shows_callers});
    mount->get_kernel().disable_starvation();
  }

  // Creates a file that contains "old", and returns once its page is in the kernel.
  Descriptor open_cached_file(std::string path) {
    const InodeId inode = create_file({.path = std::move(path)}, "old");
    simulation.run_for(kSettleTime);
    const Descriptor file = run_task(mount->open_file(inode)).value();
    EXPECT_EQ(splice_text(file), "old");
    return file;
  }

  // Returns the first page, or the name of the error.
  std::string splice_text(Descriptor file, uint64_t offset = 0) {
    const Result<std::string> text = run_task(mount->splice_page(file, offset));
    return text ? *text : std::string(to_string(text.error().code));
  }

  std::string read_stored_text(Descriptor file) {
    const auto bytes = run_task(writer->read_file({}, {InodeId{file.node_id}}, 0, kKiB));
    return std::string(flatten_chain(bytes.value()).view());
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

  Future<Result<MutationResult>> start_remote_append(Descriptor file) {
    const operation::Write append{.location = {InodeId{file.node_id}}, .appends = true};
    return start_call(writer->mutate({}, append, Buffer::copy_from("new")));
  }

  // Returns a file that was cut to "o" while it was closed, and was then opened again. The caller
  // of `stat` has lowered the kernel's size in between, and has yet to zero the rest of the page.
  Descriptor open_after_late_stat(Task<Status> (MountModel::*stat)(Descriptor)) {
    const Descriptor file = open_cached_file("file");
    run_task(mount->close_file(file));
    mutate(operation::SetAttributes{.location = {InodeId{file.node_id}}, .size = 1});
    mount->get_kernel().delay_next_truncation(700ms);
    std::ignore = start_call(std::invoke(stat, *mount, file));
    simulation.run_for(kSettleTime);
    return run_task(mount->open_file(InodeId{file.node_id})).value();
  }

  // Returns after the reply, which the caller applies `delay` later.
  Future<Result<uint64_t>> start_late_seek(Descriptor file, Duration delay) {
    mount->get_kernel().delay_next_wake_up(delay);
    const auto size = start_call(mount->seek_end(file));
    simulation.run_for(10ms);
    return size;
  }

  // Likewise for ftruncate, or fchmod if `size` is nullopt.
  Future<Status> start_late_change(Descriptor file, std::optional<uint64_t> size, Duration delay) {
    const Future<Status> reply;
    const auto outcome = start_call(mount->set_attributes(file, size, [=, this](const auto&) {
      mount->get_kernel().delay_next_wake_up(delay);
      reply.set_value({});
    }));
    std::ignore = wait_for_result(reply);
    return outcome;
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
    start_mount("slave-1");
    const Descriptor unrelated_file = open_cached_file("unrelated");
    const Descriptor first_file = open_cached_file("first");
    const Descriptor second_file = open_cached_file("second");
    mount->get_kernel().get_inode(first_file.node_id).drop_delay = kStarvationTime;
    if (seeks_both_files) std::ignore = start_late_seek(first_file, 4s);
    const auto late_size = start_late_seek(second_file, 3s);
    append_in_one_advance(unrelated_file, {first_file, second_file});

    const uint64_t size = wait_for_result(late_size).value();
    const std::string contents = splice_text(first_file);
    EXPECT_TRUE(size == 3 || contents == "oldnew") << "size=" << size << " contents=" << contents;
    EXPECT_EQ(run_task(mount->seek_end(second_file)).value(), 6);
    EXPECT_EQ(splice_text(first_file), "oldnew");
  }

  // Returns a file that was cut to "o" and then extended by another host, while the thread that
  // has lowered the kernel's size has yet to zero the rest of the page.
  Descriptor truncate_and_extend(bool is_own_truncation) {
    start_mount();
    const Descriptor file = open_cached_file("file");
    mount->get_kernel().delay_next_truncation(kStarvationTime / 2);
    if (is_own_truncation) {
      std::ignore = start_call(mount->set_attributes(file, 1, nullptr));
    } else {
      mutate(operation::SetAttributes{.location = {InodeId{file.node_id}}, .size = 1});
    }
    simulation.run_for(kSettleTime);
    std::ignore = start_remote_append(file);
    simulation.run_for(kSettleTime);
    return file;
  }

  // Checks the calls at the old size, in each instant from the end of the append to that of `call`.
  void check_append_stays_visible(Descriptor file, uint64_t old_size, const Future<Status>& call) {
    ASSERT_TRUE(wait_for_result(start_remote_append(file)));
    const KernelModel::Inode& inode = mount->get_kernel().get_inode(file.node_id);
    ASSERT_GT(inode.size, old_size);
    ASSERT_TRUE(wait_for_result(call));
    EXPECT_GT(inode.size, old_size);
    EXPECT_FALSE(run_task(mount->is_copy_at_end(file, old_size)).value());
    EXPECT_EQ(splice_text(file, old_size), "new");
  }

  SimulatedMachine& kernel_machine = simulation.add_machine();
  std::optional<MountModel> mount;
};

TEST_P(LateCallerTest, StoreOfZeroAfterATruncationAndExtensionIsKept) {
  const Descriptor file = truncate_and_extend(/*is_own_truncation=*/false);
  while (!run_task(mount->store_byte(file, 2, '\0'))) simulation.run_for(kSettleTime);
  simulation.run_for(kStarvationTime);
  ASSERT_TRUE(run_task(mount->sync_mapping(file)));
  EXPECT_EQ(read_stored_text(file), "on\0w"sv);
}

TEST_P(LateCallerTest, WriteBackAfterARemoteTruncationKeepsTheExtension) {
  const Descriptor file = truncate_and_extend(/*is_own_truncation=*/false);
  ASSERT_TRUE(run_task(mount->store_byte(file, 0, 'X')));
  simulation.run_for(kStarvationTime);
  ASSERT_TRUE(run_task(mount->sync_mapping(file)));
  EXPECT_EQ(read_stored_text(file), "Xnew");
}

TEST_P(LateCallerTest, WriteBackAfterAnOwnTruncationKeepsTheExtension) {
  const Descriptor file = truncate_and_extend(/*is_own_truncation=*/true);
  ASSERT_TRUE(run_task(mount->store_byte(file, 0, 'X')));
  simulation.run_for(kStarvationTime);
  ASSERT_TRUE(run_task(mount->sync_mapping(file)));
  EXPECT_EQ(read_stored_text(file), "Xnew");
}

TEST_P(LateCallerTest, StoreUndoesNoLaterWriteOfTheServedValue) {
  start_mount("slave-1");
  const Descriptor file = open_cached_file("file");
  ASSERT_TRUE(run_task(mount->store_byte(file, 0, 'X')));
  ASSERT_TRUE(run_task(mount->store_byte(file, 1, 'Y')));
  mutate(operation::Write{.location = {InodeId{file.node_id}}, .offset = 1}, "l");
  ASSERT_TRUE(run_task(mount->sync_mapping(file)));
  EXPECT_EQ(read_stored_text(file), "Xld");

  ASSERT_TRUE(run_task(mount->store_byte(file, 1, 'Z')));
  ASSERT_TRUE(run_task(mount->sync_mapping(file)));
  EXPECT_EQ(read_stored_text(file), "XZd");
}

TEST_P(LateCallerTest, StoreUndoesNoWriteOfTheServedValueDuringAPause) {
  start_mount();
  const Descriptor file = open_cached_file("file");
  ASSERT_TRUE(run_task(mount->store_byte(file, 0, 'X')));
  ASSERT_TRUE(run_task(mount->store_byte(file, 1, 'Y')));
  reader_machine.set_paused(true);
  mutate(operation::Write{.location = {InodeId{file.node_id}}, .offset = 1}, "l");
  reader_machine.set_paused(false);
  simulation.run_for(2s);
  EXPECT_FALSE(run_task(mount->sync_mapping(file)));
  EXPECT_EQ(read_stored_text(file), "Xld");
}

TEST_P(LateCallerTest, StoreOfTheStaleValueDuringATruncationIsKeptOrFails) {
  start_mount();
  const Descriptor file = open_cached_file("file");
  ASSERT_TRUE(run_task(mount->store_byte(file, 0, 'X')));
  const auto truncation = start_late_change(file, 3, 1s);
  mutate(operation::Write{.location = {InodeId{file.node_id}}, .offset = 1}, "N");
  ASSERT_TRUE(run_task(mount->store_byte(file, 1, 'l')));
  ASSERT_TRUE(wait_for_result(truncation));
  const Status status = run_task(mount->sync_mapping(file));
  EXPECT_EQ(read_stored_text(file), status ? "Xld" : "XNd");
}

TEST_P(LateCallerTest, LateStatZeroesNoMappedPage) {
  start_mount();
  const Descriptor file = open_cached_file("file");
  // The stat overtakes the daemon's own refresh.
  mount->get_kernel().get_inode(file.node_id).drop_delay = kSettleTime;
  const operation::SetAttributes truncation{.location = {InodeId{file.node_id}}, .size = 1};
  const auto result = start_call(writer->mutate({}, truncation));
  simulation.run_for(kSettleTime / 2);
  mount->get_kernel().delay_next_truncation(1s);
  std::ignore = start_call(mount->stat_file(file));
  ASSERT_TRUE(wait_for_result(result));
  ASSERT_TRUE(wait_for_result(start_remote_append(file)));
  ASSERT_TRUE(run_task(mount->store_byte(file, 0, 'X')));
  simulation.run_for(2s);
  ASSERT_TRUE(run_task(mount->sync_mapping(file)));
  EXPECT_EQ(read_stored_text(file), "Xnew");
}

TEST_P(LateCallerTest, StatThatIsBlockedInItsReplyZeroesNoMappedPage) {
  start_mount();
  mount->get_kernel().block_truncations();
  const Descriptor file = open_after_late_stat(&MountModel::stat_file);
  ASSERT_TRUE(wait_for_result(start_remote_append(file)));
  // The READ fails if the caller waits for its page.
  while (!run_task(mount->store_byte(file, 0, 'X'))) simulation.run_for(kSettleTime);
  simulation.run_for(2s);
  ASSERT_TRUE(run_task(mount->sync_mapping(file)));
  EXPECT_EQ(read_stored_text(file), "Xnew");
}

TEST_P(LateCallerTest, WriteEndsWhileTheCallerOfAStatWaitsForItsLock) {
  start_mount();
  const Descriptor file = open_after_late_stat(&MountModel::stat_and_lock_file);
  EXPECT_TRUE(run_task(mount->write_file(file, 1, "new", [](const auto&) {})));
  EXPECT_EQ(splice_text(file), "onew");
}

// The daemon learns of the first append only while it answers the lseek.
TEST_P(LateCallerTest, SeekAfterALapseIgnoresADelayedRecall) {
  start_mount();
  for (Duration delay = 0us; delay < 8ms; delay += 100us) {
    const Descriptor file = open_cached_file(fmt::format("file-{}", delay.count()));
    const auto first_append = start_remote_append(file);
    simulation.run_for(delay);
    simulation.isolate_machines({&reader_machine});
    ASSERT_TRUE(wait_for_result(first_append));
    ASSERT_TRUE(wait_for_result(start_remote_append(file)));
    const auto size = start_call(mount->seek_end(file));
    simulation.run_for(1ms);
    simulation.unblock_all_links();
    ASSERT_EQ(wait_for_result(size).value(), 9);
    run_task(mount->close_file(file));
    simulation.run_for(3s);
  }
}

TEST_P(LateCallerTest, SeekThatEndsInAnOutageReturnsTheFileSize) {
  start_mount();
  const Descriptor file = open_cached_file("file");
  const auto size = start_late_seek(file, 3s);
  for (SimulatedNode* node : cluster.get_nodes()) node->get_machine().set_paused(true);
  EXPECT_EQ(wait_for_result(size).value(), 3);
  simulation.run_for(kSettleTime);
  const bool has_fence = std::get<0>(GetParam());
  EXPECT_EQ(mount->get_kernel().get_inode(file.node_id).size, has_fence ? 3 : mount::kInflatedSize);
}

TEST_P(LateCallerTest, CopyThatBeganInAPauseIsDeniedHoweverLateItsEvent) {
  if (!std::get<0>(GetParam())) GTEST_SKIP() << "it needs a fence";
  start_mount();
  const Descriptor file = open_cached_file("file");
  mount->get_fence().set_event_delay(2s);
  reader_machine.set_paused(true);
  ASSERT_TRUE(wait_for_result(start_remote_append(file)));
  const auto is_at_end = start_call(mount->is_copy_at_end(file, 3));
  reader_machine.set_paused(false);
  EXPECT_TRUE(wait_for_result(is_at_end).has_error(ErrorCode::not_permitted));
  Descriptor usable_file = file;
  if (!std::get<1>(GetParam())) {  // Only a close proves that no anonymous copy remains.
    run_task(mount->close_file(file));
    usable_file = run_task(mount->open_file(InodeId{file.node_id})).value();
  }
  EXPECT_FALSE(run_task(mount->is_copy_at_end(usable_file, 3)).value());
  simulation.run_for(2s);
  EXPECT_FALSE(mount->get_fence().is_held(file.node_id));
}

TEST_P(LateCallerTest, CopyThatBeganInAPauseIsDeniedHoweverLateItReachesTheFence) {
  if (!std::get<0>(GetParam())) GTEST_SKIP() << "it needs a fence";
  start_mount();
  const Descriptor file = open_cached_file("file");
  const Descriptor other_file = open_cached_file("other");
  reader_machine.set_paused(true);
  ASSERT_TRUE(wait_for_result(start_remote_append(file)));
  mount->get_kernel().delay_next_wake_up(kStarvationTime);
  const auto is_at_end = start_call(mount->is_copy_at_end(file, 3));
  simulation.run_for(kSettleTime);
  reader_machine.set_paused(false);
  simulation.run_for(kStarvationTime / 2);
  EXPECT_FALSE(mount->get_fence().is_raised());
  EXPECT_TRUE(run_task(mount->is_copy_at_end(other_file, 3)).value());
  EXPECT_TRUE(wait_for_result(is_at_end).has_error(ErrorCode::not_permitted));
}

TEST_P(LateCallerTest, CopyThatBeganInAPauseIsDeniedIfTheFileWasLostWithTheSession) {
  if (!std::get<0>(GetParam())) GTEST_SKIP() << "it needs a fence";
  start_mount();
  const Descriptor file = open_cached_file("file");
  reader_machine.set_paused(true);
  append_text(InodeId{file.node_id}, "new");
  mutate(operation::Unlink{{.path = "file"}});
  simulation.run_for(4 * fs::kSessionTimeout);
  const auto is_at_end = start_call(mount->is_copy_at_end(file, 3));
  reader_machine.set_paused(false);
  EXPECT_TRUE(wait_for_result(is_at_end).has_error(ErrorCode::not_permitted));
}

TEST_P(LateCallerTest, CopyIsDeniedIfAPauseHasInterruptedTheUpdate) {
  if (!std::get<0>(GetParam())) GTEST_SKIP() << "it needs a fence";
  start_mount();
  const Descriptor file = open_cached_file("file");
  mount->get_kernel().get_inode(file.node_id).drop_delay = 2 * kSettleTime;
  const auto append = start_remote_append(file);
  simulation.run_for(kSettleTime);
  reader_machine.set_paused(true);
  ASSERT_TRUE(wait_for_result(append));
  const auto is_at_end = start_call(mount->is_copy_at_end(file, 3));
  reader_machine.set_paused(false);
  EXPECT_TRUE(wait_for_result(is_at_end).has_error(ErrorCode::not_permitted));
}

// A shorter term would raise the fence, or fail an append, without any outage.
TEST_P(LateCallerTest, FirstOpenOfAnIdleMountLeavesTimeToRenewTheLease) {
  start_mount();
  const Descriptor first_file = open_cached_file("file");
  run_task(mount->close_file(first_file));
  for (Duration idle_time = 2s; idle_time < 7s; idle_time += 130ms) {
    simulation.run_for(idle_time);
    const Descriptor file = run_task(mount->open_file(InodeId{first_file.node_id})).value();
    EXPECT_GT(mount->get_fence().get_deadline() - reader_machine.get_time(), 400ms);
    run_task(mount->close_file(file));
  }
}

TEST_P(LateCallerTest, HeldVersionIncludesOwnStores) {
  start_mount();
  const Descriptor file = open_cached_file("file");
  ASSERT_TRUE(run_task(mount->store_byte(file, 0, 'X')));
  const auto call = start_late_change(file, std::nullopt, 1s);
  std::ignore = start_remote_append(file);
  simulation.run_for(kSettleTime);
  KernelModel& kernel = mount->get_kernel();
  run_task(kernel.drop_pages(kernel.get_inode(file.node_id), mount::kWholeFile));
  EXPECT_EQ(splice_text(file), "Xld");
  ASSERT_TRUE(wait_for_result(call));
  simulation.run_for(kSettleTime);
  EXPECT_EQ(splice_text(file), "Xldnew");
}

TEST_P(LateCallerTest, SeekIsNotAheadOfAnotherFile) {
  check_seek_during_advance(/*seeks_both_files=*/false);
}

TEST_P(LateCallerTest, SeekIsNotAheadOfAnotherFileWithALateSeek) {
  check_seek_during_advance(/*seeks_both_files=*/true);
}

TEST_P(LateCallerTest, ModeChangeUndoesNoAcknowledgedAppend) {
  start_mount();
  const Descriptor file = open_cached_file("file");
  check_append_stays_visible(file, 3, start_late_change(file, std::nullopt, kStarvationTime));
}

TEST_P(LateCallerTest, TruncatingOpenUndoesNoAcknowledgedAppend) {
  start_mount();
  const Descriptor file = open_cached_file("file");
  const Future<Status> reply;
  const auto call = start_call(mount->truncate_by_open(InodeId{file.node_id}, [&](const auto&) {
    mount->get_kernel().delay_next_wake_up(kStarvationTime);
    reply.set_value({});
  }));
  ASSERT_TRUE(wait_for_result(reply));
  check_append_stays_visible(file, 0, call);
}

TEST_P(LateCallerTest, CreateUndoesNoAcknowledgedAppend) {
  start_mount();
  mount->get_kernel().delay_next_wake_up(kStarvationTime);
  const auto call = start_call(mount->create_file({.path = "file"}));
  simulation.run_for(kSettleTime);
  const InodeId inode = run_task(writer->lookup({}, kRootInode, "file")).value().inode;
  append_text(inode, "new");
  EXPECT_FALSE(run_task(mount->is_copy_at_end(wait_for_result(call).value(), 0)).value());
}

TEST_P(LateCallerTest, WriterFailsIfACallerOutlastsItsTimeout) {
  start_mount();
  const Descriptor file = open_cached_file("file");
  const auto call = start_late_change(file, std::nullopt, 2 * writer->get_timeout());
  EXPECT_TRUE(wait_for_result(start_remote_append(file)).has_error(ErrorCode::timeout));
  ASSERT_TRUE(wait_for_result(call));
  simulation.run_for(kSettleTime);
  EXPECT_EQ(splice_text(file), "oldnew");
}

TEST_P(LateCallerTest, SpliceShowsNoPaddingBeforeATruncationIsApplied) {
  start_mount();
  const Descriptor file = open_cached_file("file");
  const auto call = start_late_change(file, 1, 500ms);
  simulation.run_for(100ms);
  const std::string text = splice_text(file);
  EXPECT_TRUE(text == "o" || text == "old") << "size=" << text.size();
  EXPECT_TRUE(wait_for_result(call));
  EXPECT_EQ(splice_text(file), "o");
}

TEST_P(LateCallerTest, WriteDuringATruncationOfADirtyFileIsVisibleOnceAcknowledged) {
  start_mount();
  const Descriptor file = open_cached_file("file");
  ASSERT_TRUE(run_task(mount->store_byte(file, 0, 'X')));
  const auto call = start_late_change(file, 3, 1s);
  const operation::Write write{.location = {InodeId{file.node_id}}, .offset = 1};
  mutate(write, "NE");
  EXPECT_EQ(splice_text(file), "XNE");
  EXPECT_TRUE(wait_for_result(call));
}

TEST_P(LateCallerTest, LaggingTruncationOfADirtyFileShowsAllEarlierChanges) {
  start_mount("slave-1");
  const Descriptor other_file = open_cached_file("other");
  const Descriptor file = open_cached_file("file");
  ASSERT_TRUE(run_task(mount->store_byte(file, 0, 'X')));
  mount->get_kernel().get_inode(file.node_id).drop_delay = kSettleTime;
  mutate(operation::Write{.location = {InodeId{file.node_id}}, .offset = 1}, "NE");
  simulation.run_for(kSettleTime / 2);
  append_text(InodeId{other_file.node_id}, "new");
  ASSERT_TRUE(run_task(mount->set_attributes(file, 3, nullptr)));
  EXPECT_EQ(splice_text(other_file), "oldnew");
  EXPECT_EQ(splice_text(file), "XNE");
}

TEST_P(LateCallerTest, LaggingTruncationsOfTwoDirtyFilesSucceed) {
  start_mount("slave-1");
  for (Duration delay = 0ms; delay < 30ms; delay += 1ms) {
    const Descriptor first_file = open_cached_file(fmt::format("first-{}", delay.count()));
    const Descriptor second_file = open_cached_file(fmt::format("second-{}", delay.count()));
    ASSERT_TRUE(run_task(mount->store_byte(first_file, 0, 'X')));
    ASSERT_TRUE(run_task(mount->store_byte(second_file, 0, 'Y')));
    const auto first_call = start_call(mount->set_attributes(first_file, 2, nullptr));
    simulation.run_for(delay);
    ASSERT_TRUE(run_task(mount->set_attributes(second_file, 2, nullptr)));
    EXPECT_EQ(splice_text(second_file), "Yl");
    ASSERT_TRUE(wait_for_result(first_call));
    EXPECT_EQ(splice_text(first_file), "Xl");
  }
}

TEST_P(LateCallerTest, AppendThatBeginsInAnOutageHasTheRightOffset) {
  start_mount();
  Descriptor file = open_cached_file("file");
  for (SimulatedNode* node : cluster.get_nodes()) node->get_machine().set_paused(true);
  simulation.run_for(2s);
  const auto offset = start_call(mount->write_file(file, {}, "new", [](const auto&) {}));
  simulation.run_for(1s);
  for (SimulatedNode* node : cluster.get_nodes()) node->get_machine().set_paused(false);
  EXPECT_EQ(wait_for_result(offset).value(), 6);
  EXPECT_EQ(read_stored_text(file), "oldnew");
  simulation.run_for(2s);
  // If the append commits before the lease is renewed, the file has grown during the outage. The
  // fence then denies anonymous reads until it is opened again.
  std::string text = splice_text(file);
  if (GetParam() == std::tuple(true, false) && text == "not_permitted") {
    run_task(mount->close_file(file));
    file = run_task(mount->open_file(InodeId{file.node_id})).value();
    text = splice_text(file);
  }
  EXPECT_EQ(text, "oldnew");
}

// Without a fence, the reply has the inflated size.
TEST_P(LateCallerTest, ModeChangeThatEndsWithAnOutageExposesNoPadding) {
  start_mount();
  const Descriptor file = open_cached_file("file");
  for (SimulatedNode* node : cluster.get_nodes()) node->get_machine().set_paused(true);
  const auto call = start_call(mount->set_attributes(
      file, std::nullopt, [this](const auto&) { mount->get_kernel().delay_next_wake_up(800ms); }));
  simulation.run_for(900ms);
  const auto text = start_call(mount->splice_page(file, 0));
  for (SimulatedNode* node : cluster.get_nodes()) node->get_machine().set_paused(false);
  simulation.run_for(700ms);
  mount->get_kernel().delay_next_truncation(kSettleTime);
  KernelModel::Inode& inode = mount->get_kernel().get_inode(file.node_id);
  const auto exposes_padding = [&] {
    return inode.size > 3 && inode.pages.contains(0) && !inode.pages.at(0).data.empty();
  };
  EXPECT_FALSE(simulation.run_until(exposes_padding, 2s));
  EXPECT_TRUE(wait_for_result(call));
  // The READ fails if the caller waits for its page.
  const Result<std::string> result = wait_for_result(text);
  EXPECT_TRUE(result ? *result == "old" : result.has_error(ErrorCode::interrupted));
  EXPECT_EQ(splice_text(file), "old");
}

TEST_P(LateCallerTest, CallsAtTheEndOfAFileThatWasDeletedWithTheSessionFail) {
  start_mount();
  const Descriptor file = open_cached_file("file");
  reader_machine.set_paused(true);
  append_text(InodeId{file.node_id}, "new");
  mutate(operation::Unlink{{.path = "file"}});
  simulation.run_for(4 * fs::kSessionTimeout);
  reader_machine.set_paused(false);
  simulation.run_for(2s);
  const bool is_denied = GetParam() == std::tuple(true, false);  // Each call may be a late copy.
  EXPECT_EQ(splice_text(file, 3), is_denied ? "not_permitted" : "stale_inode");
  const Result<bool> is_at_end = run_task(mount->is_copy_at_end(file, 3));
  EXPECT_TRUE(is_denied ? is_at_end.has_error(ErrorCode::not_permitted) : !is_at_end.value());
}

TEST_P(LateCallerTest, AsynchronousWritesThatAReductionOvertakesRaiseTheSize) {
  start_mount();
  for (const bool is_own_truncation : {false, true}) {
    const InodeId inode = create_file({.path = fmt::format("{}", is_own_truncation)}, "oldold");
    const Descriptor file = run_task(mount->open_file(inode)).value();
    const auto first = start_call(mount->write_asynchronously(file, 0, "new", 1s));
    const auto second = start_call(mount->write_asynchronously(file, 3, "new", 1s));
    if (is_own_truncation) {
      ASSERT_TRUE(run_task(mount->set_attributes(file, 0, nullptr)));
    } else {
      mutate(operation::SetAttributes{.location = {inode}, .size = 0});
    }
    ASSERT_EQ(mount->get_kernel().get_inode(file.node_id).size, 0);

    ASSERT_TRUE(wait_for_result(first));
    ASSERT_TRUE(wait_for_result(second));
    EXPECT_FALSE(run_task(mount->is_copy_at_end(file, 5)).value()) << is_own_truncation;
    EXPECT_EQ(splice_text(file), "newnew") << is_own_truncation;
  }
}

INSTANTIATE_TEST_SUITE_P(Mounts, LateCallerTest, testing::Combine(testing::Bool(), testing::Bool()),
                         [](const auto& info) {
                           return fmt::format("{}_{}",
                                              std::get<0>(info.param) ? "Fence" : "NoFence",
                                              std::get<1>(info.param) ? "Visible" : "Anonymous");
                         });

}  // namespace
}  // namespace quorumfs
