// The first entry of each term. One process creates all the entries of a term, so two trees whose
// terms at a txid have the same first entry applied the same entries up to that txid.
#pragma once

#include "fs/schema/reader.h"

namespace quorumfs::fs {

// The keys are in descending order of txid.
inline Key make_term_start_key(Txid txid) { return Key(KeySpace::term_start, ~txid); }

// Returns the last term start at or before `txid`. Semantics version 1 records none, and neither
// does the first term of a volume.
inline std::optional<consensus::LogPosition> find_term_start(Reader& reader, Txid txid) {
  std::optional<consensus::LogPosition> start;
  reader.scan_prefix(Key(KeySpace::term_start), make_term_start_key(txid),
                     [&](KeyParser, std::string_view value) {
                       start = reader.decode_value<consensus::LogPosition>(value);
                       return false;
                     });
  return start;
}

}  // namespace quorumfs::fs
