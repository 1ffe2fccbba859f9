#include "base/task_scope.h"

namespace quorumfs {
namespace {

Task<> record_first_error(Task<Status> task, Status& first_error) {
  Status status = co_await task;
  if (first_error) first_error = std::move(status);
}

}  // namespace

void TaskScope::spawn(Task<> task) {
  RootTask::promise_type& promise = run_root_task(std::move(task)).promise;
  tasks_.push_back(promise);
  promise.start.coroutine = std::coroutine_handle<RootTask::promise_type>::from_promise(promise);
  promise.start.wake();
}

void TaskScope::cancel_all() {
  while (!tasks_.empty()) tasks_.back().start.coroutine.destroy();
  task_finished_.notify_all();
}

Task<> TaskScope::join_all() {
  while (!tasks_.empty()) co_await task_finished_.wait();
}

TaskScope::RootTask TaskScope::run_root_task(Task<> task) {
  co_await task;
  task_finished_.notify_all();
}

Task<Status> run_concurrently(std::vector<Task<Status>> tasks) {
  Status first_error;
  TaskScope scope;
  for (Task<Status>& task : tasks) scope.spawn(record_first_error(std::move(task), first_error));
  co_await scope.join_all();
  co_return first_error;
}

}  // namespace quorumfs
