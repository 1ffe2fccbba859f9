#include "cli/copy/staged_file.h"

namespace quorumfs::cli {

std::string generate_temporary_name(Random& random) {
  return fmt::format(".quorumfs-partial-{:016x}", random());
}

StagedFile::StagedFile(FileTree& tree, Random& random, const TreeFile& directory, std::string name)
    : tree_(tree),
      directory_(directory),
      name_(std::move(name)),
      temporary_name_(generate_temporary_name(random)) {}

Task<Result<TreeFile>> StagedFile::create(const Attributes& original, Buffer data) {
  auto file = co_await tree_.create_unnamed_file(directory_, name_, original, data);
  if (!file.has_error(ErrorCode::not_supported)) co_return file;
  has_temporary_name_ = true;  // Also after a failure, which may be that of writing `data`.
  co_return co_await tree_.create_file(directory_, temporary_name_, original, std::move(data));
}

Task<Result<TreeFile>> StagedFile::publish(TreeFile file) {
  if (!has_temporary_name_) {
    const Status status = co_await tree_.link_file(file, directory_, name_);
    has_temporary_name_ = status.has_error(ErrorCode::already_exists);
    QFS_CO_TRY(has_temporary_name_ ? co_await tree_.link_file(file, directory_, temporary_name_)
                                   : status);
  }
  if (has_temporary_name_) {
    QFS_CO_TRY(co_await tree_.rename_file(directory_, temporary_name_, name_,
                                          operation::RenameMode::replace));
    has_temporary_name_ = false;
  }
  file.path = join_path(directory_.path, name_);
  file.descriptor.reset();
  co_return file;
}

Task<> StagedFile::discard() {
  if (!std::exchange(has_temporary_name_, false)) co_return;
  std::ignore = co_await tree_.unlink_file(directory_, temporary_name_);
}

}  // namespace quorumfs::cli
