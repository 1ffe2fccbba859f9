#include <sys/stat.h>
#include <unistd.h>

#include <filesystem>

#include "cli/bench/driver.h"
#include "client/client.h"
#include "client/client_config.h"
#include "client/client_thread.h"
#include "client/path_access.h"

namespace quorumfs::cli::bench {
namespace {

// The sessions share this much memory for file data, as far as their minimum allows.
constexpr uint64_t kTotalMemoryLimit = 8 * kGiB;
constexpr uint64_t kMinMemoryLimit = 4 * kMiB;
constexpr size_t kConnectBatchSize = 64;

class LibraryFile final : public OpenFile {
 public:
  LibraryFile(client::Client& client, std::unique_ptr<client::FileHandle> handle)
      : client_(client), handle_(std::move(handle)) {}

  Task<Result<BufferChain>> read_at(uint64_t offset, uint64_t size) override {
    return client_.read_file(*handle_, offset, size);
  }
  Task<Status> write_at(uint64_t offset, Buffer data) override {
    return client_.write_file(*handle_, offset, std::move(data));
  }

 private:
  client::Client& client_;
  std::unique_ptr<client::FileHandle> handle_;
};

class LibraryAccess final : public FileAccess {
 public:
  LibraryAccess(client::ClientThread& thread, bool caches_names)
      : thread_(thread), caches_names_(caches_names) {}

  Task<Status> open_client(client::ClientOptions options) {
    client_ = QFS_CO_TRY(
        client::Client::create(thread_.get_runtime(), thread_.get_network(), std::move(options)));
    QFS_CO_TRY(co_await client_->connect());
    // A lagging client opens its session with its first mutation, which belongs to the setup.
    if (client_->is_lagging() && client_->is_writable()) {
      std::ignore = co_await client_->mutate({}, operation::SetAttributes{});
    }
    co_return {};
  }

  Task<Status> close_client() {
    if (client_) co_await client_->close_session();
    client_.reset();
    co_return {};
  }

  Task<> sleep_for(Duration duration) override {
    co_await thread_.get_runtime().sleep_for(duration);
  }

  Task<Result<Attributes>> get_attributes(const Location& file) override {
    if (caches_names_) return look_up_each_name(file);
    return client_->query(caller_, query::GetAttributes{file});
  }

  Task<Result<std::vector<DirectoryEntry>>> list_directory(const Location& directory) override {
    return client_->list_directory(caller_, directory);
  }

  Task<Result<Location>> create_directory(const Location& directory) override {
    const auto result = co_await client_->mutate(
        caller_, operation::Create{directory, S_IFDIR | kDirectoryPermissions});
    co_return Location{.base = QFS_CO_TRY(client::get_result_attributes(result)).inode};
  }

  Task<Status> remove_directory(const Location& directory) override {
    return run_mutation(operation::RemoveDirectory{directory});
  }

  Task<Status> unlink_file(const Location& file) override {
    return run_mutation(operation::Unlink{file});
  }

  Task<Status> rename_file(const Location& source, const Location& destination) override {
    return run_mutation(operation::Rename{source, destination});
  }

  Task<Status> set_permissions(const Location& file, uint32_t permissions) override {
    return run_mutation(operation::SetAttributes{.location = file, .mode = permissions});
  }

  Task<Result<std::unique_ptr<OpenFile>>> open_file(const Location& file, OpenMode mode) override {
    const bool exists = mode == OpenMode::read || mode == OpenMode::write;
    auto handle = QFS_CO_TRY(
        co_await (exists ? client_->open_file(caller_, file, mode == OpenMode::read ? R_OK : W_OK)
                         : client_->create_file(caller_, make_create(file, mode))));
    co_return std::make_unique<LibraryFile>(*client_, std::move(handle));
  }

  // A file of one chunk takes one request, here and in verify_file.
  Task<Status> write_file(const Location& file, OpenMode mode, FileContent content) override {
    if (content.size > kMaxChunkSize) return FileAccess::write_file(file, mode, content);
    Buffer data = generate_bytes(content, 0, content.size);
    if (mode == OpenMode::write) return run_mutation(operation::Write{file}, std::move(data));
    operation::Create create = make_create(file, mode);
    create.truncates = !create.is_exclusive;  // Atomic with the write.
    return run_mutation(std::move(create), std::move(data));
  }

