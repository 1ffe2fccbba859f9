#pragma once

#include "base/task.h"
#include "protocol/client_messages.h"

namespace quorumfs::client {

// Returns the answer in `response`, or the error of either the request or the query.
template <typename Answer>
Result<Answer> take_answer(Result<QueryResponse>&& response) {
  if (!response) return std::move(response.error());
  if (!response->answer) return std::move(response->answer.error());
  if (auto* answer = std::get_if<Answer>(&*response->answer)) return std::move(*answer);
  return make_error(ErrorCode::corruption, "answer does not match the query: answer_index={}",
                    response->answer->index());
}

inline Task<Status> discard_result(Task<Result<MutationResult>> mutation) {
  QFS_CO_TRY(co_await mutation);
  co_return {};
}

// Returns the attributes in `result`, for an operation that always reports them.
inline Result<Attributes> get_result_attributes(const Result<MutationResult>& result) {
  if (!result) return result.error();
  if (result->attributes) return *result->attributes;
  return make_error(ErrorCode::corruption, "result has no attributes: txid={}", result->txid);
}

}  // namespace quorumfs::client
