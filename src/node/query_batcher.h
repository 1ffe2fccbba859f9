#pragma once

#include "base/task_scope.h"
#include "io/parallel_runner.h"
#include "protocol/client_messages.h"

namespace quorumfs::node {

// Answers the queries that are ready at the same time on several threads, while the loop is busy.
// The loop takes part and changes nothing meanwhile, so all threads read one transaction without a
// lock. See journal/parallel-queries.md.
class QueryBatcher {
 public:
  // The records of a node.
  class Source {
   public:
    virtual ~Source() = default;

    virtual Txid get_txid() const = 0;

    // Runs on several threads at once. Returns nullopt unless all that it reads is in memory.
    virtual std::optional<QueryResponse> answer_from_memory(const QueryRequest& request) = 0;

    // The loop calls these before and after each batch.
    virtual void begin_batch() {}
    virtual void end_batch() {}
  };

  class [[nodiscard]] Awaiter : public AutoUnlinkHook {
   public:
    Awaiter(QueryBatcher& batcher, const QueryRequest& request)
        : batcher_(batcher), request_(request) {}

    bool await_ready() { return !batcher_.runner_.should_offload(); }
    void await_suspend(std::coroutine_handle<> coroutine);
    std::optional<QueryResponse> await_resume();

   private:
    friend class QueryBatcher;

    QueryBatcher& batcher_;
    const QueryRequest& request_;
    std::optional<QueryResponse> response_;
    Waiter waiter_;
  };

  QueryBatcher(Runtime& runtime, Source& source);

  // The result is the answer at the source's current txid, which needs no retained view. If it is
  // nullopt, the caller runs the query by itself.
  Awaiter try_query(const QueryRequest& request) { return {*this, request}; }

  uint64_t get_answered_count() const { return answered_count_; }

 private:
  Task<> run_batches();

  Source& source_;
  ParallelRunner runner_;
  AutoUnlinkList<Awaiter> queries_;
  Notifier query_added_;
  uint64_t answered_count_ = 0;
  TaskScope tasks_;
};

}  // namespace quorumfs::node
