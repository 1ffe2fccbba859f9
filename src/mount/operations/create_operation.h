// The requests that meet a DeferredCreate.
#pragma once

#include "mount/operations/request.h"

namespace quorumfs::mount {

// Returns null unless `request` is the GETATTR in which an open waits for its deferred create.
// finish_deferred_open must then answer it.
DeferredCreates::Pointer find_deferred_open(const Request& request);
Task<Result<fuse_attr_out>> finish_deferred_open(Request& request, DeferredCreates::Pointer create);

// True if any other `request` is about the file, the name or the listing of a deferred create. Its
// operation must then not be called before wait_for_creates has succeeded.
bool must_wait_for_creates(const Request& request);
Task<Status> wait_for_creates(Request& request);

}  // namespace quorumfs::mount
