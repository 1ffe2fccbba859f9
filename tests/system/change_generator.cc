// Creates and changes a numbered tree of tiny files, for harness/resync.py.
//
// It runs the steps in [BEGIN, END). Step n applies to the file with the index n * STRIDE, and is
// exactly one successful mutation whatever earlier runs did to that file.
#include <absl/strings/numbers.h>
#include <sys/stat.h>

#include "base/task_scope.h"
#include "client/client.h"
#include "client/client_config.h"
#include "client/client_thread.h"

namespace quorumfs {
namespace {

constexpr uint64_t kFilesPerDirectory = 100;
constexpr uint64_t kDirectoriesPerGroup = 100;
constexpr uint64_t kStepsPerDirectoryMove = 199;
constexpr size_t kFileSize = 32;
constexpr size_t kTaskCount = 128;

struct Options {
  std::string config_path;
  std::string node_name;
  bool only_creates = false;
  uint64_t begin = 0;
  uint64_t end = 0;
  double stride = 1;
};

class ChangeGenerator {
 public:
  ChangeGenerator(client::Client& client, const Options& options)
      : client_(client), options_(options), next_step_(options.begin) {}

  // Takes the steps of one directory at a time, until none are left.
  Task<Status> run_steps() {
    while (next_step_ < options_.end) {
      uint64_t step = next_step_;
      const uint64_t directory_index = get_directory_index(step);
      while (next_step_ < options_.end && get_directory_index(next_step_) == directory_index) {
        ++next_step_;
      }
      const uint64_t end = next_step_;
      const InodeId directory = QFS_CO_TRY(co_await open_directory(directory_index));
      for (; step < end; ++step) QFS_CO_TRY(co_await run_step(step, directory));
    }
    co_return {};
  }

 private:
  uint64_t get_file_index(uint64_t step) const {
    return static_cast<uint64_t>(static_cast<double>(step) * options_.stride);
  }

  uint64_t get_directory_index(uint64_t step) const {
    return get_file_index(step) / kFilesPerDirectory;
  }

  static Location locate_directory(uint64_t index, bool is_moved) {
    const uint64_t group = index / kDirectoriesPerGroup;
    return {.path = is_moved ? fmt::format("group-{}/moved-{}", group / 2, index)
                             : fmt::format("group-{}/directory-{}", group, index)};
  }

  Task<Status> ensure_directory(std::string path) {
    const auto result =
        co_await client_.mutate({}, operation::Create{{.path = std::move(path)}, S_IFDIR | 0755});
    if (!result.has_error(ErrorCode::already_exists)) QFS_CO_TRY(result);
    co_return {};
  }

  Task<Result<InodeId>> open_directory(uint64_t index) {
    if (options_.only_creates) {
      const std::string path = locate_directory(index, false).path;
      QFS_CO_TRY(co_await ensure_directory(path.substr(0, path.find('/'))));
      QFS_CO_TRY(co_await ensure_directory(path));
    }
    // The process with the adjacent steps may move the directory between two attempts.
    for (const bool is_moved : {false, true, false}) {
      const auto result =
          co_await client_.query({}, query::GetAttributes{locate_directory(index, is_moved)});
      if (!result.has_error(ErrorCode::not_found)) co_return QFS_CO_TRY(result).inode;
    }
    co_return make_error(ErrorCode::not_found, "the tree lacks a directory: index={}", index);
  }

  Task<Result<MutationResult>> move_directory(uint64_t index) {
    operation::Rename rename{locate_directory(index, false), locate_directory(index, true)};
    const auto result = co_await client_.mutate({}, rename);
    if (!result.has_error(ErrorCode::not_found)) co_return result;
    std::swap(rename.source, rename.destination);
    co_return co_await client_.mutate({}, rename);
  }

  Task<Result<MutationResult>> write_file(Location file) {
    Buffer data = Buffer::allocate(kFileSize);
    std::generate_n(data.mutable_data(), data.size(), std::ref(client_.get_runtime().get_random()));
    return client_.mutate({},
                          operation::Create{.location = std::move(file),
                                            .mode = S_IFREG | 0644,
                                            .is_exclusive = false,
                                            .truncates = true},
                          std::move(data));
  }

  // 20% deletions, 20% creates, 10% renames, 10% mode changes and 40% overwrites.
  Task<Result<MutationResult>> change_file(uint64_t step, const Location& file) {
    const uint64_t choice = step % 10;
    if (choice < 2) return client_.mutate({}, operation::Unlink{file});
    if (choice < 4) return write_file({file.base, file.path + ".new"});
    if (choice < 5) {
      return client_.mutate({}, operation::Rename{file, {file.base, file.path + ".old"}});
    }
    if (choice < 6) return client_.mutate({}, operation::SetAttributes{file, 0600});
    return write_file(file);
  }

  Task<Result<MutationResult>> run_step(uint64_t step, InodeId directory) {
    const Location file{directory, fmt::format("file-{}", get_file_index(step))};
    if (!options_.only_creates) {
      if (step % kStepsPerDirectoryMove == 0) {
        co_return co_await move_directory(get_directory_index(step));
      }
      const auto result = co_await change_file(step, file);
      if (!result.has_error(ErrorCode::not_found)) co_return result;
    }
    co_return co_await write_file(file);
  }

  client::Client& client_;
  const Options& options_;
  uint64_t next_step_;
};

Task<Status> run_session(client::ClientThread& thread, client::ClientOptions client_options,
                         const Options& options) {
  client_options.preferred_node = options.node_name;
  client_options.uses_leases = false;
  const auto client = QFS_CO_TRY(
      client::Client::create(thread.get_runtime(), thread.get_network(), client_options));
  ChangeGenerator generator(*client, options);
  std::vector<Task<Status>> tasks;
  std::generate_n(std::back_inserter(tasks), kTaskCount, [&] { return generator.run_steps(); });
  const Status status = co_await run_concurrently(std::move(tasks));
  co_await client->close_session();
  co_return status;
}

Status generate_changes(const Options& options) {
  const client::ClientConfig config = QFS_TRY(client::load_client_config(options.config_path));
  const auto thread = QFS_TRY(client::ClientThread::start(config.credential_directory));
  return thread->submit_task(run_session(*thread, config.options, options)).get();
}

}  // namespace
}  // namespace quorumfs

int main(int argc, char** argv) {
  quorumfs::Options options;
  if (argc != 7 || !absl::SimpleAtob(argv[3], &options.only_creates) ||
      !absl::SimpleAtoi(argv[4], &options.begin) || !absl::SimpleAtoi(argv[5], &options.end) ||
      !absl::SimpleAtod(argv[6], &options.stride)) {
    fmt::print(stderr, "usage: change_generator CONFIG NODE ONLY_CREATES BEGIN END STRIDE\n");
    return 2;
  }
  options.config_path = argv[1];
  options.node_name = argv[2];
  const quorumfs::Status status = quorumfs::generate_changes(options);
  if (!status) fmt::print(stderr, "change_generator: {}\n", status.error());
  return status ? 0 : 1;
}
