#include "fs/apply/prefetcher.h"

#include "fs/schema/path_resolution.h"

namespace quorumfs::fs {
namespace {

constexpr size_t kMaxColdCommandCount = 256;
constexpr size_t kSamplingInterval = 32;
// After this many commands without a miss, the tree is probably in memory.
constexpr size_t kWarmCommandCount = 16'384;
constexpr size_t kWarmSamplingInterval = 256;

// One stall of apply takes about as long as this many inspections.
constexpr size_t kInspectionsPerMiss = 256;
constexpr size_t kMaxInspectionBudget = 16 * kInspectionsPerMiss;

// Reads the entry and the inode at `location`, or the leaf that a new inode there would go to. A
// small file has its other records next to its inode.
void read_location(Reader& reader, const Caller& caller, const Location& location) {
  const Result<ResolvedName> name = resolve_name(reader, caller, location);
  if (!name || name->child || !name->parent.directory) return;
  reader.has_record(make_key(InodeId{name->parent.directory->next_inode}, InodePart::attributes));
}

void read_records(btree::RecordSource& source, PathCache& path_cache,
                  const ClientMutation& mutation) {
  Reader reader(source, &path_cache, source.get_txid());
  const auto read_locations = [&](const auto& operation) {
    if constexpr (requires { operation.location; }) {
      read_location(reader, mutation.caller, operation.location);
    } else if constexpr (requires { operation.source; }) {
      read_location(reader, mutation.caller, operation.source);
      read_location(reader, mutation.caller, operation.destination);
    }
  };
  std::visit(read_locations, mutation.operation);
}

}  // namespace

bool Prefetcher::prefetch_entry(const consensus::LogEntry& entry) {
  while (!cold_commands_.empty() &&
         cold_commands_.front().txid <= cold_commands_.front().source->get_txid()) {
    cold_commands_.pop_front();
  }
  if (cold_commands_.size() >= kMaxColdCommandCount) return false;

  for (const Buffer& encoded : entry.commands) {
    if (!is_inspection_due()) continue;
    Result<Command> command = decode<Command>(encoded);
    auto* const mutation = command ? std::get_if<ClientMutation>(&command->body) : nullptr;
    if (mutation == nullptr) continue;
    std::unique_ptr<btree::RecordSource> source = open_source_(kNewestRoot);
    read_records(*source, path_cache_, *mutation);
    if (!source->has_misses()) continue;

    command_count_ = 0;
    inspection_budget_ = std::min(inspection_budget_ + kInspectionsPerMiss, kMaxInspectionBudget);
    ColdCommand& cold = cold_commands_.emplace_back(entry.position.txid, std::move(source));
    cold.tasks.spawn(load_records(*cold.source, std::move(*mutation)));
  }
  return true;
}

bool Prefetcher::is_inspection_due() {
  if (inspection_budget_ == 0) {
    const bool is_warm = command_count_ >= kWarmCommandCount;
    return command_count_++ % (is_warm ? kWarmSamplingInterval : kSamplingInterval) == 0;
  }
  --inspection_budget_;
  return true;
}

// A failed read is left to apply, which repeats it and reports the error.
Task<> Prefetcher::load_records(btree::RecordSource& source, ClientMutation mutation) {
  while (source.has_misses() && co_await source.load_misses()) {
    read_records(source, path_cache_, mutation);
  }
}

}  // namespace quorumfs::fs
