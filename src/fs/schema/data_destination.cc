#include "fs/schema/data_destination.h"

namespace quorumfs::fs {

DataDestination get_data_destination(const ClientMutation& mutation) {
  Caller caller = mutation.caller;
  const auto* write = std::get_if<operation::Write>(&mutation.operation);
  if (const auto* batch = std::get_if<operation::Batch>(&mutation.operation)) {
    for (auto step = batch->steps.begin(); write == nullptr && step != batch->steps.end(); ++step) {
      if (step->caller) caller = *step->caller;
      if (step->uses_request_data()) write = &std::get<operation::Write>(step->operation);
    }
  }
  caller.confinement = mutation.caller.confinement;  // The caller of a step omits it.
  if (write == nullptr) return {.caller = std::move(caller), .offset = 0};
  return {std::move(caller), write->location.path.empty() ? write->location.base : InodeId{},
          write->appends ? std::nullopt : std::optional(write->offset)};
}

}  // namespace quorumfs::fs
