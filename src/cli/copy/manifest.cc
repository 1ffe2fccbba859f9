#include "cli/copy/manifest.h"

#include <sys/stat.h>

#include "base/codec.h"
#include "base/text.h"

namespace quorumfs::cli {
namespace {

struct ManifestFile {
  Checksum checksum = 0;  // Of `payload`.
  std::string payload;
};

}  // namespace

Task<Status> write_manifest(FileTree& tree, const TreeFile& directory, std::string name,
                            Manifest manifest) {
  std::string payload = encode_to_string(std::exchange(manifest, {}));
  const Checksum checksum = compute_checksum(payload);
  const std::string bytes = encode_to_string(ManifestFile{checksum, std::move(payload)});
  const auto get_piece = [&](size_t offset) {
    return Buffer::copy_from(std::string_view(bytes).substr(offset, kMaxChunkSize));
  };
  const TreeFile file =
      QFS_CO_TRY(co_await tree.create_file(directory, name, {.mode = S_IFREG}, get_piece(0)));
  for (size_t offset = kMaxChunkSize; offset < bytes.size(); offset += kMaxChunkSize)
    QFS_CO_TRY(co_await tree.write_data(file, offset, get_piece(offset)));
  co_return {};
}

Task<Result<Manifest>> read_manifest(FileTree& tree, const TreeFile& directory, std::string name) {
  const TreeFile file = QFS_CO_TRY(co_await tree.find_child(directory, name));
  std::string bytes;
  while (bytes.size() < file.attributes.size) {
    const ByteRange range{bytes.size(),
                          std::min(bytes.size() + kMaxChunkSize, file.attributes.size)};
    bytes += QFS_CO_TRY(co_await tree.read_range(file, range)).view();
  }
  const auto contents = decode<ManifestFile>(std::string_view(bytes));
  if (!contents || contents->checksum != compute_checksum(contents->payload))
    co_return make_error(ErrorCode::io_error, "{} is incomplete", escape_bytes(file.path));
  co_return decode<Manifest>(std::string_view(contents->payload));
}

}  // namespace quorumfs::cli
