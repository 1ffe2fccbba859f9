#include "mount/coherence/closed_files.h"

#include <absl/functional/function_ref.h>

namespace quorumfs::mount {
namespace {

constexpr size_t kMinRemovalCount = 8192;
constexpr size_t kMaxOriginCount = 8192;

void remove_replies(LateReplies& replies, absl::FunctionRef<bool(const LateReply&)> is_finished) {
  replies.erase(std::remove_if(replies.begin(), replies.end(), is_finished), replies.end());
}

}  // namespace

bool ClosedFiles::has_exact_size(uint64_t node_id, uint64_t size) const {
  const auto entry = files_.find(node_id);
  return entry != files_.end() && entry->second.has_exact_size(size);
}

void ClosedFiles::record_reply(uint64_t node_id, LateReply reply) {
  remove_unneeded_files();
  const auto [entry, is_new] = files_.try_emplace(node_id);
  ClosedFile& file = entry->second;
  const bool is_anonymous = reply.progress.thread_id == kAnonymousThreadId;
  file.has_anonymous_callers |= is_anonymous;
  if (reply.kind == LateReply::Kind::status) {
    if (file.has_exact_size(reply.size)) return;
    // Of the replies that find no inode, the first creates it, and the kernel ignores the others.
    if (is_anonymous && kernel_.discard_replies(node_id)) return;
    file.min_size = is_anonymous && is_new ? reply.size : std::min(file.min_size, reply.size);
    file.max_size = is_new ? reply.size : std::max(file.max_size, reply.size);
    if (is_anonymous) return;
  } else {
    file.min_size = file.max_size = reply.size;
  }
  remove_replies(file.late_replies,
                 [&](const LateReply& other) { return replies_.is_superseded(other); });
  file.late_replies.push_back(std::move(reply));
}

void ClosedFiles::record_lock_holder(uint64_t node_id) {
  const auto entry = files_.find(node_id);
  if (entry == files_.end()) return;
  remove_replies(entry->second.late_replies,
                 [](const LateReply& reply) { return !reply.is_fetch(); });
}

ClosedFile ClosedFiles::take_file(uint64_t node_id) {
  auto entry = files_.extract(node_id);
  return entry ? std::move(entry.mapped()) : ClosedFile();
}

void ClosedFiles::add_file(uint64_t node_id, ClosedFile file) {
  remove_unneeded_files();
  files_[node_id] = std::move(file);
}

// A caller keeps the inode in the kernel.
void ClosedFiles::remove_unneeded_files() {
  if (files_.size() < 2 * kept_count_ + kMinRemovalCount) return;
  size_t origin_count = 0;
  absl::erase_if(files_, [&](auto& entry) {
    auto& [node_id, file] = entry;
    // Forgetting the origin costs only a drop of the pages.
    const bool keeps_origin = file.page_origin.is_known() && origin_count < kMaxOriginCount;
    if (file.has_anonymous_callers || keeps_origin) {
      if (!kernel_.discard_replies(node_id)) return true;
      ++origin_count;
      return false;
    }
    return std::ranges::all_of(file.late_replies,
                               [this](LateReply& reply) { return replies_.has_finished(reply); });
  });
  kept_count_ = files_.size();
}

}  // namespace quorumfs::mount
