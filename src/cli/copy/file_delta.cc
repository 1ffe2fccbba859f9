#include "cli/copy/file_delta.h"

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <bit>
#include <deque>
#include <map>

#include "base/task_scope.h"
#include "chunk/chunk_source.h"
#include "chunk/piece_splitter.h"
#include "client/path_access.h"

namespace quorumfs::cli {
namespace {

constexpr uint64_t kMaxLocalMemory = 40 * kMiB;
constexpr uint64_t kMaxStoredMemory = 128 * kMiB;
constexpr size_t kMaxRunningWindowCount = 32;  // Of one file.

// The node hashes the rest of a larger file only if one of this many windows has a common piece.
constexpr uint64_t kSampleWindowCount = 8;

// Hashing a file with more holes could take far longer than copying its data.
constexpr uint64_t kMaxSparseness = 8;

constexpr uint64_t kMinReadRunSize = kMaxChunkSize / ReadRangesRequest::kMaxRangeCount;

FileSelection select_file(const TreeFile& file) {
  return {client::get_process_caller(), file.attributes, file.view_txid};
}

// The hashes grow with size / piece_size, and each change costs about two pieces.
PieceScheme choose_scheme(uint64_t size, Random& random) {
  const auto size_bits = static_cast<uint32_t>(std::bit_width(size) / 2);
  return {std::clamp(size_bits, PieceScheme::kMinSizeBits + 1, PieceScheme::kMaxSizeBits + 1) - 1,
          random()};
}

bool is_too_sparse(const Attributes& file) {
  return file.allocated_size < file.size / kMaxSparseness;
}

using PieceKey = std::tuple<uint64_t, uint64_t, uint32_t>;

PieceKey get_key(const Piece& piece) { return {piece.digest.low, piece.digest.high, piece.size}; }

bool is_adjacent(const SharedPiece& first, const SharedPiece& second) {
  return second.piece.offset == first.piece.offset + first.piece.size &&
         second.base_offset == first.base_offset + first.piece.size;
}

using PieceIndex = absl::flat_hash_map<PieceKey, size_t>;

PieceIndex index_pieces(const std::vector<Piece>& pieces) {
  PieceIndex indexes;
  indexes.reserve(pieces.size());
  for (size_t index = 0; index < pieces.size(); ++index)
    indexes.try_emplace(get_key(pieces[index]), index);
  return indexes;
}

// Among equal pieces of the base, it prefers the one that continues the last match.
std::vector<SharedPiece> match_pieces(const std::vector<Piece>& source,
                                      const std::vector<Piece>& base) {
  const PieceIndex indexes = index_pieces(base);
  std::vector<SharedPiece> shared;
  size_t index = 0;
  for (const Piece& piece : source) {
    if (index == base.size() || get_key(base[index]) != get_key(piece)) {
      const auto found = indexes.find(get_key(piece));
      if (found == indexes.end()) continue;
      index = found->second;
    }
    shared.push_back({piece, base[index++].offset});
  }
  return shared;
}

// A node's answer must not make a later read leave the file or overlap another piece.
Status check_pieces(const std::vector<Piece>& pieces, const PieceScheme& scheme,
                    uint64_t file_size) {
  uint64_t end = 0;
  for (const Piece& piece : pieces) {
    if (piece.offset < end || piece.offset > file_size || piece.size > file_size - piece.offset ||
        piece.size == 0 || piece.size > chunk::get_max_piece_size(scheme)) {
      return make_error(ErrorCode::corruption, "invalid piece: offset={} size={}", piece.offset,
                        piece.size);
    }
    end = piece.offset + piece.size;
  }
  return {};
}

bool has_pieces(const PieceScheme& scheme, std::span<const SharedPiece> pieces,
                std::string_view bytes) {
  return std::ranges::all_of(pieces, [&](const SharedPiece& shared) {
    const uint64_t offset = shared.base_offset - pieces.front().base_offset;
    return chunk::hash_piece(scheme, bytes.substr(offset, shared.piece.size)) ==
           shared.piece.digest;
  });
}

}  // namespace

std::vector<DeltaRun> FileDelta::list_runs(ByteRange range, uint64_t min_shared_size) const {
  const auto get_end = [](const SharedPiece& shared) {
    return shared.piece.offset + shared.piece.size;
  };
  std::vector<DeltaRun> runs;
  uint64_t offset = range.begin;
  for (auto first = std::ranges::upper_bound(pieces, range.begin, {}, get_end), last = first;
       first != pieces.end() && first->piece.offset < range.end; first = ++last) {
    while (last + 1 != pieces.end() && is_adjacent(*last, last[1]) && get_end(*last) < range.end) {
      ++last;
    }
    const ByteRange shared{std::max(first->piece.offset, range.begin),
                           std::min(get_end(*last), range.end)};
    if (shared.end - shared.begin < min_shared_size) continue;
    if (offset < shared.begin) runs.push_back({{offset, shared.begin}});
    runs.push_back({shared, {first, last + 1}});
    offset = shared.end;
  }
  if (offset < range.end) runs.push_back({{offset, range.end}});
  return runs;
}

// Hashes the windows of one file.
class DeltaFinder::Scan {
 public:
  Scan(DeltaFinder& finder, FileTree& tree, const TreeFile& file, PieceScheme scheme)
      : finder_(finder), tree_(tree), file_(file), scheme_(scheme) {}

