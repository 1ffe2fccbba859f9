#include "io/io_threads.h"

#include <algorithm>

namespace quorumfs {

Result<IoThreads::LoopHandle> IoThreads::acquire_loop() {
  const auto best = std::ranges::min_element(loops_, {}, &LoopHandle::use_count);
  const bool is_at_limit = loops_.size() >= options_.max_thread_count;
  if (best != loops_.end() && (best->use_count() == 1 || is_at_limit)) return *best;

  auto created = EventLoop::create();
  // At the descriptor limit, the caller shares a thread if there is one.
  if (!created && best != loops_.end()) return *best;
  EventLoop& loop = *loops_.emplace_back(QFS_TRY(std::move(created)));
  if (!options_.allows_polling) loop.disable_polling();
  threads_.emplace_back(options_.thread_name, loop, [&loop] { loop.run(); });
  return loops_.back();
}

}  // namespace quorumfs
