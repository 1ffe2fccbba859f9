#include "io/tls_network.h"

#include <absl/cleanup/cleanup.h>
#include <gmock/gmock.h>
#include <sys/resource.h>

#include "io/tls_stream.h"
#include "support/loop_load.h"
#include "support/loopback_address.h"
#include "support/random_bytes.h"
#include "support/temporary_directory.h"

namespace quorumfs {
namespace {

Buffer make_frame(size_t size) { return make_random_buffer(size, /*seed=*/size); }

// Records what a connection delivers.
struct Receiver {
  explicit Receiver(Connection& connection) {
    connection.start_receiving({[this](Buffer frame) { frames.push_back(std::move(frame)); },
                                [this](Error) { is_closed = true; }});
  }

  std::vector<Buffer> frames;
  bool is_closed = false;
};

class TlsNetworkTest : public testing::TestWithParam<TrafficClass> {
 protected:
  Credential issue(const PeerIdentity& identity, Duration validity = 1h) const {
    return issue_credential(authority, identity, validity).value();
  }

  void run_until(const std::function<bool()>& condition) {
    loop.run_task([&]() -> Task<> {
      while (!condition()) co_await loop.sleep_for(1ms);
    }());
  }

  // Calls `step` in each iteration until the loop counts as busy, or as idle.
  void change_load(bool is_busy, const std::function<void()>& step = [] {}) {
    loop.run_task([&]() -> Task<> {
      while (loop.is_busy() != is_busy) {
        step();
        if (is_busy) lengthen_loop_iteration();
        co_await loop.sleep_for(is_busy ? 0ms : 5ms);
      }
    }());
  }

  Result<std::unique_ptr<Connection>> connect(Network& network, Duration timeout = 30s) {
    return loop.run_task([&]() -> Task<Result<std::unique_ptr<Connection>>> {
      co_return co_await network.connect(address.to_string(), GetParam(), timeout);
    }());
  }

  std::unique_ptr<Connection> connect_and_accept() {
    auto connection = connect(*client).value();
    run_until([&] { return !accepted.empty(); });
    return connection;
  }

  void expect_refusal(const Credential& credential) {
    const auto network = create_tls_network(loop, credential).value();
    EXPECT_TRUE(connect(*network).has_error(ErrorCode::unauthorized));
    EXPECT_TRUE(accepted.empty());
  }

