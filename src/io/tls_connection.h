#pragma once

#include "io/arrival_meter.h"
#include "io/event_loop.h"
#include "io/frame_codec.h"
#include "io/send_window.h"
#include "io/tls_stream.h"

namespace quorumfs {

// A connection that does its socket I/O and TLS on the thread of `loop`.
class TlsConnection final : public Connection {
 public:
  // `stream` has completed its handshake. `on_sent` is called whenever the queue may have shrunk.
  TlsConnection(EventLoop& loop, std::unique_ptr<TlsStream> stream,
                EventLoop::Callback on_sent = nullptr);

  // Together these move the connection to another thread, each called on the thread of its loop.
  // Between them, the connection can only be destroyed.
  void detach_loop();
  void attach_loop(EventLoop& loop);

  void start_receiving(Handlers handlers) override;
  void set_receiving_paused(bool is_paused) override;
  void send_frame(BufferChain frame) override;
  size_t get_queued_size() const override;
  const PeerIdentity& get_peer() const override { return peer_; }
  Duration get_initial_round_trip() const override { return initial_round_trip_; }

 private:
  void handle_events(uint32_t events);
  Status receive_batch();
  void report_arrival(size_t size, bool is_incomplete);
  Status send_batch();
  void flush_queue();
  void update_watch();

  EventLoop* loop_ = nullptr;
  const PeerIdentity peer_;
  const Duration initial_round_trip_;
  std::unique_ptr<TlsStream> stream_;  // Null once the connection has closed.
  EventLoop::Callback on_sent_;
  Handlers handlers_;
  bool is_paused_ = false;
  bool has_send_failed_ = false;
  FrameReader reader_;
  ArrivalMeter arrival_meter_;
  FrameWriter writer_;
  SendWindow window_;  // Only for bulk connections.
  std::optional<DeferredCall> flush_;
  std::optional<DescriptorWatch> watch_;
};

}  // namespace quorumfs
