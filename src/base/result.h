#pragma once

#include <tl/expected.hpp>
#include <type_traits>
#include <utility>

#include "base/error.h"

namespace quorumfs {

// A value or an Error. Both convert implicitly; `return {};` is a successful Status.
template <typename T>
class [[nodiscard]] Result : public tl::expected<T, Error> {
 public:
  using tl::expected<T, Error>::expected;
  Result(Error error) : tl::expected<T, Error>(tl::unexpect, std::move(error)) {}
  Result(ErrorCode code) : Result(Error{code, {}}) {}

  bool has_error(ErrorCode code) const { return !this->has_value() && this->error().code == code; }

  // Moves the value out. Requires has_value().
  T take_value() {
    if constexpr (!std::is_void_v<T>) return std::move(**this);
  }
};

using Status = Result<void>;

}  // namespace quorumfs

#define QFS_TRY_WITH(return_keyword, ...)                                                 \
  ({                                                                                      \
    _Pragma("clang diagnostic push")                                                      \
        _Pragma("clang diagnostic ignored \"-Wshadow\"") auto try_result = (__VA_ARGS__); \
    _Pragma("clang diagnostic pop") if (!try_result.has_value())                          \
        return_keyword std::move(try_result.error());                                     \
    try_result.take_value();                                                              \
  })

// Evaluate to the value of a Result, or return its error from the enclosing function or coroutine.
#define QFS_TRY(...) QFS_TRY_WITH(return, __VA_ARGS__)
#define QFS_CO_TRY(...) QFS_TRY_WITH(co_return, __VA_ARGS__)
