#pragma once

#include <cstdint>
#include <limits>

#include "base/units.h"

namespace quorumfs {

// SplitMix64. The same seed gives the same values with every standard library. Not cryptographic.
class Random {
 public:
  using result_type = uint64_t;

  explicit Random(uint64_t seed) : state_(seed) {}

  static constexpr uint64_t min() { return 0; }
  static constexpr uint64_t max() { return std::numeric_limits<uint64_t>::max(); }

  uint64_t operator()() {
    uint64_t value = state_ += 0x9e3779b97f4a7c15;
    value = (value ^ (value >> 30)) * 0xbf58476d1ce4e5b9;
    value = (value ^ (value >> 27)) * 0x94d049bb133111eb;
    return value ^ (value >> 31);
  }

  // Returns a value in [0, count).
  uint64_t draw_index(uint64_t count) {
    return static_cast<uint64_t>((static_cast<unsigned __int128>((*this)()) * count) >> 64);
  }

  // Returns a value in [0, 1).
  double draw_fraction() { return static_cast<double>((*this)() >> 11) * 0x1p-53; }

  bool draw_bool(double probability) { return draw_fraction() < probability; }

  Duration draw_duration(Duration minimum, Duration maximum) {
    return minimum + Duration(draw_index((maximum - minimum).count() + 1));
  }

 private:
  uint64_t state_;
};

}  // namespace quorumfs
