#include "client/staging/subtree_table.h"

namespace quorumfs::client {
namespace {

using State = Subtree::State;

constexpr Duration kIdleTime = 3s;
constexpr Duration kCheckInterval = 100ms;
constexpr size_t kMinPrunedReaderCount = 64;

}  // namespace

SubtreeTable::SubtreeTable(ClientComponents& components, ChangeStream& stream,
                           SubtreePolicy& policy, LimitedCache& cache, Notifier& state_changed,
                           ExposeFunction expose_file)
    : components_(components),
      runtime_(components.runtime),
      stream_(stream),
      policy_(policy),
      cache_(cache),
      state_changed_(state_changed),
      expose_file_(std::move(expose_file)) {}

SubtreeTable::Pointer SubtreeTable::find_subtree(InodeId inode) const {
  for (const auto& [root, subtree] : subtrees_) {
    if (subtree->state < State::closed && subtree->store.find_inode(inode) != nullptr)
      return subtree;
  }
  return nullptr;
}

bool SubtreeTable::is_valid(const Subtree& subtree) const {
  return (subtree.state == State::active || subtree.state == State::draining) &&
         stream_.get_status() &&
         runtime_.get_time() < subtree.session->get_term_end_time(subtree.lease_epoch);
}

Task<Status> SubtreeTable::wait_until(absl::FunctionRef<bool()> condition) {
  if (co_await stream_.wait_until(condition, components_.router.get_timeout())) co_return {};
  co_return make_error(ErrorCode::timeout, "no master with a quorum answers for a leased subtree");
}

Task<Status> SubtreeTable::wait_until_valid(const Subtree& subtree) {
  co_return co_await wait_until(
      [&] { return is_valid(subtree) || subtree.state >= State::closed; });
}

void SubtreeTable::show_commits() {
  const Txid txid = stream_.get_txid();
  if (std::exchange(shown_txid_, txid) == txid) return;
  components_.view.require_txid(txid);
  if (StableView* stable = components_.view.get_stable_view()) stable->record_batches(txid);
}

Task<Result<SubtreeTable::Pointer>> SubtreeTable::adopt_directory(const Caller& caller,
                                                                  const Operation& change,
                                                                  InodeId base) {
  const auto has_subtree = [&](auto predicate) {
    return std::ranges::any_of(subtrees_,
                               [&](const auto& pair) { return predicate(*pair.second); });
  };
  const auto is_acquiring = [](const Subtree& each) { return each.state == State::acquiring; };
  QFS_CO_TRY(co_await wait_until([&] { return !has_subtree(is_acquiring); }));
  if (Pointer subtree = find_subtree(base)) co_return subtree;
  if (base != kRootInode && has_subtree([](const Subtree& each) {
        return each.state == State::active && each.has_unknown_directories;
      })) {
    if (Pointer subtree = QFS_CO_TRY(co_await fetch_records({base}))) co_return subtree;
  }

  const InodeId root = policy_.select_root(change, base, runtime_.get_time());
  if (root == InodeId{} || subtrees_.contains(root) ||
      subtrees_.size() == operation::Batch::kMaxRootCount) {
    co_return nullptr;
  }
  const auto subtree = subtrees_[root] = std::make_shared<Subtree>(root);
  subtree->takes_only_removals = !policy_.is_own_directory(root, runtime_.get_time());
  MutateRequest request{.caller = caller,
                        .operation = operation::AcquireSubtree{
                            root, Predictor::get_semantics_version(), stream_.needs_inodes()}};
  if (base != root) request.preconditions = {precondition::IsAtOrBelow{base, root}};
  tasks_.spawn(hold_lease(subtree, std::move(request), base));
  QFS_CO_TRY(co_await wait_until([&] { return !is_acquiring(*subtree); }));
  co_return find_subtree(base);
}

// The subtree stays in the table until its release has run, so no release can end a later lease.
Task<> SubtreeTable::hold_lease(Pointer subtree, MutateRequest request, InodeId base) {
  if (co_await acquire_lease(*subtree, std::move(request))) {
    TaskScope renewal;
    renewal.spawn(renew_lease(*subtree));
    for (const InodeId directory : {subtree->root, base}) {
      if (subtree->store.find_inode(directory) != nullptr) continue;
      if ((co_await fetch_records({directory})).value_or(nullptr) != subtree) request_end(*subtree);
    }
    subtree->state = State::active;
    state_changed_.notify_all();
    co_await wait_for_end(*subtree);
    co_await close_subtree(*subtree);
    // Without a timeout, it fails only if the session has ended.
    const operation::ReleaseLeases release{{to_exclusive_id(subtree->root)}};
    std::ignore = co_await subtree->session->submit({.operation = release}, /*has_timeout=*/false);
  }
  subtree->state = State::released;
  subtrees_.erase(subtree->root);
  state_changed_.notify_all();
}

Task<bool> SubtreeTable::acquire_lease(Subtree& subtree, MutateRequest request) {
  const auto session = co_await components_.confirm_session();
  if (!session) co_return false;
  subtree.session = *session;
  subtree.session->set_exclusive_recall_handler(
      std::bind_front(&SubtreeTable::record_recall, this));
  components_.start_lease_maintenance();
  const auto result = co_await subtree.session->submit(std::move(request), /*has_timeout=*/false);
  if (!result || !result->subtree_state || subtree.session->has_ended()) {
    policy_.record_disturbance(0, runtime_.get_time());
    co_return false;
  }
  subtree.lease_epoch = result->lease_epoch;
  subtree.txid = result->txid;
  subtree.binding_entry = result->binding_entry;
  subtree.change_time = runtime_.get_time();
  stream_.add_root(subtree.session, subtree.root, *result->subtree_state);
  components_.view.require_txid(result->txid);
  co_return true;
}

Task<> SubtreeTable::renew_lease(Subtree& subtree) {
  Session& session = *subtree.session;
  while (true) {
    if (!session.has_ended()) components_.start_lease_maintenance();
    if (session.has_lost_leases(subtree.lease_epoch) || !stream_.get_status()) request_end(subtree);
    update_cache_limit();
    state_changed_.notify_all();
    co_await runtime_.wait_for(session.get_state_notifier(), kCheckInterval);
  }
}

Task<> SubtreeTable::wait_for_end(Subtree& subtree) {
  const uint64_t max_memory_size = components_.options.memory_limit / 4;
  while (!subtree.must_end && runtime_.get_time() < subtree.change_time + kIdleTime &&
         subtree.store.get_memory_size() * subtrees_.size() < max_memory_size) {
    co_await runtime_.wait_for(subtree.end_requested, kCheckInterval);
  }
}

// The open files pass to other leases while this one still covers them.
Task<> SubtreeTable::close_subtree(Subtree& subtree) {
  subtree.state = State::draining;
  stream_.expedite_changes(subtree.last_change_number);
  while (!stream_.has_reached(subtree.last_change_number, ChangeStream::Milestone::committed)) {
    co_await state_changed_.wait();
  }
  stream_.remove_root(subtree.root);
  show_commits();
  if (!subtree.takes_only_removals) policy_.record_own_directory(subtree.root, runtime_.get_time());
  subtree.state = State::closed;
  ++closed_count_;
  state_changed_.notify_all();

  std::vector<Task<Status>> exposures;
  for (const auto& [file, weak_reader] : subtree.readers) {
    if (auto reader = weak_reader.lock()) {
      const FileVersion version{subtree.txid, subtree.store.read_attributes(file)};
      exposures.push_back(expose_reader(std::move(reader), version));
    }
  }
  std::ignore = co_await run_concurrently(std::move(exposures));
  subtree.readers.clear();
  update_cache_limit();
}

// `version` is the one that the ExternalCache has. The cluster lacks it if the stream has failed.
Task<Status> SubtreeTable::expose_reader(std::shared_ptr<ReaderTable::File> reader,
                                         FileVersion version) {
  ReaderTable& readers = components_.readers;
  while (reader.use_count() > 1 && readers.get_cache() != nullptr) {
    const Result<FileVersion> current = co_await expose_file_(version);
    if (current && current->attributes == version.attributes) break;
    if (current) {
      co_await readers.invalidate_files({*current});
      break;
    }
    if (current.has_error(ErrorCode::stale_inode) || current.has_error(ErrorCode::access_denied)) {
      reader->is_lease_lost = true;
      if (readers.get_cache() != nullptr) cache_.set_lease_lost(reader->get_inode(), true);
      co_await readers.invalidate_files({FileVersion{.attributes = version.attributes}});
      break;
    }
    co_await runtime_.sleep_for(kCheckInterval);
  }
  co_return {};
}

// Returns the subtree that has taken the records, or null.
Task<Result<SubtreeTable::Pointer>> SubtreeTable::fetch_records(query::ReadSubtree query) {
  auto response = co_await components_.view.fetch_answer({.query = query, .is_leased = true},
                                                         Destination::master);
  if (!response) co_return response.error();
  const Txid txid = response->txid;
  const bool is_root_allowed = response->is_root_allowed;
  const Result<SubtreeRecords> answer = take_answer<SubtreeRecords>(std::move(response));
  const auto entry = answer ? subtrees_.find(answer->root) : subtrees_.end();
  if (entry == subtrees_.end()) co_return nullptr;
  Subtree& subtree = *entry->second;
  // An older answer is of an earlier lease.
  if (subtree.txid == 0 || txid < subtree.txid || subtree.state >= State::closed) co_return nullptr;
  QFS_CO_TRY(subtree.store.add_records(*answer));
  subtree.is_root_allowed = is_root_allowed;
  if (subtree.state == State::acquiring && query.directory == subtree.root &&
      subtree.store.is_empty_directory(subtree.root)) {
    subtree.has_unknown_directories = false;
  }
  co_return entry->second;
}

// A subtree that lies in another gives way to it.
Task<Result<bool>> SubtreeTable::load_records(Subtree& subtree, const SubtreeStore::Miss& miss) {
  if (!miss.query) co_return false;
  const InodeId directory = miss.query->directory;
  if (const auto entry = subtrees_.find(directory);
      entry != subtrees_.end() && entry->second.get() != &subtree) {
    const Pointer inner = entry->second;
    QFS_CO_TRY(co_await end_subtree(*inner));
  }
  if (QFS_CO_TRY(co_await fetch_records(*miss.query)).get() != &subtree) {
    subtree.store.mark_unavailable(directory);
  }
  co_return true;
}

std::shared_ptr<void> SubtreeTable::add_reader(Subtree& subtree, InodeId file) {
  const std::shared_ptr<ReaderTable::File> reader = components_.readers.add_reader(file);
  subtree.readers[file] = reader;
  if (subtree.readers.size() > 2 * subtree.kept_reader_count + kMinPrunedReaderCount) {
    absl::erase_if(subtree.readers, [](const auto& entry) { return entry.second.expired(); });
    subtree.kept_reader_count = subtree.readers.size();
  }
  update_cache_limit();
  return reader;
}

void SubtreeTable::update_cache_limit() {
  MonotonicTime limit = MonotonicTime::max();
  for (const auto& [root, subtree] : subtrees_) {
    if (subtree->readers.empty()) continue;
    limit = std::min(limit, subtree->session->get_term_end_time(subtree->lease_epoch));
  }
  cache_.set_limit(limit);
}

std::vector<SubtreeTable::Pointer> SubtreeTable::list_touched_subtrees(
    const Operation& change) const {
  std::vector<Pointer> touched;
  const auto add_subtrees = [&](const Location& location) {
    for (const auto& [root, subtree] : subtrees_) {
      const std::optional<Location>& entry = subtree->binding_entry;
      if (subtree->store.find_inode(location.base) != nullptr || location.base == root ||
          (entry && entry->base == location.base && entry->path == location.path &&
           !std::holds_alternative<operation::Create>(change))) {
        touched.push_back(subtree);
      }
    }
  };
  std::visit(
      [&]<typename T>(const T& operation) {
        if constexpr (requires { operation.location; }) add_subtrees(operation.location);
        if constexpr (requires { operation.destination; }) add_subtrees(operation.destination);
        if constexpr (std::same_as<T, operation::Link> || std::same_as<T, operation::Rename>) {
          add_subtrees(operation.source);
        }
      },
      change);
  return touched;
}

Task<Status> SubtreeTable::end_subtree(Subtree& subtree) {
  request_end(subtree);
  co_return co_await wait_until([&] { return subtree.state == State::released; });
}

void SubtreeTable::record_recall(InodeId root) {
  const auto entry = subtrees_.find(root);
  if (entry == subtrees_.end() || entry->second->must_end) return;
  policy_.record_disturbance(entry->second->change_count, runtime_.get_time());
  request_end(*entry->second);
}

void SubtreeTable::request_end(Subtree& subtree) {
  subtree.must_end = true;
  subtree.end_requested.notify_all();
}

}  // namespace quorumfs::client
