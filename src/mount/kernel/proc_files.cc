#include "mount/kernel/proc_files.h"

#include <fcntl.h>

#include <charconv>

#include "base/units.h"
#include "io/blocking_io.h"

namespace quorumfs::mount {
namespace {

constexpr size_t kMaxProcFileSize = 16 * kKiB;  // Holds kMaxGroupCount groups of 10 digits.

}  // namespace

std::string make_proc_path(pid_t thread_id, std::string_view name) {
  return fmt::format("/proc/{0}/task/{0}/{1}", thread_id, name);
}

FileDescriptor open_proc_file(pid_t thread_id, std::string_view name) {
  return FileDescriptor(open(make_proc_path(thread_id, name).c_str(), O_RDONLY | O_CLOEXEC));
}

Buffer read_proc_file(const FileDescriptor& file) {
  return read_fully(file, {}, 0, Buffer::allocate(kMaxProcFileSize)).value_or(Buffer());
}

std::vector<uint64_t> parse_numbers(std::string_view text, int base) {
  std::vector<uint64_t> numbers;
  while (true) {
    text.remove_prefix(std::min(text.find_first_not_of(" \t"), text.size()));
    const bool has_prefix = text.starts_with("0x");
    if (has_prefix) text.remove_prefix(2);
    uint64_t number = 0;
    const auto result = std::from_chars(text.begin(), text.end(), number, has_prefix ? 16 : base);
    if (result.ec != std::errc()) return numbers;
    numbers.push_back(number);
    text = {result.ptr, text.end()};
  }
}

std::vector<uint64_t> parse_status_field(const Buffer& status, std::string_view label, int base) {
  const size_t index = status.view().find(label);
  if (index == std::string_view::npos) return {};
  return parse_numbers(status.view().substr(index + label.size()), base);
}

}  // namespace quorumfs::mount
