// Compares random operations with a filesystem that is only a map from paths to files.
#include "base/codec.h"
#include "support/seeds.h"
#include "test_volume.h"

namespace quorumfs::fs {
namespace {

// Each apply_operation returns the outcome that Linux specifies.
class Model {
 public:
  using File = std::shared_ptr<std::string>;  // The contents, or nullptr for a directory.
  using Files = std::map<std::string, File>;

  const Files& get_files() const { return files_; }

  Status apply_operation(const operation::Create& create, const std::string& data) {
    QFS_TRY(check_absent(create.location.path));
    files_[create.location.path] =
        S_ISDIR(create.mode) ? nullptr : std::make_shared<std::string>(data);
    return {};
  }

  Status apply_operation(const operation::Link& link, const std::string&) {
    const File file = QFS_TRY(resolve_path(link.source.path));
    QFS_TRY(check_absent(link.destination.path));
    if (!file) return ErrorCode::not_permitted;
    files_[link.destination.path] = file;
    return {};
  }

  Status apply_operation(const operation::Unlink& unlink, const std::string&) {
    QFS_TRY(resolve_file(unlink.location));
    files_.erase(unlink.location.path);
    return {};
  }

  Status apply_operation(const operation::RemoveDirectory& removal, const std::string&) {
    const std::string& path = removal.location.path;
    if (path.empty()) return ErrorCode::busy;
    QFS_TRY(check_directory(path));
    if (has_children(path)) return ErrorCode::not_empty;
    files_.erase(path);
    return {};
  }

  Status apply_operation(const operation::Rename& rename, const std::string&) {
    const std::string& source = rename.source.path;
    const std::string& destination = rename.destination.path;
    QFS_TRY(check_rename(source, destination, rename.mode));
    // POSIX: a rename between two links of one file does nothing.
    if (files_[source] && files_[source] == resolve_path(destination).value_or(nullptr)) return {};
    const Files moved = take_subtree(source);
    const Files replaced = take_subtree(destination);
    for (const auto& [suffix, file] : moved) files_[destination + suffix] = file;
    if (rename.mode != operation::RenameMode::exchange) return {};
    for (const auto& [suffix, file] : replaced) files_[source + suffix] = file;
    return {};
  }

  Status apply_operation(const operation::SetAttributes& update, const std::string&) {
    QFS_TRY(resolve_file(update.location))->resize(*update.size);
    return {};
  }

  Status apply_operation(const operation::Write& write, const std::string& data) {
    const File file = QFS_TRY(resolve_file(write.location));
    if (data.empty()) return {};
    const size_t offset = write.appends ? file->size() : write.offset;
    file->resize(std::max(file->size(), offset + data.size()));
    file->replace(offset, data.size(), data);
    return {};
  }

  Status apply_operation(const operation::Allocate& punch, const std::string&) {
    const File file = QFS_TRY(resolve_file(punch.location));
    const std::string zeros(read_range(*file, punch.offset, punch.size).size(), '\0');
    return apply_operation(operation::Write{punch.location, punch.offset}, zeros);
  }

  Status apply_operation(const operation::CloneRange& clone, const std::string&) {
    const File source = QFS_TRY(resolve_file(clone.source));
    const File destination = QFS_TRY(resolve_file(clone.destination));
    const std::string data = read_range(*source, clone.source_offset, clone.size);
    const auto [lower, upper] = std::minmax(clone.source_offset, clone.destination_offset);
    if (source == destination && upper - lower < data.size()) return ErrorCode::invalid_argument;
    return apply_operation(operation::Write{clone.destination, clone.destination_offset}, data);
  }

  Status apply_operation(const operation::SetQuota& update, const std::string&) {
    return check_directory(update.location.path);
  }

  Status apply_operation(const operation::AcquireLease& acquire, const std::string&) {
    QFS_TRY(resolve_path(acquire.location.path));
    return {};
  }

  Status apply_operation(const auto&, const std::string&) { return ErrorCode::not_supported; }

 private:
  Result<File> resolve_path(const std::string& path) const {
    if (files_.contains(path)) return files_.at(path);
    QFS_TRY(check_parent(path));
    return ErrorCode::not_found;
  }

  Result<File> resolve_file(const Location& location) const {
    File file = QFS_TRY(resolve_path(location.path));
    if (!file) return ErrorCode::is_directory;
    return file;
  }

  Status check_directory(const std::string& path) const {
    if (QFS_TRY(resolve_path(path))) return ErrorCode::not_directory;
    return {};
  }

  Status check_parent(const std::string& path) const {
    return check_directory(path.substr(0, path.rfind('/')));
  }

  Status check_absent(const std::string& path) const {
    return files_.contains(path) ? ErrorCode::already_exists : check_parent(path);
  }

  bool has_children(const std::string& path) const {
    const auto next = files_.lower_bound(path + "/");
    return next != files_.end() && next->first.starts_with(path + "/");
  }

