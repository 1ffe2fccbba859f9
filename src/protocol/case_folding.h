#pragma once

#include <absl/container/inlined_vector.h>

#include <string>
#include <string_view>

#include "protocol/file_types.h"

namespace quorumfs {

// Case-insensitive directories need both.
constexpr uint32_t kCaseFoldingWireVersion = 4;
constexpr uint32_t kCaseFoldingSemanticsVersion = 4;

using FoldedName = absl::InlinedVector<char16_t, kMaxNameSize>;

// Returns equal sequences for UTF-8 names that differ only in letter case. Accepts any bytes. Keys
// depend on the result, so it must never change.
FoldedName fold_case(std::string_view name);

// A name in the form in which its directory hashes and compares it: in uppercase if the directory
// is case-insensitive. `name` outlives this object.
class NameKey {
 public:
  NameKey(std::string_view name, bool is_case_insensitive)
      : name_(name), uppercase_(is_case_insensitive ? convert_to_uppercase(name) : "") {}

  std::string_view get_text() const { return uppercase_.empty() ? name_ : uppercase_; }

  // Returns true if `other` names the same entry.
  bool matches(std::string_view other) const {
    return other == name_ || (!uppercase_.empty() && convert_to_uppercase(other) == uppercase_);
  }

 private:
  static std::string convert_to_uppercase(std::string_view name);

  std::string_view name_;
  std::string uppercase_;
};

// Returns true if the names differ, but only in letter case.
inline bool are_other_spellings(std::string_view first, std::string_view second) {
  return first != second && NameKey(first, /*is_case_insensitive=*/true).matches(second);
}

}  // namespace quorumfs
