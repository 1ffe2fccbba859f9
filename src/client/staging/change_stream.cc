#include "client/staging/change_stream.h"

#include "base/codec.h"
#include "base/log.h"
#include "chunk/chunk_codec.h"
#include "client/routing/wait_timer.h"

namespace quorumfs::client {
namespace {

// A change waits this long for others to share its batch.
constexpr Duration kBatchDelay = 10ms;
// Leaves room for what a master adds to the callers.
constexpr size_t kMaxBatchSize = operation::Batch::kMaxEncodedSize - 32 * kKiB;
constexpr size_t kMaxStepCount = operation::BatchStep::kMaxSequenceSize;
// A larger Write travels outside the log, and a batch has at most one.
constexpr size_t kMaxEmbeddedSize = 128 * kKiB;
constexpr size_t kMaxTransferCount = 8;

// What a change counts in the backlog besides its data. A full batch of either counts about alike.
constexpr uint64_t kChangeSize = kKiB;
constexpr uint64_t kMinBacklogLimit = 256 * kKiB;
// The limit of the backlog follows the time that its changes take to commit.
constexpr Duration kTargetDelay = 250ms;
constexpr Duration kMaxDelay = kLeaseTerm;

constexpr uint64_t kMinReservedInodeCount = 3 * kMaxStepCount;

Error describe_failure(const Error& cause) {
  if (cause.code == ErrorCode::no_locks) {
    return make_error(ErrorCode::io_error, "the lease on their directory has expired");
  }
  if (cause.code == ErrorCode::stale_inode) {
    return make_error(ErrorCode::io_error, "the masters computed another result");
  }
  const bool is_full = cause.code == ErrorCode::no_space || cause.code == ErrorCode::quota_exceeded;
  return {is_full ? cause.code : ErrorCode::io_error, to_string(cause)};
}

uint64_t get_backlog_size(const operation::BatchStep& step, uint64_t data_size) {
  const auto* xattr = std::get_if<operation::SetXattr>(&step.operation);
  return kChangeSize + data_size + (xattr != nullptr ? xattr->value.size() : 0);
}

size_t get_encoded_size(const operation::BatchStep& step) {
  Encoder encoder;
  encoder.write(step);
  return get_total_size(encoder.take_chain());
}

}  // namespace

ChangeStream::ChangeStream(Client& client, uint64_t max_backlog_size,
                           std::atomic<bool>& has_unsaved_changes, Notifier& state_changed)
    : client_(client),
      runtime_(client.get_runtime()),
      max_backlog_limit_(std::max(max_backlog_size, kMinBacklogLimit)),
      has_unsaved_changes_(has_unsaved_changes),
      state_changed_(state_changed),
      backlog_limit_(kMinBacklogLimit),
      transfers_(kMaxTransferCount) {
  if (has_unsaved_changes) {
    fail_stream(make_error(ErrorCode::io_error, "the daemon died before they were committed"));
  }
  tasks_.spawn(send_batches());
}

void ChangeStream::clear_failure() {
  if (status_) return;
  status_ = {};
  has_unsaved_changes_ = false;
}

void ChangeStream::add_root(std::shared_ptr<Session> session, InodeId root,
                            const SubtreeState& state) {
  if (session != session_) {
    if (!queue_.empty()) fail_stream({ErrorCode::session_expired, "their session has ended"});
    reserved_inodes_.clear();
    session_ = std::move(session);
  }
  if (rooms_.empty()) last_time_ = {};  // The cluster's clock may have been set back.
  rooms_[root] = {state.available_bytes, state.available_file_count};
  record_state(state);
}

void ChangeStream::record_state(const SubtreeState& state) {
  cluster_time_ = state.time;
  cluster_time_arrival_ = runtime_.get_time();
  if (state.reserved_inodes.begin < state.reserved_inodes.end) {
    reserved_inodes_.push_back(state.reserved_inodes);
    std::ranges::sort(reserved_inodes_, {}, &InodeRange::begin);
  }
}

// A thousandth allows for a local clock that runs faster than the cluster's.
WallTime ChangeStream::take_time() {
  const Duration age = runtime_.get_time() - cluster_time_arrival_;
  return last_time_ = std::max(last_time_, cluster_time_ + age - age / 1000) + 1ns;
}

bool ChangeStream::needs_inodes() const {
  uint64_t count = 0;
  for (const auto& [begin, end] : reserved_inodes_) count += end - begin;
  return count < kMinReservedInodeCount || session_->has_ended();
}

InodeId ChangeStream::get_next_inode() const {
  return InodeId{reserved_inodes_.empty() ? 0 : reserved_inodes_.front().begin};
}

bool ChangeStream::accepts_changes() {
  return queue_.empty() || (backlog_size_ < backlog_limit_ &&
                            runtime_.get_time() < queue_.front()->append_time + kMaxDelay);
}

// The other half is left to the writers that the lease does not exclude.
bool ChangeStream::has_room(InodeId root, const SpaceCost& cost) const {
  const auto fits = [](uint64_t count, uint64_t backlog_count, uint64_t available_count) {
    return count == 0 || __uint128_t{backlog_count} + count <= available_count / 2;
  };
  const Room& room = rooms_.at(root);
  return fits(cost.byte_count, backlog_cost_.byte_count, room.byte_count) &&
         fits(cost.file_count, backlog_cost_.file_count, room.file_count);
}

void ChangeStream::reduce_rooms(const SpaceCost& cost) {
  for (auto& [root, room] : rooms_) {
    room.byte_count -= std::min(room.byte_count, cost.byte_count);
    room.file_count -= std::min(room.file_count, cost.file_count);
  }
}

uint64_t ChangeStream::append_change(const Caller& caller, Change change) {
  has_unsaved_changes_ = true;
  if (change.step.new_inode != InodeId{} &&
      ++reserved_inodes_.front().begin == reserved_inodes_.front().end) {
    reserved_inodes_.pop_front();
  }
  if (std::string encoded = encode_to_string(caller); encoded != encoded_last_caller_) {
    last_caller_ = std::make_shared<Caller>(caller);
    encoded_last_caller_ = std::move(encoded);
  }
  backlog_cost_.byte_count += change.cost.byte_count;
  backlog_cost_.file_count += change.cost.file_count;
  if (!join_write(change)) {
    if (!queue_.empty()) seal_change(queue_.back());
    const uint64_t data_size = get_total_size(change.data);
    backlog_size_ += get_backlog_size(change.step, data_size);
    queue_.push_back(std::make_shared<QueuedChange>(
        QueuedChange{std::move(change), last_caller_, runtime_.get_time(), data_size}));
  }
  if (queue_.back()->data_size == kMaxChunkSize) seal_change(queue_.back());
  if (queue_.size() == 1 || is_batch_due()) queue_changed_.notify_all();
  return get_last_number();
}

// One Write of all the bytes, at the later time, leaves the same attributes.
bool ChangeStream::join_write(const Change& change) {
  if (queue_.empty()) return false;
  QueuedChange& last = *queue_.back();
  const auto* first = std::get_if<operation::Write>(&last.step.operation);
  const auto* second = std::get_if<operation::Write>(&change.step.operation);
  const uint64_t data_size = get_total_size(change.data);
  if (first == nullptr || second == nullptr || last.is_sealed || last.caller != last_caller_ ||
      first->location.base != second->location.base || first->is_open != second->is_open ||
      first->offset + last.data_size != second->offset ||
      last.data_size + data_size > kMaxChunkSize) {
    return false;
  }
  last.step.time = change.step.time;
  last.step.result_checksum = change.step.result_checksum;
  last.data.insert(last.data.end(), change.data.begin(), change.data.end());
  last.data_size += data_size;
  last.cost.byte_count += change.cost.byte_count;
  backlog_size_ += data_size;
  return true;
}

void ChangeStream::seal_change(const std::shared_ptr<QueuedChange>& change) {
  if (!std::exchange(change->is_sealed, true) && change->data_size > kMaxEmbeddedSize) {
    tasks_.spawn(prepare_data(change));
  }
}

Task<> ChangeStream::prepare_data(std::shared_ptr<QueuedChange> change) {
  const Semaphore::Permit permit = co_await transfers_.acquire();
  if (change.use_count() == 1) co_return;  // It was dropped.
  StagedData data = co_await client_.stage_data(*change->caller,
                                                std::get<operation::Write>(change->step.operation),
                                                flatten_chain(std::exchange(change->data, {})));
  if (!data.ticket && data.encoded_chunk.size() <= kMaxEmbeddedSize) {
    change->step.encoded_chunk = data.encoded_chunk;
  }
  change->staged_data = std::move(data);
  queue_changed_.notify_all();
}

void ChangeStream::expedite_changes(uint64_t number) {
  expedited_number_ = std::max(expedited_number_, number);
  queue_changed_.notify_all();
}

Task<bool> ChangeStream::wait_until(absl::FunctionRef<bool()> condition, Duration timeout) {
  WaitTimer timer(runtime_);
  Duration progress_time{};
  for (Txid txid = txid_; !condition();) {
    const Duration elapsed = timer.update_elapsed();
    if (std::exchange(txid, txid_) != txid_) progress_time = elapsed;
    if (elapsed - progress_time >= timeout) co_return false;
    co_await timer.wait_until(state_changed_);
  }
  co_return true;
}

bool ChangeStream::is_batch_due() {
  return expedited_number_ > committed_number_ || 2 * backlog_size_ >= backlog_limit_ ||
         queue_.size() >= kMaxStepCount || backlog_size_ >= kMaxChunkSize ||
         runtime_.get_time() >= queue_.front()->append_time + kBatchDelay;
}

// The batch has no step while the data of the first is being prepared.
MutateRequest ChangeStream::make_request() {
  MutateRequest request{.caller = *queue_.front()->caller};
  operation::Batch batch{.reserves_inodes = needs_inodes()};
  const Caller* caller = queue_.front()->caller.get();
  size_t size = 0;
  for (const std::shared_ptr<QueuedChange>& change : queue_) {
    if (batch.steps.size() == kMaxStepCount) break;
    seal_change(change);
    if (change->data_size > kMaxEmbeddedSize && !change->staged_data) break;
    if (!change->data.empty()) {
      change->step.encoded_chunk =
          chunk::encode_chunk(flatten_chain(std::exchange(change->data, {})).view());
    }
    operation::BatchStep step = change->step;
    if (std::exchange(caller, change->caller.get()) != change->caller.get()) step.caller = *caller;
    size += get_encoded_size(step);
    if (size > kMaxBatchSize || (step.uses_request_data() && !request.encoded_chunk.empty())) break;
    if (step.uses_request_data()) {
      request.encoded_chunk = change->staged_data->encoded_chunk;
      request.ticket = std::exchange(change->staged_data->ticket, std::nullopt);
    }
    if (std::ranges::count(batch.roots, change->root) == 0) batch.roots.push_back(change->root);
    batch.steps.push_back(std::move(step));
  }
  request.operation = std::move(batch);
  return request;
}

Task<> ChangeStream::send_batches() {
  while (true) {
    while (queue_.empty()) co_await queue_changed_.wait();
    if (!is_batch_due()) {
      co_await runtime_.wait_until(queue_changed_, queue_.front()->append_time + kBatchDelay);
      continue;
    }
    const MutateRequest request = make_request();
    const auto& batch = std::get<operation::Batch>(request.operation);
    if (batch.steps.empty()) {
      co_await queue_changed_.wait();
      continue;
    }
    const std::shared_ptr<Session> session = session_;
    const auto result = co_await session->submit(request, /*has_timeout=*/false);
    if (session != session_) continue;                     // add_root has dropped the changes.
    if (result.has_error(ErrorCode::no_quorum)) continue;  // It was not sent.
    const Status status = result ? record_commit(batch, *result) : Status(result.error());
    if (!status) fail_stream(status.error());
    state_changed_.notify_all();
  }
}

Status ChangeStream::record_commit(const operation::Batch& batch, const MutationResult& result) {
  if (!result.subtree_state || result.size == 0 || result.size > batch.steps.size()) {
    return make_error(ErrorCode::corruption, "malformed result of a batch: txid={}", result.txid);
  }
  const Duration delay = runtime_.get_time() - queue_.front()->append_time;
  uint64_t committed_size = 0;
  for (uint64_t index = 0; index < result.size; ++index, queue_.pop_front()) {
    const QueuedChange& change = *queue_.front();
    committed_size += get_backlog_size(change.step, change.data_size);
    backlog_cost_.byte_count -= change.cost.byte_count;
    backlog_cost_.file_count -= change.cost.file_count;
    reduce_rooms(change.cost);
    if (result.needs_confirmations) {
      unconfirmed_leases_.insert(change.recalled_leases.begin(), change.recalled_leases.end());
    }
  }
  adapt_backlog_limit(delay, committed_size);
  backlog_size_ -= committed_size;
  committed_number_ += result.size;
  txid_ = result.txid;
  if (queue_.empty()) has_unsaved_changes_ = false;
  const SubtreeState& state = *result.subtree_state;
  for (const InodeId root : batch.roots) {
    rooms_[root] = {state.available_bytes, state.available_file_count};
  }
  record_state(state);
  if (!unconfirmed_leases_.empty() && !std::exchange(is_confirming_, true)) {
    tasks_.spawn(confirm_changes());
  }
  if (!is_confirming_) confirmed_number_ = committed_number_;
  return {};
}

// As in TCP's slow start, the limit at most doubles while the backlog drains once.
void ChangeStream::adapt_backlog_limit(Duration delay, uint64_t committed_size) {
  if (delay > 2 * kTargetDelay) {
    backlog_limit_ = std::max(backlog_limit_ / 2, kMinBacklogLimit);
  } else if (delay < kTargetDelay && 2 * backlog_size_ >= backlog_limit_) {
    backlog_limit_ = std::min(backlog_limit_ + committed_size, max_backlog_limit_);
  }
}

// Later batches do not wait for this, since a reader may be waiting for the release of a subtree.
Task<> ChangeStream::confirm_changes() {
  while (!unconfirmed_leases_.empty()) {
    const uint64_t number = committed_number_;
    const std::shared_ptr<Session> session = session_;
    std::vector<Task<Status>> checks;
    for (const InodeId lease : std::exchange(unconfirmed_leases_, {})) {
      checks.push_back(discard_result(session->submit(
          {.operation = operation::CheckConfirmations{lease, txid_}}, /*has_timeout=*/false)));
    }
    // It fails only if the session has ended. The readers' leases then expire within their term.
    if (!co_await run_concurrently(std::move(checks))) co_await runtime_.sleep_for(2 * kLeaseTerm);
    confirmed_number_ = std::max(confirmed_number_, number);
    state_changed_.notify_all();
  }
  is_confirming_ = false;
  confirmed_number_ = committed_number_;
}

void ChangeStream::fail_stream(const Error& cause) {
  const Error error = describe_failure(cause);
  status_ = make_error(error.code, "changes that had been acknowledged may be lost: {}", error);
  QFS_LOG(error, "{}", status_.error());
  committed_number_ = get_last_number();
  if (!is_confirming_) confirmed_number_ = committed_number_;
  queue_.clear();
  backlog_size_ = 0;
  backlog_cost_ = {};
  state_changed_.notify_all();
}

}  // namespace quorumfs::client
