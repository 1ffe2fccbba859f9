#pragma once

namespace quorumfs {

// A mount answers this xattr once it shows every change that was acknowledged before the call. The
// value is the txid that it has then reached.
constexpr const char* kNewestTxidXattrName = "quorumfs.newest_txid";

}  // namespace quorumfs
