#pragma once

#include <absl/container/inlined_vector.h>

#include <memory>
#include <string>
#include <string_view>
#include <utility>

#include "base/assert.h"

namespace quorumfs {

// Alignment of the memory, offset and size of direct I/O.
constexpr size_t kDiskBlockSize = 4096;

// A reference-counted slice of bytes. Copies and slices share memory and may cross threads, so the
// bytes must not change once a second reference exists. A slice keeps its whole allocation alive.
class Buffer {
 public:
  Buffer() = default;
  Buffer(const Buffer&) = default;
  Buffer& operator=(const Buffer&) = default;
  Buffer(Buffer&& other) noexcept
      : data_(std::move(other.data_)), size_(std::exchange(other.size_, 0)) {}
  Buffer& operator=(Buffer&& other) noexcept {
    data_ = std::move(other.data_);
    size_ = std::exchange(other.size_, 0);
    return *this;
  }

  // Both return uninitialized bytes; the second aligns them to kDiskBlockSize.
  static Buffer allocate(size_t size);
  static Buffer allocate_aligned(size_t size);
  static Buffer copy_from(std::string_view bytes);

  const char* data() const { return data_.get(); }
  char* mutable_data() { return data_.get(); }
  size_t size() const { return size_; }
  bool empty() const { return size_ == 0; }
  std::string_view view() const { return {data_.get(), size_}; }

  Buffer slice(size_t offset, size_t size) const {
    QFS_ASSERT(offset <= size_ && size <= size_ - offset, "offset={} size={} buffer_size={}",
               offset, size, size_);
    return {std::shared_ptr<char[]>(data_, data_.get() + offset), size};
  }

  bool operator==(const Buffer& other) const { return view() == other.view(); }

 private:
  Buffer(std::shared_ptr<char[]> data, size_t size) : data_(std::move(data)), size_(size) {}

  std::shared_ptr<char[]> data_;
  size_t size_ = 0;
};

// A byte sequence in pieces, for scatter-gather I/O.
using BufferChain = absl::InlinedVector<Buffer, 2>;

size_t get_total_size(const BufferChain& chain);

// Returns the concatenation of `chain`, without a copy if it has one piece.
Buffer flatten_chain(const BufferChain& chain);

}  // namespace quorumfs
