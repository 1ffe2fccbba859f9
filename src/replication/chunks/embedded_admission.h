#pragma once

#include "chunk/chunk_store.h"
#include "replication/chunks/majority_proof.h"

namespace quorumfs::replication {

// Keeps embedded chunks from filling the disk. A checkpoint waits for them, and the release of any
// space waits for a checkpoint, so a disk that they have filled would stay full.
class EmbeddedAdmission {
 public:
  EmbeddedAdmission(ChunkEnvironment environment, chunk::ChunkStore& store)
      : runtime_(environment.runtime), disk_(environment.disk), store_(store) {}

  void set_reserved_sizes(chunk::ReservedSizes sizes) {
    sizes_ = sizes;
    admitted_size_ = 0;
  }

  // Returns whether to store the embedded chunks of transaction `txid` now, or else fetch them once
  // there is space. A master passes its `proof`: it may have acknowledged the chunks, so it omits
  // only those that a majority holds without it.
  Task<bool> admit_transaction(Txid txid, MajorityProof* proof);

  void record_write(uint64_t size) { admitted_size_ -= std::min(admitted_size_, size); }

 private:
  Task<bool> try_proof(Txid txid, MajorityProof& proof);

  Runtime& runtime_;
  Disk& disk_;
  chunk::ChunkStore& store_;
  chunk::ReservedSizes sizes_;
  uint64_t admitted_size_ = 0;  // May be written before the next measurement.
  MonotonicTime next_proof_time_;
};

}  // namespace quorumfs::replication
