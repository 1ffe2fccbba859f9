// Splits a file at offsets that depend only on the nearby bytes, so that data which has shifted
// still gives the same pieces. docs/formats/messages.md specifies it. All functions are
// thread-safe.
#pragma once

#include "protocol/piece_messages.h"

namespace quorumfs::chunk {

// Fails with invalid_argument.
Status check_window(const PieceWindow& window);

// Returns the bytes of the file that determine the pieces of a window. They extend beyond it.
FileRange get_window_input(const PieceWindow& window);

// `window` is valid, and `input` holds the bytes that get_window_input selects.
std::vector<Piece> split_window(const PieceWindow& window, std::string_view input);

// The first 128 bits of the SHA-256 of the salt and `bytes`.
Digest hash_piece(const PieceScheme& scheme, std::string_view bytes);

uint64_t get_max_piece_size(const PieceScheme& scheme);

}  // namespace quorumfs::chunk
