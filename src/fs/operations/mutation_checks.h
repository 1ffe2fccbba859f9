// What a master checks before it proposes a mutation.
#pragma once

#include "io/network.h"
#include "protocol/client_messages.h"

namespace quorumfs::fs {

uint64_t compute_owner(std::string_view credential_name);
// Credentials with one name and different limits do not share their sessions.
uint64_t compute_owner(const PeerIdentity& peer);

// Checks the limits of an untrusted caller.
Status validate_caller(const Caller& caller);

// Checks the limits of an untrusted mutation. One that passes encodes to less than 96 KiB, data
// excluded, and to less than 16 KiB if it has data.
Status validate_mutation(const Caller& caller, const Operation& operation, bool has_data);

// Those that pass encode to less than 5 KiB.
Status validate_preconditions(const Preconditions& preconditions);

// Fails with `unauthorized` unless `role` may send `operation`.
Status authorize_operation(CredentialRole role, const Operation& operation);

// True if `create` asks for nothing but a named file, as a step of a batch must.
bool is_plain_create(const operation::Create& create);

}  // namespace quorumfs::fs
