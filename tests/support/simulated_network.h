#pragma once

#include <map>
#include <vector>

#include "io/network.h"

namespace quorumfs {

class SimulatedMachine;

// The sockets of one machine. Like TCP, a connection never loses or reorders a frame silently.
// If several machines listen on one address, a connection reaches the newest one that answers.
class SimulatedNetwork : public Network {
 public:
  explicit SimulatedNetwork(SimulatedMachine& machine) : machine_(machine) {}

  Result<std::unique_ptr<Listener>> listen(const std::string& address,
                                           AcceptHandler on_accept) override;
  Future<Result<std::unique_ptr<Connection>>> connect(std::string address,
                                                      TrafficClass traffic_class,
                                                      Duration timeout) override;

  // Breaks every connection of this machine and drops the frames in flight in both directions.
  void reset_connections();

  // Makes all connections toward this machine, or only the bulk ones, share one link. Zero removes
  // the limit, also for the frames that wait. Small frames overtake the large ones of other
  // connections, as with fair queueing.
  void set_receive_rate(uint64_t bytes_per_second, bool limits_only_bulk = false);

  // Makes the frames that this machine gets from others than masters share one queue, which passes
  // `frames_per_second`. It stands for the cost of a packet. Zero removes the limit.
  void set_frame_rate(int64_t frames_per_second) { frame_rate_ = frames_per_second; }

  // Puts this machine behind a link of its own, which adds `round_trip` and carries
  // `bytes_per_second` each way. Its connections take turns in segments, so frames arrive
  // gradually, as with TCP.
  void set_access_link(uint64_t bytes_per_second, Duration round_trip);

  // Includes the frames that are on their way, and those that a reset discarded.
  uint64_t get_received_bytes() const { return received_bytes_; }
  uint64_t get_sent_bytes() const { return sent_bytes_; }
  uint64_t get_sent_frame_count() const { return sent_frame_count_; }

 private:
  friend class SimulatedMachine;
  friend class Simulation;
  class Socket;
  class SocketConnection;
  struct SocketListener;
  class AccessLink;
  using ConnectFuture = Future<Result<std::unique_ptr<Connection>>>;

  void attempt_connection(const std::string& address, TrafficClass traffic_class,
                          Duration round_trip, MonotonicTime deadline, const ConnectFuture& future);
  std::shared_ptr<Socket> create_socket(SimulatedMachine& remote_machine,
                                        TrafficClass traffic_class, Duration round_trip);
  // Returns when a frame that is sent to this machine now has passed its link.
  MonotonicTime reserve_link(size_t size, TrafficClass traffic_class);
  // Returns how long a frame that `sender` sends now waits for the queue of set_frame_rate.
  Duration reserve_frame(const SimulatedMachine& sender);
  std::vector<std::shared_ptr<Socket>> list_sockets();

  void resume_deliveries();
  void close_all_sockets();

  // Drops the connections without telling the peers, which get a reset when they next send.
  void forget_connections();

  SimulatedMachine& machine_;
  // An entry outlives its listener, so that the address still routes to this machine.
  std::map<std::string, std::weak_ptr<AcceptHandler>> listeners_;
  std::vector<std::weak_ptr<Socket>> sockets_;
  uint64_t receive_rate_ = 0;
  bool limits_only_bulk_ = false;
  MonotonicTime link_idle_time_;
  int64_t frame_rate_ = 0;
  MonotonicTime frame_queue_idle_time_;
  std::shared_ptr<AccessLink> uplink_;
  std::shared_ptr<AccessLink> downlink_;
  uint64_t received_bytes_ = 0;
  uint64_t sent_bytes_ = 0;
  uint64_t sent_frame_count_ = 0;
};

}  // namespace quorumfs