  static std::string read_range(const std::string& contents, size_t offset, size_t size) {
    return offset < contents.size() ? contents.substr(offset, size) : "";
  }

  // In the order of the checks of renameat2.
  Status check_rename(const std::string& source, const std::string& destination,
                      operation::RenameMode mode) const {
    using enum operation::RenameMode;
    QFS_TRY(check_parent(source));
    QFS_TRY(check_parent(destination));
    if (source.empty() || (destination.empty() && mode != no_replace)) return ErrorCode::busy;
    const File moved = QFS_TRY(resolve_path(source));
    const bool has_target = files_.contains(destination);
    if (mode == no_replace && has_target) return ErrorCode::already_exists;
    if (mode == exchange && !has_target) return ErrorCode::not_found;
    if (destination.starts_with(source + "/")) return ErrorCode::invalid_argument;
    if (source.starts_with(destination + "/")) {
      return mode == exchange ? ErrorCode::invalid_argument : ErrorCode::not_empty;
    }
    if (mode == exchange || !has_target || source == destination) return {};
    if (moved && !files_.at(destination)) return ErrorCode::is_directory;
    if (!moved && files_.at(destination)) return ErrorCode::not_directory;
    return has_children(destination) ? ErrorCode::not_empty : Status();
  }

  // The keys of the result are relative to `root`.
  Files take_subtree(const std::string& root) {
    Files subtree;
    std::erase_if(files_, [&](const auto& pair) {
      return (pair.first + "/").starts_with(root + "/") &&
             subtree.emplace(pair.first.substr(root.size()), pair.second).second;
    });
    return subtree;
  }

  Files files_ = {{"", nullptr}};
};

struct Request {
  Operation operation;
  std::string data;
};

// Maps each path to the checksum of its contents, or to zero for a directory.
using Listing = std::map<std::string, Checksum>;

class ModelTest : public testing::TestWithParam<uint64_t> {
 protected:
  Location draw_existing_path() {
    return locate_path(
        std::next(model.get_files().begin(), random.draw_index(model.get_files().size()))->first);
  }

  Location draw_any_path() {
    Location location = draw_existing_path();
    if (random.draw_bool(0.7)) location.path += fmt::format("/{}", "aAbc"[random.draw_index(4)]);
    return location;
  }

