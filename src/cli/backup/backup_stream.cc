#include "cli/backup/backup_stream.h"

#include <array>

#include "base/codec.h"

namespace quorumfs::cli {
namespace {

constexpr uint64_t kMaxRecordSize = 2 * kMiB;

struct Preamble {
  std::array<char, 8> magic = {'Q', 'F', 'S', 'B', 'A', 'C', 'K', 'P'};
  uint64_t version = 4;  // Each version only adds records and fields.
};

struct RecordPrefix {
  uint64_t size = 0;
  Checksum checksum = 0;
};

}  // namespace

Status BackupStream::write_header(const backup::Header& header) {
  const Preamble preamble;
  QFS_TRY(write_bytes(&preamble, sizeof preamble));
  return write_record(header);
}

Status BackupStream::write_record(const backup::Record& record) {
  const Buffer bytes = encode_to_buffer(record);
  checksum_ = compute_checksum(bytes.view(), checksum_);
  const RecordPrefix prefix{bytes.size(), checksum_};
  QFS_TRY(write_bytes(&prefix, sizeof prefix));
  return write_bytes(bytes.data(), bytes.size());
}

Result<backup::Header> BackupStream::read_header() {
  Preamble preamble;
  QFS_TRY(read_bytes(&preamble, sizeof preamble));
  if (preamble.magic != Preamble().magic) {
    return make_error(ErrorCode::corruption, "the input is not a backup stream");
  }
  if (preamble.version == 0 || preamble.version > Preamble().version) {
    return make_error(ErrorCode::version_mismatch,
                      "unsupported backup stream: version={} supported_version={}",
                      preamble.version, Preamble().version);
  }
  const backup::Record record = QFS_TRY(read_record());
  if (const auto* header = std::get_if<backup::Header>(&record)) return *header;
  return make_error(ErrorCode::corruption, "the backup stream has no header");
}

Result<backup::Record> BackupStream::read_record() {
  const auto make_damage_error = [offset = offset_](std::string_view cause) {
    return make_error(ErrorCode::corruption, "the backup stream is damaged: {}: record_offset={}",
                      cause, offset);
  };
  RecordPrefix prefix;
  QFS_TRY(read_bytes(&prefix, sizeof prefix));
  if (prefix.size > kMaxRecordSize) return make_damage_error("record is too large");
  Buffer bytes = Buffer::allocate(prefix.size);
  QFS_TRY(read_bytes(bytes.mutable_data(), bytes.size()));
  checksum_ = compute_checksum(bytes.view(), checksum_);
  if (checksum_ != prefix.checksum) return make_damage_error("checksum mismatch");
  Result<backup::Record> record = decode<backup::Record>(bytes);
  if (!record) return make_damage_error("malformed record");
  if (std::holds_alternative<backup::Trailer>(*record) && std::fgetc(file_) != EOF) {
    return make_damage_error("bytes follow the trailer");
  }
  return record;
}

Status BackupStream::write_bytes(const void* bytes, size_t size) {
  offset_ += size;
  if (std::fwrite(bytes, 1, size, file_) == size) return {};
  return make_system_error(errno, "write to the backup stream");
}

Status BackupStream::read_bytes(void* bytes, size_t size) {
  const size_t read_size = std::fread(bytes, 1, size, file_);
  offset_ += read_size;
  if (read_size == size) return {};
  if (std::ferror(file_) != 0) return make_system_error(errno, "read from the backup stream");
  return make_error(ErrorCode::corruption, "the backup stream is truncated: size={}", offset_);
}

}  // namespace quorumfs::cli
