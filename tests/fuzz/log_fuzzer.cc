// Recovers a log from superblocks and batches with valid checksums.
#include "consensus/log_limits.h"
#include "consensus/log_store.h"
#include "fuzz/fuzz_target.h"
#include "support/simulation.h"

namespace quorumfs {
namespace {

using namespace consensus;

struct StoredBatch {
  BatchHeader header;
  EntryBatch batch;
};

struct Input {
  Superblock superblock;
  std::vector<StoredBatch> batches;
  uint16_t damage_offset = 0;
  std::string damage;  // Written last, over the checksums.
};

SparseBytes build_file(const Input& input) {
  SparseBytes file;
  file.write(0, encode_superblock(input.superblock).view());
  RingCursor cursor = input.superblock.start;
  for (auto [header, batch] : input.batches) {
    header.cursor = cursor;
    const Buffer blocks = encode_batch(header, batch, input.superblock.salt);
    file.write(LogFile::kSlotCount * kDiskBlockSize + cursor.offset % kMinLogSize, blocks.view());
    cursor = get_cursor_after(*decode_batch_header(blocks.view(), input.superblock.salt));
  }
  file.write(input.damage_offset, input.damage);
  return file;
}

void recover_log(const Input& input) {
  Simulation simulation;
  SimulatedMachine& machine = simulation.add_machine();
  machine.get_disk().restore_image({{"log/entries", build_file(input)}});
  LogStore store(machine, machine.get_runtime_counter());
  std::ignore = simulation.run_task(store.recover_log(machine.get_disk(), kMinLogSize, false));
}

}  // namespace

FuzzTarget create_fuzz_target() {
  Input seed{.superblock = {.ring_size = kMinLogSize}};
  LogPosition position;
  for (Term term = 1; term <= 3; ++term) {
    const EntryPointer entry =
        encode_entry(position, term, {}, Membership{term, {{}}}, {Buffer::copy_from("command")});
    seed.batches.push_back(
        {{.write_sequence = term}, {.previous = position, .entries = {entry->bytes}}});
    position = entry->position;
  }
  return make_fuzz_target(recover_log, {seed});
}

}  // namespace quorumfs
