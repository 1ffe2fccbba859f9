#pragma once

#include <cstdint>
#include <type_traits>

namespace quorumfs {

// Counters. Transaction IDs start at 1; txid 0 is the empty tree.
using Txid = uint64_t;
using Term = uint64_t;

// Opaque identifiers. Zero means none, and no value is ever reused.
enum class VolumeId : uint64_t {};  // Random.
enum class NodeId : uint32_t {};
enum class InodeId : uint64_t {};
enum class SessionId : uint64_t {};
enum class SegmentId : uint64_t {};

constexpr InodeId kRootInode{1};

template <typename Enum>
  requires std::is_enum_v<Enum>
constexpr auto to_underlying(Enum value) {
  return static_cast<std::underlying_type_t<Enum>>(value);
}

// Makes fmt print the enumerations of this namespace as numbers.
template <typename Enum>
  requires std::is_enum_v<Enum>
constexpr auto format_as(Enum value) {
  return to_underlying(value);
}

}  // namespace quorumfs
