#include "cli/copy/copy_context.h"

#include "base/print.h"
#include "base/text.h"
#include "cli/copy/dry_run_tree.h"
#include "cli/copy/metadata_copier.h"
#include "client/path_access.h"

namespace quorumfs::cli {

void CopyContext::record_failure(const std::string& path, const Error& error) {
  if (!status) return;
  const Error failure = make_error(error.code, "cannot copy {}: {}", escape_bytes(path), error);
  ++totals.failure_count;
  if (affects_all_files(error.code)) {
    status = failure;
  } else {
    print_to(stderr, "quorumfs: {}\n", failure);
  }
}

void CopyContext::record_losses(const TreeFile& original,
                                const std::vector<std::string>& descriptions) {
  for (const std::string& description : descriptions) {
    print_to(stderr, "quorumfs: the copy of {} lacks {}\n", escape_bytes(original.path),
             description);
  }
  if (!descriptions.empty()) ++totals.metadata_failure_count;
}

void CopyContext::stop_copy(Error error) {
  if (status) status = std::move(error);
}

Task<Status> CopyContext::copy_and_report_metadata(const TreeFile& original, const TreeFile& copy,
                                                   std::vector<Xattr> xattrs) {
  if (policy.is_dry_run) {
    report_planned_change("update", copy);
    co_return {};
  }
  const MetadataLosses losses =
      QFS_CO_TRY(co_await copy_metadata(destination, copy, original.attributes, std::move(xattrs)));
  record_losses(original, losses.descriptions);
  if (losses.has_other_owner) ++totals.other_owner_count;
  co_return {};
}

Task<Status> CopyContext::set_case_folding(TreeFile& directory, bool is_case_insensitive) const {
  Attributes& attributes = directory.attributes;
  if (!directory.is_in_volume || attributes.is_case_insensitive() == is_case_insensitive)
    co_return {};
  const operation::SetAttributes update{.location = {attributes.inode},
                                        .is_case_insensitive = is_case_insensitive};
  QFS_CO_TRY(co_await client.mutate(client::get_process_caller(), update));
  attributes.device ^= kCaseInsensitiveFlag;
  co_return {};
}

Task<Status> CopyContext::check_source_unchanged(const TreeFile& directory) const {
  if (source.is_cluster()) co_return {};  // It is pinned.
  const TreeFile current = QFS_CO_TRY(co_await source.find_file(directory.path));
  if (current.device == directory.device &&
      current.attributes.inode == directory.attributes.inode &&
      current.attributes.modify_time == directory.attributes.modify_time &&
      current.attributes.change_time == directory.attributes.change_time) {
    co_return {};
  }
  co_return make_error(ErrorCode::io_error, "the directory changed during the copy");
}

Error make_refusal(const TreeFile& existing, std::string_view relation) {
  return make_error(ErrorCode::invalid_argument, "the destination {} is {}",
                    escape_bytes(existing.path), relation);
}

}  // namespace quorumfs::cli
