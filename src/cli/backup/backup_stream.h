// The stream that docs/formats/backup.md specifies. Fields and alternatives are append-only.
#pragma once

#include <cstdio>
#include <variant>
#include <vector>

#include "base/result.h"
#include "protocol/queries.h"

namespace quorumfs::cli {

// Inode numbers are the sender's. A `base_path` names a link in the base snapshot.
namespace backup {

struct SnapshotIdentity {
  std::string name;
  Txid txid = 0;
  WallTime create_time;
  // Set if the sender received the snapshot into its root: identifies it in the cluster that took
  // it.
  std::string origin;

  static constexpr size_t kMinFieldCount = 3;
};

struct Header {
  SnapshotIdentity snapshot;
  std::optional<SnapshotIdentity> base;
};

// Later records depend on all earlier ones.
struct Barrier {};

struct Trailer {
  uint64_t byte_count = 0;
  uint64_t file_count = 0;
  uint64_t directory_count = 0;

  bool operator==(const Trailer&) const = default;
};

// Lets later records refer to a directory. It is new if `base_path` is empty.
struct DeclareDirectory {
  static constexpr size_t kMinFieldCount = 2;

  InodeId inode{};
  std::string base_path;
  bool is_case_insensitive = false;  // If the base differs, this phase removes all its entries.
};

struct RemoveLink {
  std::string base_path;
};

// Takes a link out of the tree, for MoveLink. A directory that is not moved is removed.
struct DetachLink {
  std::string base_path;
};

// Selects the file to which the records below apply. It is new if `base_path` is empty.
struct SelectFile {
  Attributes attributes;
  std::string base_path;
  std::string symlink_target;
};

struct AddLink {
  InodeId directory{};
  std::string name;
};

struct MoveLink {
  InodeId directory{};
  std::string name;
  std::string base_path;
};

struct WriteData {
  uint64_t offset = 0;
  Buffer data;
};

struct PunchHole {
  uint64_t offset = 0;
  uint64_t size = 0;
};

// Applies the selected attributes and replaces all xattrs.
struct SetMetadata {
  std::vector<Xattr> xattrs;
};

// Lets later records use the base path "//INODE/NAME" for an entry of this directory of the base.
// `parent` is the root or has such a record.
struct DeclareBaseDirectory {
  InodeId inode{};
  InodeId parent{};
  std::string name;
};

// A file that exists in the base has a `base_path`, and a new one has `directory` and `name`.
struct CloneSource {
  std::string base_path;
  InodeId directory{};
  std::string name;
  bool is_base = false;  // Selects the file as it is in the base, and not as this stream leaves it.

  bool operator==(const CloneSource&) const = default;
};

// Makes a range share the data of `source`. An earlier WriteData has those bytes, or the base.
struct CloneData {
  uint64_t offset = 0;
  uint64_t size = 0;
  CloneSource source;
  uint64_t source_offset = 0;
};

using Record = std::variant<Header, Barrier, Trailer, DeclareDirectory, RemoveLink, DetachLink,
                            SelectFile, AddLink, MoveLink, WriteData, PunchHole, SetMetadata,
                            DeclareBaseDirectory, CloneData>;

inline Trailer make_trailer(const DirectoryTotals& totals) {
  return {totals.byte_count, totals.file_count, totals.directory_count};
}

}  // namespace backup

// Either writes or reads a stream, with blocking calls. It does not own `file`.
class BackupStream {
 public:
  explicit BackupStream(std::FILE* file) : file_(file) {}

  Status write_header(const backup::Header& header);
  Status write_record(const backup::Record& record);

  // Both fail with `corruption` if the stream is truncated, damaged or continues after its Trailer.
  Result<backup::Header> read_header();
  Result<backup::Record> read_record();

  uint64_t get_offset() const { return offset_; }

 private:
  Status write_bytes(const void* bytes, size_t size);
  Status read_bytes(void* bytes, size_t size);

  std::FILE* const file_;
  uint64_t offset_ = 0;
  Checksum checksum_ = 0;  // Of the previous record.
};

}  // namespace quorumfs::cli
