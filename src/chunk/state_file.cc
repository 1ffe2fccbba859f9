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

Task<Status> write_state_file(Disk& disk, std::string path, Buffer payload) {
  const Buffer contents =
      encode_to_buffer(StateFile{kMagic, kVersion, compute_checksum(payload.view()), payload});
  QFS_ASSERT(contents.size() <= kMaxStateFileSize, "path={} size={}", path, contents.size());
  const auto file = QFS_CO_TRY(co_await disk.open_file(std::move(path), {.create = true}));
  co_return co_await file->write_durably(0, {contents});
}

Task<Result<Buffer>> read_state_file(Disk& disk, std::string path) {
  const auto file = QFS_CO_TRY(co_await disk.open_file(path, {}));
  const Buffer contents = QFS_CO_TRY(co_await file->read(0, kMaxStateFileSize));
  // The remains of a longer version may follow the record.
  const auto state = Decoder(contents).read_value<StateFile>();
  if (state.magic != kMagic || state.version != kVersion ||
      state.checksum != compute_checksum(state.payload.view())) {
    co_return make_error(ErrorCode::corruption, "invalid state file: path={} version={}", path,
                         state.version);
  }
  co_return state.payload;
}

}  // namespace quorumfs::chunk
