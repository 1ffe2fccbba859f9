#include "client/fetch/cached_tree.h"

#include <sys/stat.h>
#include <unistd.h>

#include "client/routing/query_answer.h"
#include "protocol/plain_name.h"

namespace quorumfs::client {
namespace {

// False for a name that a node would refuse, and for those of ACLs.
bool is_ordinary_xattr_name(std::string_view name) {
  const std::string_view prefix = name.substr(0, name.find('.') + 1);
  return (prefix == "user." || prefix == "security." || prefix == "trusted.") && name != prefix &&
         name.size() <= kMaxNameSize && name.find('\0') == std::string_view::npos;
}

// A node sends `user_xattrs` only if the file has no others than its ACLs.
std::vector<std::string> list_xattr_names(const Attributes& file,
                                          const std::vector<Xattr>& user_xattrs) {
  std::vector<std::string> names;
  if (file.has_access_acl) names.emplace_back(kAccessAclName);
  if (file.has_default_acl) names.emplace_back(kDefaultAclName);
  for (const Xattr& xattr : user_xattrs) names.push_back(xattr.name);
  return names;
}

bool is_xattr_absent(const Attributes& file, std::string_view name) {
  if (name == kAccessAclName) return !file.has_access_acl;
  if (name == kDefaultAclName) return !file.has_default_acl;
  return !file.has_xattrs && is_ordinary_xattr_name(name);
}

}  // namespace

CachedTree::CachedTree(Runtime& runtime, TreeView& view, FileReader& reader,
                       LeaseSource& lease_source)
    : view_(view),
      cache_(view.get_cache()),
      reader_(reader),
      lease_source_(lease_source),
      prefetcher_(runtime, cache_, reader, *this) {}

std::optional<Result<Attributes>> CachedTree::find_entry(const Caller& caller, InodeId parent,
                                                         std::string_view name) {
  return find_entry(begin_access(caller, CallerDetail::partial), parent, name);
}

std::optional<Attributes> CachedTree::find_attributes(const Caller& caller, InodeId inode,
                                                      uint32_t access_mask) {
  return find_version(begin_access(caller, CallerDetail::partial), inode, access_mask);
}

std::optional<Attributes> CachedTree::find_leased_file(const Caller& caller, InodeId inode,
                                                       uint32_t access_mask) {
  LeaseManager* leases = find_usable_leases();
  return leases != nullptr ? leases->find_file(caller, CallerDetail::complete, inode, access_mask)
                           : std::nullopt;
}

std::optional<Attributes> CachedTree::find_permissions(const Caller& caller, InodeId inode,
                                                       uint32_t access_mask) {
  if (view_.is_strict_with_windows()) {
    const auto file = find_renamed_file(caller, CallerDetail::partial, inode, access_mask);
    if (file) return file->attributes;
    return find_stable_version(begin_access(caller, CallerDetail::partial), inode, access_mask,
                               ClaimScope::contents);
  }
  if (auto file = find_attributes(caller, inode, access_mask)) return file;
  LeaseManager* leases = find_usable_leases();
  if (leases == nullptr) return std::nullopt;
  const auto file = leases->find_renamed_file(caller, CallerDetail::partial, inode, access_mask);
  if (file) return file->attributes;
  return leases->find_permissions(caller, CallerDetail::partial, inode, access_mask);
}

std::optional<Attributes> CachedTree::find_stable_permissions(const Caller& caller, InodeId inode,
                                                              uint32_t access_mask) {
  if (!view_.is_strict_with_windows()) return std::nullopt;
  return find_stable_version(begin_access(caller, CallerDetail::complete), inode, access_mask,
                             ClaimScope::contents);
}

std::optional<FileVersion> CachedTree::find_renamed_file(const Caller& caller, CallerDetail detail,
                                                         InodeId inode, uint32_t access_mask) {
  if (!view_.is_strict_with_windows()) return std::nullopt;
  const auto file = view_.get_stable_view()->find_renamed_file(inode);
  return file && cache_.is_access_granted(caller, file->attributes, access_mask, detail)
             ? file
             : std::nullopt;
}

Task<Result<Attributes>> CachedTree::look_up_name(Caller caller, Location location,
                                                  CallBarrier* barrier) {
  const Access access = begin_access(caller, CallerDetail::complete);
  const auto& [parent, name] = location;
  auto entry = find_entry(access, parent, name);
  if (!entry && !view_.has_reached(access.minimum_txid)) {
    QFS_CO_TRY(co_await view_.wait_for_txid(access.minimum_txid));
    entry = find_entry(access, parent, name);
  }
  if (!entry && (prefetcher_.is_arriving(parent) || view_.is_watch_pending(parent))) {
    if (prefetcher_.is_arriving(parent)) co_await prefetcher_.wait_for_arrival(parent);
    co_await view_.wait_for_watch(parent);
    entry = find_entry(access, parent, name);
  }
  const std::optional<InodeId> child = entry ? std::nullopt : find_probable_child(parent, name);
  if (child) {
    co_await view_.wait_for_watch(*child);
    entry = find_entry(access, parent, name);
  }
  if (entry) co_return std::move(*entry);

  if (is_claimed(parent) ||
      (!may_fetch(parent) && get_coverage(parent) >= LeaseScope::renamed_files)) {
    query::GetAttributes lookup{location};
    attachments_.prepare_lookup(lookup);
    const Attributes file =
        QFS_CO_TRY(co_await query_attributes(caller, std::move(lookup), barrier));
    attachments_.record_answer(location, file);
    // The check of its permissions that follows then needs no query.
    if (file.was_renamed) co_await view_.wait_for_watch(file.inode);
    co_return file;
  }
  const uint32_t max_data_size =
      is_plain_name(name) ? prefetcher_.record_lookup_miss(parent, name) : 0;
  const query::GetAttributes lookup{location, F_OK, max_data_size};
  const bool is_covered = view_.is_strict_with_windows()
                              ? !(child && is_tracked(*child)) && find_version(access, parent, X_OK)
                              : view_.waits_for_barriers() && may_fetch(parent);
  if (is_covered && is_plain_name(name) && (barrier == nullptr || !barrier->is_passed)) {
    entry = co_await query_covered_entry(access, lookup);
    if (entry) co_return std::move(*entry);
  }
  co_return co_await query_attributes(caller, lookup, barrier);
}

// Like a prefetch, it needs no read barrier because it shows only what is then stable or leased.
Task<std::optional<Result<Attributes>>> CachedTree::query_covered_entry(
    const Access& access, const query::GetAttributes& lookup) {
  CallBarrier omitted_barrier{.is_passed = true};
  const Result<Attributes> answer =
      co_await query_attributes(access.caller, lookup, &omitted_barrier);
  if (answer.has_error(ErrorCode::timeout)) co_return answer;
  if (view_.is_strict_with_windows()) {
    if (answer) co_await view_.wait_for_watch(answer->inode);
    co_return find_stable_entry(access, lookup.location.base, lookup.location.path);
  }
  LeaseManager* leases = find_usable_leases();
  if (leases == nullptr) co_return std::nullopt;
  co_return leases->lookup(access.caller, access.detail, lookup.location.base,
                           lookup.location.path);
}

Task<Result<Attributes>> CachedTree::look_up_current_name(Caller caller, Location location,
                                                          CallBarrier* barrier) {
  const Access access = begin_access(caller, CallerDetail::complete);
  StableView* stable = view_.get_stable_view();
  auto entry = find_stable_entry(access, location.base, location.path);
  // One update after an own change serves all components of the path.
  if (!entry && stable != nullptr && stable->check_window() &&
      !view_.has_reached(access.minimum_txid)) {
    QFS_CO_TRY(co_await view_.wait_for_txid(access.minimum_txid));
    entry = find_stable_entry(access, location.base, location.path);
  }
  if (entry) co_return std::move(*entry);
  auto response = co_await view_.send_query(
      {.caller = std::move(caller), .query = query::GetAttributes{std::move(location)}},
      Destination::strict_reader);
  if (response && barrier != nullptr) barrier->is_passed = true;
  co_return take_answer<Attributes>(std::move(response));
}

std::optional<Result<Attributes>> CachedTree::find_stable_entry(const Access& access,
                                                                InodeId parent,
                                                                std::string_view name) {
  if (LeaseManager* leases = find_usable_leases()) {
    if (auto entry = leases->lookup(access.caller, access.detail, parent, name)) return entry;
  }
  if (!find_stable_version(access, parent, X_OK, ClaimScope::contents)) return std::nullopt;
  const std::optional<InodeId> child = view_.get_stable_view()->find_child(parent, name);
  if (!child) return std::nullopt;
  if (*child == InodeId{}) return Result<Attributes>(ErrorCode::not_found);
  const auto file = find_stable_version(access, *child, F_OK, ClaimScope::contents);
  if (!file || S_ISDIR(file->mode)) return file;
  // The call that follows may depend on a file's size or data.
  return find_stable_version(access, *child, F_OK, ClaimScope::none);
}

Task<Result<Attributes>> CachedTree::get_attributes(Caller caller, InodeId inode,
                                                    uint32_t access_mask, CallBarrier* barrier) {
  if (const auto file = QFS_CO_TRY(co_await wait_for_attributes(caller, inode, access_mask))) {
    co_return *file;
  }
  co_return co_await query_attributes(caller, {{inode}, access_mask}, barrier);
}

Task<Result<std::optional<Attributes>>> CachedTree::wait_for_attributes(const Caller& caller,
                                                                        InodeId inode,
                                                                        uint32_t access_mask) {
  const Access access = begin_access(caller, CallerDetail::complete);
  if (auto file = find_version(access, inode, access_mask)) co_return file;
  if (!view_.has_reached(access.minimum_txid))
    QFS_CO_TRY(co_await view_.wait_for_txid(access.minimum_txid));
  co_await view_.wait_for_watch(inode);
  co_return find_version(access, inode, access_mask);
}

std::optional<Result<QueryAnswer>> CachedTree::find_answer(const Caller& caller,
                                                           const Query& query) {
  const Access access = begin_access(caller, CallerDetail::complete);
  const auto find_file = [&](const Location& location, uint32_t access_mask) {
    return location.path.empty() ? find_version(access, location.base, access_mask) : std::nullopt;
  };
  if (const auto* read = std::get_if<query::ReadSymlink>(&query)) {
    const auto link = find_file(read->location, F_OK);
    const std::string* target = link ? cache_.find_symlink_target(*link) : nullptr;
    if (target != nullptr) return QueryAnswer(*target);
  } else if (const auto* list = std::get_if<query::ListXattrs>(&query)) {
    const auto file = find_file(list->location, F_OK);
    if (file && !file->has_xattrs) return QueryAnswer(std::vector<std::string>());
    const std::vector<Xattr>* xattrs = file ? cache_.find_user_xattrs(*file) : nullptr;
    if (xattrs != nullptr) return QueryAnswer(list_xattr_names(*file, *xattrs));
  } else if (const auto* find = std::get_if<query::FindRealName>(&query)) {
    const auto directory = find_file(find->directory, X_OK);
    const DirectoryNames* names = directory ? cache_.find_directory_names(*directory) : nullptr;
    if (names == nullptr) return std::nullopt;
    const auto* child = names->find_entry({find->name, directory->is_case_insensitive()});
    if (child != nullptr) return QueryAnswer(child->name);
  } else if (const auto* get = std::get_if<query::GetXattr>(&query)) {
    const auto file = find_file(get->location, get->name.starts_with("user.") ? R_OK : F_OK);
    if (!file || S_ISLNK(file->mode)) return std::nullopt;
    if (is_xattr_absent(*file, get->name)) return Result<QueryAnswer>(ErrorCode::no_attribute);
    const Acl acl = get->name == kAccessAclName ? cache_.find_acl(*file) : Acl();
    if (!acl.empty()) return QueryAnswer(encode_acl(acl));
    const std::vector<Xattr>* xattrs = cache_.find_user_xattrs(*file);
    if (xattrs != nullptr && get->name.starts_with("user.") && is_ordinary_xattr_name(get->name)) {
      const auto xattr = std::ranges::find(*xattrs, get->name, &Xattr::name);
      if (xattr == xattrs->end()) return Result<QueryAnswer>(ErrorCode::no_attribute);
      return QueryAnswer(xattr->value);
    }
  }
  return std::nullopt;
}

Task<> CachedTree::prepare_read(const Attributes& file, bool may_wait) {
  if (may_wait && prefetcher_.is_arriving(file.inode)) {
    co_await prefetcher_.wait_for_arrival(file.inode);
  }
  if (view_.is_strict_with_windows() ? file.was_renamed
                                     : cache_.find_renamed_file(file.inode).has_value())
    attachments_.record_read();
  prefetcher_.record_read(file);
}

bool CachedTree::is_tracked(InodeId inode) {
  return view_.is_watched(inode) || cache_.find_covered_file(inode) != nullptr ||
         cache_.find_leased_directory(inode) != nullptr;
}

bool CachedTree::may_fetch(InodeId directory) {
  return is_watching() ? !is_claimed(directory) : get_coverage(directory) >= LeaseScope::files;
}

uint64_t CachedTree::get_listing_offset(InodeId directory) {
  const LeasedDirectory* leased = cache_.find_leased_directory(directory);
  return leased == nullptr || leased->is_complete() ? 0 : leased->listing_offset;
}

Task<Result<std::vector<FetchedInode>>> CachedTree::fetch_inodes(query::FetchInodes query) {
  for (const DirectoryCursor& cursor : query.directories) {
    query.is_recursive &= is_watching() || get_coverage(cursor.directory) == LeaseScope::subtree;
  }
  return query_inodes(std::move(query), /*is_prefetch=*/true);
}

bool CachedTree::is_watching() const {
  return view_.is_caching() ||
         (view_.is_strict_with_windows() && view_.get_stable_view()->is_supported());
}

// True if the client is strict, and another is changing the entries of `directory`.
bool CachedTree::is_claimed(InodeId directory) const {
  return view_.is_strict_with_windows() &&
         view_.get_stable_view()->is_claimed(directory, ClaimScope::none);
}

LeaseScope CachedTree::get_coverage(InodeId directory) {
  LeaseManager* leases = lease_source_.get_leases(0);
  return leases != nullptr ? leases->get_cache().get_coverage(directory) : LeaseScope::none;
}

// A strict client shows only what its leases cover of a prefetch, so that needs no read barrier.
Task<Result<std::vector<FetchedInode>>> CachedTree::query_inodes(query::FetchInodes query,
                                                                 bool is_prefetch) {
  query.checks_caller = false;
  co_return take_answer<query::FetchInodes::Answer>(co_await send_and_store(
      {.query = std::move(query), .is_leased = is_prefetch && !view_.is_caching()}));
}

CachedTree::Access CachedTree::begin_access(const Caller& caller, CallerDetail detail) const {
  return {caller, detail, view_.get_minimum_txid()};
}

// A lease shows the own changes at once, which the open files may not show yet.
LeaseManager* CachedTree::find_usable_leases() {
  LeaseManager* leases = lease_source_.get_leases(0);
  return view_.is_current() || !view_.is_held_by_readers() ? leases : nullptr;
}

std::optional<Attributes> CachedTree::find_version(const Access& access, InodeId inode,
                                                   uint32_t access_mask) {
  if (view_.is_strict_with_windows()) {
    return find_stable_version(access, inode, access_mask, ClaimScope::none);
  }
  if (LeaseManager* leases = find_usable_leases()) {
    if (auto file = leases->find_file(access.caller, access.detail, inode, access_mask))
      return file;
  }
  const Attributes* file = view_.find_version(inode, access.minimum_txid);
  if (file == nullptr ||
      !cache_.is_access_granted(access.caller, *file, access_mask, access.detail)) {
    return std::nullopt;
  }
  return *file;
}

std::optional<Attributes> CachedTree::find_stable_version(const Access& access, InodeId inode,
                                                          uint32_t access_mask, ClaimScope scope) {
  const Attributes* file =
      view_.shows_stable_view() ? view_.get_stable_view()->find_version(inode, scope) : nullptr;
  if (file == nullptr ||
      !cache_.is_access_granted(access.caller, *file, access_mask, access.detail)) {
    return std::nullopt;
  }
  return *file;
}

// The cached version of `parent` need not be current.
std::optional<InodeId> CachedTree::find_probable_child(InodeId parent, std::string_view name) {
  const CachedInode* directory = cache_.peek_inode(parent);
  if (directory == nullptr || !directory->names) return std::nullopt;
  return directory->names->find_child({name, directory->attributes.is_case_insensitive()});
}

// Returns zero if `name` is absent.
std::optional<InodeId> CachedTree::find_child(const Access& access, InodeId parent,
                                              std::string_view name) {
  const auto directory = is_plain_name(name) ? find_version(access, parent, X_OK) : std::nullopt;
  const DirectoryNames* names = directory ? cache_.find_directory_names(*directory) : nullptr;
  if (names == nullptr) return std::nullopt;
  return names->find_child({name, directory->is_case_insensitive()});
}

std::optional<Result<Attributes>> CachedTree::find_entry(const Access& access, InodeId parent,
                                                         std::string_view name) {
  LeaseManager* leases = find_usable_leases();
  auto entry =
      leases != nullptr ? leases->lookup(access.caller, access.detail, parent, name) : std::nullopt;
  if (view_.is_strict_with_windows()) entry = find_stable_entry(access, parent, name);
  if (const auto child = entry || view_.is_strict_with_windows()
                             ? std::nullopt
                             : find_child(access, parent, name)) {
    if (*child == InodeId{}) return Result<Attributes>(ErrorCode::not_found);
    entry = find_version(access, *child, F_OK);
  }
  if (entry && *entry) prefetcher_.record_lookup_hit(parent, (*entry)->inode);
  return entry;
}

Task<Result<Attributes>> CachedTree::query_attributes(const Caller& caller,
                                                      query::GetAttributes lookup,
                                                      CallBarrier* barrier) {
  const bool is_lookup = !lookup.location.path.empty();
  auto response =
      co_await send_and_store({.caller = caller,
                               .query = lookup,
                               .is_leased = barrier != nullptr && barrier->is_passed,
                               .includes_inodes = lookup.max_data_size > 0 ||
                                                  (is_lookup && may_fetch(lookup.location.base))});
  if (response && barrier != nullptr) barrier->is_passed |= view_.waits_for_barriers();
  if (response && is_lookup) prefetcher_.record_lookup_answer(response->inodes);
  auto answer = take_answer<Attributes>(std::move(response));
  if (LeaseManager* leases = lease_source_.get_leases(0)) {
    leases->record_miss(caller, lookup.location, answer);
  }
  co_return answer;
}

// The view stores what it can watch, and the leases what they cover.
Task<Result<QueryResponse>> CachedTree::send_and_store(QueryRequest request) {
  const std::shared_ptr<Session> session =
      lease_source_.get_leases(0) != nullptr ? lease_source_.get_session() : nullptr;
  const uint64_t version = session ? session->get_leases()->get_version() : 0;
  const auto* lookup = std::get_if<query::GetAttributes>(&request.query);
  const std::optional<Location> location =
      lookup != nullptr ? std::optional(lookup->location) : std::nullopt;
  request.includes_inodes |= view_.is_strict_with_windows() && is_watching();
  QueryResponse response = QFS_CO_TRY(co_await view_.send_query(std::move(request)));

  const QueryAnswer* answer = response.answer ? &*response.answer : nullptr;
  const auto* batch = std::get_if<query::FetchInodes::Answer>(answer);
  const std::vector<FetchedInode>& inodes = batch != nullptr ? *batch : response.inodes;
  if (session) {
    LeaseCache& leases = *session->get_leases();
    leases.record_inodes(inodes, {version, response.txid});
    const auto* file = std::get_if<Attributes>(answer);
    if (location && (file != nullptr || response.answer.has_error(ErrorCode::not_found))) {
      leases.record_attributes(*location, file, {version, response.txid});
    }
    if (location && file != nullptr && !view_.is_caching()) {
      leases.record_renamed_file(*location, *file, {version, response.txid});
    }
    if (!view_.is_caching()) cache_.add_details(inodes);
  }
  reader_.add_fetched_data(inodes);
  co_return response;
}

}  // namespace quorumfs::client
