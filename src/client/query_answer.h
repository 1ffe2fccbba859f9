#pragma once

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

}  // namespace quorumfs::client
