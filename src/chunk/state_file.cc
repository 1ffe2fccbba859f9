#include "chunk/state_file.h"

#include "base/checksum.h"

namespace quorumfs::chunk {
namespace {

constexpr std::string_view kMagic = "QFSCHUNK";
constexpr uint32_t kVersion = 1;
constexpr size_t kMaxStateFileSize = kMiB;

struct StateFile {
  std::string_view magic;
  uint32_t version = 0;
  Checksum checksum = 0;
  Buffer payload;
};

}  // namespace

Buffer encode_state_record(Buffer payload) {
  return encode_to_buffer(StateFile{kMagic, kVersion, compute_checksum(payload.view()), payload});
}

Result<Buffer> decode_state_record(const Buffer& bytes) {
  const auto state = Decoder(bytes).read_value<StateFile>();
  if (state.magic != kMagic || state.version != kVersion ||
      state.checksum != compute_checksum(state.payload.view())) {
    return make_error(ErrorCode::corruption, "invalid state record: version={}", state.version);
  }
  return state.payload;
}

Task<Status> write_state_file(Disk& disk, std::string path, Buffer payload) {
  const Buffer contents = encode_state_record(std::move(payload));
  QFS_ASSERT(contents.size() <= kMaxStateFileSize, "path={} size={}", path, contents.size());
  const auto file = QFS_CO_TRY(co_await disk.open_file(std::move(path), {.create = true}));
  if (co_await file->write_durably(0, {contents})) co_return {};
  // Changing a part of a block fails while that block is unreadable.
  QFS_CO_TRY(co_await file->truncate(0));
  co_return co_await file->write_durably(0, {contents});
}

Task<Result<Buffer>> read_state_file(Disk& disk, std::string path) {
  const auto file = QFS_CO_TRY(co_await disk.open_file(std::move(path), {}));
  co_return decode_state_record(QFS_CO_TRY(co_await file->read(0, kMaxStateFileSize)));
}

}  // namespace quorumfs::chunk
