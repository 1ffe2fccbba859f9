#include "replication/chunks/embedded_admission.h"

namespace quorumfs::replication {
namespace {

constexpr Duration kProofTimeout = 200ms;
constexpr Duration kProofRetryInterval = 5s;
constexpr uint64_t kUnmeasuredDivisor = 4;

}  // namespace

Task<bool> EmbeddedAdmission::admit_transaction(Txid txid, MajorityProof* proof) {
  while (sizes_.for_embedded_chunks != 0 && admitted_size_ == 0) {
    const uint64_t buffered_size = store_.get_buffer().get_size();
    const Result<DiskSpace> space = co_await disk_.get_space();
    if (!space) break;
    const uint64_t free_size =
        space->available_bytes - std::min(space->available_bytes, buffered_size);
    if (free_size > sizes_.for_missing_chunks) {
      admitted_size_ = (free_size - sizes_.for_missing_chunks) / kUnmeasuredDivisor;
      break;
    }
    if (proof == nullptr) co_return false;
    const bool has_space = free_size > sizes_.for_embedded_chunks;
    if (!has_space || runtime_.get_time() >= next_proof_time_) {
      if (co_await try_proof(txid, *proof)) co_return false;
      next_proof_time_ = runtime_.get_time() + kProofRetryInterval;
    }
    if (has_space) break;
  }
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
