#include "chunk/piece_splitter.h"

#include <gtest/gtest.h>

#include <set>

#include "base/random.h"

namespace quorumfs::chunk {
namespace {

constexpr PieceScheme kScheme{.size_bits = 12, .salt = 7};

std::string make_random_bytes(uint64_t seed, size_t size) {
  Random random(seed);
  std::string bytes(size, '\0');
  for (char& byte : bytes) byte = static_cast<char>(random());
  return bytes;
}

std::vector<Piece> split_file(std::string_view file, PieceScheme scheme = kScheme) {
  std::vector<Piece> pieces;
  for (uint64_t offset = 0; offset < file.size(); offset += PieceWindow::kSize) {
    const PieceWindow window{scheme, file.size(), offset};
    const FileRange input = get_window_input(window);
    for (const Piece& piece : split_window(window, file.substr(input.offset, input.size)))
      pieces.push_back(piece);
  }
  return pieces;
}

TEST(PieceSplitterTest, PiecesCoverTheFile) {
  const std::string random = make_random_bytes(1, PieceWindow::kSize + 5000);
  std::string periodic;
  while (periodic.size() <= PieceWindow::kSize) periodic += random.substr(0, 3001);
  for (const std::string& file :
       {random, periodic, random.substr(0, 1), random.substr(0, PieceWindow::kSize),
        random.substr(0, PieceWindow::kSize + 1), std::string(PieceWindow::kSize + 9, '\0')}) {
    for (const uint32_t size_bits : {PieceScheme::kMinSizeBits, PieceScheme::kMaxSizeBits}) {
      const PieceScheme scheme{size_bits};
      uint64_t offset = 0;
      for (const Piece& piece : split_file(file, scheme)) {
        ASSERT_EQ(piece.offset, offset);
        ASSERT_GT(piece.size, 0);
        ASSERT_LE(piece.size, get_max_piece_size(scheme));
        ASSERT_EQ(piece.digest,
                  hash_piece(scheme, std::string_view(file).substr(offset, piece.size)));
        offset += piece.size;
      }
      EXPECT_EQ(offset, file.size());
    }
  }
}

TEST(PieceSplitterTest, AShiftChangesNoPieceAtTheEdgesOfWindows) {
  const std::string file = make_random_bytes(2, 3 * PieceWindow::kSize);
  std::set<uint64_t> digests;
  for (const Piece& piece : split_file(file)) digests.insert(piece.digest.low);
  const std::string shifted = make_random_bytes(3, 100'003) + file;
  const auto is_new = [&](const Piece& piece) {
    return piece.offset > 100'003 && !digests.contains(piece.digest.low);
  };
  EXPECT_LE(std::ranges::count_if(split_file(shifted), is_new), 1);
}

// Clients and nodes of different releases must agree.
TEST(PieceSplitterTest, TheDigestIsSaltedSha256) {
  EXPECT_EQ(hash_piece(kScheme, "abc"), (Digest{0x64524d9dafe6e154, 0x7285d3b4fb906ba9}));
  std::string counting;
  for (int number = 0; number < 4000; ++number) counting += std::to_string(number);
  std::vector<uint64_t> offsets;
  for (const Piece& piece : split_file(counting)) offsets.push_back(piece.offset);
  EXPECT_EQ(offsets, (std::vector<uint64_t>{0, 1537, 9651, 14707}));
}

TEST(PieceSplitterTest, InvalidWindowsAreRefused) {
  EXPECT_TRUE(check_window({kScheme, 1, 0}));
  for (const PieceWindow& window :
       {PieceWindow{kScheme, 0, 0}, PieceWindow{kScheme, 9, 1}, PieceWindow{{1}, 9, 0},
        PieceWindow{{64}, 9, 0}, PieceWindow{kScheme, UINT64_MAX, 0}}) {
    EXPECT_TRUE(check_window(window).has_error(ErrorCode::invalid_argument));
  }
}

}  // namespace
}  // namespace quorumfs::chunk
