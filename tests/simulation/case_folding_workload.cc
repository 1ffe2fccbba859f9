// Clients create, rename and look up the names of case-insensitive directories, each time in a
// random spelling. No cache may keep one spelling after another has changed the entry.
#include <absl/strings/ascii.h>
#include <sys/stat.h>

#include <map>

#include "simulation/workload.h"

namespace quorumfs {
namespace {

constexpr int kLookupCount = 8;  // Repeated use makes a client cache the directory.

std::string draw_spelling(Actor& actor, uint64_t number) {
  Random& random = actor.runtime.get_random();
  return fmt::format("{}{}{}", random.draw_bool(0.5) ? "n" : "N", random.draw_bool(0.5) ? "é" : "É",
                     number);
}

uint64_t parse_number(std::string_view name) {
  return std::stoull(std::string(std::ranges::find_if(name, absl::ascii_isdigit), name.end()));
}

class CaseFoldingWorkload : public Workload {
 public:
  Task<Status> create_files(Actor& actor) override {
    const operation::Create create{
        .location = {.path = "folded"}, .mode = S_IFDIR | 0755, .is_case_insensitive = true};
    const InodeId top = QFS_CO_TRY(co_await actor.client.mutate({}, create)).attributes->inode;
    race_directory_ = QFS_CO_TRY(co_await create_directory(actor, {top, "race"}));
    for (const uint32_t type : {S_IFREG, S_IFDIR}) {
      const InodeId directory =
          QFS_CO_TRY(co_await create_directory(actor, {top, std::to_string(type)}));
      QFS_CO_TRY(co_await actor.client.mutate(
          {}, operation::Create{{directory, draw_spelling(actor, 0)}, type | 0755}));
      counters_.push_back({directory});
    }
    co_return {};
  }

  Task<Status> run_step(Actor& actor) override {
    Random& random = actor.runtime.get_random();
    Counter& counter = counters_[random.draw_index(counters_.size())];
    // Most steps change nothing, so that the directories get leases.
    const uint64_t choice = actor.client.is_writable() ? random.draw_index(40) : 3;
    if (choice == 0) return race_to_create(actor);
    if (choice < 3) return rename_entry(actor, counter, /*increment=*/choice - 1);
    return random.draw_bool(0.2) ? list_counter(actor, counter) : look_up_counter(actor, counter);
  }

  Task<Status> verify_final_state(Actor& actor) override {
    std::map<uint64_t, InodeId> listed;
    const auto entries = QFS_CO_TRY(co_await actor.client.list_directory({}, {race_directory_}));
    for (const DirectoryEntry& entry : entries) {
      actor.violations.expect(listed.emplace(parse_number(entry.name), entry.inode).second,
                              "two spellings exist: name={}", entry.name);
    }
    for (const auto& [number, inode] : race_winners_) {
      actor.violations.expect(listed[number] == inode, "a file is gone: number={}", number);
    }
    for (Counter& counter : counters_) QFS_CO_TRY(co_await list_counter(actor, counter));
    co_return {};
  }

 private:
  // A directory with one entry, whose name contains a number that only rises.
  struct Counter {
    InodeId directory{};
    uint64_t committed_number = 0;
    uint64_t started_number = 0;
    std::map<size_t, uint64_t> observed_numbers;  // By actor.

    uint64_t get_minimum(const Actor& actor) {
      return actor.client.is_lagging() ? observed_numbers[actor.index] : committed_number;
    }

    void record_number(const Actor& actor, uint64_t number) {
      committed_number = std::max(committed_number, number);
      observed_numbers[actor.index] = std::max(observed_numbers[actor.index], number);
    }
  };

  Task<Status> race_to_create(Actor& actor) {
    const uint64_t number = race_attempt_count_++ / 3;
    const auto absent =
        co_await actor.client.lookup({}, race_directory_, draw_spelling(actor, number));
    if (!absent.has_error(ErrorCode::not_found)) QFS_CO_TRY(absent);
    const auto result = co_await actor.client.mutate(
        {}, operation::Create{{race_directory_, draw_spelling(actor, number)}, S_IFREG | 0644});
    if (!result.has_error(ErrorCode::already_exists)) {
      const InodeId inode = QFS_CO_TRY(result).attributes->inode;
      actor.violations.expect(race_winners_.emplace(number, inode).second,
                              "two spellings were created: number={}", number);
    }
    QFS_CO_TRY(co_await actor.client.lookup({}, race_directory_, draw_spelling(actor, number)));
    co_return {};
  }

  static Task<Status> rename_entry(Actor& actor, Counter& counter, uint64_t increment) {
    const uint64_t number = counter.committed_number;
    counter.started_number = std::max(counter.started_number, number + increment);
    const auto result = co_await actor.client.mutate(
        {}, operation::Rename{{counter.directory, draw_spelling(actor, number)},
                              {counter.directory, draw_spelling(actor, number + increment)}});
    if (result.has_error(ErrorCode::not_found)) co_return co_await list_counter(actor, counter);
    QFS_CO_TRY(result);
    counter.record_number(actor, number + increment);
    co_return co_await look_up_counter(actor, counter);
  }

  static Task<Status> look_up_counter(Actor& actor, Counter& counter) {
    for (int count = 0; count < kLookupCount; ++count) {
      const uint64_t minimum = counter.get_minimum(actor);
      const uint64_t number = std::max<uint64_t>(minimum + count % 3, 1) - 1;
      const std::string name = draw_spelling(actor, number);
      const auto result = co_await actor.client.lookup({}, counter.directory, name);
      if (result.has_error(ErrorCode::not_found)) {
        actor.violations.expect(number != minimum || counter.started_number > number,
                                "a spelling is absent: client={} name={}", actor.index, name);
        continue;
      }
      QFS_CO_TRY(result);
      actor.violations.expect(number >= minimum, "an old name resolves: client={} name={}",
                              actor.index, name);
      counter.record_number(actor, number);
    }
    co_return {};
  }

  static Task<Status> list_counter(Actor& actor, Counter& counter) {
    const uint64_t minimum = counter.get_minimum(actor);
    const auto entries = QFS_CO_TRY(co_await actor.client.list_directory({}, {counter.directory}));
    if (!actor.violations.expect(entries.size() == 1, "a rename left entry_count={}",
                                 entries.size())) {
      co_return {};
    }
    const uint64_t number = parse_number(entries.front().name);
    actor.violations.expect(number >= minimum, "stale listing: number={} minimum={}", number,
                            minimum);
    counter.record_number(actor, number);
    co_return {};
  }

  InodeId race_directory_{};
  std::vector<Counter> counters_;
  std::map<uint64_t, InodeId> race_winners_;
  uint64_t race_attempt_count_ = 0;
};

}  // namespace

std::unique_ptr<Workload> create_case_folding_workload() {
  return std::make_unique<CaseFoldingWorkload>();
}

}  // namespace quorumfs
