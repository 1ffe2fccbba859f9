#include "base/codec.h"

#include <algorithm>

namespace quorumfs {

BufferChain Encoder::take_chain() {
  if (cursor_ != begin_) chain_.push_back(Buffer::copy_from(take_pending_bytes()));
  return std::exchange(chain_, {});
}

std::string Encoder::take_string() {
  if (chain_.empty()) return std::string(take_pending_bytes());
  return std::string(take_buffer().view());
}

void Encoder::grow_storage(size_t additional_size) {
  const size_t capacity = 2 * (cursor_ - begin_ + additional_size);
  auto storage = std::make_unique_for_overwrite<char[]>(capacity);
  cursor_ = std::copy(begin_, cursor_, storage.get());
  begin_ = storage.get();
  end_ = begin_ + capacity;
  heap_storage_ = std::move(storage);
}

void Encoder::write_buffer(const Buffer& buffer) {
  write_varint(buffer.size());
  if (buffer.size() < kMinSharedSize) return write_bytes(buffer.view());
  chain_.push_back(Buffer::copy_from(take_pending_bytes()));
  chain_.push_back(buffer);
}

std::string_view Encoder::take_pending_bytes() { return {begin_, std::exchange(cursor_, begin_)}; }

uint64_t Decoder::read_long_varint() {
  uint64_t value = 0;
  const size_t maximum_size = std::min<size_t>(input_.size(), 10);
  for (size_t index = 0; index < maximum_size; ++index) {
    const auto byte = static_cast<uint8_t>(input_[index]);
    value |= static_cast<uint64_t>(byte & 0x7f) << (7 * index);
    if (byte >= 0x80) continue;
    if (index == 9 && byte > 1) break;  // More than 64 bits.
    input_.remove_prefix(index + 1);
    return value;
  }
  mark_failed();
  return 0;
}

std::string_view Decoder::read_bytes(uint64_t size) {
  if (size > input_.size()) {
    mark_failed();
    return {};
  }
  const std::string_view bytes = input_.substr(0, size);
  input_.remove_prefix(size);
  return bytes;
}

Buffer Decoder::read_buffer() {
  const std::string_view bytes = read_bytes(read_varint());
  if (owner_ == nullptr || bytes.empty()) return Buffer::copy_from(bytes);
  return owner_->slice(bytes.data() - owner_->data(), bytes.size());
}

void Decoder::mark_failed() {
  has_failed_ = true;
  input_ = {};
}

Status Decoder::check_complete() const {
  if (has_failed_) return make_error(ErrorCode::corruption, "truncated or malformed field");
  if (!input_.empty()) {
    return make_error(ErrorCode::corruption, "unexpected trailing bytes: count={}", input_.size());
  }
  return {};
}

}  // namespace quorumfs
