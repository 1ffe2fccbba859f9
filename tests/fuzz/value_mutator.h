// Changes one field of any value that base/codec.h can encode.
#pragma once

#include "base/codec.h"
#include "base/random.h"

// NOLINTNEXTLINE(readability-identifier-naming)
extern "C" size_t LLVMFuzzerMutate(uint8_t* data, size_t size, size_t max_size);

namespace quorumfs {

class ValueMutator {
 public:
  explicit ValueMutator(Random& random) : random_(random) {}

  template <typename T>
  void mutate_value(T& value) {
    if constexpr (std::same_as<T, bool>) {
      value = !value;
    } else if constexpr (std::is_enum_v<T> || std::integral<T>) {
      value = static_cast<T>(mutate_integer(static_cast<uint64_t>(value)));
    } else if constexpr (std::same_as<T, double> || std::same_as<T, Duration> ||
                         std::same_as<T, WallTime>) {
      value = std::bit_cast<T>(mutate_integer(std::bit_cast<uint64_t>(value)));
    } else if constexpr (std::same_as<T, std::string>) {
      value = mutate_bytes(value);
    } else if constexpr (std::same_as<T, Buffer>) {
      value = Buffer::copy_from(mutate_bytes(value.view()));
    } else if constexpr (kIsInstanceOf<T, std::optional>) {
      if (value.has_value() && !changes_structure()) return mutate_value(*value);
      value = value.has_value() ? T() : T(typename T::value_type());
    } else if constexpr (kIsInstanceOf<T, Result>) {
      if (changes_structure()) value = value.has_value() ? T(ErrorCode::retry) : T();
      if (!value.has_value()) return mutate_value(value.error());
      if constexpr (!std::same_as<T, Status>) mutate_value(*value);
    } else if constexpr (kIsInstanceOf<T, std::variant>) {
      mutate_variant(value, std::make_index_sequence<std::variant_size_v<T>>());
    } else if constexpr (Sequence<T>) {
      mutate_sequence(value);
    } else if constexpr (boost::pfr::tuple_size_v<T> > 0) {
      const size_t selected_index = random_.draw_index(boost::pfr::tuple_size_v<T>);
      boost::pfr::for_each_field(value, [&](auto& field, size_t index) {
        if (index == selected_index) mutate_value(field);
      });
    }
  }

  std::string mutate_bytes(std::string_view original) {
    std::string bytes(original);
    if (changes_structure()) {
      bytes.resize(draw_boundary_value(17), 'a');
      return bytes;
    }
    bytes.resize(original.size() + 16);
    bytes.resize(
        LLVMFuzzerMutate(reinterpret_cast<uint8_t*>(bytes.data()), original.size(), bytes.size()));
    return bytes;
  }

 private:
  bool changes_structure() { return random_.draw_bool(0.1); }

  // Returns a power of two or one of its neighbors.
  uint64_t draw_boundary_value(size_t bit_count) {
    return (uint64_t{1} << random_.draw_index(bit_count)) + random_.draw_index(3) - 1;
  }

  uint64_t mutate_integer(uint64_t value) {
    switch (random_.draw_index(5)) {
      case 0:
        return value + random_.draw_index(9) - 4;
      case 1:
        return draw_boundary_value(64);
      case 2:
        return (random_.draw_index(2) << 63) + random_.draw_index(9) - 4;
      case 3:
        return value ^ (uint64_t{1} << random_.draw_index(20));
      default:
        LLVMFuzzerMutate(reinterpret_cast<uint8_t*>(&value), sizeof value, sizeof value);
        return value;
    }
  }

  template <typename Variant, size_t... kIndexes>
  void mutate_variant(Variant& value, std::index_sequence<kIndexes...>) {
    if (changes_structure()) {
      const size_t index = random_.draw_index(sizeof...(kIndexes));
      ((index == kIndexes ? void(value.template emplace<kIndexes>()) : void()), ...);
    }
    std::visit([this](auto& alternative) { this->mutate_value(alternative); }, value);
  }

  template <typename T>
  void mutate_sequence(T& sequence) {
    if (sequence.empty()) sequence.emplace_back();
    auto position = sequence.begin() + random_.draw_index(sequence.size());
    if (changes_structure()) {
      sequence.erase(position);
      return;
    }
    if (changes_structure()) {
      auto copy = *position;
      position = sequence.insert(sequence.begin() + random_.draw_index(sequence.size() + 1),
                                 std::move(copy));
    }
    mutate_value(*position);
  }

  Random& random_;
};

}  // namespace quorumfs
