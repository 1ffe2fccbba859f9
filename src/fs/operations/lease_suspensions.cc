#include "fs/operations/lease_suspensions.h"

namespace quorumfs::fs {
namespace {

// For each of kDirectoryLeaseScopes. A directory is needed again at once by every path through it,
// while the recall of a subtree delays every writer below it.
constexpr Duration kMinSuspensions[] = {100ms, 100ms, 100ms, 400ms, 3s};
constexpr Duration kMaxSuspension = 100s;
// A suspension is this many times as long as the last, if it starts within that time after its end.
// So new holders cannot starve a writer, however rarely that repeats its mutation.
constexpr int kContentionFactor = 4;
// The attempts of a waiting mutation rewrite the record at most this often in one duration.
constexpr int kExtensionsPerDuration = 4;

struct Suspension {
  // The clock may also have jumped backward.
  bool is_in_force(WallTime now) const { return std::chrono::abs(now - start_time) < duration; }

  WallTime start_time;
  Duration duration{};
  SessionId author{};  // Zero if there were several. A sole writer may lease what it changes.
};

using SuspensionList = absl::InlinedVector<Suspension, std::size(kDirectoryLeaseScopes)>;

Key make_suspension_key(InodeId directory) {
  return make_key(directory, LeaseStatePart::suspensions);
}

SuspensionList read_suspensions(Reader& reader, InodeId directory) {
  auto suspensions =
      reader.find_value<SuspensionList>(make_suspension_key(directory)).value_or(SuspensionList());
  suspensions.resize(std::size(kDirectoryLeaseScopes));
  return suspensions;
}

// Returns whether `suspension` has changed.
bool renew_suspension(Suspension& suspension, SessionId author, WallTime now,
                      Duration min_duration) {
  const Duration age = std::chrono::abs(now - suspension.start_time);
  if (!suspension.is_in_force(now)) {
    const Duration next_duration = kContentionFactor * suspension.duration;
    const bool is_contended = age < suspension.duration + next_duration;
    suspension = {now, is_contended ? std::min(next_duration, kMaxSuspension) : min_duration,
                  author};
    return true;
  }
  const bool has_new_author = suspension.author != author && suspension.author != SessionId{};
  if (!has_new_author && age < suspension.duration / kExtensionsPerDuration) return false;
  if (has_new_author) suspension.author = {};
  suspension.start_time = now;
  return true;
}

}  // namespace

void suspend_grants(Transaction& transaction, SessionId author, InodeId directory,
                    LeaseScope first_scope) {
  SuspensionList suspensions = read_suspensions(transaction, directory);
  bool has_changed = false;
  for (size_t index = 0; index < suspensions.size(); ++index) {
    if (kDirectoryLeaseScopes[index] < first_scope) continue;
    has_changed |= renew_suspension(suspensions[index], author, transaction.get_time(),
                                    kMinSuspensions[index]);
  }
  if (has_changed) transaction.put_value(make_suspension_key(directory), suspensions);
}

LeaseScope find_unsuspended_scope(Transaction& transaction, SessionId session, InodeId directory,
                                  LeaseScope scope) {
  const SuspensionList suspensions = read_suspensions(transaction, directory);
  LeaseScope widest_scope = LeaseScope::none;
  for (size_t index = 0; index < suspensions.size(); ++index) {
    const Suspension& suspension = suspensions[index];
    if (kDirectoryLeaseScopes[index] > scope ||
        (suspension.is_in_force(transaction.get_time()) && suspension.author != session)) {
      break;
    }
    widest_scope = kDirectoryLeaseScopes[index];
  }
  return widest_scope;
}

void erase_suspensions(Transaction& transaction, InodeId directory) {
  const Key key = make_suspension_key(directory);
  if (transaction.has_record(key)) transaction.erase_record(key);
}

}  // namespace quorumfs::fs
