#include "simulation/path_mount_model.h"

#include <sys/stat.h>

namespace quorumfs {
namespace {

using mount::MetadataGrants;

constexpr Duration kTransferDelay = 20us;
constexpr Duration kMaxWriteTime = 10ms;
constexpr Duration kLongTimeout = mount::kGrantSeconds * 1s;

}  // namespace

PathMountModel::PathMountModel(Runtime& kernel_runtime, SimulatedMachine& daemon,
                               client::Client& client, size_t max_grant_count)
    : kernel_runtime_(kernel_runtime),
      daemon_(daemon),
      client_(client),
      max_grant_count_(max_grant_count) {
  start_grants();
}

PathMountModel::PathMountModel(Runtime& kernel_runtime, SimulatedMachine& daemon,
                               client::Client& client, UsesWindows)
    : kernel_runtime_(kernel_runtime), daemon_(daemon), client_(client), uses_windows_(true) {
  start_grants();
}

void PathMountModel::start_grants() {
  if (uses_windows_) {
    window_grants_.emplace(client_, kernel_, timer_, *saved_grants_, directories_,
                           static_cast<mount::DirectoryFollower&>(*this));
  } else {
    grants_.emplace(client_, kernel_, *saved_grants_, max_grant_count_);
  }
}

Txid PathMountModel::get_shown_txid() {
  if (grants_->is_ready()) shown_txid_ = std::max(shown_txid_, client_.get_view().get_txid());
  return shown_txid_;
}

void PathMountModel::restart_daemon() {
  daemon_tasks_.cancel_all();
  start_grants();
}

Future<Status> PathMountModel::plan_fault(ReplyFault fault, InodeId inode, bool is_lookup,
                                          Duration duration) {
  return planned_fault_.emplace(fault, inode, is_lookup, duration).start;
}

Task<> PathMountModel::inject_fault(Request& request, InodeId inode, bool is_lookup) {
  if (!planned_fault_ || planned_fault_->inode != inode || planned_fault_->is_lookup != is_lookup) {
    co_return;
  }
  const PlannedFault plan = *std::exchange(planned_fault_, std::nullopt);
  plan.start.set_value({});
  if (plan.fault == ReplyFault::starved_caller || plan.fault == ReplyFault::killed_daemon) {
    request.thread.next_reply_delay = plan.duration;
    if (plan.fault == ReplyFault::killed_daemon) spawn_process(kill_daemon());
    co_return;
  }
  timer_.set_supervisor_paused(plan.fault == ReplyFault::paused_daemon_and_supervisor);
  // The reply is the first thing that the daemon does after the pause.
  daemon_.set_paused(true);
  co_await kernel_runtime_.sleep_for(plan.duration);
  spawn_process(resume_daemon(kMaxWriteTime));
}

// Its thread may be descheduled again after the write.
Task<> PathMountModel::resume_daemon(Duration delay) {
  co_await kernel_runtime_.sleep_for(delay);
  timer_.set_supervisor_paused(false);
  daemon_.set_paused(false);
}

Task<> PathMountModel::kill_daemon() {
  co_await kernel_runtime_.sleep_for(kTransferDelay);
  restart_daemon();
}

Task<> PathMountModel::scan_processes() {
  co_await daemon_.sleep_for(scan_duration_);
  ++scan_count_;
}

template <typename T>
Task<Result<T>> PathMountModel::send_request(Thread& thread, InodeId inode, RequestKind kind,
                                             Handler<T> handler) {
  const Future<Result<T>> reply;
  thread.activity = mount::ThreadActivity::idle;
  ++request_count_;
  ++queued_request_count_;
  daemon_.post_event(kTransferDelay, [=, &thread, this] {
    --queued_request_count_;
    auto request =
        std::make_unique<Request>(thread, [reply] { reply.set_value(ErrorCode::timeout); });
    request->activity.thread_id = request->upcall.thread_id = thread.id;
    request->activity.node_id = to_underlying(inode);
    daemon_tasks_.spawn(answer_request<T>(std::move(request), kind, handler, reply));
  });
  co_return co_await reply;
}

template <typename T>
Task<> PathMountModel::answer_request(std::unique_ptr<Request> request, RequestKind kind,
                                      Handler<T> handler, Future<Result<T>> reply) {
  if (grants_) grants_->record_request(request->activity, kind);
  if (window_grants_) window_grants_->record_request(request->thread.id);
  moves_.record_request(request->thread.id);
  directories_.confirm_move({InodeId{request->activity.node_id}}, request->thread.id);
  if (grants_) co_await grants_->wait_until_ready();
  reply.set_value(co_await handler(*request));
  request.reset();
}

PathMountModel::Request::~Request() {
  fail_if_unanswered();
  thread.activity = mount::ThreadActivity::runnable;
  if (upcall.is_reply_written) *upcall.is_reply_written = true;
}

Task<> PathMountModel::prepare_directory_entry(Request& request, InodeId directory,
                                               Location location) {
  if (auto* move = directories_.record_lookup(directory, {location.base})) {
    move->thread_id = request.thread.id;
  }
  if (directories_.may_move_entry(directory, {location.base}, location.path)) {
    const auto parents = directories_.list_parents(directory);
    const bool had_timeout =
        window_grants_ ? window_grants_->prepare_move(parents)
                       : max_grant_count_ > 0 && grants_->prepare_move(directory, parents);
    co_await moves_.prepare_move(request.upcall, directory, parents, had_timeout);
  } else {
    moves_.record_lookup_reply(request.upcall, directory);
  }
  directories_.add_reference(directory, {location.base}, location.path);
}

PathMountModel::EntryReply PathMountModel::make_reply(std::string name, const Attributes& file,
                                                      MetadataGrants::Grant grant) {
  return {std::move(name), file, grant.has_entry ? kLongTimeout : Duration(),
          grant.has_attributes ? kLongTimeout : Duration()};
}

Task<PathMountModel::EntryReply> PathMountModel::grant_absence(Request& request, InodeId parent,
                                                               std::string name) {
  if (grants_) co_return make_reply(name, {}, {grants_->grant_absence({}, parent, name)});
  if (!window_grants_->grant_absence(request.upcall, parent, name)) co_return EntryReply{name};
  co_await inject_fault(request, parent, /*is_lookup=*/true);
  co_return EntryReply{name, {}, mount::kWindowGrantTimeout};
}

Task<PathMountModel::EntryReply> PathMountModel::grant_entry(Request& request, InodeId parent,
                                                             std::string name, Attributes file) {
  if (grants_) {
    grants_->add_reference(file);
    co_return make_reply(name, file, grants_->grant_entry(request.upcall, parent, name, file));
  }
  window_grants_->add_reference(file);
  if (!S_ISDIR(file.mode) || !window_grants_->grant_entry(request.upcall, parent, name, file.inode))
    co_return EntryReply{name, file};
  co_await inject_fault(request, parent, /*is_lookup=*/true);
  co_return EntryReply{name, file, mount::kWindowGrantTimeout};
}

Task<PathMountModel::EntryReply> PathMountModel::grant_attributes(Request& request,
                                                                  Attributes file) {
  if (grants_) {
    grants_->record_attributes(file);
    co_return make_reply("", file,
                         {.has_attributes = grants_->grant_attributes(request.upcall, file)});
  }
  window_grants_->record_attributes(file);
  if (!window_grants_->grant_attributes(request.upcall, file))
    co_return EntryReply{.attributes = file};
  const uint32_t* timeout = window_grants_->get_attribute_timeout();
  co_await inject_fault(request, file.inode, /*is_lookup=*/false);
  co_return EntryReply{.attributes = file, .attribute_timeout = Duration(*timeout)};
}

Task<Result<PathMountModel::EntryReply>> PathMountModel::look_up_name(Thread& thread,
                                                                      InodeId parent,
                                                                      std::string name) {
  co_return co_await send_request<EntryReply>(
      thread, parent, RequestKind::ordinary, [&](Request& request) -> Task<Result<EntryReply>> {
        auto file = grants_ ? grants_->find_cached_entry({}, parent, name) : std::nullopt;
        if (!file) file = co_await client_.lookup({}, parent, name);
        if (file->has_error(ErrorCode::not_found) || file->has_error(ErrorCode::stale_inode)) {
          co_return co_await grant_absence(request, parent, name);
        }
        const Attributes attributes = QFS_CO_TRY(*file);
        if (S_ISDIR(attributes.mode)) {
          co_await prepare_directory_entry(request, attributes.inode, {parent, name});
        }
        co_return co_await grant_entry(request, parent, name, attributes);
      });
}

Task<Result<PathMountModel::EntryReply>> PathMountModel::get_attributes(Thread& thread,
                                                                        InodeId inode) {
  co_return co_await send_request<EntryReply>(
      thread, inode, RequestKind::ordinary, [&](Request& request) -> Task<Result<EntryReply>> {
        Status status;
        if (grants_) {
          status = co_await grants_->get_barriers().pass_barrier(request.activity, inode);
        } else {
          co_await window_grants_->pass_gate(inode);
        }
        if (!status && thread.revalidates && thread.id != mount::kAnonymousThreadId) {
          ++failed_restart_count_;
        }
        QFS_CO_TRY(status);
        const Attributes file = QFS_CO_TRY(co_await client_.get_attributes({}, inode));
        if (S_ISDIR(file.mode)) co_await moves_.pass_barrier(request.upcall, inode);
        co_return co_await grant_attributes(request, file);
      });
}

Task<Result<std::vector<PathMountModel::EntryReply>>> PathMountModel::read_directory(
    Thread& thread, InodeId directory) {
  using Replies = std::vector<EntryReply>;
  co_return co_await send_request<Replies>(
      thread, directory, RequestKind::ordinary, [&](Request& request) -> Task<Result<Replies>> {
        client::ListingView view;
        const DirectoryPage page = QFS_CO_TRY(co_await client_.read_directory(
            {}, {.location = {directory}, .includes_attributes = true}, view));
        // The kernel requests the later parts of a page whenever the program does.
        if (daemon_.get_random().draw_bool(0.3)) {
          co_await daemon_.sleep_for(daemon_.get_random().draw_duration(0ms, 30ms));
        }
        Replies replies;
        for (const DirectoryEntry& entry : page.entries) {
          if (!grants_ || !entry.attributes ||
              directories_.may_move_entry(entry.inode, {directory}, entry.name))
            continue;
          const MetadataGrants::Grant grant =
              grants_->grant_listed_entry(request.upcall, directory, entry.name, *entry.attributes);
          if (!grant.has_entry) continue;
          if (S_ISDIR(entry.file_type))
            directories_.add_reference(entry.inode, {directory}, entry.name);
          replies.push_back(make_reply(entry.name, *entry.attributes, grant));
        }
        co_return replies;
      });
}

Task<Result<MutationResult>> PathMountModel::create_file(Thread& thread, Location location) {
  co_return co_await send_request<MutationResult>(
      thread, location.base, RequestKind::mutation, [&](Request&) -> Task<Result<MutationResult>> {
        const MutationResult result =
            QFS_CO_TRY(co_await client_.mutate({}, operation::Create{location, S_IFREG | 0644}));
        QFS_CO_TRY(co_await client_.wait_for_view(result.txid));
        shown_txid_ = std::max(shown_txid_, result.txid);
        grants_ ? grants_->add_reference(*result.attributes)
                : window_grants_->add_reference(*result.attributes);
        co_return result;
      });
}

Task<Result<MutationResult>> PathMountModel::rename_file(Thread& thread, operation::Rename rename,
                                                         InodeId inode) {
  co_return co_await send_request<MutationResult>(
      thread, rename.source.base, RequestKind::mutation,
      [&](Request& request) -> Task<Result<MutationResult>> {
        const MutationResult result = QFS_CO_TRY(co_await client_.mutate({}, rename));
        QFS_CO_TRY(co_await client_.wait_for_view(result.txid));
        if (window_grants_) co_await window_grants_->prepare_rename(rename);
        co_await moves_.prepare_rename(request.upcall, {rename.source.base},
                                       request.activity.arrival_time);
        directories_.record_rename(inode, {rename.destination.base}, rename.destination.path);
        shown_txid_ = std::max(shown_txid_, result.txid);
        co_return result;
      });
}

void PathMountModel::forget_inode(InodeId inode, uint64_t reference_count) {
  daemon_.post_event(kTransferDelay, [=, this] {
    if (grants_) grants_->remove_references(inode, reference_count);
    if (window_grants_) window_grants_->remove_references(inode, reference_count);
    directories_.remove_references(inode, reference_count);
  });
}

}  // namespace quorumfs
