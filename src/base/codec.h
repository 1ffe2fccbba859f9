// The binary encoding of messages and records, derived from the fields of plain aggregates.
//
//   unsigned, enum    LEB128 varint             signed, duration, time   zigzag varint
//   bool              one byte                  double                   8 bytes, little-endian
//   string, Buffer    size, bytes               sequence                 count, elements
//   optional          bool, value if present    variant                  index, alternative
//   Result            bool, value or Error      aggregate                field count, fields
//
// Fields that the input lacks keep their default values. A format therefore stays readable if
// fields and variant alternatives are only ever appended. Enumerations are not range-checked.
//
// A released aggregate that gains a field declares `static constexpr size_t kMinFieldCount`, the
// number of fields in its first release. Its later fields are omitted from the end while they hold
// their defaults, so its bytes, and the digests over them, do not change until the field is used.
#pragma once

#include <algorithm>
#include <bit>
#include <boost/pfr/core.hpp>
#include <concepts>
#include <cstring>
#include <optional>
#include <string>
#include <variant>

#include "base/buffer.h"
#include "base/result.h"
#include "base/units.h"

namespace quorumfs {

template <typename T, template <typename...> typename Template>
constexpr bool kIsInstanceOf = false;
template <template <typename...> typename Template, typename... Arguments>
constexpr bool kIsInstanceOf<Template<Arguments...>, Template> = true;

template <typename T>
concept Sequence = requires(T sequence) { sequence.emplace_back(); };

template <typename T, size_t kCount = boost::pfr::tuple_size_v<T>>
size_t count_encoded_fields(const T& value) {
  if constexpr (requires { requires kCount > T::kMinFieldCount; }) {
    static const T defaults{};
    const auto& field = boost::pfr::get<kCount - 1>(value);
    const auto& default_field = boost::pfr::get<kCount - 1>(defaults);
    bool is_default = false;
    if constexpr (requires { field.has_value(); }) {
      is_default = !field.has_value() && !default_field.has_value();
    } else if constexpr (requires { field.empty(); }) {
      is_default = field.empty() && default_field.empty();
    } else {
      is_default = field == default_field;
    }
    if (is_default) return count_encoded_fields<T, kCount - 1>(value);
  }
  return kCount;
}

class Encoder {
 public:
  Encoder() = default;
  Encoder(const Encoder&) = delete;
  Encoder& operator=(const Encoder&) = delete;

  template <typename T>
  void write(const T& value) {
    if constexpr (std::is_enum_v<T> || std::unsigned_integral<T>) {
      write_varint(static_cast<uint64_t>(value));
    } else if constexpr (std::signed_integral<T>) {
      const int64_t wide = value;
      write_varint((static_cast<uint64_t>(wide) << 1) ^ static_cast<uint64_t>(wide >> 63));
    } else if constexpr (std::same_as<T, double>) {
      write_bytes({reinterpret_cast<const char*>(&value), sizeof value});
    } else if constexpr (std::same_as<T, Duration>) {
      write(value.count());
    } else if constexpr (std::same_as<T, WallTime>) {
      write(value.time_since_epoch());
    } else if constexpr (std::same_as<T, std::string> || std::same_as<T, std::string_view>) {
      write_varint(value.size());
      write_bytes(value);
    } else if constexpr (std::same_as<T, Buffer>) {
      write_buffer(value);
    } else if constexpr (kIsInstanceOf<T, std::optional>) {
      write(value.has_value());
      if (value.has_value()) write(*value);
    } else if constexpr (kIsInstanceOf<T, Result>) {
      write(value.has_value());
      if (!value.has_value()) return write(value.error());
      if constexpr (!std::same_as<T, Status>) write(*value);
    } else if constexpr (kIsInstanceOf<T, std::variant>) {
      write_varint(value.index());
      std::visit([this](const auto& alternative) { this->write(alternative); }, value);
    } else if constexpr (Sequence<T>) {
      write_varint(value.size());
      for (const auto& element : value) write(element);
    } else {
      const size_t field_count = count_encoded_fields(value);
      write_varint(field_count);
      boost::pfr::for_each_field(value, [&](const auto& field, size_t index) {
        if (index < field_count) this->write(field);
      });
    }
  }

  void write_varint(uint64_t value) {
    reserve_bytes(kMaxVarintSize);
    char* output = cursor_;
    for (; value >= 0x80; value >>= 7) *output++ = static_cast<char>(value | 0x80);
    *output++ = static_cast<char>(value);
    cursor_ = output;
  }

  void write_bytes(std::string_view bytes) {
    reserve_bytes(bytes.size());
    cursor_ += bytes.copy(cursor_, bytes.size());
  }

  // Each returns all that was written and resets the encoder. A chain shares large Buffer fields
  // with the encoded value instead of copying them.
  BufferChain take_chain();
  Buffer take_buffer() { return flatten_chain(take_chain()); }
  std::string take_string();

  // The same without a copy, for values without Buffer fields. Valid until the next write.
  std::string_view take_pending_bytes();

 private:
  static_assert(std::endian::native == std::endian::little);
  static constexpr size_t kMaxVarintSize = 10;
  static constexpr size_t kMinSharedSize = 4 * kKiB;

