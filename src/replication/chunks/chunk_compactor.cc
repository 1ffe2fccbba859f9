#include "replication/chunks/chunk_compactor.h"

#include "base/log.h"
#include "btree/tree_reader.h"
#include "chunk/chunk_codec.h"
#include "chunk/chunk_source.h"

namespace quorumfs::replication {
namespace {

// A chunk that is being overwritten piece by piece is usually freed within this time.
constexpr Duration kRoundDelay = 2s;

constexpr size_t kPageSize = 16;  // Chunks that are copied concurrently.
constexpr Duration kStoreTimeout = 5s;

Result<Buffer> encode_intervals(const ChunkSlice& slice, const ChunkRange& range,
                                const std::vector<fs::ChunkInterval>& intervals) {
  const Buffer bytes = QFS_TRY(chunk::decode_slice(slice, range));
  BufferChain pieces;
  for (const auto [begin, end] : intervals) {
    pieces.push_back(bytes.slice(begin - range.offset, end - begin));
  }
  return chunk::encode_chunk(flatten_chain(pieces).view());
}

}  // namespace

ChunkCompactor::ChunkCompactor(Runtime& runtime, btree::Tree& tree, MasterChunkReplica& chunks,
                               ProposeFunction propose)
    : runtime_(runtime), tree_(tree), chunks_(chunks), propose_(std::move(propose)) {
  tasks_.spawn(run_rounds());
}

void ChunkCompactor::observe_changes(const btree::ChangeSet& changes, const fs::Volume& volume) {
  const bool has_gained_room = refused_growth_ && fs::has_room_for_copy(volume, *refused_growth_);
  if (!has_gained_room && changes.deleted_snapshots.empty() &&
      fs::select_changes(changes, fs::KeySpace::sparse_chunk).empty()) {
    return;
  }
  may_have_work_ = true;
  work_added_.notify_all();
}

Task<> ChunkCompactor::run_rounds() {
  while (true) {
    while (!std::exchange(may_have_work_, false)) co_await work_added_.wait();
    const Txid txid = tree_.get_txid();
    co_await runtime_.sleep_for(kRoundDelay);
    if (const Status status = co_await run_round(txid); !status) {
      QFS_LOG(warning, "cannot compact some chunks: {}", status.error());
      may_have_work_ = true;
    }
  }
}

// A chunk that cannot be copied does not hold up the others.
Task<Status> ChunkCompactor::run_round(Txid max_txid) {
  Status first_failure;
  fs::CompactionPage page;
  refused_growth_.reset();
  do {
    co_await runtime_.yield();
    page = QFS_CO_TRY(co_await read_page(page.resume_key, max_txid));
    may_have_work_ |= page.has_candidates;
    if (const auto growth = page.refused_growth) {
      refused_growth_ = std::min(refused_growth_.value_or(*growth), *growth);
    }
    std::vector<Task<Status>> copies;
    copies.reserve(page.plans.size());
    for (fs::CompactionPlan& plan : page.plans) copies.push_back(copy_chunk(std::move(plan)));
    const Status status = co_await run_concurrently(std::move(copies));
    if (first_failure) first_failure = status;
  } while (!page.resume_key.empty());
  co_return first_failure;
}

Task<Result<fs::CompactionPage>> ChunkCompactor::read_page(std::string begin_key, Txid max_txid) {
  btree::TreeReader reader(tree_);
  co_return co_await btree::run_read(
      reader, [&] { return fs::plan_compactions(reader, begin_key, max_txid, kPageSize); });
}

Task<Status> ChunkCompactor::copy_chunk(fs::CompactionPlan plan) {
  const uint32_t begin = plan.intervals.front().begin;
  const ChunkRange range{plan.source, begin, plan.intervals.back().end - begin};
  const ChunkSlice slice = QFS_CO_TRY(co_await chunks_.read_slice(range));
  Buffer encoded = QFS_CO_TRY(co_await chunk::process_bytes(
      runtime_, range.size, [=] { return encode_intervals(slice, range, plan.intervals); }));
  const fs::StoredChunk copy = QFS_CO_TRY(co_await chunks_.store_chunk(
      std::make_shared<chunk::ArrivingChunk>(runtime_, std::move(encoded)), kStoreTimeout));
  propose_(fs::CompactChunk{plan.source, std::move(plan.intervals), copy});
  co_return {};
}

}  // namespace quorumfs::replication
