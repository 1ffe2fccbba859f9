#pragma once

#include <nlohmann/json_fwd.hpp>
#include <string>
#include <vector>

namespace quorumfs::cli {

using Json = nlohmann::ordered_json;
using TableRow = std::vector<std::string>;

// Aligns the columns. The first row is the header.
void print_table(const std::vector<TableRow>& rows);

// Names should have passed through escape_bytes. Any other invalid UTF-8 becomes U+FFFD.
std::string format_json(const Json& value);
void print_json(const Json& value);

}  // namespace quorumfs::cli
