#include "mount/kernel/fuse_device.h"

#include <poll.h>
#include <unistd.h>

#include <cstring>
#include <memory>

namespace quorumfs::mount {
namespace {

// Set in the ID of an interrupt, and of the reply to one.
constexpr uint64_t kInterruptBit = 1;

bool needs_reply(const fuse_in_header& header) {
  return header.opcode != FUSE_FORGET && header.opcode != FUSE_BATCH_FORGET &&
         header.opcode != FUSE_INTERRUPT && header.opcode != FUSE_NOTIFY_REPLY;
}

}  // namespace

bool FuseDevice::is_connected() const {
  pollfd event{.fd = descriptor_};
  return poll(&event, 1, 0) <= 0;
}

ssize_t FuseDevice::read_request(std::span<char> buffer) {
  fuse_in_header& header = pending_.last_header;
  const iovec pieces[] = {{&header, sizeof(header)},
                          {buffer.data() + sizeof(header), buffer.size() - sizeof(header)}};
  while (true) {
    const ssize_t size = readv(descriptor_, pieces, std::size(pieces));
    if (size < 0) return size;
    if (!needs_reply(header) || replace_slot(header.unique, 0, header.unique)) {
      std::memcpy(buffer.data(), &header, sizeof(header));
      return size;
    }
    write_status(header.unique, ENOMEM);
  }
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
  const fuse_in_header header = pending_.last_header;
  if (header.unique != 0 && needs_reply(header)) write_status(header.unique, EIO);
  for (const std::atomic<uint64_t>& slot : pending_.ids) {
    if (const uint64_t request_id = slot) write_status(request_id, EIO);
  }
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

bool FuseDevice::replace_slot(uint64_t request_id, uint64_t old_value, uint64_t new_value) {
  const size_t slot_count = pending_.ids.size();
  for (size_t distance = 0; distance < slot_count; ++distance) {
    std::atomic<uint64_t>& slot = pending_.ids[(request_id / 2 + distance) % slot_count];
    uint64_t value = slot.load(std::memory_order_relaxed);
    if (value == old_value && slot.compare_exchange_strong(value, new_value)) return true;
  }
  return false;
}

}  // namespace quorumfs::mount
