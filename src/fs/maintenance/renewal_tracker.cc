#include "fs/maintenance/renewal_tracker.h"

#include "fs/schema/reader.h"

namespace quorumfs::fs {

void RenewalTracker::observe_entry(const AppliedEntry& entry, MonotonicTime now) {
  uptime_ += std::min(now - std::exchange(last_entry_time_, now), kMaxUptimeStep);
  for (const auto& [key, value] : select_changes(entry.changes.change_set, KeySpace::session)) {
    const auto id = parse_key(key).read_integer<SessionId>();
    if (value) {
      observe_renewal(id, decode<Session>(*value).value_or(Session()).renewal_number, now);
    } else {
      renewals_.erase(id);
    }
  }
}

RenewalTracker::Renewal RenewalTracker::observe_renewal(SessionId id, uint64_t number,
                                                        MonotonicTime now) {
  const auto [position, is_new] = renewals_.try_emplace(id);
  if (is_new || position->second.number != number) position->second = {number, now, uptime_};
  return position->second;
}

}  // namespace quorumfs::fs
