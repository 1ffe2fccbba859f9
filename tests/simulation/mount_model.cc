#include "simulation/mount_model.h"

#include <sys/stat.h>
#include <unistd.h>

namespace quorumfs {
namespace {

using mount::ByteRange;
using mount::Upcall;

constexpr uint64_t kPageSize = KernelModel::kPageSize;
constexpr uint64_t kMaxReadaheadSize = 3 * kPageSize;
constexpr Duration kTransferDelay = 20us;
constexpr Duration kMaxCallerDelay = 125ms;    // Exceeds two short waits for a core.
constexpr Duration kMaxInflationTime = 100ms;  // From the end of a late caller.
constexpr size_t kMaxServedSize = 4 * kKiB;    // Small enough to cause evictions.

Task<Result<MutationResult>> observe_mutation(Task<Result<MutationResult>> mutation,
                                              Result<MutationResult>& result) {
  result = co_await mutation;
  co_return result;
}

}  // namespace

MountModel::MountModel(Runtime& kernel_runtime, SimulatedMachine& daemon, client::Client& client,
                       KernelModel::Options options)
    : daemon_(daemon),
      client_(client),
      access_mask_(client.is_writable() ? R_OK | W_OK : R_OK),
      kernel_(kernel_runtime, kernel_tasks_, daemon, options,
              {std::bind_front(&MountModel::write_page, this),
               std::bind_front(&MountModel::get_size, this)}),
      fence_(daemon, options.is_privileged),
      cache_(client, kernel_, fence_, grants_, kMaxServedSize) {}

template <typename T>
Task<Result<T>> MountModel::send_request(uint64_t node_id, pid_t thread_id, Handler<T> handler) {
  const Future<Result<T>> reply;
  kernel_.set_waiting(thread_id, true);
  daemon_.post_event(kTransferDelay, [=, this] {
    daemon_tasks_.spawn(answer_request<T>({node_id, thread_id}, handler, reply));
  });
  Result<T> result = co_await reply;
  co_await kernel_.wait_for_core();
  co_return result;
}

template <typename T>
Task<> MountModel::answer_request(Upcall upcall, Handler<T> handler, Future<Result<T>> reply) {
  reply.set_value(co_await handler(upcall));
  kernel_.set_waiting(upcall.thread_id, false);
  if (upcall.is_reply_written) *upcall.is_reply_written = true;
}

MountModel::Descriptor MountModel::add_file(uint64_t node_id,
                                            std::unique_ptr<client::FileHandle> handle) {
  files_[++last_handle_].handle = std::move(handle);
  files_[last_handle_].synced_failure_number = cache_.get_write_back_failure_count();
  return {node_id, last_handle_};
}

Task<Result<MountModel::Descriptor>> MountModel::answer_open(Upcall& upcall, InodeId file) {
  auto handle = QFS_CO_TRY(co_await client_.open_file({}, {file}, access_mask_));
  client::FileHandle& opened = *handle;
  QFS_CO_TRY(cache_.add_opened_handle(upcall, opened, access_mask_));
  const Descriptor descriptor = add_file(upcall.node_id, std::move(handle));
  if (const Status status = co_await cache_.finish_open(upcall.node_id); !status) {
    cache_.remove_handle(descriptor.node_id, descriptor.handle, access_mask_);
    files_.erase(descriptor.handle);
    co_return status.error();
  }
  co_return descriptor;
}

Task<Result<MountModel::Descriptor>> MountModel::open_file(InodeId file) {
  KernelModel::Inode& inode = kernel_.get_inode(to_underlying(file));
  const Thread thread(kernel_);
  QFS_CO_TRY(co_await fetch_attributes(inode, thread, /*seeks_end=*/false));  // For the LOOKUP.
  const Descriptor descriptor = QFS_CO_TRY(co_await send_request<Descriptor>(
      inode.node_id, thread.get_id(), [&](Upcall& upcall) { return answer_open(upcall, file); }));
  co_await kernel_.drop_pages(inode, mount::kWholeFile);
  co_return descriptor;
}

Task<Status> MountModel::truncate_by_open(InodeId file, ReplyObserver on_reply) {
  const Descriptor descriptor = QFS_CO_TRY(co_await open_file(file));
  const Status status = co_await set_attributes(descriptor, 0, std::move(on_reply));
  co_await close_file(descriptor);
  co_return status;
}

Task<Result<MountModel::Descriptor>> MountModel::create_file(Location location) {
  const Thread thread(kernel_);
  const operation::Create create{
      .location = std::move(location), .mode = S_IFREG | 0644, .access_mask = access_mask_};
  const auto answer_create = [&](Upcall& upcall) -> Task<Result<Descriptor>> {
    auto handle = QFS_CO_TRY(co_await client_.create_file({}, create));
    const client::FileHandle& file = *handle;
    upcall.node_id = to_underlying(file.get_inode());
    const Descriptor descriptor = add_file(upcall.node_id, std::move(handle));
    QFS_CO_TRY(cache_.add_created_handle(upcall, file, access_mask_, descriptor.handle));
    cache_.record_size_reply(upcall, upcall.node_id, 0, /*returns_entry=*/true);
    size_reply_times_[upcall.node_id] = daemon_.get_time();
    co_return descriptor;
  };
  const Descriptor descriptor =
      QFS_CO_TRY(co_await send_request<Descriptor>(0, thread.get_id(), answer_create));
  kernel_.set_size(kernel_.get_inode(descriptor.node_id), 0);
  record_assigned_size(descriptor.node_id, 0);
  co_return descriptor;
}

Task<> MountModel::close_file(Descriptor file) {
  if (mapped_handles_[file.node_id] == file.handle) std::ignore = co_await sync_mapping(file);
  std::ignore = co_await send_request<void>(file.node_id, 0, [&](Upcall&) -> Task<Status> {
    co_await cache_.flush_writes(InodeId{file.node_id});
    cache_.remove_handle(file.node_id, file.handle, access_mask_);
    files_.erase(file.handle);
    co_return {};
  });
}

// True if there is no fence, and the lease will have lapsed after `delay`.
bool MountModel::has_unfenced_lapse(Duration delay) const {
  return !fence_.is_available() && daemon_.get_time() + delay >= fence_.get_deadline();
}

bool MountModel::has_late_caller(uint64_t node_id) const {
  const auto reply = size_reply_times_.find(node_id);
  return reply != size_reply_times_.end() && daemon_.get_time() > reply->second + kMaxCallerDelay;
}

void MountModel::record_assigned_size(uint64_t node_id, uint64_t size) {
  if (has_late_caller(node_id) && size < mount::kInflatedSize &&
      has_unfenced_lapse(kMaxInflationTime)) {
    inflation_deadlines_[node_id] = daemon_.get_time() + kMaxInflationTime;
  }
  size_reply_times_.erase(node_id);
}

bool MountModel::is_inflation_prevented(Descriptor file) {
  const bool has_late_seek =
      answered_seeks_.contains(file.node_id) && has_late_caller(file.node_id);
  return has_unfenced_lapse({}) &&
         (has_late_seek || daemon_.get_time() < inflation_deadlines_[file.node_id]);
}

Task<Result<uint64_t>> MountModel::get_size(KernelModel::Inode& inode, pid_t thread_id,
                                            bool seeks_end) {
  co_return co_await send_request<uint64_t>(
      inode.node_id, thread_id, [&](Upcall& upcall) -> Task<Result<uint64_t>> {
        if (cache_.get_thread_role(thread_id) != mount::ThreadRole::caller) {
          co_return QFS_CO_TRY(co_await cache_.answer_own_thread(upcall, seeks_end)).size;
        }
        const InodeId file{inode.node_id};
        if (seeks_end) cache_.record_lock_holder(inode.node_id);
        co_await cache_.flush_writes(file);
        const Attributes attributes =
            QFS_CO_TRY(co_await cache_.get_attributes(upcall, file, seeks_end));
        if (seeks_end) {
          answered_seeks_.insert(inode.node_id);
          size_reply_times_[inode.node_id] = daemon_.get_time();
        }
        co_return cache_.record_size_reply(upcall, inode.node_id, attributes.size,
                                           /*returns_entry=*/!seeks_end);
      });
}

Task<Status> MountModel::fetch_attributes(KernelModel::Inode& inode, const Thread& thread,
                                          bool seeks_end) {
  const uint64_t sampled_version = kernel_.get_attribute_version();
  const uint64_t size = QFS_CO_TRY(co_await get_size(inode, thread.get_id(), seeks_end));
  co_await kernel_.apply_fetched_size(inode, size, sampled_version, thread.get_id());
  co_return {};
}

Task<Status> MountModel::stat_file(Descriptor file) {
  const Thread thread(kernel_);
  co_return co_await fetch_attributes(kernel_.get_inode(file.node_id), thread, /*seeks_end=*/false);
}

Task<Status> MountModel::stat_and_lock_file(Descriptor file) {
  KernelModel::Inode& inode = kernel_.get_inode(file.node_id);
  const Thread thread(kernel_);
  QFS_CO_TRY(co_await fetch_attributes(inode, thread, /*seeks_end=*/false));
  kernel_.set_blocked(thread.get_id(), true);
  const Semaphore::Permit permit = co_await inode.lock.acquire(KernelModel::kExclusive);
  kernel_.set_blocked(thread.get_id(), false);
  co_return {};
}

Task<Result<uint64_t>> MountModel::seek_end(Descriptor file) {
  KernelModel::Inode& inode = kernel_.get_inode(file.node_id);
  const Semaphore::Permit permit = co_await inode.lock.acquire(KernelModel::kExclusive);
  const Thread thread(kernel_);
  QFS_CO_TRY(co_await fetch_attributes(inode, thread, /*seeks_end=*/true));
  answered_seeks_.erase(file.node_id);
  record_assigned_size(file.node_id, inode.size);
  co_return inode.size;
}

Task<Status> MountModel::read_pages(Descriptor file, ByteRange range) {
  KernelModel::Inode& inode = kernel_.get_inode(file.node_id);
  for (uint64_t offset = range.begin; offset < range.end; offset += kPageSize) {
    inode.pages[offset].is_locked = true;
  }
  const uint64_t sampled_version = kernel_.get_attribute_version();
  co_await kernel_.wait_for_core();
  const Thread thread(kernel_);
  const auto bytes =
      co_await send_request<BufferChain>(file.node_id, thread.get_id(), [&](Upcall& upcall) {
        cache_.record_handle_use(file.node_id, file.handle);
        return cache_.read_pages(upcall, *files_.at(file.handle).handle, range);
      });
  std::string data(bytes ? flatten_chain(*bytes).view() : "");
  if (bytes && range.begin + data.size() < range.end) {
    kernel_.apply_short_read(inode, range.begin + data.size(), sampled_version);
  }
  data.resize(range.end - range.begin);
  for (uint64_t offset = range.begin; offset < range.end; offset += kPageSize) {
    inode.pages.at(offset) = {bytes ? data.substr(offset - range.begin, kPageSize) : ""};
  }
  inode.state_changed.notify_all();
  co_return bytes ? Status() : bytes.error();
}

// A missing page is read ahead, and read again by itself if that fails.
Task<Status> MountModel::load_page(Descriptor file, uint64_t offset) {
  KernelModel::Inode& inode = kernel_.get_inode(file.node_id);
  while (true) {
    const auto page = inode.pages.find(offset);
    if (page == inode.pages.end()) {
      ByteRange range{offset, offset + kPageSize};
      while (range.end < std::min(inode.size, offset + kMaxReadaheadSize) &&
             !inode.pages.contains(range.end)) {
        range.end += kPageSize;
      }
      std::ignore = co_await read_pages(file, range);
    } else if (!page->second.data.empty()) {
      co_return {};
    } else if (page->second.is_locked) {
      co_await inode.state_changed.wait();
    } else {
      QFS_CO_TRY(co_await read_pages(file, {offset, offset + kPageSize}));
    }
  }
}

Task<Result<std::string>> MountModel::splice_page(Descriptor file, uint64_t offset) {
  const Thread thread(kernel_, mount::ReadCall::cached);
  QFS_CO_TRY(co_await fence_.pass_fence(file.node_id, thread.get_id()));
  KernelModel::Inode& inode = kernel_.get_inode(file.node_id);
  const uint64_t page_offset = offset - offset % kPageSize;
  if (offset < inode.size) QFS_CO_TRY(co_await load_page(file, page_offset));
  if (offset >= inode.size) co_return std::string();
  co_return inode.pages.at(page_offset).data.substr(offset - page_offset, inode.size - offset);
}

Task<Result<bool>> MountModel::is_copy_at_end(Descriptor file, uint64_t offset) {
  const Thread thread(kernel_, mount::ReadCall::copy);
  const bool is_at_end = offset >= kernel_.get_inode(file.node_id).size;
  co_await kernel_.wait_for_core();
  QFS_CO_TRY(co_await fence_.pass_fence(file.node_id, thread.get_id()));
  co_return is_at_end;
}

Task<Result<uint64_t>> MountModel::write_file(Descriptor file, std::optional<uint64_t> offset,
                                              std::string data, ReplyObserver on_reply) {
  KernelModel::Inode& inode = kernel_.get_inode(file.node_id);
  const auto is_overwrite = [&] { return offset && *offset + data.size() <= inode.size; };
  std::optional<Semaphore::Permit> permit;
  if (is_overwrite()) permit.emplace(co_await inode.lock.acquire());
  if (!permit || !is_overwrite()) {
    permit.reset();
    permit.emplace(co_await inode.lock.acquire(KernelModel::kExclusive));
  }
  const Thread thread(kernel_);
  const uint64_t begin = offset.value_or(inode.size);
  const uint64_t end = begin + data.size();
  co_await kernel_.drop_pages(inode, {begin, end});
  const auto answer_write = [&](Upcall& upcall) -> Task<Status> {
    cache_.record_handle_use(file.node_id, file.handle);
    const Status status = co_await cache_.write_file(upcall, files_.at(file.handle), begin,
                                                     Buffer::copy_from(data), !offset, false);
    on_reply(status ? Result<MutationResult>({client_.get_observed_txid()}) : status.error());
    co_return status;
  };
  const Status status = co_await send_request<void>(file.node_id, thread.get_id(), answer_write);
  if (status) co_await kernel_.drop_pages(inode, {begin, end});
  kernel_.extend_size(inode, status ? end : 0);
  permit.reset();
  if (status.has_error(ErrorCode::interrupted)) {
    co_return co_await write_file(file, offset, data, on_reply);
  }
  QFS_CO_TRY(status);
  co_return end;
}

Task<Status> MountModel::write_asynchronously(Descriptor file, uint64_t offset, std::string data,
                                              Duration delay) {
  KernelModel::Inode& inode = kernel_.get_inode(file.node_id);
  QFS_ASSERT(offset + data.size() <= inode.size);
  const Thread thread(kernel_);
  co_await daemon_.sleep_for(delay);
  const Status status =
      co_await send_request<void>(file.node_id, thread.get_id(), [&](Upcall& upcall) {
        return cache_.write_file(upcall, files_.at(file.handle), offset, Buffer::copy_from(data),
                                 false, false);
      });
  kernel_.extend_size(inode, 0);
  co_return status;
}

Task<Status> MountModel::set_attributes(Descriptor file, std::optional<uint64_t> size,
                                        ReplyObserver on_reply) {
  KernelModel::Inode& inode = kernel_.get_inode(file.node_id);
  const Semaphore::Permit permit = co_await inode.lock.acquire(KernelModel::kExclusive);
  const Thread thread(kernel_);
  operation::SetAttributes update{.location = {InodeId{file.node_id}}, .size = size};
  if (!size) update.mode = 0644;
  inode.is_truncating = size.has_value();
  const auto answer_update = [&](Upcall& upcall) -> Task<Result<Attributes>> {
    Result<MutationResult> result = ErrorCode::timeout;
    const auto attributes =
        co_await cache_.change_attributes(upcall, update.location.base, size.has_value(),
                                          observe_mutation(client_.mutate({}, update), result));
    if (on_reply) on_reply(attributes ? result : attributes.error());
    if (attributes) size_reply_times_[upcall.node_id] = daemon_.get_time();
    co_return attributes;
  };
  const auto attributes =
      co_await send_request<Attributes>(file.node_id, thread.get_id(), answer_update);
  inode.is_truncating = false;
  inode.state_changed.notify_all();
  const uint64_t new_size = QFS_CO_TRY(attributes).size;
  record_assigned_size(file.node_id, new_size);
  co_await kernel_.apply_assigned_size(inode, new_size);
  co_return {};
}

Task<Status> MountModel::store_byte(Descriptor file, uint64_t offset, std::optional<char> value) {
  KernelModel::Inode& inode = kernel_.get_inode(file.node_id);
  const uint64_t page_offset = offset - offset % kPageSize;
  while (offset < inode.size) {
    QFS_CO_TRY(co_await load_page(file, page_offset));
    KernelModel::Page& page = inode.pages.at(page_offset);
    if (page.is_locked) {
      co_await inode.state_changed.wait();
      continue;
    }
    mapped_handles_[file.node_id] = file.handle;
    page.is_dirty = true;
    if (value) page.data[offset - page_offset] = *value;
    co_return {};
  }
  co_return ErrorCode::no_such_offset;
}

Task<> MountModel::write_page(KernelModel::Inode& inode, uint64_t offset, std::string data) {
  std::ignore = co_await send_request<void>(inode.node_id, 0, [&](Upcall&) -> Task<Status> {
    client::FileHandle& file = *files_.at(mapped_handles_.at(inode.node_id)).handle;
    co_await cache_.write_pages(inode.node_id, file, offset, Buffer::copy_from(data));
    co_return {};
  });
}

Task<Status> MountModel::sync_mapping(Descriptor file) {
  KernelModel::Inode& inode = kernel_.get_inode(file.node_id);
  const Semaphore::Permit permit = co_await inode.lock.acquire(KernelModel::kExclusive);
  co_await kernel_.write_back_pages(inode, mount::kWholeFile);
  co_return co_await send_request<void>(file.node_id, 0, [&](Upcall&) -> Task<Status> {
    cache_.record_lock_holder(file.node_id);
    co_await cache_.flush_writes(InodeId{file.node_id});
    QFS_CO_TRY(co_await cache_.take_write_status(file.node_id, files_.at(file.handle)));
    co_return co_await client_.wait_for_view();
  });
}

}  // namespace quorumfs
