#include "chunk/piece_splitter.h"

#include <openssl/evp.h>

#include <algorithm>
#include <array>
#include <cstring>

namespace quorumfs::chunk {
namespace {

constexpr uint64_t kHashedByteCount = 64;  // Each byte shifts the rolling hash by one bit.

// The outputs of SplitMix64 from the seed zero.
constexpr std::array<uint64_t, 256> kGearTable = [] {
  std::array<uint64_t, 256> table{};
  uint64_t state = 0;
  for (uint64_t& value : table) {
    value = state += 0x9e3779b97f4a7c15;
    value = (value ^ value >> 30) * 0xbf58476d1ce4e5b9;
    value = (value ^ value >> 27) * 0x94d049bb133111eb;
    value ^= value >> 31;
  }
  return table;
}();

uint64_t get_min_cut_distance(const PieceScheme& scheme) {
  return uint64_t{1} << (scheme.size_bits - 2);
}

// Returns the cuts at or after the start of `window`. A candidate is a cut unless another one
// closely precedes it. Unlike a minimum size of a piece, that does not depend on earlier cuts.
std::vector<uint64_t> find_cuts(const PieceWindow& window, std::string_view input) {
  const uint64_t threshold = uint64_t{1} << (64 - window.scheme.size_bits);
  const uint64_t min_distance = get_min_cut_distance(window.scheme);
  std::vector<uint64_t> cuts;
  uint64_t hash = 0;
  uint64_t offset = get_window_input(window).offset;
  uint64_t last_candidate = offset;
  for (const char byte : input) {
    hash = (hash << 1) + kGearTable[static_cast<uint8_t>(byte)];
    ++offset;
    if (hash >= threshold) [[likely]]
      continue;
    if (offset - last_candidate >= min_distance && offset >= window.offset) cuts.push_back(offset);
    last_candidate = offset;
  }
  return cuts;
}

// Returns where the first piece of the window at `offset` begins.
uint64_t find_boundary(const PieceWindow& window, const std::vector<uint64_t>& cuts,
                       uint64_t offset) {
  if (offset == 0 || offset >= window.file_size) return std::min(offset, window.file_size);
  const auto cut = std::ranges::lower_bound(cuts, offset);
  return cut != cuts.end() && *cut < offset + get_max_piece_size(window.scheme) ? *cut : offset;
}

}  // namespace

uint64_t get_max_piece_size(const PieceScheme& scheme) { return uint64_t{8} << scheme.size_bits; }

Status check_window(const PieceWindow& window) {
  const uint32_t size_bits = window.scheme.size_bits;
  if (size_bits >= PieceScheme::kMinSizeBits && size_bits <= PieceScheme::kMaxSizeBits &&
      window.offset % PieceWindow::kSize == 0 && window.offset < window.file_size &&
      window.file_size <= kMaxFileSize) {
    return {};
  }
  return make_error(ErrorCode::invalid_argument,
                    "invalid window of pieces: size_bits={} offset={} file_size={}", size_bits,
                    window.offset, window.file_size);
}

FileRange get_window_input(const PieceWindow& window) {
  const uint64_t lookback = get_min_cut_distance(window.scheme) + kHashedByteCount;
  const uint64_t begin = window.offset - std::min(window.offset, lookback);
  const uint64_t end = window.offset + PieceWindow::kSize + get_max_piece_size(window.scheme);
  return {begin, static_cast<uint32_t>(std::min(end, window.file_size) - begin)};
}

std::vector<Piece> split_window(const PieceWindow& window, std::string_view input) {
  const FileRange range = get_window_input(window);
  QFS_ASSERT(input.size() == range.size, "size={} expected_size={}", input.size(), range.size);
  const std::vector<uint64_t> cuts = find_cuts(window, input);
  const uint64_t end = find_boundary(window, cuts, window.offset + PieceWindow::kSize);
  std::vector<Piece> pieces;
  for (uint64_t offset = find_boundary(window, cuts, window.offset); offset < end;) {
    const auto cut = std::ranges::upper_bound(cuts, offset);
    const uint64_t size = std::min(std::min(cut == cuts.end() ? end : *cut, end) - offset,
                                   get_max_piece_size(window.scheme));
    pieces.push_back({offset, static_cast<uint32_t>(size),
                      hash_piece(window.scheme, input.substr(offset - range.offset, size))});
    offset += size;
  }
  return pieces;
}

Digest hash_piece(const PieceScheme& scheme, std::string_view bytes) {
  // An implicit fetch of the algorithm would take a global lock for each piece.
  static const EVP_MD* const algorithm = EVP_MD_fetch(nullptr, "SHA256", nullptr);
  const std::unique_ptr<EVP_MD_CTX, decltype(&EVP_MD_CTX_free)> context(EVP_MD_CTX_new(),
                                                                        EVP_MD_CTX_free);
  std::array<unsigned char, EVP_MAX_MD_SIZE> output{};
  const bool is_hashed = context && EVP_DigestInit_ex2(context.get(), algorithm, nullptr) == 1 &&
                         EVP_DigestUpdate(context.get(), &scheme.salt, sizeof scheme.salt) == 1 &&
                         EVP_DigestUpdate(context.get(), bytes.data(), bytes.size()) == 1 &&
                         EVP_DigestFinal_ex(context.get(), output.data(), nullptr) == 1;
  QFS_ASSERT(is_hashed, "OpenSSL cannot compute SHA-256");
  Digest digest;
  std::memcpy(&digest.low, output.data(), sizeof digest.low);
  std::memcpy(&digest.high, output.data() + sizeof digest.low, sizeof digest.high);
  return digest;
}

}  // namespace quorumfs::chunk
