#include "replication/resync/history_check.h"

#include "btree/tree_reader.h"
#include "fs/schema/term_starts.h"
#include "replication/cache/fill_messages.h"

namespace quorumfs::replication {

Task<Result<HistoryId>> read_history_id(btree::Tree& tree, Txid txid) {
  btree::TreeReader source(tree);
  co_return co_await btree::run_read(source, [&]() -> Result<HistoryId> {
    fs::Reader reader(source);
    const HistoryId id = fs::find_term_start(reader, txid);
    QFS_TRY(reader.get_status());
    return id;
  });
}

Task<Result<consensus::LogPosition>> fetch_applied_position(RpcChannel& channel) {
  constexpr Duration kCallTimeout = 2s;
  const FillRequest request{.key = std::string(fs::Key(fs::KeySpace::volume))};
  const FillResponse response = QFS_CO_TRY(co_await channel.call(request, kCallTimeout));
  if (response.range) {
    for (const btree::DiffRecord& record : response.range->records) {
      if (record.key != request.key) continue;
      const fs::Volume volume = QFS_CO_TRY(decode<fs::Volume>(std::string_view(record.value)));
      co_return volume.position;
    }
  }
  co_return make_error(ErrorCode::not_found, "the tree has no Volume record: txid={}",
                       response.txid);
}

}  // namespace quorumfs::replication
