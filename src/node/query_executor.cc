#include "node/query_executor.h"

#include "fs/schema/key.h"
#include "protocol/acl.h"

namespace quorumfs::node {
namespace {

// Finds the last transaction that may have changed what is read through it. A query reads the
// attribute record of each inode whose other records it reads, and each change of those that a
// client can see writes that record. So absent records need no txid, except for absent inodes.
class ChangeTxidTracker final : public btree::RecordSource {
 public:
  explicit ChangeTxidTracker(btree::RecordSource& source) : source_(source) {}

  Txid get_change_txid() const { return change_txid_; }

  Txid get_txid() const override { return source_.get_txid(); }
  bool has_misses() const override { return source_.has_misses(); }
  Task<Status> load_misses() override { return source_.load_misses(); }

  std::optional<btree::RecordView> find_record(std::string_view key) override {
    const auto record = source_.find_record(key);
    const std::optional<fs::InodePart> part = parse_inode_part(key);
    if (!part || part == fs::InodePart::attributes) {
      change_txid_ = std::max(change_txid_, part && record ? record->txid : get_txid());
    }
    return record;
  }

  void scan_records(std::string_view begin, std::string_view end, Visitor visitor) override {
    if (!parse_inode_part(begin)) change_txid_ = get_txid();
    source_.scan_records(begin, end, visitor);
  }

 private:
  static std::optional<fs::InodePart> parse_inode_part(std::string_view key) {
    fs::KeyParser parser(key);
    if (parser.read_integer<fs::KeySpace>() != fs::KeySpace::inode) return std::nullopt;
    parser.read_integer<InodeId>();
    return parser.read_integer<fs::InodePart>();
  }

  btree::RecordSource& source_;
  Txid change_txid_ = 0;
};

// With it the client can check the access of its other callers.
void attach_acl(btree::RecordSource& source, const Caller& caller, const Attributes& file,
                QueryResponse& response) {
  if (!file.has_access_acl) return;
  const query::GetXattr read{{file.inode}, std::string(kAccessAclName)};
  if (auto acl = fs::run_query(source, caller, read)) {
    response.access_acls.push_back({file.inode, std::get<std::string>(std::move(*acl))});
  }
}

// It uses no PathCache, which would hide the directories that the answer depends on.
QueryResponse answer_lagging_query(btree::RecordSource& source, const QueryRequest& request) {
  ChangeTxidTracker tracker(source);
  QueryResponse response{source.get_txid(), fs::run_query(tracker, request.caller, request.query,
                                                          nullptr, request.claim)};
  response.change_txid = tracker.get_change_txid();
  const auto* lookup = std::get_if<query::GetAttributes>(&request.query);
  if (lookup == nullptr) return response;
  if (response.answer) {
    attach_acl(source, request.caller, std::get<Attributes>(*response.answer), response);
  }
  if (lookup->location.path.empty()) return response;
  const query::GetAttributes stat{{lookup->location.base}};
  if (const auto base = fs::run_query(source, request.caller, stat)) {
    response.base = std::get<Attributes>(*base);
    attach_acl(source, request.caller, *response.base, response);
  }
  return response;
}

}  // namespace

Task<Result<QueryResponse>> read_answer(btree::RecordSource& source, const QueryRequest& request,
                                        fs::PathCache* path_cache) {
  return btree::run_read(source, [&source, &request, path_cache]() -> Result<QueryResponse> {
    if (request.is_lagging) return answer_lagging_query(source, request);
    return QueryResponse{source.get_txid(), fs::run_query(source, request.caller, request.query,
                                                          path_cache, request.claim)};
  });
}

}  // namespace quorumfs::node
