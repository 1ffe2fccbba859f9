#include "io/tls_connection.h"

#include <sys/socket.h>

#include "io/tcp_socket.h"

namespace quorumfs {

TlsConnection::TlsConnection(EventLoop& loop, std::unique_ptr<TlsStream> stream,
                             EventLoop::Callback on_sent)
    : peer_(stream->get_peer()),
      initial_round_trip_(get_min_round_trip(stream->get_descriptor())),
      stream_(std::move(stream)),
      on_sent_(std::move(on_sent)) {
  attach_loop(loop);
}

void TlsConnection::detach_loop() {
  watch_.reset();
  flush_.reset();
}

void TlsConnection::attach_loop(EventLoop& loop) {
  loop_ = &loop;
  flush_.emplace(loop, [this] {
    flush_queue();
    update_watch();
  });
  flush_->schedule();
}

void TlsConnection::start_receiving(Handlers handlers) {
  handlers_ = std::move(handlers);
  update_watch();
}

void TlsConnection::set_receiving_paused(bool is_paused) {
  if (std::exchange(is_paused_, is_paused) == is_paused) return;
  flush_->schedule();  // The watch's handler may be running now.
}

void TlsConnection::send_frame(BufferChain frame) {
  if (!stream_ || has_send_failed_) return;
  // Otherwise a flush is scheduled already, or the watch is waiting for EPOLLOUT.
  if (get_queued_size() == 0) flush_->schedule();
  writer_.push_frame(std::move(frame));
}

size_t TlsConnection::get_queued_size() const {
  if (!stream_ || has_send_failed_) return 0;
  return writer_.get_queued_size() + stream_->get_unsent_size();
}

// Moves one batch in each direction, so that a busy connection cannot monopolize the thread.
void TlsConnection::handle_events(uint32_t events) {
  if ((events & ~EPOLLIN) != 0) flush_queue();
  if ((events & ~EPOLLOUT) != 0 && handlers_.on_frame && !is_paused_) {
    if (const Status status = receive_batch(); !status) {
      watch_.reset();
      stream_.reset();
      writer_ = {};
      handlers_.on_close({ErrorCode::disconnected, status.error().message});
      return;
    }
  }
  update_watch();
}

Status TlsConnection::receive_batch() {
  QFS_TRY(stream_->receive_records());
  const auto deliver_frame = [this](Buffer frame) { handlers_.on_frame(std::move(frame)); };
  std::array<char, TlsStream::kMaxRecordSize> scratch;
  const size_t received_size = stream_->get_input_size();
  for (bool has_record = false;; has_record = true) {
    const std::span<char> range = reader_.get_unfilled_range();
    const size_t size = QFS_TRY(stream_->decrypt_into(range.empty() ? scratch : range));
    if (size == 0) {
      if (received_size > 0)
        report_arrival(received_size, !has_record || reader_.has_partial_frame());
      return {};
    }
    if (range.empty()) {
      QFS_TRY(reader_.consume_bytes({scratch.data(), size}, deliver_frame));
    } else {
      reader_.mark_filled(size, deliver_frame);
    }
  }
}

void TlsConnection::report_arrival(size_t size, bool is_incomplete) {
  if (!is_incomplete || !handlers_.on_partial_frame) return arrival_meter_.record_complete_read();
  if (const auto time = arrival_meter_.record_partial_read(loop_->get_time(), size)) {
    handlers_.on_partial_frame(*time);
  }
}

Status TlsConnection::send_batch() {
  std::array<char, TlsStream::kMaxRecordSize> scratch;
  while (writer_.get_queued_size() > 0 && stream_->can_encrypt()) {
    QFS_TRY(stream_->encrypt_record(writer_.take_block(scratch)));
  }
  QFS_TRY(stream_->send_records());
  if (stream_->get_traffic_class() == TrafficClass::bulk) {
    window_.record_send(stream_->get_descriptor(), loop_->get_time(), get_queued_size() > 0);
  }
  return {};
}

void TlsConnection::flush_queue() {
  if (get_queued_size() == 0) return;
  if (!send_batch()) {
    // The receiving side reports the end of the connection after the frames that have arrived.
    shutdown(stream_->get_descriptor(), SHUT_RDWR);
    has_send_failed_ = true;
    writer_ = {};
  }
  if (on_sent_) on_sent_();
}

void TlsConnection::update_watch() {
  if (!stream_) return;
  uint32_t events = 0;
  if (handlers_.on_frame && !is_paused_) events |= EPOLLIN;
  if (get_queued_size() > 0) events |= EPOLLOUT;
  if (events == 0) {
    watch_.reset();  // An empty mask would still report EPOLLHUP in every iteration.
  } else if (watch_) {
    watch_->set_events(events);
  } else {
    watch_.emplace(*loop_, stream_->get_descriptor(), events,
                   [this](uint32_t ready_events) { handle_events(ready_events); });
  }
}

}  // namespace quorumfs
