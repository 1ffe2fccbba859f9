// Publishes a file atomically and reads it back: publish_file CLIENT_CONFIG PATH CONTENTS

#include "client/blocking_client.h"

namespace {

quorumfs::Status publish_file(const std::string& config_path, const std::string& path,
                              std::string_view contents) {
  const auto client = QFS_TRY(quorumfs::client::BlockingClient::connect(config_path));
  QFS_TRY(client->write_file(path + ".staging", contents));
  QFS_TRY(client->rename_path(path + ".staging", path));
  fmt::print("{}\n", QFS_TRY(client->read_file(path)));
  return {};
}

}  // namespace

int main(int argc, char** argv) {
  if (argc != 4) {
    fmt::print(stderr, "Usage: publish_file CLIENT_CONFIG PATH CONTENTS\n");
    return 2;
  }
  const quorumfs::Status status = publish_file(argv[1], argv[2], argv[3]);
  if (!status) fmt::print(stderr, "publish_file: {}\n", status.error());
  return status ? 0 : 1;
}
