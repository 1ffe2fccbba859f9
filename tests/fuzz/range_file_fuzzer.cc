// Loads the saved ranges of a cache from blocks with valid checksums, and then uses them.
#include "fuzz/fuzz_target.h"
#include "replication/cache/range_file.h"
#include "support/simulation.h"

namespace quorumfs {
namespace {

using namespace replication;

struct Input {
  std::vector<std::vector<RecordRange>> blocks;
  uint8_t damage_offset = 0;
  std::string damage;  // Written last, over the checksums.
};

SparseBytes build_file(const Input& input) {
  SparseBytes file;
  for (const std::vector<RecordRange>& ranges : input.blocks) {
    const std::string body = encode_to_string(ranges);
    const auto size = static_cast<uint32_t>(body.size());
    file.write(file.get_size(),
               "QFSRANGE" + pack_integers(1U, size, compute_checksum(body)) + body);
  }
  file.write(input.damage_offset, input.damage);
  return file;
}

void load_ranges(const Input& input) {
  Simulation simulation;
  SimulatedMachine& machine = simulation.add_machine();
  SimulatedDisk& disk = machine.get_disk();
  disk.restore_image({{"ranges", build_file(input)}});
  RangeCache cache(4 * kKiB);
  std::ignore = simulation.run_task(load_saved_ranges(disk, cache));
  for (std::string key; const auto begin = cache.find_next_range(key); key += '\0') {
    key = *begin;
    RecordRange range = cache.take_range(key);
    sum_record_hashes(range.records);
    cache.insert_range(std::move(range), key);
  }
  cache.apply_changes({1, {{"b", std::nullopt}, {"n", "value"}}});
  QFS_ASSERT(simulation.run_task(save_ranges(machine, disk, cache)));
}

}  // namespace

FuzzTarget create_fuzz_target() {
  const RecordRange first{{"", "c"}, 1, 2, {{"a", "value", 1}, {"b", "value", 1}}};
  const RecordRange last{{"m", ""}, 1, 2, {{"m", "value", 1}}};
  return make_fuzz_target(load_ranges, {Input{{{first}, {last}}}});
}

}  // namespace quorumfs
