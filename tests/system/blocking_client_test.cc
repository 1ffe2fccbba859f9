// test_blocking_client.py runs these tests against the cluster in $QUORUMFS_CONFIG.
#include "client/blocking_client.h"

#include <gtest/gtest.h>
#include <sys/stat.h>

#include <algorithm>
#include <cstdlib>
#include <thread>

#include "base/random.h"
#include "base/units.h"

namespace quorumfs::client {
namespace {

class BlockingClientTest : public testing::Test {
 protected:
  void SetUp() override {
    const char* config_path = std::getenv("QUORUMFS_CONFIG");
    ASSERT_NE(config_path, nullptr);
    auto client = BlockingClient::connect(config_path);
    ASSERT_TRUE(client) << to_string(client.error());
    client_ = std::move(*client);
  }

  std::unique_ptr<BlockingClient> client_;
};

TEST_F(BlockingClientTest, ReplacesContentsOfAnySize) {
  for (const size_t size : {3 * kMiB + 1, kMiB + 1, kKiB, size_t{0}}) {
    std::string contents(size, '\0');
    std::ranges::generate(contents, Random(size));
    ASSERT_TRUE(client_->write_file("/contents", contents, 0640));
    EXPECT_TRUE(client_->read_file("/contents").value() == contents);
    const FileStatus status = client_->get_status("/contents").value();
    EXPECT_EQ(status.size, size);
    EXPECT_EQ(status.mode, S_IFREG | 0640U);
  }
}

TEST_F(BlockingClientTest, RenamesAndRemovesPaths) {
  ASSERT_TRUE(client_->create_directory("/names"));
  for (const char* path : {"/names/c", "/names/b", "names//a"}) {
    ASSERT_TRUE(client_->write_file(path, path));
  }
  ASSERT_TRUE(client_->rename_path("/names/c", "/names/a"));
  EXPECT_EQ(client_->read_file("/names/a").value(), "/names/c");
  EXPECT_EQ(client_->list_directory("/names").value(), (std::vector<std::string>{"a", "b"}));
  EXPECT_TRUE(client_->remove_path("/names").has_error(ErrorCode::not_empty));
  for (const char* path : {"/names/a", "/names/b", "/names"}) {
    EXPECT_TRUE(client_->remove_path(path));
  }
  EXPECT_TRUE(client_->get_status("/names").has_error(ErrorCode::not_found));
}

TEST_F(BlockingClientTest, FollowsSymbolicLinks) {
  EXPECT_TRUE(S_ISLNK(client_->get_status("/builds/latest").value().mode));
  EXPECT_TRUE(S_ISDIR(client_->get_status("/builds/latest/").value().mode));
  EXPECT_EQ(client_->list_directory("/builds/latest").value(),
            std::vector<std::string>{"game.pak"});
  ASSERT_TRUE(client_->write_file("/builds/pak", "new"));
  EXPECT_EQ(client_->read_file("/builds/42/game.pak").value(), "new");
  EXPECT_EQ(client_->read_file("/builds/.snapshots/before/pak").value(), "old");
  EXPECT_TRUE(client_->write_file("/.snapshots/before/file", "").has_error(ErrorCode::read_only));
  EXPECT_TRUE(client_->read_file("/builds/pak/").has_error(ErrorCode::not_directory));

  ASSERT_TRUE(client_->create_directory("/builds/latest/data"));
  ASSERT_TRUE(client_->rename_path("/builds/latest/game.pak", "/builds/latest/data/game.pak"));
  EXPECT_TRUE(client_->remove_path("/builds/latest/").has_error(ErrorCode::not_directory));
  ASSERT_TRUE(client_->remove_path("/builds/latest"));
  EXPECT_EQ(client_->read_file("/builds/42/data/game.pak").value(), "new");
}

TEST_F(BlockingClientTest, ReportsErrors) {
  EXPECT_FALSE(BlockingClient::connect("/absent/client.toml"));
  EXPECT_TRUE(client_->read_file("/").has_error(ErrorCode::is_directory));
  EXPECT_TRUE(client_->write_file("/absent/file", "").has_error(ErrorCode::not_found));
  EXPECT_TRUE(client_->create_directory("/").has_error(ErrorCode::already_exists));
}

TEST_F(BlockingClientTest, ServesConcurrentThreads) {
  std::vector<std::jthread> threads(8);
  for (size_t index = 0; index < threads.size(); ++index) {
    threads[index] = std::jthread([this, path = fmt::format("/thread-{}", index)] {
      for (int version = 0; version < 20; ++version) {
        const std::string contents = fmt::format("{} {}", path, version);
        ASSERT_TRUE(client_->write_file(path, contents));
        EXPECT_EQ(client_->read_file(path).value_or(""), contents);
      }
    });
  }
}

}  // namespace
}  // namespace quorumfs::client
