// The input of a fuzzer is an encoded value. Most mutations change one of its fields, so that it
// still decodes, and the others change raw bytes. A target computes checksums after the mutation.
#pragma once

#include <functional>
#include <vector>

#include "fuzz/value_mutator.h"

namespace quorumfs {

struct FuzzTarget {
  std::function<void(std::string_view bytes)> run_input;
  std::function<std::string(std::string_view bytes, Random& random)> mutate_input;
};

// Each fuzzer defines it with make_fuzz_target.
FuzzTarget create_fuzz_target();

template <typename Input>
FuzzTarget make_fuzz_target(void (*run_input)(const Input&), std::vector<Input> seeds) {
  const auto decode_and_run = [run_input](std::string_view bytes) {
    if (const Result<Input> input = decode<Input>(bytes); input.has_value()) run_input(*input);
  };
  const auto mutate_input = [seeds = std::move(seeds)](std::string_view bytes, Random& random) {
    Result<Input> input = decode<Input>(bytes);
    if (random.draw_bool(input.has_value() ? 0.01 : 0.5)) {
      return encode_to_string(seeds[random.draw_index(seeds.size())]);
    }
    ValueMutator mutator(random);
    if (!input.has_value() || random.draw_bool(0.2)) return mutator.mutate_bytes(bytes);
    do {
      mutator.mutate_value(*input);
    } while (random.draw_bool(0.6));
    return encode_to_string(*input);
  };
  return {decode_and_run, mutate_input};
}

// Returns the concatenated little-endian bytes of `values`.
template <std::integral... Integers>
std::string pack_integers(Integers... values) {
  std::string bytes;
  (bytes.append(reinterpret_cast<const char*>(&values), sizeof values), ...);
  return bytes;
}

}  // namespace quorumfs
