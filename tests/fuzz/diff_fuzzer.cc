// Applies diff batches and feed transactions to a tree, which must then yield valid diffs.
#include "btree/diff_producer.h"
#include "btree/diff_receiver.h"
#include "fuzz/fuzz_target.h"
#include "replication/feed/change_feed.h"
#include "support/simulation.h"

namespace quorumfs {
namespace {

using namespace btree;

struct Input {
  std::vector<DiffBatch> batches;
  std::vector<replication::FeedTransaction> transactions;
  DiffOptions options;
};

Task<Status> receive_batch(Tree& tree, const DiffBatch& batch) {
  DiffReceiver receiver(tree);
  QFS_CO_TRY(co_await receiver.apply_batch(batch));
  const Digest digest = QFS_CO_TRY(co_await receiver.compute_range_digest({}));
  QFS_CO_TRY(receiver.finish_stage(batch.target_txid, digest));
  receiver.commit();
  co_return {};
}

Task<Status> edit_and_diff(SimulatedMachine& machine, const Input& input) {
  const auto tree =
      QFS_CO_TRY(co_await Tree::create(machine, machine.get_disk(), {.page_size = kMinPageSize}));
  for (const DiffBatch& batch : input.batches) std::ignore = co_await receive_batch(*tree, batch);
  for (const replication::FeedTransaction& transaction : input.transactions) {
    const auto entry = replication::decode_transaction(transaction, tree->get_txid() + 1);
    if (entry) std::ignore = co_await tree->apply(entry->changes.change_set);
  }
  for (DiffProducer producer(*tree, tree->pin_root(), input.options); !producer.is_finished();) {
    const Status status = validate_batch(QFS_CO_TRY(co_await producer.produce_batch()));
    QFS_ASSERT(status, "{}", status.error());
  }
  co_return {};
}

void run_diffs(const Input& input) {
  Simulation simulation;
  std::ignore = simulation.run_task(edit_and_diff(simulation.add_machine(), input));
}

}  // namespace

FuzzTarget create_fuzz_target() {
  DiffRange full_range{.max_txid = 1, .lists_all_keys = true};
  for (char letter = 'a'; letter < 'm'; ++letter) {
    full_range.records.push_back({{letter}, std::string(900, letter), 1});
  }
  DiffRange changed_range{{"b", "k"}, 2, 2, {{"cc", "value", 2}}, true};
  KeyListWriter survivors(changed_range.surviving_keys);
  for (const char* key : {"b", "e"}) survivors.append_key(key);
  const ChangeSet changes{3, {{"a", std::nullopt}, {"f", "value"}}, true, {2}};
  const Input seed{{{0, 1, {}, {full_range}, true}, {1, 2, {}, {changed_range}, true}},
                   {{.encoded_changes = encode_to_buffer(changes)}}};
  return make_fuzz_target(run_diffs, {seed});
}

}  // namespace quorumfs
