#pragma once

#include <functional>

#include "fs/queries/query.h"
#include "protocol/client_messages.h"

namespace quorumfs::node {

// Awaited before each query: a master's read barrier, or a read node's wait for minimum_txid.
using WaitUntilReadable = std::function<Task<Status>(const QueryRequest&)>;

// Answers queries from a node's records.
class QueryExecutor {
 public:
  virtual ~QueryExecutor() = default;

  // Answers from the view that `request` selects, without chunk slices.
  virtual Task<Result<QueryResponse>> run_query(const QueryRequest& request) = 0;

  // The number of queries that a QueryBatcher has answered.
  virtual uint64_t get_batched_count() const = 0;
};

// Answers `request` from `source`. The result is meaningless if `source` then has misses.
QueryResponse compute_answer(btree::RecordSource& source, const QueryRequest& request,
                             fs::PathCache* path_cache = nullptr);

// Answers `request` from `source`. Fails if `source` cannot be read.
Task<Result<QueryResponse>> read_answer(btree::RecordSource& source, const QueryRequest& request,
                                        fs::PathCache* path_cache = nullptr);

// True if the client will ask for more at the txid of `response`: the rest of a listing or a read,
// or after GetAttributes any part of the tree.
inline bool needs_retained_view(const QueryRequest& request, const QueryResponse& response) {
  if (!request.retains_view || !response.answer) return false;
  if (std::holds_alternative<query::GetAttributes>(request.query)) return true;
  if (const auto* contents = std::get_if<FileContents>(&*response.answer)) {
    return contents->end_offset < contents->attributes.size;
  }
  const auto* page = std::get_if<DirectoryPage>(&*response.answer);
  return page != nullptr && !page->is_last;
}

}  // namespace quorumfs::node
