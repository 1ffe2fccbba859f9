#include "replication/chunks/embedded_admission.h"

namespace quorumfs::replication {
namespace {

constexpr Duration kProofTimeout = 500ms;
constexpr Duration kProofRetryInterval = 100ms;
constexpr uint64_t kUnmeasuredDivisor = 4;

}  // namespace

Task<bool> EmbeddedAdmission::admit_transaction(Txid txid, MajorityProof* proof) {
  if (!sizes_.limits_embedded_chunks || admitted_size_ > 0) co_return true;
  const uint64_t buffered_size = store_.get_buffer().get_size();
  const Result<DiskSpace> space = co_await disk_.get_space();
  if (!space) co_return true;
  const uint64_t reserved_size = buffered_size + sizes_.for_missing_chunks;
  if (space->available_bytes > reserved_size) {
    admitted_size_ = (space->available_bytes - reserved_size) / kUnmeasuredDivisor;
    co_return true;
  }
  if (proof == nullptr) co_return false;
  if (runtime_.get_time() < next_proof_time_) co_return true;
  if (co_await try_proof(txid, *proof)) co_return false;
  // Waiting longer would also block the deletions that follow.
  next_proof_time_ = runtime_.get_time() + kProofRetryInterval;
  co_return true;
}

Task<bool> EmbeddedAdmission::try_proof(Txid txid, MajorityProof& proof) {
  Notifier proven;
  const auto wait_for_proof = [&]() -> Task<> {
    co_await proof.wait_for_proof(txid);
    proven.notify_all();
  };
  TaskScope tasks;
  tasks.spawn(wait_for_proof());
  co_return co_await runtime_.wait_for(proven, kProofTimeout);
}

}  // namespace quorumfs::replication
