#include "fs/schema/records.h"

#include <unistd.h>

#include <algorithm>

#include "fs/schema/chunk_table.h"
#include "protocol/operations.h"

namespace quorumfs::fs {
namespace {

int64_t add_wrapping(int64_t left, int64_t right) {
  return static_cast<int64_t>(static_cast<uint64_t>(left) + static_cast<uint64_t>(right));
}

int64_t negate_wrapping(int64_t value) {
  return static_cast<int64_t>(0 - static_cast<uint64_t>(value));
}

int64_t to_nanoseconds(WallTime time) { return time.time_since_epoch().count(); }

void shift_time(WallTime& time, int64_t nanoseconds) {
  time = WallTime(Duration(add_wrapping(to_nanoseconds(time), nanoseconds)));
}

void set_byte_count(Totals& totals, __int128_t count) {
  totals.byte_count = static_cast<int64_t>(count);
  totals.byte_count_carry = static_cast<int64_t>((count - totals.byte_count) >> 64);
}

}  // namespace

Attributes Inode::get_attributes() const {
  return {.inode = id,
          .mode = mode,
          .link_count = link_count,
          .uid = uid,
          .gid = gid,
          .size = size,
          .allocated_size = std::min(allocated_size, size),
          .device = device,
          .access_time = access_time,
          .modify_time = modify_time,
          .change_time = change_time,
          .has_xattrs = xattr_bytes != 0,
          .has_access_acl = has_access_acl,
          .has_default_acl = has_default_acl,
          .move_count = move_count,
          .was_renamed = was_renamed};
}

Txid Inode::get_revocation_txid(uint32_t access_mask) const {
  return std::max((access_mask & (R_OK | X_OK)) != 0 ? read_revocation_txid : 0,
                  (access_mask & W_OK) != 0 ? write_revocation_txid : 0);
}

Totals& Totals::operator+=(const Totals& other) {
  set_byte_count(*this, get_byte_count() + other.get_byte_count());
  file_count = add_wrapping(file_count, other.file_count);
  directory_count = add_wrapping(directory_count, other.directory_count);
  xattr_byte_count = add_wrapping(xattr_byte_count, other.xattr_byte_count);
  last_change_txid = std::max(last_change_txid, other.last_change_txid);
  return *this;
}

Totals Totals::operator-() const {
  Totals negated{0, negate_wrapping(file_count), negate_wrapping(directory_count),
                 last_change_txid};
  negated.xattr_byte_count = negate_wrapping(xattr_byte_count);
  set_byte_count(negated, -get_byte_count());
  return negated;
}

void encode_record(Encoder& encoder, const Inode& inode) {
  Inode stored = inode;
  stored.id = {};
  shift_time(stored.access_time, negate_wrapping(to_nanoseconds(inode.modify_time)));
  shift_time(stored.modify_time, negate_wrapping(to_nanoseconds(inode.change_time)));
  encoder.write(stored);
}

void decode_record(Decoder& decoder, Inode& inode) {
  decoder.read(inode);
  shift_time(inode.modify_time, to_nanoseconds(inode.change_time));
  shift_time(inode.access_time, to_nanoseconds(inode.modify_time));
}

// While changes need claims, no two writers create files in one block.
uint64_t Volume::reserve_inodes(uint64_t count) {
  if (window_node_count != 0) next_inode = align_up(next_inode, kReservedInodeCount);
  return std::exchange(next_inode, next_inode + count);
}

uint64_t Volume::get_embedded_bytes() const {
  return (to_underlying(next_embedded_chunk.segment) - 1) * kEmbeddedSegmentSize +
         next_embedded_chunk.offset;
}

Status Volume::check_embedded_space(uint64_t size) const {
  if (max_embedded_bytes == 0 || get_embedded_bytes() + size <= max_embedded_bytes) return {};
  return ErrorCode::no_space;
}

}  // namespace quorumfs::fs
