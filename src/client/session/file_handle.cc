#include "client/session/file_handle.h"

#include "client/session/session.h"

namespace quorumfs::client {

FileHandle::FileHandle(std::shared_ptr<Session> session, Caller caller,
                       const Attributes& attributes)
    : session_(std::move(session)), caller_(std::move(caller)), attributes_(attributes) {
  if (session_) session_->get_open_set().add_reference(get_inode());
}

FileHandle::~FileHandle() {
  if (session_) session_->get_open_set().remove_reference(get_inode());
}

}  // namespace quorumfs::client
