#include "test_volume.h"

#include "base/codec.h"
#include "chunk/chunk_codec.h"
#include "fs/maintenance/invariant_checker.h"
#include "fs/operations/chunk_compaction.h"
#include "fs/operations/mutation_checks.h"
#include "fs/schema/chunk_table.h"

namespace quorumfs::fs {

ClientMutation TestClient::make_mutation(Operation operation, std::string_view data) {
  const uint64_t sequence = next_sequence++;
  return {.id = {session, sequence, sequence},
          .caller = caller,
          .operation = std::move(operation),
          .data = chunk::encode_chunk(data)};
}

TestVolume::TestVolume(double miss_probability, uint32_t semantics_version)
    : tree(miss_probability) {
  apply_commands({RaiseSemanticsVersion{semantics_version}}, consensus::Membership{.epoch = 1});
  root = open_client();
}

AppliedEntry TestVolume::apply_commands(std::vector<CommandBody> commands,
                                        std::optional<consensus::Membership> membership) {
  consensus::LogEntry entry{{1, tree.get_txid() + 1}, timestamp += 1ms, std::move(membership)};
  for (CommandBody& body : commands) {
    entry.commands.push_back(encode_to_buffer(Command{entry.commands.size(), std::move(body)}));
  }
  AppliedEntry applied = simulation.run_task(applier.apply_entry(entry)).value();
  tree.apply_changes(applied.changes.change_set);
  for (const auto& [chunk, encoded] : applied.embedded_chunks) {
    EXPECT_TRUE(chunks.emplace(chunk.id, encoded).second);
  }
  return applied;
}

Result<MutationResult> TestVolume::apply_command(CommandBody command) {
  return apply_commands({std::move(command)}).results.at(0).result;
}

TestClient TestVolume::open_client(Caller caller) {
  const ClientMutation open{.caller = caller, .operation = operation::OpenSession{"test"}};
  return {apply_command(open).value().session->session, std::move(caller)};
}

Result<MutationResult> TestVolume::run_mutation(TestClient& client, Operation operation,
                                                std::string_view data) {
  QFS_TRY(validate_mutation(client.caller, operation, !data.empty()));
  return apply_command(client.make_mutation(std::move(operation), data));
}

Result<MutationResult> TestVolume::run_mutation(Operation operation, std::string_view data) {
  return run_mutation(root, std::move(operation), data);
}

InodeId TestVolume::create_directory(const std::string& path, uint32_t permissions) {
  const operation::Create create{locate_path(path), S_IFDIR | permissions};
  return run_mutation(create).value().attributes->inode;
}

InodeId TestVolume::create_file(const std::string& path, std::string_view data,
                                uint32_t permissions) {
  const operation::Create create{locate_path(path), S_IFREG | permissions};
  return run_mutation(create, data).value().attributes->inode;
}

void TestVolume::write_file(const std::string& path, uint64_t offset, std::string_view data) {
  EXPECT_OUTCOME(success, run_mutation(operation::Write{locate_path(path), offset}, data));
}

Attributes TestVolume::get_attributes(const std::string& path) {
  return answer_query(query::GetAttributes{locate_path(path)}).value();
}

std::string TestVolume::read_file(const Location& location, Txid snapshot) {
  std::string bytes;
  while (true) {
    const FileContents contents =
        answer_query(query::ReadFile{location, bytes.size(), UINT64_MAX}, {}, snapshot).value();
    for (const auto& [file_offset, inline_data, range, slice] : contents.extents) {
      bytes.resize(file_offset);
      bytes += inline_data.view();
      if (!inline_data.empty()) continue;
      EXPECT_TRUE(
          read_records([&](auto& source) { return find_chunk(source, range.chunk.id); }).value());
      bytes +=
          chunk::decode_chunk(chunks.at(range.chunk.id))->view().substr(range.offset, range.size);
    }
    bytes.resize(contents.end_offset);
    if (bytes.size() == contents.attributes.size) return bytes;
  }
}

size_t TestVolume::count_records(KeySpace space) {
  const btree::KeyRange range = make_key_range(space, space);
  return std::distance(tree.get_records().lower_bound(range.begin),
                       tree.get_records().lower_bound(range.end));
}

void TestVolume::finish_follow_ups() {
  for (int count = 0; count_records(KeySpace::job) + count_records(KeySpace::orphan) > 0; ++count) {
    ASSERT_LT(count, 1000);
    EXPECT_OUTCOME(success, apply_command(RunFollowUp{tree.get_txid()}));
  }
}

std::vector<CommandBody> TestVolume::prepare_compactions() {
  const auto page = read_records([&](btree::RecordSource& source) {
    return plan_compactions(source, {}, tree.get_txid(), SIZE_MAX);
  });
  std::vector<CommandBody> commands;
  for (const auto& [source, intervals] : page.value().plans) {
    const Buffer source_bytes = chunk::decode_chunk(chunks.at(source.id)).value();
    std::string bytes;
    for (const auto [begin, end] : intervals) {
      bytes += source_bytes.view().substr(begin, end - begin);
    }
    const Buffer encoded = chunk::encode_chunk(bytes);
    ChunkReference copy = chunk::describe_chunk(encoded.view()).value();
    copy.id = {SegmentId{UINT64_MAX}, chunks.size() * kMaxChunkSize};
    chunks[copy.id] = encoded;
    commands.emplace_back(CompactChunk{source, intervals, {copy, /*membership_epoch=*/1}});
  }
  return commands;
}

std::vector<std::string> TestVolume::find_problems() {
  InvariantReport report;
  const auto open_root = [this] { return tree.open_source(); };
  EXPECT_OUTCOME(success, simulation.run_task(check_invariants(machine, open_root, report)));
  EXPECT_EQ(report.record_count, tree.get_records().size());
  return report.problems;
}

}  // namespace quorumfs::fs
