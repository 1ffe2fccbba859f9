// Compares random operations with a filesystem that is only a map from paths to files.
#include "base/codec.h"
#include "support/seeds.h"
#include "test_volume.h"

namespace quorumfs::fs {
namespace {

// Each apply_operation returns whether the operation succeeds.
class Model {
 public:
  using File = std::shared_ptr<std::string>;  // The contents, or nullptr for a directory.
  using Files = std::map<std::string, File>;

  const Files& get_files() const { return files_; }

  bool apply_operation(const operation::Create& create, const std::string& data) {
    return add_file(create.location,
                    S_ISDIR(create.mode) ? nullptr : std::make_shared<std::string>(data));
  }

  bool apply_operation(const operation::Link& link, const std::string&) {
    return find_file(link.source) && add_file(link.destination, find_file(link.source));
  }

  bool apply_operation(const operation::Unlink& unlink, const std::string&) {
    return find_file(unlink.location) && files_.erase(unlink.location.path) == 1;
  }

  bool apply_operation(const operation::RemoveDirectory& removal, const std::string&) {
    const std::string& path = removal.location.path;
    return !path.empty() && is_directory(path) && !has_children(path) && files_.erase(path) == 1;
  }

  bool apply_operation(const operation::Rename& rename, const std::string&) {
    const std::string& source = rename.source.path;
    const std::string& destination = rename.destination.path;
    if (!may_rename(source, destination, rename.mode)) return false;
    // POSIX: a rename between two links of one file does nothing.
    if (files_[source] && files_[source] == find_file(rename.destination)) return true;
    const Files moved = take_subtree(source);
    const Files replaced = take_subtree(destination);
    for (const auto& [suffix, file] : moved) files_[destination + suffix] = file;
    if (rename.mode != operation::RenameMode::exchange) return true;
    for (const auto& [suffix, file] : replaced) files_[source + suffix] = file;
    return true;
  }

  bool apply_operation(const operation::SetAttributes& update, const std::string&) {
    const File file = find_file(update.location);
    if (file) file->resize(*update.size);
    return file != nullptr;
  }

  bool apply_operation(const operation::Write& write, const std::string& data) {
    const File file = find_file(write.location);
    if (!file || data.empty()) return file != nullptr;
    const size_t offset = write.appends ? file->size() : write.offset;
    file->resize(std::max(file->size(), offset + data.size()));
    file->replace(offset, data.size(), data);
    return true;
  }

  bool apply_operation(const operation::Allocate& punch, const std::string&) {
    const std::string zeros(read_range(punch.location, punch.offset, punch.size).size(), '\0');
    return apply_operation(operation::Write{punch.location, punch.offset}, zeros);
  }

  bool apply_operation(const operation::CloneRange& clone, const std::string&) {
    const std::string data = read_range(clone.source, clone.source_offset, clone.size);
    const auto [lower, upper] = std::minmax(clone.source_offset, clone.destination_offset);
    const File source = find_file(clone.source);
    if (!source || (source == find_file(clone.destination) && upper - lower < data.size())) {
      return false;
    }
    return apply_operation(operation::Write{clone.destination, clone.destination_offset}, data);
  }

  bool apply_operation(const operation::SetQuota& update, const std::string&) {
    return is_directory(update.location.path);
  }

  bool apply_operation(const operation::AcquireLease& acquire, const std::string&) {
    return files_.contains(acquire.location.path);
  }

  bool apply_operation(const auto&, const std::string&) { return false; }

 private:
  bool is_directory(const std::string& path) const {
    return files_.contains(path) && !files_.at(path);
  }
  bool has_parent(const std::string& path) const {
    return is_directory(path.substr(0, path.rfind('/')));
  }

  bool has_children(const std::string& path) const {
    const auto next = files_.lower_bound(path + "/");
    return next != files_.end() && next->first.starts_with(path + "/");
  }

  File find_file(const Location& location) const {
    return files_.contains(location.path) ? files_.at(location.path) : nullptr;
  }

  std::string read_range(const Location& location, size_t offset, size_t size) const {
    const File file = find_file(location);
    return file && offset < file->size() ? file->substr(offset, size) : "";
  }

  bool add_file(const Location& location, File file) {
    return has_parent(location.path) && files_.emplace(location.path, std::move(file)).second;
  }

  bool may_rename(const std::string& source, const std::string& destination,
                  operation::RenameMode mode) const {
    if (source.empty() || !files_.contains(source) || !has_parent(destination)) return false;
    if (destination.starts_with(source + "/") || source.starts_with(destination + "/")) {
      return false;
    }
    if (!files_.contains(destination)) return mode != operation::RenameMode::exchange;
    if (mode != operation::RenameMode::replace) return mode == operation::RenameMode::exchange;
    return source == destination ||
           (is_directory(source) == is_directory(destination) && !has_children(destination));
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
                                        static_cast<LeaseScope>(random.draw_index(4))}};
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
    for (const auto& [index, result] : apply_commands(commands)) {
      if (result.has_error(ErrorCode::retry)) continue;  // It has had no effect.
      auto& [operation, data] = requests[index];
      if (auto* clone = std::get_if<operation::CloneRange>(&operation);
          clone && result && result->size != 0) {
        clone->size = std::min(clone->size, result->size);
      }
      const bool succeeds = std::visit(
          [&](const auto& alternative) { return model.apply_operation(alternative, data); },
          operation);
      ASSERT_EQ(result.has_value(), succeeds)
          << operation.index() << " " << describe_outcome(result);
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
