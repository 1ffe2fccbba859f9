// Reads a backup stream whose records have valid checksums.
#include "cli/backup/backup_stream.h"
#include "fuzz/fuzz_target.h"

namespace quorumfs {
namespace {

using namespace cli::backup;

struct Input {
  std::vector<std::string> records;
  uint8_t damage_offset = 0;
  std::string damage;  // Written last, over the checksums.
};

std::string build_stream(const Input& input) {
  std::string bytes = "QFSBACKP" + pack_integers(uint64_t{1});
  Checksum checksum = 0;
  for (const std::string& record : input.records) {
    checksum = compute_checksum(record, checksum);
    bytes += pack_integers(record.size(), checksum) + record;
  }
  return bytes.replace(input.damage_offset % bytes.size(), input.damage.size(), input.damage);
}

void read_stream(const Input& input) {
  std::string bytes = build_stream(input);
  std::FILE* const file = fmemopen(bytes.data(), bytes.size(), "r");
  cli::BackupStream stream(file);
  if (stream.read_header()) {
    while (stream.read_record()) {
    }
  }
  std::fclose(file);
}

}  // namespace

FuzzTarget create_fuzz_target() {
  const Record records[] = {Header{{"daily"}},           SelectFile{},
                            AddLink{kRootInode, "file"}, WriteData{0, Buffer::copy_from("data")},
                            SetMetadata{{{}}},           Trailer{}};
  Input seed;
  for (const Record& record : records) seed.records.push_back(encode_to_string(record));
  return make_fuzz_target(read_stream, {seed});
}

}  // namespace quorumfs
