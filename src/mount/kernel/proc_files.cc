#include "mount/kernel/proc_files.h"

#include <fcntl.h>
#include <unistd.h>

#include <charconv>

#include "base/units.h"

namespace quorumfs::mount {
namespace {

constexpr size_t kMaxProcFileSize = 16 * kKiB;  // Holds kMaxGroupCount groups of 10 digits.

// `size` is the result of the call that has filled `text`.
Buffer copy_text(const char* text, ssize_t size) {
  return size > 0 ? Buffer::copy_from({text, static_cast<size_t>(size)}) : Buffer();
}

Buffer read_proc_link(const FileDescriptor& link) {
  char target[64];
  return copy_text(target, readlinkat(link.get(), "", target, sizeof(target)));
}

}  // namespace

std::string make_proc_path(pid_t thread_id, std::string_view name) {
  return fmt::format("/proc/{0}/task/{0}/{1}", thread_id, name);
}

FileDescriptor open_proc_file(pid_t thread_id, std::string_view name) {
  return FileDescriptor(open(make_proc_path(thread_id, name).c_str(), O_RDONLY | O_CLOEXEC));
}

// One read returns all of a file that is a single record, and a page of any other.
Buffer read_proc_file(const FileDescriptor& file) {
  char text[kMaxProcFileSize];
  return copy_text(text, pread(file.get(), text, sizeof(text), 0));
}

Buffer ProcFileCache::read_file(pid_t thread_id) {
  return read_slot(thread_id, O_RDONLY, read_proc_file);
}

Buffer ProcFileCache::read_link(pid_t thread_id) {
  return read_slot(thread_id, O_PATH | O_NOFOLLOW, read_proc_link);
}

Buffer ProcFileCache::read_slot(pid_t thread_id, int open_flags,
                                Buffer (*read)(const FileDescriptor&)) {
  Slot& slot = slots_[thread_id % slots_.size()];
  if (std::exchange(slot.thread_id, thread_id) == thread_id) {
    if (Buffer text = read(slot.file); !text.empty()) return text;
  }
  slot.file =
      FileDescriptor(open(make_proc_path(thread_id, name_).c_str(), open_flags | O_CLOEXEC));
  return read(slot.file);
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

// The second field is the command name, which may contain any character.
std::optional<uint64_t> parse_stat_field(const Buffer& stat, StatField field) {
  const std::string_view text = stat.view();
  size_t index = text.rfind(") ");
  for (int number = 2; number < static_cast<int>(field) && index != text.npos; ++number) {
    index = text.find(' ', index + 1);
  }
  uint64_t value = 0;
  if (index == text.npos ||
      std::from_chars(text.begin() + index + 1, text.end(), value).ec != std::errc()) {
    return std::nullopt;
  }
  return value;
}

std::vector<uint64_t> parse_status_field(const Buffer& status, std::string_view label, int base) {
  const size_t index = status.view().find(label);
  if (index == std::string_view::npos) return {};
  return parse_numbers(status.view().substr(index + label.size()), base);
}

}  // namespace quorumfs::mount