  EventLoop loop;
  LoopbackAddress address;
  Credential authority = create_authority("studio", 24h).value();
  std::unique_ptr<Network> server =
      create_tls_network(loop, issue({"master-1", CredentialRole::master})).value();
  std::unique_ptr<Network> client = create_tls_network(loop, issue({"artist"})).value();
  std::vector<std::unique_ptr<Connection>> accepted;
  std::unique_ptr<Listener> listener =
      server
          ->listen(address.to_string(),
                   [this](auto connection) { accepted.push_back(std::move(connection)); })
          .value();
};

INSTANTIATE_TEST_SUITE_P(Classes, TlsNetworkTest,
                         testing::Values(TrafficClass::control, TrafficClass::bulk));

TEST_P(TlsNetworkTest, AuthenticatesBothEnds) {
  const auto connection = connect_and_accept();
  EXPECT_EQ(connection->get_peer().name, "master-1");
  EXPECT_EQ(connection->get_peer().role, CredentialRole::master);
  EXPECT_EQ(accepted[0]->get_peer().name, "artist");
  EXPECT_EQ(accepted[0]->get_peer().role, CredentialRole::read_only);
  EXPECT_FALSE(accepted[0]->get_peer().allows_root);
  EXPECT_EQ(accepted[0]->get_peer().host, "127.0.0.1");
}

TEST_P(TlsNetworkTest, DeliversFramesOfEverySizeInOrderInBothDirections) {
  const auto connection = connect_and_accept();
  std::vector<Buffer> frames = {Buffer(), make_frame(kMaxFrameSize)};
  Random random(1);
  for (int index = 0; index < 300; ++index) {
    frames.push_back(make_frame(random.draw_index(1 << random.draw_index(19))));
  }
  for (const Buffer& frame : frames) {
    connection->send_frame({frame});
    accepted[0]->send_frame({frame});
  }
  Receiver at_client(*connection);
  Receiver at_server(*accepted[0]);
  run_until([&] { return at_client.frames.size() + at_server.frames.size() == 2 * frames.size(); });
  EXPECT_TRUE(at_client.frames == frames);
  EXPECT_TRUE(at_server.frames == frames);
  run_until([&] { return connection->get_queued_size() == 0; });
}

TEST_P(TlsNetworkTest, KeepsFramesInOrderWhileTheLoadChanges) {
  const auto connection = connect_and_accept();
  Receiver at_client(*connection);
  Receiver at_server(*accepted[0]);
  std::vector<Buffer> frames;
  const auto send_frames = [&] {
    frames.push_back(Buffer::copy_from(std::to_string(frames.size())));
    connection->send_frame({frames.back()});
    accepted[0]->send_frame({frames.back()});
  };
  for (int round = 0; round < 8; ++round) change_load(round % 2 == 0, send_frames);
  run_until([&] { return at_client.frames.size() + at_server.frames.size() == 2 * frames.size(); });
  EXPECT_TRUE(at_client.frames == frames);
  EXPECT_TRUE(at_server.frames == frames);
  run_until([&] { return accepted[0]->get_queued_size() == 0; });
}

TEST_P(TlsNetworkTest, ClosesAConnectionThatIsMovingBetweenThreads) {
  for (const int move_count : {1, 2}) {
    change_load(/*is_busy=*/false);
    const auto connection = connect_and_accept();
    Receiver receiver(*connection);
    for (int move = 0; move < move_count; ++move) {
      change_load(move == 0);
      accepted[0]->send_frame({make_frame(10)});
      run_until([] { return true; });  // Starts the move, and handles no event.
    }
    accepted.clear();
    run_until([&] { return receiver.is_closed; });
  }
}

TEST_P(TlsNetworkTest, PausedReceiverAppliesBackPressure) {
  const auto connection = connect_and_accept();
  Receiver receiver(*accepted[0]);
  accepted[0]->set_receiving_paused(true);
  const Buffer frame = make_frame(kMiB);
  for (int index = 0; index < 64; ++index) connection->send_frame({frame});
  run_until([iteration_count = 0]() mutable { return ++iteration_count == 200; });
  EXPECT_GT(connection->get_queued_size(), 16 * kMiB);

  accepted[0]->set_receiving_paused(false);
  run_until([&] { return receiver.frames.size() == 64; });
}

TEST_P(TlsNetworkTest, ReportsAClosedPeerAndDropsLaterFrames) {
  const auto connection = connect_and_accept();
  Receiver receiver(*connection);
  connection->send_frame({make_frame(8 * kMiB)});
  accepted.clear();
  run_until([&] { return receiver.is_closed; });
  connection->send_frame({make_frame(10)});
  run_until([&] { return connection->get_queued_size() == 0; });
}

TEST_P(TlsNetworkTest, SurvivesTheDescriptorLimit) {
#if __has_feature(undefined_behavior_sanitizer)
  GTEST_SKIP() << "UBSan's vptr check opens a pipe, and reports an error if it cannot";
#endif
  run_until([] { return true; });  // The loop opens a descriptor when it first runs.
  rlimit original_limit{};
  ASSERT_EQ(getrlimit(RLIMIT_NOFILE, &original_limit), 0);
  const absl::Cleanup restore_limit = [&] { setrlimit(RLIMIT_NOFILE, &original_limit); };
  const rlimit low_limit{256, original_limit.rlim_max};
  ASSERT_EQ(setrlimit(RLIMIT_NOFILE, &low_limit), 0);
  std::vector<FileDescriptor> descriptors;
  while (descriptors.emplace_back(dup(STDERR_FILENO)).is_open()) {
  }
  descriptors.resize(descriptors.size() - 3);  // The failed one, and one for each socket.

  // Each attempt reaches the limit one descriptor later.
  while (!connect(*client)) {
    ASSERT_FALSE(descriptors.empty());
    descriptors.pop_back();
    accepted.clear();  // The server's end of a failed attempt would keep the freed descriptor.
  }
}

TEST_P(TlsNetworkTest, AcceptsManyClientsAtOnce) {
  std::vector<Future<Result<std::unique_ptr<Connection>>>> attempts(200);
  for (auto& attempt : attempts) attempt = client->connect(address.to_string(), GetParam(), 60s);
  loop.run_task([&]() -> Task<> {
    for (auto& attempt : attempts) EXPECT_TRUE(co_await attempt);
  }());
}

TEST_P(TlsNetworkTest, RefusesAClientOfAnotherAuthority) {
  Credential credential =
      issue_credential(create_authority("studio", 1h).value(), {"artist"}, 1h).value();
  credential.authority_certificate = authority.certificate;
  expect_refusal(credential);
}

TEST_P(TlsNetworkTest, RefusesAServerOfAnotherAuthority) {
  Credential credential = issue({"artist"});
  credential.authority_certificate = create_authority("studio", 1h).value().certificate;
  expect_refusal(credential);
}

TEST_P(TlsNetworkTest, RefusesACertificateSignedByAClient) {
  Credential credential =
      issue_credential(issue({"artist"}), {"master-2", CredentialRole::master}, 1h).value();
  credential.authority_certificate = authority.certificate;
  expect_refusal(credential);
}

TEST_P(TlsNetworkTest, RefusesAnExpiredCertificate) { expect_refusal(issue({"artist"}, -1h)); }

TEST_P(TlsNetworkTest, EndsAConnectionWhenItsCertificateExpires) {
  client = create_tls_network(loop, issue({"artist"}, 4s)).value();
  const auto connection = connect_and_accept();
  const Receiver receiver(*accepted[0]);
  run_until([&] { return receiver.is_closed; });
  EXPECT_GE(loop.get_wall_time(), client->get_statistics().credential_expiry_time);
}

TEST_P(TlsNetworkTest, EndsAConnectionWhenItsCertificateIsRevoked) {
  const auto connection = connect_and_accept();
  const Receiver receiver(*connection);
  server->revoke_credential(accepted[0]->get_peer().serial_number);
  run_until([&] { return receiver.is_closed; });
}

TEST_P(TlsNetworkTest, LoadsARenewedCredential) {
  const TemporaryDirectory directory;
  ASSERT_TRUE(save_credential(issue({"artist"}, -1h), directory.get_path()));
  client = create_tls_network(loop, load_credential(directory.get_path()).value()).value();
  EXPECT_TRUE(connect(*client).has_error(ErrorCode::unauthorized));
  ASSERT_TRUE(save_credential(issue({"artist"}), directory.get_path()));
  run_until([&] { return client->get_statistics().credential_expiry_time > loop.get_wall_time(); });
  EXPECT_TRUE(connect(*client));
}

TEST_P(TlsNetworkTest, TrustsEveryAuthorityOfTheCredential) {
  const Credential new_authority = create_authority("studio", 1h).value();
  for (const std::string& authorities : {authority.certificate + new_authority.certificate,
                                         new_authority.certificate + authority.certificate}) {
    Credential old_credential = issue({"master-1", CredentialRole::master});
    Credential new_credential = issue_credential(new_authority, {"artist"}, 1h).value();
    old_credential.authority_certificate = new_credential.authority_certificate = authorities;
    listener.reset();
    server = create_tls_network(loop, old_credential).value();
    listener = server->listen(address.to_string(), [](auto) {}).value();
    EXPECT_TRUE(connect(*create_tls_network(loop, new_credential).value()));

    new_credential = issue_credential(create_authority("studio", 1h).value(), {"x"}, 1h).value();
    new_credential.authority_certificate = authorities;
    expect_refusal(new_credential);
  }
}

TEST(TlsStreamTest, UpdatesItsKeyBeforeTheLimitOfRecords) {
  const Credential authority = create_authority("studio", 1h).value();
  const auto context = create_tls_context(issue_credential(authority, {"a"}, 1h).value()).value();
  static int received_update_count = 0;
  SSL_CTX_set_msg_callback(context.get(),
                           [](int is_write, int, int type, const void* bytes, size_t, SSL*, void*) {
                             if (is_write == 0 && type == SSL3_RT_HANDSHAKE &&
                                 *static_cast<const uint8_t*>(bytes) == SSL3_MT_KEY_UPDATE) {
                               ++received_update_count;
                             }
                           });
  std::array<int, 2> descriptors{};
  ASSERT_EQ(socketpair(AF_UNIX, SOCK_STREAM | SOCK_NONBLOCK, 0, descriptors.data()), 0);
  const auto sockets = std::make_shared<SocketTable>();
  TlsStream sender(*context, FileDescriptor(descriptors[0]), TrafficClass::control, sockets);
  TlsStream receiver(*context, FileDescriptor(descriptors[1]), std::nullopt, sockets);
  while (!sender.continue_handshake().value()) ASSERT_TRUE(receiver.continue_handshake());

  std::array<char, 16> output{};
  for (uint32_t count = 0; count <= TlsStream::kMaxKeyUseCount; ++count) {
    ASSERT_TRUE(sender.encrypt_record("a") && sender.send_records() && receiver.receive_records());
    ASSERT_EQ(receiver.decrypt_into(output).value(), 1);
  }
  EXPECT_EQ(received_update_count, 1);
}

TEST_P(TlsNetworkTest, RefusesAClientWithoutACertificate) {
  const OpenSslPointer<SSL_CTX> context(SSL_CTX_new(TLS_method()));
  const SocketAddress target = resolve_address(address.to_string()).value().front();
  TlsStream stream(*context, start_connecting(target).value(), GetParam(),
                   std::make_shared<SocketTable>());
  Result<bool> is_complete;
  run_until([&] {
    is_complete = stream.continue_handshake();
    return is_complete.value_or(true);
  });
  EXPECT_TRUE(is_complete.has_error(ErrorCode::unauthorized));
  EXPECT_TRUE(accepted.empty());
}

TEST_P(TlsNetworkTest, ReportsAClosedPortAndASilentServerAsUnreachable) {
  listener.reset();
  EXPECT_TRUE(connect(*client).has_error(ErrorCode::unreachable));
  const auto silent_socket =
      open_listening_socket(resolve_address(address.to_string()).value().front()).value();
  EXPECT_TRUE(connect(*client, 20ms).has_error(ErrorCode::unreachable));
}

TEST_P(TlsNetworkTest, ListenErrorNamesTheAddress) {
  for (const std::string& text : {address.to_string(), {"127.0.0.1"}, {"127.0.0.1:70000"}}) {
    EXPECT_THAT(server->listen(text, [](auto) {}).error().message, testing::HasSubstr(text));
  }
}

}  // namespace
}  // namespace quorumfs
