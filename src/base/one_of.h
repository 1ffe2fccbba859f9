#pragma once

#include <concepts>

namespace quorumfs {

template <typename T, typename... Candidates>
concept OneOf = (std::same_as<T, Candidates> || ...);

}  // namespace quorumfs
