#pragma once

#include "fs/schema/command.h"

namespace quorumfs::fs {

// Who writes the data of a mutation, and where, as far as the request tells.
struct DataDestination {
  Caller caller;
  InodeId file{};                  // Zero if the mutation creates it, or names it by a path.
  std::optional<uint64_t> offset;  // Absent for an append.
};

DataDestination get_data_destination(const ClientMutation& mutation);

}  // namespace quorumfs::fs
