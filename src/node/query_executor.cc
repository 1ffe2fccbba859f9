#include "node/query_executor.h"

#include "fs/queries/fetched_inodes.h"
#include "fs/schema/key.h"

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

QueryResponse answer_query(btree::RecordSource& source, const QueryRequest& request,
                           fs::PathCache* path_cache) {
  QueryResponse response{source.get_txid(), fs::run_query(source, request.caller, request.query,
                                                          path_cache, request.claim)};
  const auto* lookup = std::get_if<query::GetAttributes>(&request.query);
  if (lookup != nullptr && request.includes_inodes) {
    fs::Reader reader(source);
    response.inodes = fs::fetch_lookup_inodes(reader, request.caller, *lookup, response.answer);
    if (!reader.get_status()) response.inodes.clear();
  }
  return response;
}

// It uses no PathCache, which would hide the directories that the answer depends on.
QueryResponse answer_lagging_query(btree::RecordSource& source, const QueryRequest& request) {
  ChangeTxidTracker tracker(source);
  QueryResponse response = answer_query(tracker, request, nullptr);
  response.change_txid = tracker.get_change_txid();
  return response;
}

}  // namespace

QueryResponse compute_answer(btree::RecordSource& source, const QueryRequest& request,
                             fs::PathCache* path_cache) {
  if (request.is_lagging) return answer_lagging_query(source, request);
  return answer_query(source, request, path_cache);
}

Task<Result<QueryResponse>> read_answer(btree::RecordSource& source, const QueryRequest& request,
                                        fs::PathCache* path_cache) {
  return btree::run_read(source, [&source, &request, path_cache]() -> Result<QueryResponse> {
    return compute_answer(source, request, path_cache);
  });
}

}  // namespace quorumfs::node
