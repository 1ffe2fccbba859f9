#include "cli/http/status_server.h"

#include <httplib.h>
#include <poll.h>

#include <future>
#include <nlohmann/json.hpp>
#include <semaphore>

#include "base/text.h"
#include "cli/admin/status_report.h"
#include "cli/http/metrics_format.h"
#include "cli/http/status_page_assets.h"
#include "io/file_descriptor.h"
#include "protocol/enum_names.h"

namespace quorumfs::cli {
namespace {

// A connection occupies a thread, so each serves one request and must send it promptly.
constexpr size_t kThreadCount = 8;
constexpr size_t kMaxRequestSize = 64 * kKiB;
constexpr Duration kRequestTimeout = 1s;
constexpr Duration kResponseTimeout = 5s;
constexpr Duration kLoopTimeout = 5s;
constexpr Duration kStopPollInterval = 50ms;

constexpr int kMethodNotAllowed = 405;
constexpr int kServiceUnavailable = 503;

// Blocks the accepting thread while all others are busy. The library's queue has no bound, so its
// connections could take all file descriptors of the node.
class BoundedThreadPool final : public httplib::TaskQueue {
 public:
  void enqueue(std::function<void()> serve_connection) override {
    idle_threads_.acquire();
    threads_.enqueue([this, serve_connection = std::move(serve_connection)] {
      serve_connection();
      idle_threads_.release();
    });
  }

  void shutdown() override { threads_.shutdown(); }

 private:
  std::counting_semaphore<> idle_threads_{kThreadCount};
  httplib::ThreadPool threads_{kThreadCount};
};

// Limits the size and the total time of a request, and the total time of its response. The
// library's own stream limits only the time of each system call.
class BoundedStream final : public httplib::Stream {
 public:
  explicit BoundedStream(int descriptor) : descriptor_(descriptor) {}

  bool is_readable() const override { return wait_for_events(POLLIN, request_deadline_); }
  bool is_writable() const override { return true; }  // `write` waits.

  ssize_t read(char* bytes, size_t size) override {
    if (read_size_ == received_size_) {
      if (received_size_ == request_.size() || !is_readable()) return -1;
      const ssize_t count = recv(descriptor_, request_.data() + received_size_,
                                 request_.size() - received_size_, MSG_DONTWAIT);
      if (count <= 0) return count;
      received_size_ += count;
    }
    size = request_.copy(bytes, std::min(size, received_size_ - read_size_), read_size_);
    read_size_ += size;
    return static_cast<ssize_t>(size);
  }

  ssize_t write(const char* bytes, size_t size) override {
    response_deadline_ = std::min(response_deadline_, Clock::now() + kResponseTimeout);
    if (!wait_for_events(POLLOUT, response_deadline_)) return -1;
    return send(descriptor_, bytes, size, MSG_DONTWAIT | MSG_NOSIGNAL);
  }

  // No route uses the addresses.
  void get_remote_ip_and_port(std::string&, int&) const override {}
  void get_local_ip_and_port(std::string&, int&) const override {}
  int socket() const override { return descriptor_; }

 private:
  using Clock = std::chrono::steady_clock;

  bool wait_for_events(int16_t events, Clock::time_point deadline) const {
    pollfd entry{.fd = descriptor_, .events = events};
    return poll(&entry, 1, std::max(0, static_cast<int>((deadline - Clock::now()) / 1ms))) > 0;
  }

