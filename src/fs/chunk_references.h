// Changes of the chunk table. A chunk without references is dead, and is freed as soon as no
// snapshot lies in [birth_txid, death_txid).
#pragma once

#include "fs/chunk_table.h"
#include "fs/transaction.h"

namespace quorumfs::fs {

// Assigns the next embedded ID to `chunk` and passes its bytes on to the node.
ChunkReference embed_chunk(Transaction& transaction, ChunkReference chunk, const Buffer& encoded);

// Fails with `retry` if `segment` is sealed.
Status check_segment_open(Reader& reader, SegmentId segment);

void seal_segment(Transaction& transaction, SegmentId segment);

// Adds a new chunk to the table, and revives a dead one.
void add_chunk_reference(Transaction& transaction, const ChunkReference& chunk);
void remove_chunk_reference(Transaction& transaction, ChunkId id);

// Starts the job that frees the chunks that only the deleted snapshot `txid` held.
void release_snapshot_chunks(Transaction& transaction, Txid txid);

// One step of JobKind::free_dead_chunks. Returns whether the job is finished.
bool continue_freeing_chunks(Transaction& transaction, Txid snapshot_txid);

}  // namespace quorumfs::fs
