#include "fs/maintenance/invariant_checker.h"

#include "fs/operations/directory_entries.h"
#include "fs/schema/chunk_table.h"
#include "test_volume.h"

namespace quorumfs::fs {
namespace {

class InvariantCheckerTest : public testing::Test, public TestVolume {
 protected:
  void SetUp() override { ASSERT_THAT(find_problems(), testing::IsEmpty()); }

  std::string& get_value(const Key& key) { return tree.get_records()[std::string(key)]; }
  void erase_record(const Key& key) { ASSERT_EQ(tree.get_records().erase(std::string(key)), 1U); }

  void damage_inode(InodeId id, absl::FunctionRef<void(Inode&)> change) {
    std::string& value = get_value(make_key(id, InodePart::attributes));
    Inode inode = *Reader(*tree.open_source()).decode_value<Inode>(value);
    change(inode);
    Encoder encoder;
    encode_record(encoder, inode);
    value = encoder.take_string();
  }

  void expect_problem(const std::string& text) {
    EXPECT_THAT(find_problems(), testing::Contains(testing::HasSubstr(text)));
  }

  InodeId outer = create_directory("outer");
  InodeId inner = create_directory("outer/inner");
  InodeId file = create_file("outer/inner/file", make_random_bytes(5000));
  Key chunk_key{KeySpace::chunk, 1U, 0U};
};

TEST_F(InvariantCheckerTest, FindsAMissingEntry) {
  erase_record(make_key(inner, InodePart::entry, hash_name("file")));
  expect_problem("link without an entry");
  expect_problem("wrong entry_count");
}

TEST_F(InvariantCheckerTest, FindsAMissingInode) {
  erase_record(make_key(file, InodePart::attributes));
  expect_problem("entry without an inode");
  expect_problem("record without an inode");
  expect_problem("wrong inode_count");
}

TEST_F(InvariantCheckerTest, FindsWrongAttributes) {
  damage_inode(file, [](Inode& inode) {
    ++inode.link_count;
    --inode.size;
  });
  expect_problem("wrong link_count");
  expect_problem("extent exceeds its file");
  expect_problem("wrong byte_count");
}

TEST_F(InvariantCheckerTest, FindsACycle) {
  damage_inode(outer, [&](Inode& inode) { inode.primary_link.directory = inner; });
  expect_problem("directory cycle");
}

class CountingSource : public btree::RecordSource {
 public:
  CountingSource(std::unique_ptr<btree::RecordSource> source, uint64_t& read_count)
      : source_(std::move(source)), read_count_(read_count) {}

  Txid get_txid() const override { return source_->get_txid(); }
  std::optional<btree::RecordView> find_record(std::string_view key) override {
    ++read_count_;
    return source_->find_record(key);
  }
  void scan_records(std::string_view begin, std::string_view end, Visitor visitor) override {
    source_->scan_records(begin, end, visitor);
  }
  bool has_misses() const override { return source_->has_misses(); }
  Task<Status> load_misses() override { return source_->load_misses(); }

 private:
  const std::unique_ptr<btree::RecordSource> source_;
  uint64_t& read_count_;
};

// The parameter tells whether each directory is older than its parent.
class DeepTreeCheck : public testing::TestWithParam<bool>, public TestVolume {
 protected:
  DeepTreeCheck() : TestVolume(/*miss_probability=*/0) {}
};

TEST_P(DeepTreeCheck, ReadsEachAncestorOnlyAFewTimes) {
  constexpr int kDepth = 300;
  InodeId last = create_directory("0");
  for (int depth = 1; depth < kDepth; ++depth) {
    const std::string name = std::to_string(depth);
    const InodeId directory = create_directory(name);
    const std::string child_name = GetParam() ? std::to_string(depth - 1) : name;
    const InodeId parent = GetParam() ? directory : last;
    EXPECT_OUTCOME(success, run_mutation(operation::Rename{{.path = child_name}, {parent, "d"}}));
    last = directory;
  }
  uint64_t read_count = 0;
  InvariantReport report;
  const auto open_root = [&] {
    return std::make_unique<CountingSource>(tree.open_source(), read_count);
  };
  EXPECT_OUTCOME(success, simulation.run_task(check_invariants(machine, open_root, report)));
  EXPECT_TRUE(report.problems.empty());
  EXPECT_LT(read_count, 40 * kDepth);
}

INSTANTIATE_TEST_SUITE_P(Orders, DeepTreeCheck, testing::Bool());

TEST_F(InvariantCheckerTest, FindsAMissingChunk) {
  erase_record(chunk_key);
  expect_problem("extent without a chunk");
  expect_problem("segment counters differ");
}

TEST_F(InvariantCheckerTest, FindsAWrongReferenceCount) {
  ChunkRecord record = *decode<ChunkRecord>(std::string_view(get_value(chunk_key)));
  ++record.reference_count;
  get_value(chunk_key) = encode_to_string(record);
  expect_problem("reference counts differ");
}

TEST_F(InvariantCheckerTest, FindsALeakedOrphan) {
  const Txid txid = run_mutation(operation::Unlink{{inner, "file"}})->txid;
  erase_record(Key(KeySpace::orphan, txid, file));
  expect_problem("orphan queue differs");
}

TEST_F(InvariantCheckerTest, FindsAMalformedRecord) {
  get_value(make_key(file, InodePart::attributes)).pop_back();
  expect_problem("malformed record");
}

}  // namespace
}  // namespace quorumfs::fs
