// The calls of Client that need no file handle.
#include "client/client.h"

#include <sys/stat.h>

#include "client/client_components.h"
#include "client/fetch/listing_size.h"
#include "client/routing/routed_call.h"
#include "io/process_identity.h"
#include "protocol/admin_messages.h"
#include "protocol/partial_seek.h"

namespace quorumfs::client {
namespace {

constexpr Duration kCloseTimeout = 1s;
constexpr uint32_t kListingPageSize = 4096;
constexpr size_t kMaxListingRestartCount = 8;

// True if `page`, which begins a listing, shows beyond the estimate's error that its directory has
// more than `entry_count` entries.
bool predicts_more_entries(const DirectoryPage& page, size_t entry_count) {
  constexpr size_t kMinSampleSize = 1000;
  constexpr double kSafetyFactor = 1.25;  // Seven standard deviations of such a sample.
  return page.entries.size() >= kMinSampleSize &&
         estimate_entry_count(page.entries.size(), page.entries.back().offset) >
             kSafetyFactor * static_cast<double>(entry_count);
}

Status check_options(const ClientOptions& options) {
  if (std::ranges::count(options.nodes, NodeRole::master, &NodeDescriptor::role) == 0) {
    return make_error(ErrorCode::invalid_argument, "the configuration lists no master");
  }
  for (const std::string& name : {options.preferred_node, options.chunk_node}) {
    if (!name.empty() && find_node(options, name) == nullptr) {
      return make_error(ErrorCode::invalid_argument, "the configuration lists no node named '{}'",
                        name);
    }
  }
  const NodeDescriptor* preferred = find_node(options, options.preferred_node);
  if (options.is_offline && (preferred == nullptr || preferred->role == NodeRole::cache)) {
    return make_error(
        ErrorCode::invalid_argument,
        "an offline read needs a master or slave as its node (--node): preferred_node='{}'",
        options.preferred_node);
  }
  return {};
}

Task<Result<QueryResponse>> finish_seek(View& view, QueryRequest request) {
  while (true) {
    auto response = co_await view.send_query(request);
    const auto* offset =
        response && response->answer ? std::get_if<uint64_t>(&*response->answer) : nullptr;
    if (offset == nullptr || (*offset & kPartialSeekFlag) == 0) co_return response;
    std::get<query::SeekExtent>(request.query).offset = *offset & ~kPartialSeekFlag;
  }
}

Task<Result<QueryResponse>> query_unless_cached(ClientComponents& components, CachedTree& tree,
                                                QueryRequest request) {
  if (auto answer = tree.find_answer(request.caller, request.query)) {
    const Txid txid =
        request.view_txid != 0 ? request.view_txid : components.view.get_required_txid();
    co_return QueryResponse{txid, std::move(*answer)};
  }
  co_return co_await components.view.send_query(std::move(request));
}

Task<> close_and_notify(std::shared_ptr<Session> session, Notifier& closed) {
  co_await session->close();
  closed.notify_all();
}

}  // namespace

Result<std::unique_ptr<Client>> Client::create(Runtime& runtime, Network& network,
                                               ClientOptions options) {
  auto components = QFS_TRY(create_components(runtime, network, std::move(options)));
  return std::unique_ptr<Client>(new Client(std::move(components)));
}

Result<std::unique_ptr<ClientComponents>> Client::create_components(Runtime& runtime,
                                                                    Network& network,
                                                                    ClientOptions options) {
  QFS_TRY(check_options(options));
  if (options.is_offline) options.is_writable = options.uses_leases = false;
  return std::make_unique<ClientComponents>(runtime, network, std::move(options));
}

Client::Client(std::unique_ptr<ClientComponents> components) : components_(std::move(components)) {}

Client::~Client() = default;

Task<Status> Client::connect() {
  QFS_CO_TRY(co_await call_cluster(components_->router, GetTopologyRequest{},
                                   {.destination = Destination::reader}));
  if (is_lagging()) co_return {};
  const auto session = co_await components_->confirm_session();
  if (!session && !session.has_error(ErrorCode::read_only)) co_return session.error();
  co_await components_->router.wait_for_selection();
  co_return {};
}

Task<Status> Client::check_fail_stop() {
  if (!components_->options.is_fail_stop) co_return ErrorCode::no_attribute;
  QFS_CO_TRY(co_await components_->confirm_session());
  co_return components_->check_not_stopped();
}

Task<> Client::close_session() {
  if (!components_->session) co_return;
  Notifier closed;
  TaskScope scope;
  scope.spawn(close_and_notify(components_->session, closed));
  co_await components_->runtime.wait_for(closed, kCloseTimeout);
}

Task<Status> Client::close_abandoned_session(SessionId session) {
  constexpr uint64_t kLastSequence = UINT64_MAX - 1;  // Above any that its client has used.
  const MutateRequest request{.id = {session, kLastSequence, kLastSequence},
                              .operation = operation::CloseSession{}};
  QFS_CO_TRY(co_await call_cluster(components_->router, request,
                                   {.request_class = RequestClass::mutation}));
  co_return {};
}

Runtime& Client::get_runtime() const { return components_->runtime; }

Duration Client::get_timeout() const { return components_->router.get_timeout(); }

void Client::disable_timeout() { components_->router.disable_timeout(); }

VolumeId Client::get_volume_id() const {
  const ProcessIdentity& identity = components_->identity;
  const bool uses_peer = components_->options.is_offline && identity.get_volume() == kNoVolume;
  return uses_peer ? identity.get_peer_volume() : identity.get_volume();
}

uint64_t Client::get_cluster_id() const { return components_->options.cluster_id; }

bool Client::is_lagging() const { return components_->router.is_lagging(); }

bool Client::is_writable() const { return components_->check_writable().has_value(); }

Txid Client::get_observed_txid() const { return components_->view.get_required_txid(); }

void Client::set_external_cache(ExternalCache* cache) {
  QFS_ASSERT(
      cache == nullptr || (components_->options.uses_leases || components_->options.is_offline),
      "an ExternalCache needs ClientOptions::uses_leases");
  if (components_->options.is_offline) return;
  components_->readers.set_cache(cache);
  components_->coverage.set_enabled(cache != nullptr);
}

void Client::cache_snapshot(Txid txid) {
  QFS_ASSERT(txid != 0 && !components_->snapshot, "txid={}", txid);
  // An offline client reads a node that may be damaged, and so fetches only what it is asked for.
  if (components_->options.is_offline) return;
  components_->snapshot = std::make_unique<CachedSnapshot>(*components_, txid);
}

DirectoryWatcher& Client::get_directory_watcher() { return components_->directories; }

View& Client::get_view() { return components_->view; }

bool Client::is_view_current() const {
  return components_->view.is_current() || !components_->view.is_held_by_readers();
}

Task<Status> Client::wait_for_view(Txid own_txid) {
  if (is_view_current()) co_return {};
  View& view = components_->view;
  auto wait = own_txid != 0 ? view.wait_for_own_change(own_txid)
                            : view.wait_for_txid(view.get_required_txid());
  co_return co_await wait;
}

Task<Result<Txid>> Client::require_newest_txid() {
  if (components_->options.is_offline) co_return ErrorCode::not_supported;
  View& view = components_->view;
  const Txid txid = QFS_CO_TRY(co_await view.fetch_answer({.query = query::GetAttributes{}},
                                                          Destination::strict_reader))
                        .txid;
  view.require_txid(txid);
  co_return txid;
}

Task<Result<Txid>> Client::wait_for_newest_txid() {
  const Txid txid = QFS_CO_TRY(co_await require_newest_txid());
  View& view = components_->view;
  QFS_CO_TRY(co_await view.wait_for_txid(view.get_required_txid()));
  co_return txid;
}

Task<Result<double>> Client::fetch_master_metric(std::string name) {
  const NodeStatus status =
      QFS_CO_TRY(co_await call_cluster(components_->router, GetStatusRequest{}, {}));
  const auto metric = std::ranges::find(status.metrics, name, &Metric::name);
  co_return metric != status.metrics.end() ? metric->value : 0;
}

Task<Result<MutationResult>> Client::mutate(Caller caller, Operation operation, Buffer data,
                                            Preconditions preconditions) {
  return components_->run_mutation(nullptr,
                                   {.caller = std::move(caller),
                                    .operation = std::move(operation),
                                    .preconditions = std::move(preconditions)},
                                   std::move(data));
}

Task<Result<QueryResponse>> Client::send_query(QueryRequest request) {
  if (std::holds_alternative<query::SeekExtent>(request.query)) {
    return finish_seek(components_->view, std::move(request));
  }
  CachedTree* tree = components_->find_tree(request.view_txid);
  if (tree != nullptr && request.minimum_txid == 0) {
    return query_unless_cached(*components_, *tree, std::move(request));
  }
  return components_->view.send_query(std::move(request));
}

Task<Result<Attributes>> Client::lookup(Caller caller, InodeId parent, std::string name,
                                        Txid view_txid, CallBarrier* barrier) {
  Location location{parent, std::move(name)};
  if (CachedTree* tree = components_->find_tree(view_txid))
    return tree->look_up_name(std::move(caller), std::move(location), barrier);
  return query(std::move(caller), query::GetAttributes{std::move(location)}, view_txid);
}

Task<Result<Attributes>> Client::look_up_current_name(Caller caller, Location location,
                                                      CallBarrier* barrier) {
  return components_->tree.look_up_current_name(std::move(caller), std::move(location), barrier);
}

Task<Result<Attributes>> Client::get_attributes(Caller caller, InodeId inode, uint32_t access_mask,
                                                Txid view_txid, CallBarrier* barrier) {
  if (CachedTree* tree = components_->find_tree(view_txid))
    return tree->get_attributes(std::move(caller), inode, access_mask, barrier);
  return query(std::move(caller), query::GetAttributes{{inode}, access_mask}, view_txid);
}

Task<Status> Client::check_access(Caller caller, InodeId inode, uint32_t access_mask,
                                  Txid view_txid) {
  if (view_txid == 0 && components_->tree.find_stable_permissions(caller, inode, access_mask)) {
    co_return {};
  }
  LeaseManager* leases = components_->get_leases(view_txid);
  if (leases != nullptr && is_view_current() &&
      leases->find_permissions(caller, CallerDetail::complete, inode, access_mask)) {
    co_return {};
  }
  QFS_CO_TRY(co_await get_attributes(std::move(caller), inode, access_mask, view_txid));
  co_return {};
}

std::optional<Result<Attributes>> Client::find_cached_entry(const Caller& caller, InodeId parent,
                                                            std::string_view name) {
  return components_->tree.find_entry(caller, parent, name);
}

std::optional<Attributes> Client::find_cached_attributes(const Caller& caller,
                                                         const Location& location,
                                                         uint32_t access_mask, Txid view_txid) {
  CachedTree* tree = components_->find_tree(view_txid);
  if (tree == nullptr || !location.path.empty()) return std::nullopt;
  return tree->find_attributes(caller, location.base, access_mask);
}

bool Client::is_access_certain(const Caller& caller, InodeId inode, uint32_t access_mask,
                               Txid view_txid) {
  CachedTree* tree = components_->find_tree(view_txid);
  return tree != nullptr && tree->find_permissions(caller, inode, access_mask).has_value();
}

std::optional<Attributes> Client::find_only_permissions(InodeId inode) {
  if (View& view = components_->view; view.is_strict_with_windows()) {
    if (view.get_stable_view()->find_version(inode, ClaimScope::none) != nullptr)
      return std::nullopt;
    const auto file = components_->tree.find_permissions({}, inode, F_OK);
    // The size of any other file may be changing.
    return file && (S_ISDIR(file->mode) || file->was_renamed) ? file : std::nullopt;
  }
  LeaseManager* leases = is_lagging() ? nullptr : components_->get_leases(0);
  if (leases == nullptr) return std::nullopt;
  const auto file = leases->find_renamed_file({}, CallerDetail::partial, inode, F_OK);
  return file ? file->attributes : leases->find_changing_directory(inode);
}

bool Client::skip_lookup(const Caller& caller, InodeId directory) {
  if (components_->tree.find_stable_permissions(caller, directory, W_OK | X_OK)) return true;
  LeaseManager* leases = components_->get_leases(0);
  if (leases == nullptr ||
      !leases->find_permissions(caller, CallerDetail::complete, directory, W_OK | X_OK)) {
    return false;
  }
  leases->record_file_miss(caller, directory);
  return true;
}

Task<Result<DirectoryPage>> Client::read_directory(Caller caller, query::ListDirectory page_query,
                                                   ListingView& view) {
  if (page_query.after_offset == 0) {
    LeaseManager* leases = components_->get_leases(view.snapshot_txid);
    if (leases != nullptr && page_query.location.path.empty()) {
      leases->record_listing(caller, page_query.location.base);
    }
    CachedTree* tree = components_->find_tree(view.snapshot_txid);
    if (tree != nullptr && page_query.location.path.empty()) {
      if (auto page = QFS_CO_TRY(co_await tree->read_listing(caller, page_query))) {
        view = {.snapshot_txid = view.snapshot_txid, .change_time = page->change_time};
        co_return std::move(*page);
      }
    }
    // A lagging listing that is read at once cannot lose its view.
    co_return co_await read_first_pages(caller, std::move(page_query), view,
                                        is_lagging() ? kMaxWholeListingEntryCount : 0);
  }
  const bool is_retained = view.retained_txid != 0;
  auto page = co_await read_retained_page(caller, page_query, view);
  if (is_retained && page.has_error(ErrorCode::txid_not_covered)) {
    view.retained_txid = 0;
    page = co_await read_retained_page(caller, page_query, view);
  }
  if (page && is_lagging() && view.change_time && page->change_time != view.change_time) {
    co_return make_error(ErrorCode::txid_not_covered,
                         "the view of the listing is gone and the directory has changed: inode={}",
                         page->directory);
  }
  co_return page;
}

Task<Result<DirectoryPage>> Client::read_first_pages(const Caller& caller,
                                                     query::ListDirectory page_query,
                                                     ListingView& view, size_t entry_count) {
  view.retained_txid = 0;
  DirectoryPage joined;
  for (size_t restart_count = 0;;) {
    page_query.after_offset = joined.entries.empty() ? 0 : joined.entries.back().offset;
    auto page = co_await read_retained_page(caller, page_query, view);
    if (page.has_error(ErrorCode::txid_not_covered) && view.retained_txid != 0 &&
        ++restart_count <= kMaxListingRestartCount) {
      view.retained_txid = 0;
      joined.entries.clear();
      continue;
    }
    if (!page) co_return page;
    view.change_time = page->change_time;
    if (joined.entries.empty()) {
      joined = std::move(*page);
    } else {
      joined.is_last = page->is_last;
      std::ranges::move(page->entries, std::back_inserter(joined.entries));
    }
    // A larger directory needs its view anyway, so its caller gets the first page without delay.
    if (joined.is_last || joined.entries.size() >= entry_count ||
        predicts_more_entries(joined, entry_count)) {
      co_return joined;
    }
  }
}

Task<Result<DirectoryPage>> Client::read_retained_page(const Caller& caller,
                                                       const query::ListDirectory& page_query,
                                                       ListingView& view) {
  const bool is_live = view.snapshot_txid == 0;
  auto response =
      co_await send_query({.caller = caller,
                           .query = page_query,
                           .view_txid = is_live ? view.retained_txid : view.snapshot_txid,
                           .retains_view = is_live});
  const Txid txid = response ? response->txid : 0;
  auto page = take_answer<DirectoryPage>(std::move(response));
  if (page && is_live) view.retained_txid = page->is_last ? 0 : txid;
  co_return page;
}

Task<Result<std::vector<DirectoryEntry>>> Client::list_directory(Caller caller, Location location,
                                                                 bool includes_attributes,
                                                                 Txid view_txid) {
  query::ListDirectory page_query{.location = std::move(location),
                                  .max_entry_count = kListingPageSize,
                                  .includes_attributes = includes_attributes};
  ListingView view{.snapshot_txid = view_txid};
  DirectoryPage listing =
      QFS_CO_TRY(co_await read_first_pages(caller, std::move(page_query), view, SIZE_MAX));
  co_return std::move(listing.entries);
}

Task<Result<std::vector<Xattr>>> Client::read_xattrs(Caller caller, Location location,
                                                     Txid view_txid) {
  const auto names = QFS_CO_TRY(co_await query(caller, query::ListXattrs{location}, view_txid));
  std::vector<Xattr> xattrs;
  for (const std::string& name : names) {
    auto value = co_await query(caller, query::GetXattr{location, name}, view_txid);
    if (value.has_error(ErrorCode::no_attribute)) continue;
    if (!value) co_return value.error();
    xattrs.push_back({name, std::move(*value)});
  }
  co_return xattrs;
}

}  // namespace quorumfs::client
