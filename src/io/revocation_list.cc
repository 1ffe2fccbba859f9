#include "io/revocation_list.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>

#include "base/text.h"
#include "base/units.h"
#include "io/blocking_io.h"

namespace quorumfs {
namespace {

constexpr size_t kMaxListSize = 16 * kMiB;

}  // namespace

Result<std::vector<uint64_t>> read_revocation_list(const std::filesystem::path& directory) {
  const std::filesystem::path path = directory / kRevocationListName;
  Result<std::string> contents = read_small_file(path, kMaxListSize);
  if (contents.has_error(ErrorCode::not_found)) return std::vector<uint64_t>();
  const std::string text = QFS_TRY(std::move(contents));
  std::vector<uint64_t> serial_numbers;
  for (const absl::string_view line : absl::StrSplit(text, '\n', absl::SkipWhitespace())) {
    if (!absl::SimpleHexAtoi(line, &serial_numbers.emplace_back())) {
      return make_error(ErrorCode::invalid_argument, R"({}: invalid serial number "{}")",
                        path.native(), escape_bytes(std::string(line)));
    }
  }
  return serial_numbers;
}

}  // namespace quorumfs