  uint64_t count_windows() const {
    return align_up(file_.attributes.size, PieceWindow::kSize) / PieceWindow::kSize;
  }

  // Makes `count` evenly spaced windows known, or all if the file has fewer.
  Task<Status> hash_windows(uint64_t count) {
    const uint64_t window_count = count_windows();
    count = std::min(count, window_count);
    for (uint64_t number = 0; number < count; ++number) {
      const uint64_t index = __uint128_t{number} * window_count / count;
      if (!windows_.contains(index)) pending_indexes_.push_back(index);
    }
    std::vector<Task<Status>> workers;
    while (workers.size() < std::min(kMaxRunningWindowCount, pending_indexes_.size())) {
      workers.push_back(run_worker());
    }
    return run_concurrently(std::move(workers));
  }

  std::vector<Piece> list_pieces() const {
    std::vector<Piece> pieces;
    for (const auto& [index, window] : windows_)
      pieces.insert(pieces.end(), window.begin(), window.end());
    return pieces;
  }

 private:
  Task<Status> run_worker() {
    while (!pending_indexes_.empty()) {
      const uint64_t index = pending_indexes_.front();
      pending_indexes_.pop_front();
      auto pieces = co_await finder_.hash_window(
          tree_, file_, {scheme_, file_.attributes.size, index * PieceWindow::kSize});
      if (!pieces) pending_indexes_.clear();
      windows_[index] = QFS_CO_TRY(std::move(pieces));
    }
    co_return {};
  }

