// The calls of Client that read and write files.
#include "client/client.h"
#include "client/client_components.h"

namespace quorumfs::client {
namespace {

constexpr size_t kMaxConcurrentPieceCount = 16;

Buffer get_piece(const Buffer& data, uint64_t offset) {
  return data.slice(offset, std::min(kMaxChunkSize, data.size() - offset));
}

}  // namespace

Task<Result<BufferChain>> Client::read_file(FileHandle& file, uint64_t offset, uint64_t size) {
  const auto leased_file = find_leased_file(file.caller_, file.get_location(), 0, file.view_txid_);
  if (leased_file && offset >= leased_file->size && !file.session_->has_ended()) {
    co_return BufferChain();
  }
  auto bytes = co_await components_->reader.read_file(
      file.caller_,
      {.location = file.get_location(), .offset = offset, .size = size, .is_open = true},
      file.view_txid_, &file.read_pattern_, leased_file.has_value());
  // The check comes last: it proves that the session's locks were still held during the read.
  if (file.requires_session_ && !file.session_->is_confirmed() &&
      !bytes.has_error(ErrorCode::timeout)) {
    const Status status = co_await file.session_->wait_until_confirmed();
    if (!status) QFS_CO_TRY(convert_session_error_for_read(status.error()));
  }
  co_return bytes;
}

Task<Result<BufferChain>> Client::read_file(Caller caller, Location location, uint64_t offset,
                                            uint64_t size, Txid view_txid) {
  return components_->reader.read_file(
      std::move(caller), {.location = std::move(location), .offset = offset, .size = size},
      view_txid, nullptr);
}

Task<Result<MutationResult>> Client::mutate_file(FileHandle& file, Operation operation,
                                                 Buffer data) {
  if (!file.session_) co_return ErrorCode::read_only;
  co_return co_await components_->run_mutation(
      file.session_, {.caller = file.caller_, .operation = std::move(operation)}, std::move(data));
}

Task<Status> Client::write_file(FileHandle& file, uint64_t offset, Buffer data) {
  if (offset > kMaxFileSize - data.size()) co_return ErrorCode::file_too_large;
  uint64_t started_size = 0;
  const size_t piece_count = align_up(data.size(), kMaxChunkSize) / kMaxChunkSize;
  if (piece_count <= 1) co_return co_await write_pieces(file, offset, data, started_size);
  std::vector<Task<Status>> writers;
  while (writers.size() < std::min(piece_count, kMaxConcurrentPieceCount)) {
    writers.push_back(write_pieces(file, offset, data, started_size));
  }
  co_return co_await run_concurrently(std::move(writers));
}

Task<Status> Client::write_pieces(FileHandle& file, uint64_t offset, const Buffer& data,
                                  uint64_t& started_size) {
  while (started_size < data.size()) {
    Buffer piece = get_piece(data, started_size);
    operation::Write write{
        .location = file.get_location(), .offset = offset + started_size, .is_open = true};
    started_size += piece.size();
    const auto result = co_await mutate_file(file, std::move(write), std::move(piece));
    if (!result) {
      started_size = data.size();  // Stops the other writers.
      co_return result.error();
    }
  }
  co_return {};
}

Task<Result<uint64_t>> Client::append_file(FileHandle& file, Buffer data) {
  const operation::Write append{.location = file.get_location(), .appends = true, .is_open = true};
  const MutationResult first = QFS_CO_TRY(co_await mutate_file(file, append, get_piece(data, 0)));
  for (uint64_t offset = kMaxChunkSize; offset < data.size(); offset += kMaxChunkSize) {
    QFS_CO_TRY(co_await mutate_file(file, append, get_piece(data, offset)));
  }
  co_return first.offset;
}

}  // namespace quorumfs::client
