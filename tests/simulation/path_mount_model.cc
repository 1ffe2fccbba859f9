#include "simulation/path_mount_model.h"

#include <sys/stat.h>

namespace quorumfs {
namespace {

using mount::MetadataGrants;

constexpr Duration kTransferDelay = 20us;

}  // namespace

PathMountModel::PathMountModel(Runtime& kernel_runtime, SimulatedMachine& daemon,
                               client::Client& client, size_t max_grant_count)
    : daemon_(daemon),
      client_(client),
      max_grant_count_(max_grant_count),
      kernel_(kernel_runtime, kernel_tasks_, daemon, *this),
      saved_grants_(static_cast<mount::SavedGrants*>(std::calloc(1, sizeof(mount::SavedGrants))),
                    &std::free) {
  grants_.emplace(client_, kernel_, *saved_grants_, max_grant_count_);
}

Txid PathMountModel::get_shown_txid() {
  if (grants_->is_ready()) shown_txid_ = std::max(shown_txid_, client_.get_view().get_txid());
  return shown_txid_;
}

void PathMountModel::restart_daemon() {
  daemon_tasks_.cancel_all();
  grants_.emplace(client_, kernel_, *saved_grants_, max_grant_count_);
}

template <typename T>
Task<Result<T>> PathMountModel::send_request(Thread& thread, InodeId inode, RequestKind kind,
                                             Handler<T> handler) {
  const Future<Result<T>> reply;
  thread.activity = mount::ThreadActivity::idle;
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
  grants_->record_request(request->activity, kind);
  moves_.record_request(request->thread.id);
  directories_.confirm_move({InodeId{request->activity.node_id}}, request->thread.id);
  co_await grants_->wait_until_ready();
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
    const bool had_timeout = max_grant_count_ > 0 && grants_->prepare_move(directory, parents);
    co_await moves_.prepare_move(request.upcall, directory, parents, had_timeout);
  } else {
    moves_.record_lookup_reply(request.upcall, directory);
  }
  directories_.add_reference(directory, {location.base}, location.path);
}

PathMountModel::EntryReply PathMountModel::make_reply(std::string name, const Attributes& file,
                                                      MetadataGrants::Grant grant) {
  return {std::move(name), file, grant.has_entry, grant.has_attributes};
}

Task<Result<PathMountModel::EntryReply>> PathMountModel::look_up_name(Thread& thread,
                                                                      InodeId parent,
                                                                      std::string name) {
  co_return co_await send_request<EntryReply>(
      thread, parent, RequestKind::ordinary, [&](Request& request) -> Task<Result<EntryReply>> {
        auto file = grants_->find_cached_entry({}, parent, name);
        if (!file) file = co_await client_.lookup({}, parent, name);
        if (file->has_error(ErrorCode::not_found) || file->has_error(ErrorCode::stale_inode)) {
          co_return EntryReply{name, {}, grants_->grant_absence({}, parent, name)};
        }
        const Attributes attributes = QFS_CO_TRY(*file);
        if (S_ISDIR(attributes.mode)) {
          co_await prepare_directory_entry(request, attributes.inode, {parent, name});
        }
        grants_->add_reference(attributes);
        co_return make_reply(name, attributes,
                             grants_->grant_entry(request.upcall, parent, name, attributes));
      });
}

Task<Result<PathMountModel::EntryReply>> PathMountModel::get_attributes(Thread& thread,
                                                                        InodeId inode) {
  co_return co_await send_request<EntryReply>(
      thread, inode, RequestKind::ordinary, [&](Request& request) -> Task<Result<EntryReply>> {
        const Status status =
            co_await grants_->get_barriers().pass_barrier(request.activity, inode);
        if (!status && thread.revalidates && thread.id != mount::kAnonymousThreadId) {
          ++failed_restart_count_;
        }
        QFS_CO_TRY(status);
        const Attributes file = QFS_CO_TRY(co_await client_.get_attributes({}, inode));
        if (S_ISDIR(file.mode)) co_await moves_.pass_barrier(request.upcall, inode);
        grants_->record_attributes(file);
        co_return make_reply("", file,
                             {.has_attributes = grants_->grant_attributes(request.upcall, file)});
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
          if (!entry.attributes ||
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
        grants_->add_reference(*result.attributes);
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
        co_await moves_.prepare_rename(request.upcall, {rename.source.base},
                                       request.activity.arrival_time);
        directories_.record_rename(inode, {rename.destination.base}, rename.destination.path);
        shown_txid_ = std::max(shown_txid_, result.txid);
        co_return result;
      });
}

void PathMountModel::forget_inode(InodeId inode, uint64_t reference_count) {
  daemon_.post_event(kTransferDelay, [=, this] {
    grants_->remove_references(inode, reference_count);
    directories_.remove_references(inode, reference_count);
  });
}

}  // namespace quorumfs