  const int descriptor_;
  const Clock::time_point request_deadline_ = Clock::now() + kRequestTimeout;
  Clock::time_point response_deadline_ = Clock::time_point::max();
  std::string request_ = std::string(kMaxRequestSize, '\0');
  size_t received_size_ = 0;
  size_t read_size_ = 0;
};

class BoundedServer final : public httplib::Server {
  bool process_and_close_socket(int descriptor) override {
    const FileDescriptor owner(descriptor);
    BoundedStream stream(descriptor);
    bool is_closed = false;
    const bool is_served = process_request(stream, /*close_connection=*/true, is_closed, nullptr);
    shutdown(descriptor, SHUT_RDWR);
    return is_served;
  }
};

template <typename T>
Task<> fulfill_promise(std::shared_ptr<std::promise<T>> promise, Task<T> task) {
  promise->set_value(co_await task);
}

// Runs before any request body is read.
httplib::Server::HandlerResponse refuse_other_methods(const httplib::Request& request,
                                                      httplib::Response& response) {
  if (request.method == "GET" || request.method == "HEAD") {
    return httplib::Server::HandlerResponse::Unhandled;
  }
  response.status = kMethodNotAllowed;
  return httplib::Server::HandlerResponse::Handled;
}

// The library's default, SO_REUSEPORT, would let two nodes share one port without an error.
void set_socket_options(int descriptor) {
  const int is_enabled = 1;
  setsockopt(descriptor, SOL_SOCKET, SO_REUSEADDR, &is_enabled, sizeof is_enabled);
}

}  // namespace

StatusServer::StatusServer(EventLoop& loop, Network& network, std::vector<NodeDescriptor> nodes,
                           std::function<NodeStatus()> get_local_status)
    : loop_(loop),
      admin_(loop, network, std::move(nodes)),
      get_local_status_(std::move(get_local_status)),
      node_name_(get_local_status_().node.name),
      server_(std::make_unique<BoundedServer>()) {
  server_->new_task_queue = [] { return new BoundedThreadPool; };
  server_->set_socket_options(set_socket_options).set_pre_routing_handler(refuse_other_methods);
  add_routes();
}

StatusServer::~StatusServer() {
  is_stopping_ = true;
  server_->stop();
  if (thread_.joinable()) thread_.join();
}

Status StatusServer::listen(const std::string& address) {
  const auto [host, port] = QFS_TRY(parse_address(address));
  errno = EADDRNOTAVAIL;  // A failed name lookup sets no errno.
  if (!server_->bind_to_port(host, port)) {
    return make_system_error(errno, "listen on http_address " + address);
  }
  thread_ = std::thread([this] {
    server_->listen_after_bind();
    is_stopping_ = true;
  });
  // Server::stop has no effect until the server runs.
  while (!server_->is_running() && !is_stopping_) std::this_thread::yield();
  return {};
}

void StatusServer::add_routes() {
  using httplib::Request, httplib::Response;
  server_->Get("/", [](const Request&, Response& response) {
    response.set_content(kStatusPageHtml, "text/html; charset=utf-8");
  });
  server_->Get("/status_page.js", [](const Request&, Response& response) {
    response.set_content(kStatusPageScript, "text/javascript; charset=utf-8");
  });
  server_->Get("/health", [this](const Request&, Response& response) {
    const NodeStatus status = run_on_loop(&StatusServer::fetch_local_status).value_or(NodeStatus());
    if (status.state != NodeState::serving) response.status = kServiceUnavailable;
    response.set_content(fmt::format("{}\n", to_string(status.state)), "text/plain");
  });
  server_->Get("/metrics", [this](const Request&, Response& response) {
    if (const auto status = run_on_loop(&StatusServer::fetch_local_status)) {
      response.set_content(format_prometheus_metrics(*status), "text/plain; version=0.0.4");
    } else {
      response.status = kServiceUnavailable;
    }
  });
  server_->Get("/status.json", [this](const Request&, Response& response) {
    const Duration sample_time = std::chrono::system_clock::now().time_since_epoch();
    if (const auto cluster = run_on_loop(&StatusServer::fetch_cluster_status)) {
      Json report = convert_cluster_to_json(*cluster);
      report["node"] = node_name_;
      report["time"] = to_seconds(sample_time);
      response.set_content(format_json(report), "application/json; charset=utf-8");
    } else {
      response.status = kServiceUnavailable;
    }
  });
}

Task<NodeStatus> StatusServer::fetch_local_status() { co_return get_local_status_(); }

Task<ClusterStatus> StatusServer::fetch_cluster_status() { return admin_.fetch_cluster_status(); }

template <typename T>
std::optional<T> StatusServer::run_on_loop(Task<T> (StatusServer::*fetch)()) {
  const auto promise = std::make_shared<std::promise<T>>();
  std::future<T> future = promise->get_future();
  loop_.post([this, fetch, promise, weak_tasks = std::weak_ptr(tasks_)] {
    if (const auto tasks = weak_tasks.lock()) {
      tasks->spawn(fulfill_promise(promise, (this->*fetch)()));
    }
  });
  for (Duration waited{}; waited < kLoopTimeout && !is_stopping_; waited += kStopPollInterval) {
    if (future.wait_for(kStopPollInterval) == std::future_status::ready) return future.get();
  }
  return std::nullopt;
}

}  // namespace quorumfs::cli
