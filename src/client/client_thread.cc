#include "client/client_thread.h"

#include <openssl/crypto.h>

#include "io/loop_thread.h"
#include "io/tls_network.h"

namespace quorumfs::client {
namespace {

// The client's threads may still use OpenSSL while `exit` runs its handlers. Only the first
// initialization counts, so this one precedes any by the program.
[[gnu::constructor(101)]] void disable_openssl_exit_handler() {
  OPENSSL_init_crypto(OPENSSL_INIT_NO_ATEXIT, nullptr);
}

}  // namespace

struct ClientThread::State {
  // The network and the tasks are created and destroyed on the loop's thread.
  void run_loop(const Credential& credential, std::promise<Status> started) {
    const auto created_network = create_tls_network(loop, credential);
    if (!created_network) return started.set_value(created_network.error());
    network = created_network->get();
    started.set_value({});
    loop.run();
    tasks.cancel_all();
  }

  EventLoop loop;
  Network* network = nullptr;
  TaskScope tasks;
  std::optional<LoopThread> thread;
};

Result<std::unique_ptr<ClientThread>> ClientThread::start(const std::string& credential_directory) {
  Credential credential = QFS_TRY(load_credential(credential_directory));
  std::unique_ptr<ClientThread> client_thread(new ClientThread);
  State& state = *client_thread->state_;
  std::promise<Status> started;
  std::future<Status> status = started.get_future();
  state.thread.emplace(
      "quorumfs-client", state.loop,
      [&state, credential = std::move(credential), started = std::move(started)]() mutable {
        state.run_loop(credential, std::move(started));
      });
  QFS_TRY(status.get());
  return client_thread;
}

ClientThread::ClientThread() : state_(std::make_unique<State>()) {}

ClientThread::~ClientThread() = default;

Runtime& ClientThread::get_runtime() { return state_->loop; }

Network& ClientThread::get_network() { return *state_->network; }

void ClientThread::post_task(Task<> task) {
  state_->loop.post(
      [&tasks = state_->tasks, task = std::move(task)]() mutable { tasks.spawn(std::move(task)); });
}

}  // namespace quorumfs::client
