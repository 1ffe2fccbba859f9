#pragma once

#include <absl/functional/function_ref.h>

#include "base/result.h"
#include "base/task.h"
#include "btree/record.h"

namespace quorumfs::btree {

// Synchronous reads of records that may not be in memory: a tree with pages on disk, or a cache
// with key ranges upstream.
//
// A read that needs absent data does not wait. It records a miss and behaves as if the records did
// not exist. The caller discards whatever it computed, awaits load_misses and starts again, so it
// must tolerate missing records and have no side effects. run_read does this.
//
// Values are valid until the caller next suspends. Keys are stored prefix-compressed, so a visited
// key is valid only during that call of the visitor, and find_record returns its argument as the
// key. All reads between two suspensions see one txid.
class RecordSource {
 public:
  using Visitor = absl::FunctionRef<bool(const RecordView&)>;

  virtual ~RecordSource() = default;

  virtual Txid get_txid() const = 0;
  virtual std::optional<RecordView> find_record(std::string_view key) = 0;

  // Visits [begin, end) in key order until `visitor` returns false or a miss occurs. An empty `end`
  // is unbounded. The visitor may read from this source.
  virtual void scan_records(std::string_view begin, std::string_view end, Visitor visitor) = 0;

  virtual bool has_misses() const = 0;

  // Loads all misses concurrently and clears them. Recently loaded data stays in memory while this
  // source exists, so a bounded computation finishes after a bounded number of attempts.
  virtual Task<Status> load_misses() = 0;
};

// Calls `function()`, which returns a Result, until a call has no miss in `source`.
template <typename Function>
Task<std::invoke_result_t<Function&>> run_read(RecordSource& source, Function function) {
  while (true) {
    if (auto result = function(); !source.has_misses()) co_return result;
    QFS_CO_TRY(co_await source.load_misses());
  }
}

}  // namespace quorumfs::btree