  // Favors multiples of powers of two, so that ranges often share their bounds.
  uint64_t draw_offset() {
    return align_down(random.draw_index(140'000), 1 << random.draw_index(14));
  }
  std::string draw_data() {
    return make_random_bytes(
        1 + random.draw_index(1 << random.draw_index(random.draw_bool(0.1) ? 18 : 13)), random());
  }

  Request draw_namespace_request() {
    switch (random.draw_index(10)) {
      case 0:
      case 1:
        return {operation::Create{draw_any_path(), S_IFDIR}};
      case 2:
        return {operation::Create{draw_any_path(), S_IFREG}, draw_data()};
      case 3:
        return {operation::Link{draw_existing_path(), draw_any_path()}};
      case 4:
        return {operation::Unlink{draw_any_path()}};
      case 5:
        return {operation::RemoveDirectory{draw_existing_path()}};
      case 6:
        return {operation::SetQuota{draw_existing_path(), random.draw_index(2) * kGiB}};
      case 7:
        return {operation::AcquireLease{draw_existing_path(),
                                        static_cast<LeaseScope>(random.draw_index(7))}};
      default:
        return {operation::Rename{draw_existing_path(), draw_any_path(),
                                  static_cast<operation::RenameMode>(random.draw_index(3))}};
    }
  }

  // Mostly writes, so that a file gathers enough extents for deferred punches.
  Request draw_data_request(const Location& file) {
    switch (random.draw_index(100)) {
      case 0:
        return {operation::SetAttributes{.location = file, .size = draw_offset()}};
      case 1:
        return {operation::Allocate{file, draw_offset(), 1 + draw_offset(), true, true}};
      case 2:
        return {operation::CloneRange{file, 0, draw_offset(), draw_existing_path(), draw_offset(),
                                      draw_offset()}};
      case 3:
        return {
            operation::CloneRange{file, 0, draw_offset(), file, draw_offset(), draw_offset() / 4}};
      default:
        return {operation::Write{file, draw_offset(), random.draw_bool(0.1)}, draw_data()};
    }
  }

  std::vector<Request> draw_batch() {
    const bool changes_data = random.draw_bool(0.3);
    const Location file = draw_existing_path();
    std::vector<Request> requests(1 + random.draw_index(changes_data ? 600 : 20));
    for (Request& request : requests) {
      request = changes_data ? draw_data_request(file) : draw_namespace_request();
    }
    return requests;
  }

  // The replica has misses and often loses its caches, yet must compute the same bytes.
  std::vector<CommandResult> apply_commands(const std::vector<CommandBody>& commands) {
    if (random.draw_bool(0.3)) {
      const auto state = replica.simulation.run_task(replica.applier.load_applied_state());
      EXPECT_EQ(state->position.txid, replica.tree.get_txid());
      EXPECT_EQ(state->membership.epoch, 1U);
    }
    const AppliedEntry expected = volume.apply_commands(commands);
    const AppliedEntry actual = replica.apply_commands(commands);
    EXPECT_TRUE(encode_to_string(actual.changes.change_set) ==
                encode_to_string(expected.changes.change_set));
    EXPECT_TRUE(encode_to_string(actual.results) == encode_to_string(expected.results));
    EXPECT_TRUE(encode_to_string(actual.embedded_chunks) ==
                encode_to_string(expected.embedded_chunks));
    return expected.results;
  }

  void run_batch() {
    std::vector<Request> requests = draw_batch();
    std::vector<CommandBody> commands;
    commands.reserve(requests.size());
    for (const auto& [operation, data] : requests) {
      commands.emplace_back(volume.root.make_mutation(operation, data));
    }
    for (const auto& [index, result, claim_txid] : apply_commands(commands)) {
      if (result.has_error(ErrorCode::retry)) continue;  // It has had no effect.
      auto& [operation, data] = requests[index];
      if (auto* clone = std::get_if<operation::CloneRange>(&operation);
          clone && result && result->size != 0) {
        clone->size = std::min(clone->size, result->size);
      }
      const Status expected = std::visit(
          [&](const auto& alternative) { return model.apply_operation(alternative, data); },
          operation);
      ASSERT_EQ(describe_outcome(result), describe_outcome(expected))
          << "operation_index=" << operation.index();
    }
  }

  void toggle_snapshot(const std::string& name) {
    if (const auto snapshot = snapshots.extract(name)) {
      EXPECT_EQ(list_volume("", snapshot.mapped().first), snapshot.mapped().second);
      apply_commands({volume.root.make_mutation(operation::DeleteSnapshot{name})});
    } else {
      apply_commands({volume.root.make_mutation(operation::CreateSnapshot{name})});
      snapshots[name] = {volume.tree.get_txid(), list_model()};
    }
  }

  Listing list_model() const {
    Listing listing;
    for (const auto& [path, file] : model.get_files()) {
      listing[path] = file ? compute_checksum(*file) : 0;
    }
    return listing;
  }

  Listing list_volume(const std::string& directory, Txid snapshot) {
    Listing listing = {{directory, 0}};
    const auto page =
        volume.answer_query(query::ListDirectory{locate_path(directory)}, {}, snapshot);
    for (const DirectoryEntry& entry : page.value().entries) {
      const std::string path = directory + "/" + entry.name;
      if (entry.file_type == S_IFDIR) {
        listing.merge(list_volume(path, snapshot));
      } else {
        listing[path] = compute_checksum(volume.read_file(locate_path(path), snapshot));
      }
    }
    return listing;
  }

  Random random{GetParam()};
  Model model;
  TestVolume volume{0};
  TestVolume replica{0.1};
  std::map<std::string, std::pair<Txid, Listing>> snapshots;
};

TEST_P(ModelTest, AgreesWithTheModelAndWithAReplica) {
  for (int round = 1; round <= 200 && !HasFailure(); ++round) {
    const std::vector<CommandBody> compactions = volume.prepare_compactions();
    run_batch();
    if (random.draw_bool(0.1)) toggle_snapshot(std::to_string(random.draw_index(4)));
    if (random.draw_bool(0.2)) apply_commands({RunFollowUp{volume.tree.get_txid()}});
    apply_commands(compactions);
    if (round % 20 != 0) continue;
    EXPECT_EQ(list_volume("", kNewestRoot), list_model());
    EXPECT_THAT(volume.find_problems(), testing::IsEmpty());
  }
  while (!snapshots.empty()) toggle_snapshot(std::string(snapshots.begin()->first));
  volume.finish_follow_ups();
  EXPECT_EQ(volume.get_usage().snapshot_bytes, 0U);
  EXPECT_EQ(list_volume("", kNewestRoot), list_model());
  EXPECT_THAT(volume.find_problems(), testing::IsEmpty());
}

INSTANTIATE_TEST_SUITE_P(Seeds, ModelTest, testing::ValuesIn(list_seeds(1, 12)));

TEST(ApplierTest, LoadsTheMissesOfManyCommandsTogether) {
  TestVolume volume(/*miss_probability=*/1);
  std::vector<CommandBody> commands;
  for (int index = 0; index < 100; ++index) {
    const InodeId file = volume.create_file(std::to_string(index));
    commands.emplace_back(ClientMutation{.operation = operation::SetAttributes{{file}, 0600}});
  }
  for (CommandBody& command : commands) {
    command = volume.root.make_mutation(std::get<ClientMutation>(command).operation);
  }
  const size_t initial_load_count = volume.tree.get_load_count();
  EXPECT_OUTCOME(success, volume.apply_commands(commands).results.back().result);
  EXPECT_LE(volume.tree.get_load_count() - initial_load_count, 3U);
}

}  // namespace
}  // namespace quorumfs::fs