  Task<Status> verify_file(const Location& file, FileContent content) override {
    if (content.size > kMaxChunkSize) co_return co_await FileAccess::verify_file(file, content);
    const BufferChain bytes =
        QFS_CO_TRY(co_await client_->read_file(caller_, file, 0, content.size + 1));
    co_return verify_bytes(bytes, content, 0, content.size + 1);
  }

 private:
  Task<Result<Attributes>> look_up_each_name(Location location) {
    Attributes file{.inode = location.base};
    for (const std::filesystem::path& name : std::filesystem::path(location.path)) {
      file = QFS_CO_TRY(co_await client_->lookup(caller_, file.inode, name.string()));
    }
    co_return file;
  }

  static operation::Create make_create(const Location& file, OpenMode mode) {
    return {.location = file,
            .mode = S_IFREG | kFilePermissions,
            .is_exclusive = mode == OpenMode::create,
            .access_mask = W_OK};
  }

  Task<Status> run_mutation(Operation operation, Buffer data = {}) {
    return client::discard_result(client_->mutate(caller_, std::move(operation), std::move(data)));
  }

  client::ClientThread& thread_;
  const bool caches_names_;
  const Caller caller_ = client::get_process_caller();
  std::unique_ptr<client::Client> client_;
};

std::vector<std::string> select_nodes(const BenchOptions& options,
                                      const client::ClientOptions& defaults) {
  if (!options.node_names.empty()) return options.node_names;
  if (!defaults.preferred_node.empty()) return {defaults.preferred_node};
  std::vector<std::string> names;
  for (const NodeDescriptor& node : defaults.nodes) {
    if (node.role == NodeRole::master) names.push_back(node.name);
  }
  // Processes with few sessions must not all start with the same master.
  std::ranges::shuffle(names, Random(options.seed));
  return names;
}

class LibraryDriver final : public Driver {
 public:
  ~LibraryDriver() override {
    std::vector<std::future<Status>> tasks;
    tasks.reserve(clients_.size());
    for (size_t index = 0; index < clients_.size(); ++index) {
      tasks.push_back(start_task(get_group(index), clients_[index]->close_client()));
    }
    for (const std::future<Status>& task : tasks) task.wait();
  }

  Status open_clients(const BenchOptions& options) {
    const client::ClientConfig config = QFS_TRY(client::load_client_config(options.config_path));
    while (threads_.size() < std::min(options.thread_count, options.client_count)) {
      threads_.push_back(QFS_TRY(client::ClientThread::start(config.credential_directory)));
    }
    const std::vector<std::string> node_names = select_nodes(options, config.options);
    client::ClientOptions client_options = config.options;
    client_options.is_writable = true;
    client_options.uses_leases = options.caches_names;
    client_options.memory_limit =
        std::min(config.options.memory_limit,
                 std::max(kTotalMemoryLimit / options.client_count, kMinMemoryLimit));

    while (clients_.size() < options.client_count) {
      std::vector<std::future<Status>> batch;
      while (batch.size() < kConnectBatchSize && clients_.size() < options.client_count) {
        const size_t index = clients_.size();
        client_options.client_name = fmt::format("{}/bench-{}", config.options.client_name, index);
        if (!node_names.empty()) {
          client_options.preferred_node = node_names[index % node_names.size()];
        }
        clients_.push_back(
            std::make_unique<LibraryAccess>(*threads_[get_group(index)], options.caches_names));
        batch.push_back(start_task(get_group(index), clients_.back()->open_client(client_options)));
      }
      QFS_TRY(wait_for_tasks(std::move(batch), [] { return "Connecting"; }));
    }
    return {};
  }

  size_t get_client_count() const override { return clients_.size(); }
  FileAccess& get_client(size_t client_index) override { return *clients_[client_index]; }
  size_t get_group_count() const override { return threads_.size(); }
  bool has_event_loops() const override { return true; }

  std::future<Status> start_task(size_t group, Task<Status> task) override {
    return threads_[group]->submit_task(std::move(task));
  }

 private:
  std::vector<std::unique_ptr<client::ClientThread>> threads_;
  std::vector<std::unique_ptr<LibraryAccess>> clients_;
};

}  // namespace

Result<std::unique_ptr<Driver>> start_library_driver(const BenchOptions& options) {
  auto driver = std::make_unique<LibraryDriver>();
  QFS_TRY(driver->open_clients(options));
  return driver;
}

}  // namespace quorumfs::cli::bench
