#include "chunk/slice_cache.h"
#include "simulation/client_fixture.h"

namespace quorumfs {
namespace {

class ClientDiskCache : public ClientFixture {
 protected:
  static constexpr uint64_t kFileSize = 16 * kMiB;

  ClientDiskCache() {
    for (uint64_t offset = 0; offset < kFileSize; offset += kMiB) write_bytes(offset, kMiB);
  }

  void write_bytes(uint64_t offset, size_t size) {
    for (char& byte : std::span(expected).subspan(offset, size)) byte = static_cast<char>(random());
    mutate(operation::Write{{file}, offset}, std::string_view(expected).substr(offset, size));
  }

  // Replaces `file` with a clone that has two changed ranges. Returns their total size.
  uint64_t publish_next_generation() {
    const InodeId previous = std::exchange(file, create_file({.path = "next"}));
    for (uint64_t offset = 0; offset < kFileSize;) {
      offset +=
          mutate(operation::CloneRange{{previous}, 0, offset, {file}, offset, kFileSize}).size;
    }
    constexpr size_t kChangeSize = 160 * kKiB;
    for (int index = 0; index < 2; ++index)
      write_bytes(random.draw_index(kFileSize - kChangeSize), kChangeSize);
    mutate(operation::Rename{{.path = "next"}, {.path = "file"}});
    return 2 * kChangeSize;
  }

  // Reads the file in a new process, and returns the number of bytes that its machine received.
  uint64_t read_in_new_process() {
    const uint64_t initial_size = reader_machine.get_network().get_received_bytes();
    chunk::SliceCache disk_cache(reader_machine, reader_machine.get_disk(), 256 * kMiB);
    const auto client = cluster.create_client(reader_machine, {.disk_cache = &disk_cache});
    const auto handle = run_task(client->open_file({}, {file}, R_OK)).value();
    std::string bytes;
    while (bytes.size() < kFileSize) {
      bytes += flatten_chain(run_task(client->read_file(*handle, bytes.size(), 128 * kKiB)).value())
                   .view();
    }
    EXPECT_TRUE(bytes == expected);
    run_task(disk_cache.flush_cache());
    return reader_machine.get_network().get_received_bytes() - initial_size;
  }

  Random random{1};
  std::string expected = std::string(kFileSize, '\0');
  InodeId file = create_file({.path = "file"});
};

TEST_F(ClientDiskCache, EachGenerationCostsAtMostTwiceItsNewBytesPlusTwoPercent) {
  EXPECT_GE(read_in_new_process(), kFileSize);
  uint64_t new_size = 0;
  uint64_t received_size = 0;
  constexpr int kGenerationCount = 40;
  for (int generation = 0; generation < kGenerationCount; ++generation) {
    new_size += publish_next_generation();
    simulation.run_for(5s);  // Compaction gives some old data new chunks.
    received_size += read_in_new_process();
  }
  RecordProperty("received_ratio", std::to_string(static_cast<double>(received_size) / new_size));
  EXPECT_LE(received_size, 2 * new_size + kGenerationCount * kFileSize / 50);
}

TEST_F(ClientDiskCache, FaultsOfTheDiskChangeNoAnswer) {
  SimulatedDisk& disk = reader_machine.get_disk();
  read_in_new_process();
  for (const std::string& path : disk.list_paths()) disk.flip_bit(path, 30);
  read_in_new_process();
  for (const double probability : {0.2, 1.0, 0.0}) {
    disk.set_error_probability(probability);
    publish_next_generation();
    read_in_new_process();
  }
  disk.set_stalled(true);
  read_in_new_process();
  disk.set_stalled(false);
  EXPECT_LT(read_in_new_process(), kFileSize / 50);
}

}  // namespace
}  // namespace quorumfs
