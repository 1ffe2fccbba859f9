// Changes of the chunk table. A chunk without references is dead, and is freed as soon as no
// snapshot lies in [birth_txid, death_txid). A chunk of which the extents use at most half is
// sparse, and is queued for compaction.
#pragma once

#include "fs/operations/transaction.h"
#include "fs/schema/chunk_table.h"
#include "fs/schema/command.h"

namespace quorumfs::fs {

// An extent that refers to a chunk.
struct ChunkUser {
  ChunkRange range;
  InodeId inode{};
  uint64_t extent_end = 0;
};

// Returns the key that leads from the chunk to `user`, unless `user` covers the whole chunk.
std::optional<Key> find_partial_extent_key(const ChunkUser& user);

// Returns the chunk's key in the compaction queue, if it is sparse.
std::optional<Key> find_sparse_chunk_key(const ChunkRecord& record);

// True if `chunk` is sparse and no snapshot defers its compaction.
bool is_compaction_candidate(Transaction& transaction, const ChunkReference& chunk);

// Assigns the next embedded ID to `chunk` and passes its bytes on to the node.
ChunkReference embed_chunk(Transaction& transaction, ChunkReference chunk, const Buffer& encoded);

// Fails with `retry` if the chunk's segment is sealed or its membership epoch has ended.
Status check_stored_chunk(Transaction& transaction, const StoredChunk& stored);

void seal_segment(Transaction& transaction, SegmentId segment);
void reopen_segment(Transaction& transaction, const ReopenSegment& command);

// Adds a new chunk to the table, and revives a dead one.
void add_chunk_reference(Transaction& transaction, const ChunkUser& user);
void remove_chunk_reference(Transaction& transaction, const ChunkUser& user);

// Keeps an existing chunk until unpin_chunk in the same command, even if that overwrites its last
// extent. Fails with `retry` if the chunk has been freed, since its bytes may then be gone.
Status pin_chunk(Transaction& transaction, const ChunkReference& chunk);
void unpin_chunk(Transaction& transaction, const ChunkReference& chunk);

// Starts the job that frees the chunks that only the deleted snapshot `txid` held.
void release_snapshot_chunks(Transaction& transaction, Txid txid);

// One step of JobKind::free_dead_chunks. Returns whether the job is finished.
bool continue_freeing_chunks(Transaction& transaction, Txid snapshot_txid);

}  // namespace quorumfs::fs
