#pragma once

#include <span>

#include "io/credentials.h"
#include "io/file_descriptor.h"
#include "io/openssl_objects.h"
#include "io/socket_table.h"

namespace quorumfs {

// Returns a context for both ends of mutual TLS 1.3 under the authorities of `credential`.
Result<OpenSslPointer<SSL_CTX>> create_tls_context(const Credential& credential);

// TLS over a non-blocking socket. One system call moves many records, through buffers that belong
// to the calling thread, so an idle stream holds none. One thread at a time may use a stream.
class TlsStream {
 public:
  static constexpr size_t kMaxRecordSize = 16 * kKiB;  // Plaintext.

  // The records that one key encrypts. RFC 8446, section 5.5, allows 2^24.5 with AES-GCM.
  static constexpr uint32_t kMaxKeyUseCount = 1 << 18;

  // A client passes the class that it requests; a server passes nullopt.
  TlsStream(SSL_CTX& context, FileDescriptor socket, std::optional<TrafficClass> requested_class,
            std::shared_ptr<SocketTable> sockets);
  TlsStream(TlsStream&&) = delete;

  // Returns true once both ends have accepted each other, or false if it needs more input.
  Result<bool> continue_handshake();

  // Both require a complete handshake.
  const PeerIdentity& get_peer() const { return peer_; }
  TrafficClass get_traffic_class() const { return traffic_class_; }

  int get_descriptor() const { return socket_.get(); }

  // Reads from the socket once. The caller must then call decrypt_into until it returns zero.
  Status receive_records();
  size_t get_input_size() const { return input_.size(); }  // Received, and not yet decrypted.
  Result<size_t> decrypt_into(std::span<char> output);

  // After encrypting, the caller must call send_records before the thread uses another stream.
  bool can_encrypt() const;
  Status encrypt_record(std::string_view plaintext);
  Status send_records();

  // Returns the number of encrypted bytes that the kernel refused in the last send_records.
  size_t get_unsent_size() const { return unsent_.size(); }

 private:
  static const BIO_METHOD* get_buffer_method();
  static int read_buffered_input(BIO* bio, char* output, int size);

  Result<bool> continue_as_client();
  Result<bool> continue_as_server();
  Result<bool> admit_peer();
  Result<bool> check_handshake_result(int result);

  const FileDescriptor socket_;
  SocketTable::Registration registration_;
  const OpenSslPointer<SSL> ssl_;
  TrafficClass traffic_class_;
  bool has_requested_class_ = false;
  uint32_t key_use_count_ = 0;
  PeerIdentity peer_;
  std::string_view input_;
  Buffer unsent_;
};

}  // namespace quorumfs
