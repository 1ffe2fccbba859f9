// Joins network namespaces by links with a delay, for benchmarks/fleet. It needs no netem.
//
// Usage: link_emulator DELAY_MICROSECONDS (NAMESPACE_PATH [PORT:MESSAGES_PER_SECOND]...)...
//
// Each PORT is served on the loopback address of the namespace before it, and appears there in all
// other namespaces. A port with a nonzero rate takes that many messages per second in arrival
// order. Namespaces that have such a port are exempt from each other's limits.
#include <fcntl.h>
#include <sched.h>

#include <array>
#include <boost/asio/as_tuple.hpp>
#include <boost/asio/co_spawn.hpp>
#include <boost/asio/experimental/channel.hpp>
#include <boost/asio/io_context.hpp>
#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/steady_timer.hpp>
#include <boost/asio/use_awaitable.hpp>
#include <boost/asio/write.hpp>
#include <chrono>
#include <deque>
#include <iostream>
#include <memory>
#include <span>
#include <string>

namespace {

namespace asio = boost::asio;
using asio::ip::tcp;
using Clock = std::chrono::steady_clock;
using Socket = std::shared_ptr<tcp::socket>;

constexpr size_t kMaxMessageSize = 256 << 10;
constexpr size_t kMaxQueuedMessageCount = 4096;  // In one direction of a connection.
constexpr auto kReturnErrors = asio::as_tuple(asio::use_awaitable);

struct Namespace {
  int descriptor = -1;
  bool has_limited_port = false;
};

struct Port {
  const Namespace& home;
  tcp::endpoint endpoint;
  Clock::duration message_interval{};
  Clock::time_point free_time;  // When it has taken all earlier messages.
};

struct Message {
  Clock::time_point delivery_time;
  std::string bytes;  // Empty at the end of the stream.
};

using MessageQueue = asio::experimental::channel<void(boost::system::error_code, Message)>;

// Sockets belong to the namespace in which they were opened.
void enter_namespace(const Namespace& target) {
  if (setns(target.descriptor, CLONE_NEWNET) != 0) {
    throw std::system_error(errno, std::generic_category(), "cannot enter a network namespace");
  }
}

class LinkEmulator {
 public:
  explicit LinkEmulator(Clock::duration delay) : delay_(delay) {}

  void add_namespace(const char* path) { namespaces_.push_back({open(path, O_RDONLY)}); }

  void add_port(uint16_t number, int message_rate) {
    Namespace& home = namespaces_.at(namespaces_.size() - 1);
    Port& port = ports_.emplace_back(home, tcp::endpoint(asio::ip::address_v4::loopback(), number));
    if (message_rate == 0) return;
    port.message_interval = Clock::duration(std::chrono::seconds(1)) / message_rate;
    home.has_limited_port = true;
  }

  void forward_forever() {
    for (const Namespace& source : namespaces_) {
      enter_namespace(source);
      for (Port& port : ports_) {
        if (&port.home == &source) continue;
        spawn_task(accept_connections({context_, port.endpoint}, port, !source.has_limited_port));
      }
    }
    context_.run();
  }

 private:
  void spawn_task(asio::awaitable<void> task) {
    asio::co_spawn(context_, std::move(task), [](const std::exception_ptr& error) {
      if (error) std::rethrow_exception(error);
    });
  }

  asio::awaitable<void> accept_connections(tcp::acceptor acceptor, Port& port, bool is_limited) {
    while (true) {
      auto [error, client] = co_await acceptor.async_accept(kReturnErrors);
      if (error) continue;
      spawn_task(
          connect_client(std::make_shared<tcp::socket>(std::move(client)), port, is_limited));
    }
  }

  asio::awaitable<void> connect_client(Socket client, Port& port, bool is_limited) {
    enter_namespace(port.home);
    const auto server = std::make_shared<tcp::socket>(context_, tcp::v4());
    const auto [error] = co_await server->async_connect(port.endpoint, kReturnErrors);
    if (error) co_return;
    spawn_task(read_messages(client, server, is_limited ? &port : nullptr));
    spawn_task(read_messages(server, client, nullptr));
  }

  asio::awaitable<void> read_messages(Socket source, Socket destination, Port* limited_port) {
    destination->set_option(tcp::no_delay(true));
    source->non_blocking(true);
    const auto queue = std::make_shared<MessageQueue>(context_, kMaxQueuedMessageCount);
    spawn_task(deliver_messages(queue, source, destination));
    for (bool is_open = true; is_open;) {
      boost::system::error_code error;
      const size_t size = source->read_some(asio::buffer(buffer_), error);
      if (error == asio::error::would_block) {
        co_await source->async_wait(tcp::socket::wait_read, kReturnErrors);
        continue;
      }
      is_open = !error;
      Clock::time_point time = Clock::now();
      if (limited_port != nullptr) {
        time = std::max(limited_port->free_time, time) + limited_port->message_interval;
        limited_port->free_time = time;
      }
      Message message{time + delay_, std::string(buffer_.data(), size)};
      co_await queue->async_send({}, std::move(message), kReturnErrors);
    }
  }

  asio::awaitable<void> deliver_messages(std::shared_ptr<MessageQueue> queue, Socket source,
                                         Socket destination) {
    asio::steady_timer timer(context_);
    boost::system::error_code ignored_error;
    while (true) {
      const Message message = co_await queue->async_receive(asio::use_awaitable);
      timer.expires_at(message.delivery_time);
      co_await timer.async_wait(asio::use_awaitable);
      if (message.bytes.empty()) break;
      const auto [error, size] =
          co_await asio::async_write(*destination, asio::buffer(message.bytes), kReturnErrors);
      if (error) std::ignore = source->close(ignored_error);
    }
    std::ignore = destination->shutdown(tcp::socket::shutdown_send, ignored_error);
  }

  const Clock::duration delay_;
  asio::io_context context_{1};
  std::deque<Namespace> namespaces_;
  std::deque<Port> ports_;
  std::array<char, kMaxMessageSize> buffer_{};
};

}  // namespace

int main(int argument_count, char** arguments) try {
  if (argument_count < 2) throw std::invalid_argument("expected DELAY_MICROSECONDS");
  LinkEmulator emulator{std::chrono::microseconds(std::stoi(arguments[1]))};
  for (const std::string argument : std::span(arguments, argument_count).subspan(2)) {
    if (argument.starts_with('/')) {
      emulator.add_namespace(argument.c_str());
    } else {
      emulator.add_port(std::stoi(argument), std::stoi(argument.substr(argument.find(':') + 1)));
    }
  }
  emulator.forward_forever();
} catch (const std::exception& error) {
  std::cerr << "link_emulator: " << error.what() << '\n';
  return 1;
}
