#include "simulation/matching_run.h"

#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>

#include "chunk/chunk_codec.h"
#include "chunk/segment_files.h"
#include "simulation/simulated_cluster.h"
#include "simulation/workload.h"

namespace quorumfs {
namespace {

constexpr Duration kMaxTicketAge = 4500ms;
constexpr Duration kSealDelay = 12s;  // Only then can a segment's garbage be released.

class MatchingRun {
 public:
  explicit MatchingRun(uint64_t seed) : simulation_(seed) {}

  RunResult run_to_completion() {
    if (const Status status = run_phases(); !status) {
      violations_.expect(false, "{}", status.error());
    }
    return {violations_.get_violations(), next_name_, simulation_.get_trace_hash()};
  }

 private:
  struct File {
    Location location;
    Buffer contents;
  };

  // A write that has been matched, and is not yet proposed.
  struct StagedWrite {
    File file;
    std::unique_ptr<client::FileHandle> handle;
    client::StagedData data;
  };

  Status run_phases() {
    std::vector races{&MatchingRun::race_with_deletion, &MatchingRun::race_with_compaction,
                      &MatchingRun::race_with_snapshot, &MatchingRun::race_with_lost_copies,
                      &MatchingRun::race_with_resync};
    std::ranges::shuffle(races, random_);
    for (const auto race : races) {
      QFS_TRY(cluster_.wait_for_convergence());
      QFS_TRY((this->*race)());
    }
    violations_.expect(compared_count_ > 0, "no staged write was compared with its source");
    QFS_TRY(cluster_.wait_for_convergence());
    simulation_.run_for(kSealDelay);
    // Their memory could serve and repair what their disks have lost.
    for (SimulatedNode* master : cluster_.get_masters()) master->get_machine().crash_process();
    QFS_TRY(cluster_.wait_for_convergence());
    for (const SimulatedNode* node : cluster_.get_nodes()) {
      const ScrubProgress progress = QFS_TRY(simulation_.run_task(cluster_.scrub_node(*node)));
      for (const std::string& problem : progress.problems) {
        violations_.expect(false, "scrub of {}: {}", node->get_descriptor().name, problem);
      }
      QFS_TRY(verify_files(*node));
    }
    return {};
  }

  Status race_with_deletion() {
    for (const bool truncates : {true, false}) {
      const File source = QFS_TRY(write_file(generate_content(random_(), kMiB / 2)));
      const ChunkReference chunk = QFS_TRY(list_chunks(source)).at(0);
      StagedWrite write = QFS_TRY(stage_write(change_bytes(source.contents)));
      QFS_TRY(delete_file(source, truncates));
      simulation_.run_for(random_.draw_duration(0ms, kMaxTicketAge));
      QFS_TRY(commit_write(write));
      // Its bytes outlast a ticket, but not a command that a partition delays.
      const bool uses_chunk = std::ranges::count(QFS_TRY(list_chunks(write.file)), chunk) > 0;
      violations_.expect(!truncates || !uses_chunk, "a write refers to a freed chunk");
    }
    return {};
  }

  // The write commits while the sequencer stores a copy that lacks the matched bytes.
  Status race_with_compaction() {
    constexpr uint64_t kKeptSize = 192 * kKiB;
    const File source = QFS_TRY(write_file(generate_content(random_(), kMiB)));
    StagedWrite write = QFS_TRY(stage_write(source.contents.slice(kMiB / 2, 224 * kKiB)));
    QFS_TRY(run_mutation(operation::SetAttributes{.location = source.location, .size = kKeptSize}));
    files_.push_back({source.location, source.contents.slice(0, kKeptSize)});
    if (const SimulatedNode* sequencer = cluster_.find_sequencer()) {
      const SimulatedNetwork& network = sequencer->get_machine().get_network();
      uint64_t sent_size = network.get_sent_bytes();
      const auto is_sending_copy = [&] {
        const uint64_t previous_size = std::exchange(sent_size, network.get_sent_bytes());
        return sent_size - previous_size >= kKeptSize;
      };
      std::ignore = simulation_.run_until(is_sending_copy, kMaxTicketAge);
    }
    if (random_.draw_bool(0.2)) simulation_.run_for(random_.draw_duration(0ms, 5ms));
    return commit_write(write);
  }

