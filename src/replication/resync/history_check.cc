#include "replication/resync/history_check.h"

#include "btree/tree_reader.h"
#include "fs/schema/term_starts.h"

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

}  // namespace quorumfs::replication
