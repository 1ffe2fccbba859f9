#pragma once

namespace quorumfs {

// A mount answers this xattr once it shows every change that was acknowledged before the call. The
// value is the txid that it has then reached.
constexpr const char* kNewestTxidXattrName = "quorumfs.newest_txid";
// The same, for which the kernel requires no read permission. Release 0.2.0 lacks it.
constexpr const char* kSystemNewestTxidXattrName = "system.quorumfs.newest_txid";

}  // namespace quorumfs
