#include "simulation/tree_model.h"

#include <sys/stat.h>
#include <unistd.h>

#include "support/random_bytes.h"

namespace quorumfs {
namespace {

constexpr const char* kXattrName = "user.model";
constexpr size_t kWriteSizes[] = {1, 700, 5000, 40 * kKiB, 200 * kKiB};
constexpr size_t kMaxFileContentsSize = 600 * kKiB;

bool is_below(const std::string& path, const std::string& directory) {
  return path.starts_with(directory + "/");
}

}  // namespace

TreeModel::TreeModel(InodeId root) {
  files_[""] = std::make_shared<File>(File{root, S_IFDIR | 0777});
}

std::optional<std::string> TreeModel::draw_path(Random& random, uint32_t type) const {
  std::vector<std::string> paths;
  for (const auto& [path, file] : files_) {
    if (type == 0 ? !path.empty() : (file->mode & S_IFMT) == type) paths.push_back(path);
  }
  if (paths.empty()) return std::nullopt;
  return paths[random.draw_index(paths.size())];
}

std::string TreeModel::draw_new_path(Random& random) {
  return fmt::format("{}/{}", *draw_path(random, S_IFDIR), name_count_++);
}

Location TreeModel::locate_path(const std::string& path) const {
  const size_t slash = path.rfind('/');
  return {files_.at(path.substr(0, slash))->inode, path.substr(slash + 1)};
}

TreeModel::Change TreeModel::draw_change(Random& random) {
  const uint64_t kind = random.draw_index(20);
  const std::optional<std::string> path = draw_path(random, kind < 14 ? S_IFREG : 0);
  if (kind < 4 || !path) return create_file(random);
  const std::shared_ptr<File> file = files_.at(*path);
  if (kind < 10) return change_contents(random, *file);
  if (kind < 12) {
    file->mode = S_IFREG | S_IRWXU | S_IROTH | random.draw_index(8) << 3;
    return {operation::SetAttributes{{file->inode}, file->mode & ALLPERMS}};
  }
  if (kind == 12) {
    file->xattr_value = std::to_string(random());
    return {operation::SetXattr{{file->inode}, kXattrName, file->xattr_value}};
  }
  if (kind == 13) {
    const std::string new_path = draw_new_path(random);
    files_[new_path] = file;
    return {operation::Link{{file->inode}, locate_path(new_path)}};
  }
  if (kind < 17) return rename_file(random, *path);
  if (kind < 19) return remove_file(*path);
  return {operation::Create{locate_path(*path), S_IFREG}, {}, ErrorCode::already_exists};
}

TreeModel::Change TreeModel::create_file(Random& random) {
  constexpr uint32_t kModes[] = {S_IFREG | 0644, S_IFREG | 0644, S_IFDIR | 0777, S_IFLNK | 0777};
  const std::string path = draw_new_path(random);
  File file{.mode = kModes[random.draw_index(std::size(kModes))]};
  if (S_ISLNK(file.mode)) file.contents = path;
  files_[path] = last_created_file_ = std::make_shared<File>(file);
  return {operation::Create{
      .location = locate_path(path), .mode = file.mode, .symlink_target = file.contents}};
}

TreeModel::Change TreeModel::change_contents(Random& random, File& file) {
  std::string& contents = file.contents;
  if (contents.size() > kMaxFileContentsSize || random.draw_bool(0.1)) {
    contents.resize(random.draw_index(contents.size() + 100));
    return {operation::SetAttributes{.location = {file.inode}, .size = contents.size()}};
  }
  const std::string data =
      make_random_bytes(kWriteSizes[random.draw_index(std::size(kWriteSizes))], random());
  const bool appends = random.draw_bool(0.7);
  const uint64_t offset = appends ? contents.size() : random.draw_index(contents.size() + 100);
  contents.resize(std::max(contents.size(), offset + data.size()));
  contents.replace(offset, data.size(), data);
  return {operation::Write{{file.inode}, appends ? 0 : offset, appends}, Buffer::copy_from(data)};
}

TreeModel::Change TreeModel::rename_file(Random& random, const std::string& path) {
  std::string new_path = random.draw_bool(0.7)
                             ? fmt::format("{}/{}", path.substr(0, path.rfind('/')), name_count_++)
                             : draw_new_path(random);
  const std::optional<std::string> target = draw_path(random, S_IFREG);
  if (target && files_.at(*target) != files_.at(path) && !S_ISDIR(files_.at(path)->mode) &&
      random.draw_bool(0.2)) {
    new_path = *target;
  }
  const operation::Rename rename{locate_path(path), locate_path(new_path)};
  if (is_below(new_path, path)) return {rename, {}, ErrorCode::invalid_argument};
  for (const auto& [old_path, file] : std::map(files_)) {
    if (old_path != path && !is_below(old_path, path)) continue;
    files_.erase(old_path);
    files_[new_path + old_path.substr(path.size())] = file;
  }
  return {rename};
}

TreeModel::Change TreeModel::remove_last_file() { return remove_file(files_.rbegin()->first); }

TreeModel::Change TreeModel::remove_file(std::string path) {
  const Location location = locate_path(path);
  if (!S_ISDIR(files_.at(path)->mode)) {
    files_.erase(path);
    return {operation::Unlink{location}};
  }
  if (std::ranges::any_of(files_, [&](const auto& entry) { return is_below(entry.first, path); })) {
    return {operation::RemoveDirectory{location}, {}, ErrorCode::not_empty};
  }
  files_.erase(path);
  return {operation::RemoveDirectory{location}};
}

std::string TreeModel::describe_file(const std::string& path, const File& file) {
  return fmt::format("{} {:o} {} {:x} {}\n", path, file.mode, file.contents.size(),
                     compute_checksum(file.contents), file.xattr_value);
}

std::string TreeModel::describe_tree() const {
  std::string text;
  for (const auto& [path, file] : files_) {
    if (!path.empty()) text += describe_file(path, *file);
  }
  return text;
}

Task<Result<TreeModel::File>> TreeModel::read_file(client::Client& client, const Attributes& file,
                                                   Txid view_txid) {
  const Location location{file.inode};
  File result{file.inode, file.mode};
  if (S_ISLNK(file.mode)) {
    result.contents =
        QFS_CO_TRY(co_await client.query({}, query::ReadSymlink{location}, view_txid));
  } else if (S_ISREG(file.mode) && file.size > 0) {
    const auto handle = QFS_CO_TRY(co_await client.open_file({}, location, R_OK, view_txid));
    result.contents =
        flatten_chain(QFS_CO_TRY(co_await client.read_file(*handle, 0, kMaxChunkSize))).view();
  }
  if (file.has_xattrs) {
    result.xattr_value =
        QFS_CO_TRY(co_await client.query({}, query::GetXattr{location, kXattrName}, view_txid));
  }
  co_return result;
}

Task<Result<std::string>> TreeModel::describe_tree(client::Client& client, InodeId root,
                                                   Txid view_txid,
                                                   std::vector<Attributes>* attributes) {
  std::map<std::string, std::string> lines;
  for (std::vector<std::pair<std::string, InodeId>> directories{{"", root}};
       !directories.empty();) {
    const auto [parent_path, directory] = directories.back();
    directories.pop_back();
    client::ListingView view{view_txid};
    const DirectoryPage page =
        QFS_CO_TRY(co_await client.read_directory({}, {.location = {directory}}, view));
    for (const DirectoryEntry& entry : page.entries) {
      const std::string path = parent_path + "/" + entry.name;
      Attributes file = QFS_CO_TRY(co_await client.lookup({}, directory, entry.name, view_txid));
      // A lookup may return old times of a directory.
      if (S_ISDIR(file.mode)) {
        file = QFS_CO_TRY(co_await client.get_attributes({}, file.inode, 0, view_txid));
      }
      if (attributes != nullptr) attributes->push_back(file);
      if (S_ISDIR(file.mode)) directories.emplace_back(path, file.inode);
      lines[path] = describe_file(path, QFS_CO_TRY(co_await read_file(client, file, view_txid)));
    }
  }
  std::string text;
  for (const auto& [path, line] : lines) text += line;
  co_return text;
}

}  // namespace quorumfs
