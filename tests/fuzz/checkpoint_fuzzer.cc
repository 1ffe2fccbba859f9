// Reads a tree superblock and a manifest that have valid checksums.
#include "btree/checkpoint_store.h"
#include "fuzz/fuzz_target.h"
#include "support/simulation.h"

namespace quorumfs {
namespace {

struct Input {
  uint32_t version = 2;
  uint32_t page_size = btree::kMinPageSize;
  uint64_t sequence = 1;
  std::optional<uint64_t> manifest_size;
  std::string manifest;
};

Task<Status> read_manifest(SimulatedMachine& machine) {
  auto store = QFS_CO_TRY(co_await btree::CheckpointStore::open(machine, machine.get_disk(), {}));
  QFS_CO_TRY(co_await store.read_manifest());
  co_await store.repair_metadata();
  co_return {};
}

void read_checkpoint(const Input& input) {
  std::string superblock =
      "QFSTREE\n" + pack_integers(input.version, input.page_size, input.sequence,
                                  input.manifest_size.value_or(input.manifest.size()),
                                  compute_checksum(input.manifest));
  superblock += pack_integers(compute_checksum(superblock));
  SimulatedDisk::Image image;
  image["tree/pages"].write(0, superblock);
  image["tree/manifest.1"].write(0, input.manifest);

  Simulation simulation;
  SimulatedMachine& machine = simulation.add_machine();
  machine.get_disk().restore_image(image);
  std::ignore = simulation.run_task(read_manifest(machine));
}

}  // namespace

FuzzTarget create_fuzz_target() {
  const btree::Manifest manifest{.roots = {{}, {}}, .snapshot_generations = {1}};
  return make_fuzz_target(read_checkpoint, {Input{.manifest = encode_to_string(manifest)}});
}

}  // namespace quorumfs