  void reserve_bytes(size_t size) {
    if (static_cast<size_t>(end_ - cursor_) < size) grow_storage(size);
  }
  void grow_storage(size_t additional_size);
  void write_buffer(const Buffer& buffer);

  BufferChain chain_;
  char inline_storage_[512];
  std::unique_ptr<char[]> heap_storage_;
  char* begin_ = inline_storage_;
  char* cursor_ = inline_storage_;
  char* end_ = inline_storage_ + sizeof inline_storage_;
};

// Reads untrusted input. After the first malformed field every read is a no-op.
class Decoder {
 public:
  // `input` must outlive the decoder and any decoded string_view. Decoded Buffers share the memory
  // of a Buffer input and copy from a string_view input.
  explicit Decoder(std::string_view input) : input_(input) {}
  explicit Decoder(const Buffer& input) : input_(input.view()), owner_(&input) {}

  template <typename T>
  void read(T& value) {
    if constexpr (std::is_enum_v<T>) {
      value = static_cast<T>(read_value<std::underlying_type_t<T>>());
    } else if constexpr (std::unsigned_integral<T>) {
      value = static_cast<T>(read_bounded(std::numeric_limits<T>::max()));
    } else if constexpr (std::signed_integral<T>) {
      const uint64_t zigzag = read_value<std::make_unsigned_t<T>>();
      value = static_cast<T>((zigzag >> 1) ^ (0 - (zigzag & 1)));
    } else if constexpr (std::same_as<T, double>) {
      read_bytes(sizeof value).copy(reinterpret_cast<char*>(&value), sizeof value);
    } else if constexpr (std::same_as<T, Duration>) {
      value = Duration(read_value<int64_t>());
    } else if constexpr (std::same_as<T, WallTime>) {
      value = WallTime(read_value<Duration>());
    } else if constexpr (std::same_as<T, std::string> || std::same_as<T, std::string_view>) {
      value = read_bytes(read_varint());
    } else if constexpr (std::same_as<T, Buffer>) {
      value = read_buffer();
    } else if constexpr (kIsInstanceOf<T, std::optional>) {
      value.reset();
      if (read_value<bool>()) value = read_value<typename T::value_type>();
    } else if constexpr (kIsInstanceOf<T, Result>) {
      value = read_value<bool>() ? T() : T(read_value<Error>());
      if constexpr (!std::same_as<T, Status>) {
        if (value.has_value()) read(*value);
      }
    } else if constexpr (kIsInstanceOf<T, std::variant>) {
      read_variant(value, std::make_index_sequence<std::variant_size_v<T>>());
    } else if constexpr (Sequence<T>) {
      value.clear();
      // Every element takes at least one byte, so the input size bounds the allocation.
      uint64_t max_count = input_.size();
      // A large element type declares a lower bound.
      if constexpr (requires { T::value_type::kMaxSequenceSize; }) {
        max_count = std::min<uint64_t>(max_count, T::value_type::kMaxSequenceSize);
      }
      for (uint64_t count = read_bounded(max_count); count > 0 && !has_failed_; --count) {
        read(value.emplace_back());
      }
    } else {
      const uint64_t field_count = read_bounded(boost::pfr::tuple_size_v<T>);
      boost::pfr::for_each_field(value, [&](auto& field, size_t index) {
        if (index < field_count) read(field);
      });
    }
  }

  template <typename T>
  T read_value() {
    T value{};
    read(value);
    return value;
  }

  uint64_t read_varint() {
    if (input_.empty() || (input_.front() & 0x80) != 0) return read_long_varint();
    const auto value = static_cast<uint8_t>(input_.front());
    input_.remove_prefix(1);
    return value;
  }

  std::string_view read_bytes(uint64_t size);

  bool has_failed() const { return has_failed_; }
  size_t get_remaining_size() const { return input_.size(); }

  // Fails with `corruption` if a field was malformed or bytes remain.
  Status check_complete() const;

 private:
  template <typename Variant, size_t... kIndexes>
  void read_variant(Variant& value, std::index_sequence<kIndexes...>) {
    const uint64_t index = read_bounded(sizeof...(kIndexes) - 1);
    ((index == kIndexes ? read(value.template emplace<kIndexes>()) : void()), ...);
  }

  uint64_t read_bounded(uint64_t maximum) {
    const uint64_t value = read_varint();
    if (value <= maximum) return value;
    mark_failed();
    return 0;
  }

  uint64_t read_long_varint();
  Buffer read_buffer();
  void mark_failed();

  std::string_view input_;
  const Buffer* owner_ = nullptr;
  bool has_failed_ = false;
};

template <typename T>
Buffer encode_to_buffer(const T& value) {
  Encoder encoder;
  encoder.write(value);
  return encoder.take_buffer();
}

template <typename T>
std::string encode_to_string(const T& value) {
  Encoder encoder;
  encoder.write(value);
  return encoder.take_string();
}

// Decodes all of `input`, a Buffer or a string_view. Fails with `corruption`.
template <typename T, typename Input>
Result<T> decode(const Input& input) {
  Decoder decoder(input);
  Result<T> result(tl::in_place);
  decoder.read(*result);
  if (Status status = decoder.check_complete(); !status) result = Result<T>(status.error());
  return result;
}

}  // namespace quorumfs