  // The write revives a chunk that only a snapshot holds, before or after that is deleted.
  Status race_with_snapshot() {
    for (const bool is_deleted_first : {true, false}) {
      const File source = QFS_TRY(write_file(generate_content(random_(), kMiB / 2)));
      QFS_TRY(run_mutation(operation::CreateSnapshot{"snapshot"}));
      StagedWrite write = QFS_TRY(stage_write(change_bytes(source.contents)));
      QFS_TRY(delete_file(source, /*truncates=*/random_.draw_bool(0.8)));
      simulation_.run_for(random_.draw_duration(0ms, kMaxTicketAge));
      if (is_deleted_first) QFS_TRY(run_mutation(operation::DeleteSnapshot{"snapshot"}));
      simulation_.run_for(random_.draw_duration(0ms, 20ms));
      QFS_TRY(commit_write(write));
      if (!is_deleted_first) QFS_TRY(run_mutation(operation::DeleteSnapshot{"snapshot"}));
    }
    return {};
  }

  // A majority has lost the source without noticing.
  Status race_with_lost_copies() {
    const File source = QFS_TRY(write_file(generate_content(random_(), kMiB / 2)));
    QFS_TRY(cluster_.wait_for_convergence());
    simulation_.run_for(3s);
    const ChunkReference chunk = QFS_TRY(list_chunks(source)).at(0);
    const std::vector<SimulatedNode*> masters = list_shuffled_masters();
    for (size_t index = 0; index <= masters.size() / 2; ++index) {
      SimulatedDisk& disk = masters[index]->get_machine().get_disk();
      const uint64_t offset = get_file_offset(chunk) + random_.draw_index(chunk.stored_size);
      disk.flip_bit(get_path(chunk), offset);
    }
    files_.push_back(QFS_TRY(write_file(change_bytes(source.contents))));
    return run_mutation(operation::Unlink{source.location});
  }

  // A minority has missed the source and more than the log holds. It has the tree again, but not
  // yet the chunks, when one of the other masters loses its disk.
  Status race_with_resync() {
    const std::vector<SimulatedNode*> masters = list_shuffled_masters();
    const auto absent_masters = std::span(masters).first(masters.size() / 2);
    for (SimulatedNode* master : absent_masters) master->get_machine().crash_process();
    const File source = QFS_TRY(write_file(generate_content(random_(), 8 * kMiB)));
    QFS_TRY(write_file(generate_content(random_(), 3 * kMiB), 32 * kKiB));
    for (SimulatedNode* master : absent_masters) {
      master->get_machine().get_network().set_receive_rate(kMiB, /*limits_only_bulk=*/true);
      master->start_process();
    }
    const auto is_serving = [](const SimulatedNode* master) {
      return master->get_status().state == NodeState::serving;
    };
    for (int count = 0; count < 1000 && !std::ranges::all_of(absent_masters, is_serving); ++count) {
      simulation_.run_for(20ms);
    }
    masters.back()->get_machine().lose_power();
    masters.back()->get_machine().get_disk().restore_image({});
    // A master that has resynced lacks the anchors of the entries that it has skipped.
    const auto writer = create_client(*masters[masters.size() / 2]);
    for (const uint64_t offset : {random_.draw_index(7 * kMiB), 7 * kMiB}) {
      files_.push_back(
          QFS_TRY(write_file(source.contents.slice(offset, kMiB / 4), kMiB, writer.get())));
    }
    for (SimulatedNode* master : absent_masters) {
      master->get_machine().get_network().set_receive_rate(0);
    }
    return run_mutation(operation::Unlink{source.location});
  }

  Buffer change_bytes(const Buffer& contents) {
    std::string bytes(contents.view());
    const Buffer insertion = generate_content(random_(), 1 + random_.draw_index(64 * kKiB));
    bytes.replace(random_.draw_index(bytes.size()), random_.draw_index(64 * kKiB),
                  insertion.view());
    return Buffer::copy_from(bytes);
  }

  Status run_mutation(Operation operation) {
    QFS_TRY(simulation_.run_task(client_->mutate({}, std::move(operation))));
    return {};
  }

  // Without a truncation, the chunks stay until every session has reported that the file is closed.
  Status delete_file(const File& file, bool truncates) {
    const operation::SetAttributes truncation{.location = file.location, .size = 0};
    if (truncates) QFS_TRY(run_mutation(truncation));
    return run_mutation(operation::Unlink{file.location});
  }

  Result<File> create_file(Buffer contents) {
    File file{{.path = std::to_string(next_name_++)}, std::move(contents)};
    QFS_TRY(run_mutation(operation::Create{file.location, S_IFREG | 0644}));
    return file;
  }

  Result<File> write_file(Buffer contents, size_t write_size = kMiB,
                          client::Client* writer = nullptr) {
    if (writer == nullptr) writer = client_.get();
    File file = QFS_TRY(create_file(std::move(contents)));
    const auto handle = QFS_TRY(simulation_.run_task(writer->open_file({}, file.location, W_OK)));
    for (size_t offset = 0; offset < file.contents.size(); offset += write_size) {
      const size_t size = std::min(write_size, file.contents.size() - offset);
      QFS_TRY(simulation_.run_task(
          writer->write_file(*handle, offset, file.contents.slice(offset, size))));
    }
    QFS_TRY(check_copies(file));
    return file;
  }

