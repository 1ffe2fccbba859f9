#include <absl/container/flat_hash_set.h>

#include "fs/operations/operations.h"

namespace quorumfs::fs {

OperationResult run_operation(const OperationContext& context,
                              const operation::RevokeCredentials& revocation) {
  Transaction& transaction = context.transaction;
  if (!transaction.has_semantics(2)) return ErrorCode::version_mismatch;
  const auto stored_numbers = transaction.list_values<uint64_t>(KeySpace::revocation);
  absl::flat_hash_set<uint64_t> serial_numbers(stored_numbers.begin(), stored_numbers.end());
  for (const uint64_t serial_number : revocation.serial_numbers) {
    const uint64_t index = serial_numbers.size();
    if (!serial_numbers.insert(serial_number).second) continue;
    if (index == kMaxRevocationCount) return ErrorCode::no_space;
    transaction.put_value(Key(KeySpace::revocation, index), serial_number);
  }
  return MutationResult();
}

}  // namespace quorumfs::fs
