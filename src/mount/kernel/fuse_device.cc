#include "mount/kernel/fuse_device.h"

#include <poll.h>
#include <unistd.h>

#include <algorithm>
#include <csignal>
#include <cstring>
#include <memory>
#include <set>

namespace quorumfs::mount {
namespace {

// Set in the ID of an interrupt, and of the reply to one.
constexpr uint64_t kInterruptBit = 1;
constexpr uint32_t kMaxReplayCount = 3;

bool needs_reply(const fuse_in_header& header) {
  return header.opcode != FUSE_FORGET && header.opcode != FUSE_BATCH_FORGET &&
         header.opcode != FUSE_INTERRUPT && header.opcode != FUSE_NOTIFY_REPLY;
}

bool is_repeatable(const fuse_in_header& header) {
  constexpr uint32_t kOpcodes[] = {FUSE_LOOKUP,      FUSE_GETATTR, FUSE_READLINK, FUSE_GETXATTR,
                                   FUSE_LISTXATTR,   FUSE_ACCESS,  FUSE_OPENDIR,  FUSE_READDIR,
                                   FUSE_READDIRPLUS, FUSE_STATFS};
  return header.len <= sizeof(RequestPrefix) && std::ranges::count(kOpcodes, header.opcode) > 0;
}

}  // namespace

bool FuseDevice::is_connected() const {
  pollfd event{.fd = descriptor_};
  return poll(&event, 1, 0) <= 0;
}

ssize_t FuseDevice::read_request(std::span<char> buffer) {
  RequestPrefix& prefix = pending_.last_request;
  const iovec pieces[] = {{&prefix, sizeof(prefix)},
                          {buffer.data() + sizeof(prefix), buffer.size() - sizeof(prefix)}};
  while (true) {
    const ssize_t size = readv(descriptor_, pieces, std::size(pieces));
    if (size < 0) return size;
    if (!needs_reply(prefix.header) || record_last_request()) {
      std::memcpy(buffer.data(), &prefix, sizeof(prefix));
      return size;
    }
    write_status(prefix.header.unique, ENOMEM);
  }
}

bool FuseDevice::record_last_request() {
  const fuse_in_header& header = pending_.last_request.header;
  const std::optional<size_t> slot_index = replace_slot(header.unique, 0, header.unique);
  if (!slot_index || !is_repeatable(header)) return slot_index.has_value();
  for (size_t count = 0; count < pending_.queries.size(); ++count) {
    SavedQuery& query = pending_.queries[next_query_index_++ % pending_.queries.size()];
    if (is_pending(query)) continue;
    query.slot_index = *slot_index;
    query.replay_count = 0;
    query.message = pending_.last_request;
    query.request_id.store(header.unique, std::memory_order_release);
    break;
  }
  return true;
}

bool FuseDevice::is_pending(const SavedQuery& query) const {
  return query.request_id != 0 && pending_.ids[query.slot_index] == query.request_id;
}

ssize_t FuseDevice::write_message(std::span<const iovec> pieces) {
  const uint64_t request_id = static_cast<const fuse_out_header*>(pieces[0].iov_base)->unique;
  const ssize_t size = writev(descriptor_, pieces.data(), static_cast<int>(pieces.size()));
  if (request_id != 0 && (request_id & kInterruptBit) == 0) replace_slot(request_id, request_id, 0);
  return size;
}

void FuseDevice::write_status(uint64_t request_id, int error_number) {
  fuse_out_header header{.len = sizeof(header), .error = -error_number, .unique = request_id};
  write_message({{iovec{&header, sizeof(header)}}});
}

void FuseDevice::fail_pending_requests() {
  const fuse_in_header header = pending_.last_request.header;
  if (header.unique != 0 && needs_reply(header)) write_status(header.unique, EIO);
  for (const std::atomic<uint64_t>& slot : pending_.ids) {
    if (const uint64_t request_id = slot) write_status(request_id, EIO);
  }
}

void FuseDevice::fail_pending_changes(pid_t daemon_pid) {
  // The daemon may have died before it had recorded the last request.
  if (const fuse_in_header header = pending_.last_request.header;
      header.unique != 0 && needs_reply(header) &&
      std::ranges::none_of(pending_.queries, [&](const SavedQuery& query) {
        return query.request_id == header.unique;
      })) {
    replace_slot(header.unique, header.unique, 0);
    if (!record_last_request()) write_status(header.unique, EIO);
  }
  std::set<uint64_t> kept_ids;
  for (const SavedQuery& query : pending_.queries) {
    const auto thread_id = static_cast<pid_t>(query.message.header.pid);
    if (is_pending(query) && tgkill(daemon_pid, thread_id, 0) != 0)
      kept_ids.insert(query.request_id);
  }
  for (const std::atomic<uint64_t>& slot : pending_.ids) {
    const uint64_t request_id = slot;
    if (request_id != 0 && !kept_ids.contains(request_id)) write_status(request_id, EIO);
  }
}

std::vector<Buffer> FuseDevice::list_saved_queries() {
  std::vector<Buffer> messages;
  for (SavedQuery& query : pending_.queries) {
    if (!is_pending(query)) continue;
    if (++query.replay_count > kMaxReplayCount) {
      write_status(query.request_id, EIO);
      continue;
    }
    messages.push_back(Buffer::copy_from(
        {reinterpret_cast<const char*>(&query.message), query.message.header.len}));
  }
  return messages;
}

void FuseDevice::fail_queued_requests() {
  const auto buffer = std::make_unique_for_overwrite<char[]>(kMaxRequestSize);
  while (read(descriptor_, buffer.get(), kMaxRequestSize) >= 0) {
    fuse_in_header header{};
    std::memcpy(&header, buffer.get(), sizeof(header));
    if (!needs_reply(header)) continue;
    const fuse_out_header reply{.len = sizeof(reply), .error = -EIO, .unique = header.unique};
    std::ignore = write(descriptor_, &reply, sizeof(reply));  // Fails if the kernel has aborted it.
  }
}

std::optional<size_t> FuseDevice::replace_slot(uint64_t request_id, uint64_t old_value,
                                               uint64_t new_value) {
  const size_t slot_count = pending_.ids.size();
  for (size_t distance = 0; distance < slot_count; ++distance) {
    const size_t index = (request_id / 2 + distance) % slot_count;
    std::atomic<uint64_t>& slot = pending_.ids[index];
    uint64_t value = slot.load(std::memory_order_relaxed);
    if (value == old_value && slot.compare_exchange_strong(value, new_value)) return index;
  }
  return std::nullopt;
}

}  // namespace quorumfs::mount
