// A writer appends a byte to a log, creates a name after the log's new size, and stores that size
// in a pointer file, in this order. So in each transaction, the pointer's name exists and the log
// is at least as long as any name says. A lagging client reads them from its caches, from its
// ExternalCache and from nodes. What it has seen once is a lower bound for all that it sees later.
#include <sys/stat.h>

#include <cstring>
#include <map>

#include "simulation/recording_cache.h"
#include "simulation/workload.h"

namespace quorumfs {
namespace {

constexpr size_t kReadsPerStep = 8;

// What one lagging client has open, and has seen.
struct Reader {
  explicit Reader(Actor& reading_actor) : actor(reading_actor), cache(actor.client) {}

  Actor& actor;
  RecordingCache cache;
  std::unique_ptr<client::FileHandle> log;  // Each is null while the file is closed.
  std::unique_ptr<client::FileHandle> pointer;
  uint64_t log_size = 0;
  uint64_t name = 0;  // The highest that must exist, or zero.
};

class ViewWorkload : public Workload {
 public:
  void prepare_client(Actor& actor) override {
    if (!actor.is_mount) readers_.try_emplace(actor.index, actor);
  }

  Task<Status> create_files(Actor& actor) override {
    directory_ = QFS_CO_TRY(co_await create_directory(actor, {.path = "view"}));
    log_ = QFS_CO_TRY(co_await create_file(actor, "log"));
    pointer_ = QFS_CO_TRY(co_await create_file(actor, "pointer"));
    co_return {};
  }

  Task<Status> run_step(Actor& actor) override {
    const auto reader = readers_.find(actor.index);
    if (reader == readers_.end() && !actor.client.is_writable()) co_return {};
    if (reader == readers_.end()) co_return discard_value(co_await publish_size(actor));
    Random& random = actor.runtime.get_random();
    reader->second.cache.delay = random.draw_bool(0.5) ? 0ms : random.draw_duration(0ms, 30ms);
    if (actor.client.is_writable() && random.draw_bool(0.3)) {
      const uint64_t size = QFS_CO_TRY(co_await publish_size(actor));
      QFS_CO_TRY(co_await actor.client.wait_for_view());
      record_name(reader->second, size);
    }
    for (size_t count = 0; count < kReadsPerStep; ++count) {
      QFS_CO_TRY(co_await read_anything(reader->second));
      if (random.draw_bool(0.3)) co_await actor.runtime.sleep_for(random.draw_duration(0ms, 10ms));
    }
    co_return {};
  }

  // By now each view has had time to reach the end, without any call.
  Task<Status> verify_final_state(Actor& actor) override {
    if (actor.client.is_lagging()) co_return {};
    co_await actor.runtime.sleep_for(3s);
    const uint64_t size = QFS_CO_TRY(co_await actor.client.get_attributes({}, log_)).size;
    for (auto& [index, reader] : readers_) {
      if (reader.actor.runtime.is_paused()) continue;  // It has crashed.
      reader.log_size = size;
      if (reader.log) check_external_size(reader);
      if (const auto log = reader.actor.client.find_cached_attributes({}, {log_}, F_OK, 0)) {
        check_log_size(reader, size, log->size, "the cache at the end");
      }
    }
    co_return {};
  }

 private:
  static Status discard_value(const Result<uint64_t>& result) {
    return result ? Status() : result.error();
  }

  Task<Result<InodeId>> create_file(Actor& actor, std::string name) {
    const operation::Create create{{directory_, std::move(name)}, S_IFREG | 0644};
    co_return QFS_CO_TRY(co_await actor.client.mutate({}, create)).attributes->inode;
  }

  Task<Result<uint64_t>> publish_size(Actor& actor) {
    const operation::Write append{.location = {log_}, .appends = true};
    const uint64_t size =
        QFS_CO_TRY(co_await actor.client.mutate({}, append, Buffer::copy_from("x"))).offset + 1;
    QFS_CO_TRY(co_await create_file(actor, std::to_string(size)));
    const Buffer bytes = Buffer::copy_from({reinterpret_cast<const char*>(&size), sizeof size});
    QFS_CO_TRY(co_await actor.client.mutate({}, operation::Write{{pointer_}}, bytes));
    co_return size;
  }

