#include "cli/deployment/node_config.h"

#include <absl/strings/str_join.h>
#include <absl/strings/str_replace.h>
#include <gmock/gmock.h>

#include <fstream>

#include "client/client_config.h"
#include "support/temporary_directory.h"

namespace quorumfs::cli {
namespace {

using testing::HasSubstr;

constexpr char kNodes[] = R"(
[[nodes]]
name = "master-1"
role = "master"
address = "host-1:7400"

[[nodes]]
name = "cache-1"
role = "cache"
address = "host-2:7400"
upstreams = ["master-1"]
page_cache_size = 3000001
)";

class NodeConfigTest : public testing::Test {
 protected:
  const std::string& write_file(const std::string& text) {
    std::ofstream(path_) << text;
    return path_;
  }

  std::string get_load_error(const std::string& text) {
    const Result<ClusterConfig> config = load_cluster_config(write_file(text));
    return config ? "" : config.error().message;
  }

  TemporaryDirectory directory_;
  std::string path_ = directory_.get_path() / "config.toml";
};

TEST_F(NodeConfigTest, NodeSettingsOverrideTopLevelSettings) {
  const auto cluster =
      load_cluster_config(write_file(std::string("page_cache_size = '10GiB'") + kNodes)).value();
  EXPECT_EQ(cluster.nodes[0].options.page_cache_size, 10 * kGiB);
  EXPECT_EQ(cluster.nodes[1].options.page_cache_size, 3000001);
}

TEST_F(NodeConfigTest, AcceptsAFileSavedOnWindows) {
  const std::string text = std::string("\xef\xbb\xbflog_size = \"10 gib\"") + kNodes;
  const auto cluster = load_cluster_config(write_file(absl::StrReplaceAll(text, {{"\n", "\r\n"}})));
  EXPECT_EQ(cluster.value().nodes[0].options.log_size, 10 * kGiB);
}

TEST_F(NodeConfigTest, NamesTheLineAndCauseOfEachError) {
  const std::pair<std::string, std::string> cases[] = {
      {"log_sise = 1", ":13: log_sise: unknown key"},
      {"log_size = true", ":13: log_size: expected a quoted size"},
      {"log_size = '10 G'", R"(:13: log_size: invalid size "10 G")"},
      {"log_size = 256", ":13: log_size: 256 B is below the minimum of 2 MiB"},
      {"log_size = 10GiB", ":13: "},
      {"checkpoint_interval = 15", ":13: checkpoint_interval: expected a quoted duration"},
      {"http_address = 'host'", R"(:13: http_address: invalid address "host")"},
      {"[[nodes]]", ":13: name: required key is missing"},
      {"[[nodes]]\nname = 'cache-1'", ":14: name: cache-1 is already used"},
      {"[[nodes]]\nname = 'a/b'", R"(:14: name: invalid name "a/b")"},
      {"[[nodes]]\nrole = 'primary'", R"(:14: role: invalid role "primary")"},
      {"[[nodes]]\nupstreams = ['slave-9']", R"(:14: upstreams: no node is named "slave-9")"},
      {"capacity = '8000 PiB'", "below 4096 PiB"},
      {"[[nodes]]\naddress = 'host:65000'", ":13: http_address: required, because"},
      {"rack = '" + std::string(300, 'r') + "'", ":13: rack: 300 bytes exceed the limit of 255"},
      {"http_address = '" + std::string(300, 'h') + ":1'", ":13: http_address: 302 bytes exceed"},
      {R"(data_directory = "a\u0000b")", ":13: data_directory: the string contains a zero byte"},
      {absl::StrJoin(std::vector<std::string>(300'000, "a"), ".") + " = 1", ":13: too many dots"},
      {absl::StrJoin(std::vector<std::string>(16'000, "a"), ".") + " = 1", ":13: a: unknown key"},
  };
  for (const auto& [suffix, expected_error] : cases) {
    EXPECT_THAT(get_load_error(kNodes + suffix), HasSubstr(expected_error));
  }
  EXPECT_THAT(get_load_error(""), HasSubstr(R"(role = "master")"));
  EXPECT_THAT(get_load_error(std::string(2 * kMiB, '#')), HasSubstr("exceeds the limit of 1 MiB"));
}

TEST_F(NodeConfigTest, ReadsBackWhatItWrites) {
  NodeConfig expected = load_cluster_config(write_file(kNodes)).value().nodes[0];
  expected.options.self.id = NodeId{7};
  expected.options.self.rack = "Zürich \"B\"";
  expected.options.nodes = {expected.options.self};
  expected.options.capacity = kGiB + 1;
  expected.options.checkpoint_interval = 61001ms;
  expected.data_directory = "/srv/back\\slash";

  const NodeConfig node = load_node_config(write_file(format_node_config(expected))).value();
  EXPECT_EQ(node.options.self, expected.options.self);
  EXPECT_EQ(node.options.capacity, kGiB + 1);
  EXPECT_EQ(node.options.checkpoint_interval, 61001ms);
  EXPECT_EQ(node.log_directory, "/srv/back\\slash");
  EXPECT_EQ(node.http_address, "127.0.0.1:8400");

  const std::string client_text = format_client_config("keys", 3s, expected.options.nodes);
  const client::ClientConfig client = client::load_client_config(write_file(client_text)).value();
  EXPECT_EQ(client.options.nodes, expected.options.nodes);
  EXPECT_EQ(client.options.timeout, 3s);
  EXPECT_EQ(client.credential_directory, directory_.get_path() / "keys");
}

}  // namespace
}  // namespace quorumfs::cli