  DeltaFinder& finder_;
  FileTree& tree_;
  const TreeFile& file_;
  const PieceScheme scheme_;
  std::deque<uint64_t> pending_indexes_;
  std::map<uint64_t, std::vector<Piece>> windows_;
};

DeltaFinder::DeltaFinder(CopyContext& context)
    : context_(context), local_memory_(kMaxLocalMemory), stored_memory_(kMaxStoredMemory) {}

Task<Result<FileDelta>> DeltaFinder::find_delta(const TreeFile& source, const TreeFile& base) {
  const uint64_t size = source.attributes.size;
  if (!is_supported_ || is_too_sparse(source.attributes) || is_too_sparse(base.attributes))
    co_return ErrorCode::not_supported;
  FileDelta delta{&base, choose_scheme(std::max(size, base.attributes.size),
                                       context_.client.get_runtime().get_random())};
  Scan source_scan(*this, context_.source, source, delta.scheme);
  Scan base_scan(*this, context_.destination, base, delta.scheme);
  Scan& stored = context_.source.is_cluster() ? source_scan : base_scan;
  Scan& local = context_.source.is_cluster() ? base_scan : source_scan;
  std::vector<Task<Status>> scans;
  scans.push_back(stored.hash_windows(kSampleWindowCount));
  scans.push_back(local.hash_windows(UINT64_MAX));
  QFS_CO_TRY(co_await run_concurrently(std::move(scans)));
  if (stored.count_windows() > kSampleWindowCount) {
    if (match_pieces(local.list_pieces(), stored.list_pieces()).empty()) co_return delta;
    QFS_CO_TRY(co_await stored.hash_windows(UINT64_MAX));
  }

  const std::vector<Piece> source_pieces = source_scan.list_pieces();
  const std::vector<Piece> base_pieces = base_scan.list_pieces();
  QFS_CO_TRY(check_pieces(source_pieces, delta.scheme, size));
  QFS_CO_TRY(check_pieces(base_pieces, delta.scheme, base.attributes.size));
  delta.pieces = match_pieces(source_pieces, base_pieces);
  delta.is_equal = source_pieces == base_pieces;
  co_return delta;
}

Task<Result<std::vector<Piece>>> DeltaFinder::hash_window(FileTree& tree, const TreeFile& file,
                                                          PieceWindow window) {
  const FileRange range = chunk::get_window_input(window);
  const Semaphore::Permit permit =
      co_await (tree.is_cluster() ? stored_memory_ : local_memory_).acquire(range.size);
  QFS_CO_TRY(context_.status);
  if (tree.is_cluster()) {
    auto pieces =
        co_await context_.client.hash_pieces({select_file(file), window.scheme, window.offset});
    if (pieces.has_error(ErrorCode::not_supported)) is_supported_ = false;
    co_return pieces;
  }
  const Buffer input =
      QFS_CO_TRY(co_await tree.read_range(file, {range.offset, range.offset + range.size}));
  co_return co_await context_.client.get_runtime().offload(
      [window, input] { return chunk::split_window(window, input.view()); });
}

Task<Result<Buffer>> DeltaFinder::read_range(const TreeFile& source, const FileDelta& delta,
                                             ByteRange range) {
  const std::vector<DeltaRun> runs = delta.list_runs(range, kMinReadRunSize);
  BufferChain parts(runs.size());
  std::vector<Task<Status>> reads;
  uint64_t shared_size = 0;
  for (size_t index = 0; index < runs.size(); ++index) {
    if (runs[index].pieces.empty()) continue;
    reads.push_back(read_shared_run(delta, runs[index], parts[index]));
    shared_size += runs[index].range.get_size();
  }
  if (shared_size > 0) {
    if (shared_size < range.get_size()) reads.push_back(fetch_new_runs(source, runs, parts));
    const Status status = co_await run_concurrently(std::move(reads));
    if (!status && is_outage(status.error().code)) co_return status.error();
    if (status) {
      context_.totals.reused_byte_count += shared_size;
      context_.totals.copied_byte_count += range.get_size() - shared_size;
      co_return flatten_chain(parts);
    }
  }
  Buffer bytes = QFS_CO_TRY(co_await context_.source.read_range(source, range));
  context_.totals.copied_byte_count += range.get_size();
  co_return bytes;
}

// Stores through a mapping can have changed the base but not its times, so it is hashed again.
Task<Status> DeltaFinder::read_shared_run(const FileDelta& delta, DeltaRun run, Buffer& output) {
  const uint64_t begin = run.pieces.front().base_offset;
  const uint64_t end = run.pieces.back().base_offset + run.pieces.back().piece.size;
  const Buffer bytes =
      QFS_CO_TRY(co_await context_.destination.read_range(*delta.base, {begin, end}));
  auto verify_pieces = [scheme = delta.scheme, bytes,
                        pieces = std::vector(run.pieces.begin(), run.pieces.end())] {
    return has_pieces(scheme, pieces, bytes.view());
  };
  if (!co_await chunk::process_bytes(context_.client.get_runtime(), bytes.size(),
                                     std::move(verify_pieces))) {
    co_return ErrorCode::stale_inode;
  }
  output = bytes.slice(run.get_base_offset() - begin, run.range.get_size());
  co_return {};
}

// Sets the elements of `outputs` whose runs have no pieces.
Task<Status> DeltaFinder::fetch_new_runs(const TreeFile& source, const std::vector<DeltaRun>& runs,
                                         BufferChain& outputs) {
  ReadRangesRequest request{select_file(source)};
  for (const auto& [range, pieces] : runs) {
    if (pieces.empty()) request.ranges.emplace_back(range.begin, range.get_size());
  }
  const Buffer bytes = QFS_CO_TRY(co_await context_.client.read_ranges(std::move(request)));
  for (size_t index = 0, offset = 0; index < runs.size(); ++index) {
    if (!runs[index].pieces.empty()) continue;
    outputs[index] = bytes.slice(offset, runs[index].range.get_size());
    offset += outputs[index].size();
  }
  co_return {};
}

}  // namespace quorumfs::cli