  Result<StagedWrite> stage_write(Buffer contents) {
    simulation_.run_for(10ms);  // Every master applies the source.
    StagedWrite write{QFS_TRY(create_file(std::move(contents)))};
    write.handle = QFS_TRY(simulation_.run_task(client_->open_file({}, write.file.location, W_OK)));
    const uint64_t initial_count = sum_metric("chunk_read_bytes_total");
    write.data = simulation_.run_task(client_->stage_data(*write.handle, {}, write.file.contents));
    compared_count_ += sum_metric("chunk_read_bytes_total") > initial_count ? 1 : 0;
    return write;
  }

  Status commit_write(StagedWrite& write) {
    QFS_TRY(simulation_.run_task(client_->write_staged_data(
        *write.handle, {.location = write.handle->get_location()}, std::move(write.data))));
    return check_copies(files_.emplace_back(write.file));
  }

  // Omits the chunks that have travelled in the log.
  Result<std::vector<ChunkReference>> list_chunks(const File& file) {
    const query::ReadFile read{.location = file.location, .size = file.contents.size()};
    const FileContents contents = QFS_TRY(simulation_.run_task(client_->query({}, read)));
    std::vector<ChunkReference> chunks;
    for (const FileExtent& extent : contents.extents) {
      if (chunk::is_aligned_segment(extent.range.chunk.id.segment)) {
        chunks.push_back(extent.range.chunk);
      }
    }
    return chunks;
  }

  static std::string get_path(const ChunkReference& chunk) {
    return chunk::get_segment_path("chunks", chunk.id.segment, chunk::SegmentLayout::framed);
  }

  static uint64_t get_file_offset(const ChunkReference& chunk) {
    return chunk::get_data_offset(chunk::SegmentLayout::framed) + chunk.id.offset;
  }

  Status check_copies(const File& file) {
    const std::vector<SimulatedNode*> masters = cluster_.get_masters();
    for (const ChunkReference& chunk : QFS_TRY(list_chunks(file))) {
      const size_t copy_count = std::ranges::count_if(masters, [&](const SimulatedNode* master) {
        const SimulatedDisk& disk = master->get_machine().get_disk();
        if (std::ranges::count(disk.list_paths(), get_path(chunk)) == 0) return false;
        const Buffer copy =
            disk.get_contents(get_path(chunk)).read(get_file_offset(chunk), chunk.stored_size);
        return chunk::verify_chunk(copy.view(), chunk).has_value();
      });
      violations_.expect(copy_count > masters.size() / 2,
                         "P1: an acknowledged write is on a minority: file={} copy_count={}",
                         file.location.path, copy_count);
    }
    return {};
  }

  Status verify_files(const SimulatedNode& node) {
    const auto reader = create_client(node);
    for (const auto& [location, contents] : files_) {
      const BufferChain bytes =
          QFS_TRY(simulation_.run_task(reader->read_file({}, location, 0, kMaxChunkSize)));
      violations_.expect(flatten_chain(bytes) == contents, "P1: wrong contents: file={} node={}",
                         location.path, node.get_descriptor().name);
    }
    return {};
  }

  uint64_t sum_metric(std::string_view name) const {
    uint64_t sum = 0;
    for (const SimulatedNode* master : cluster_.get_masters()) {
      for (const Metric& metric : master->get_status().metrics) {
        if (metric.name == name) sum += metric.value;
      }
    }
    return sum;
  }

  std::vector<SimulatedNode*> list_shuffled_masters() {
    std::vector<SimulatedNode*> masters = cluster_.get_masters();
    std::ranges::shuffle(masters, random_);
    return masters;
  }

  std::unique_ptr<client::Client> create_client(const SimulatedNode& node) {
    return cluster_.create_client(
        cluster_.add_client_machine(),
        {.preferred_node = node.get_descriptor().name, .timeout = 60s, .uses_leases = false});
  }

  Simulation simulation_;
  Random& random_ = simulation_.get_random();
  SimulatedCluster cluster_{
      simulation_,
      {.master_count = random_.draw_bool(0.5) ? 5U : 3U, .slave_count = 0, .cache_count = 1}};
  const std::unique_ptr<client::Client> client_ = create_client(*cluster_.get_masters().front());
  ViolationLog violations_;
  std::vector<File> files_;
  uint64_t next_name_ = 0;
  size_t compared_count_ = 0;
};

}  // namespace

RunResult run_matching_simulation(uint64_t seed) { return MatchingRun(seed).run_to_completion(); }

}  // namespace quorumfs
