// The rule by which masters and clients count votes, acknowledgements and read barriers.
#pragma once

#include <cstddef>
#include <cstdint>
#include <optional>

namespace quorumfs {

// What a master knows about whether its disk holds all that it has voted for and acknowledged.
enum class DiskState : uint8_t {
  verified,    // It does.
  unverified,  // The machine rebooted, so the disk may be an older copy.
  stale,       // The disk is empty, older or damaged. The master counts for nothing.
};

class QuorumCounter {
 public:
  // Call it once for each voter, with the disk state with which it answered, if it did.
  void add_voter(std::optional<DiskState> answer);

  // Returns whether the voters that answered contain a majority that has forgotten nothing, given
  // that at most a minority has lost anything. Any unverified disk may be such a loss, and each
  // stale one is.
  bool has_quorum() const;

 private:
  size_t voter_count_ = 0;
  size_t verified_count_ = 0;
  size_t unverified_count_ = 0;
  size_t stale_count_ = 0;
};

}  // namespace quorumfs