  Task<Status> read_anything(Reader& reader) {
    client::Client& client = reader.actor.client;
    Random& random = reader.actor.runtime.get_random();
    const uint64_t minimum_size = reader.log_size;
    switch (random.draw_index(7)) {
      case 0:
        co_return co_await toggle_file(reader, reader.log, log_);
      case 1:
        co_return co_await toggle_file(reader, reader.pointer, pointer_);
      case 2:
        co_return co_await read_pointer(reader);
      case 3:
        co_return co_await look_up_name(reader, reader.name + random.draw_index(4));
      case 4: {
        const Attributes log = QFS_CO_TRY(co_await client.lookup({}, directory_, "log"));
        check_log_size(reader, minimum_size, log.size, "lookup");
        co_return {};
      }
      case 5: {
        const Attributes log = QFS_CO_TRY(co_await client.query({}, query::GetAttributes{{log_}}));
        check_log_size(reader, minimum_size, log.size, "a query");
        co_return {};
      }
      default:
        if (reader.log) check_external_size(reader);
        co_return reader.log ? co_await read_pages(reader) : Status();
    }
  }

  static Task<Status> toggle_file(Reader& reader, std::unique_ptr<client::FileHandle>& file,
                                  InodeId inode) {
    if (file && reader.actor.runtime.get_random().draw_bool(0.3)) {
      file.reset();
    } else if (!file) {
      file = QFS_CO_TRY(co_await reader.cache.open_file(inode));
    }
    co_return {};
  }

  Task<Status> read_pointer(Reader& reader) {
    client::Client& client = reader.actor.client;
    auto read = reader.pointer ? client.read_file(*reader.pointer, 0, sizeof(uint64_t))
                               : client.read_file({}, {pointer_}, 0, sizeof(uint64_t));
    const Buffer bytes = flatten_chain(QFS_CO_TRY(co_await read));
    uint64_t name = 0;
    if (!bytes.empty()) std::memcpy(&name, bytes.data(), bytes.size());
    record_name(reader, name);
    co_return name == 0 ? Status() : co_await look_up_name(reader, name, /*must_exist=*/true);
  }

  Task<Status> look_up_name(Reader& reader, uint64_t name, bool must_exist = false) {
    const auto file = co_await reader.actor.client.lookup({}, directory_, std::to_string(name));
    if (file) record_name(reader, name);
    if (!file.has_error(ErrorCode::not_found)) co_return file ? Status() : file.error();
    reader.actor.violations.expect(!must_exist && (name != reader.name || name == 0),
                                   "P4: a name that was seen is absent: client={} name={}",
                                   reader.actor.index, name);
    co_return {};
  }

  // The bytes must be those of the version that is reported with them.
  Task<Status> read_pages(Reader& reader) {
    const client::FileVersion version = reader.cache.get_version(log_);
    const client::FileData data = QFS_CO_TRY(
        co_await reader.actor.client.read_version(*reader.log, version, 0, kMaxChunkSize));
    reader.actor.violations.expect(
        get_total_size(data.bytes) == data.version.attributes.size &&
            data.version.attributes.size >= version.attributes.size,
        "P4: the pages and the size differ: client={} read_size={} size={} cached_size={}",
        reader.actor.index, get_total_size(data.bytes), data.version.attributes.size,
        version.attributes.size);
    co_return {};
  }

  static void record_name(Reader& reader, uint64_t name) {
    reader.name = std::max(reader.name, name);
    reader.log_size = std::max(reader.log_size, name);
  }

  void check_external_size(Reader& reader) const {
    check_log_size(reader, reader.log_size, reader.cache.get_version(log_).attributes.size,
                   "the external cache");
  }

  static void check_log_size(Reader& reader, uint64_t minimum_size, uint64_t size,
                             std::string_view source) {
    reader.actor.violations.expect(
        size >= minimum_size, "P4: the view went backward in {}: client={} size={} seen_size={}",
        source, reader.actor.index, size, minimum_size);
    reader.log_size = std::max(reader.log_size, size);
  }

  InodeId directory_{};
  InodeId log_{};
  InodeId pointer_{};
  std::map<size_t, Reader> readers_;  // By actor index.
};

}  // namespace

std::unique_ptr<Workload> create_view_workload() { return std::make_unique<ViewWorkload>(); }

}  // namespace quorumfs
