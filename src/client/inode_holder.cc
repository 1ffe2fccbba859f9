#include "client/inode_holder.h"

#include <unistd.h>

#include "client/client.h"

namespace quorumfs::client {

bool InodeHolder::is_supported(Client& client) { return client.get_view().is_caching(); }

InodeHolder::InodeHolder(Client& client, View::ChangeHandler handler)
    : client_(client), view_(client.get_view()) {
  view_.set_change_handler(std::move(handler));
}

InodeHolder::~InodeHolder() { view_.set_change_handler(nullptr); }

InodeHolder::Hold InodeHolder::hold_version(const Attributes& attributes, bool is_first) {
  // While nothing is held, an own mutation returns without waiting for the view.
  if (is_first && !view_.is_current()) return nullptr;
  if (Hold hold = view_.hold_version(attributes, /*is_leased=*/false)) return hold;
  // What the view lacks, and the client answers nevertheless, comes from a lease.
  if (!view_.is_current() ||
      client_.find_cached_attributes({}, {attributes.inode}, F_OK, 0) != attributes) {
    return nullptr;
  }
  return view_.hold_version(attributes, /*is_leased=*/true);
}

std::optional<InodeId> InodeHolder::find_child(const Attributes& directory,
                                               std::string_view name) const {
  const DirectoryNames* names = view_.get_cache().find_directory_names(directory);
  if (names == nullptr) return std::nullopt;
  const NameKey key(name, directory.is_case_insensitive());
  const DirectoryNames::Child* child = names->find_entry(key);
  if (child == nullptr) return names->find_child(key);
  return child->name == name ? std::optional(child->inode) : std::nullopt;
}

bool InodeHolder::is_root_allowed() const { return view_.get_cache().is_root_allowed(); }

}  // namespace quorumfs::client
