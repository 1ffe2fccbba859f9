#include "io/tls_stream.h"

#include <absl/cleanup/cleanup.h>
#include <openssl/err.h>
#include <openssl/x509v3.h>

#include "io/tcp_socket.h"

namespace quorumfs {
namespace {

// Small enough to stay in the L2 cache between the cipher and the system call.
constexpr size_t kBatchSize = 256 * kKiB;

// The first matches the strength of the certificates and the cipher. With P-384, which a system's
// configuration may prefer, a handshake takes six times as long. The others serve older peers.
constexpr const char* kKeyExchangeGroups = "P-256:X25519:P-384:P-521";

// A server sends it in place of the traffic class.
constexpr uint8_t kConnectionLimitReply = 0xff;

std::span<char> get_input_buffer() {
  thread_local Buffer buffer = Buffer::allocate(kBatchSize);
  return {buffer.mutable_data(), buffer.size()};
}

std::string& get_output_buffer() {
  thread_local std::string buffer;
  return buffer;
}

// Returns the number of bytes that the kernel accepted.
Result<size_t> send_bytes(const FileDescriptor& socket, std::string_view bytes) {
  const ssize_t size = send(socket.get(), bytes.data(), bytes.size(), MSG_NOSIGNAL);
  if (size >= 0) return size;
  if (errno == EAGAIN) return 0;
  return make_system_error(errno, "send failed");
}

// All authorities of `init` have one name, so only the signature tells them apart.
int check_issuer(X509_STORE_CTX*, X509* subject, X509* issuer) {
  ERR_set_mark();
  const bool is_issuer = X509_check_issued(issuer, subject) == X509_V_OK &&
                         X509_verify(subject, X509_get0_pubkey(issuer)) == 1;
  ERR_pop_to_mark();
  return is_issuer ? 1 : 0;
}

bool add_authorities(X509_STORE& store, const std::vector<OpenSslPointer<X509>>& authorities) {
  if (authorities.size() > 1) X509_STORE_set_check_issued(&store, check_issuer);
  return std::ranges::all_of(authorities, [&](const OpenSslPointer<X509>& authority) {
    return X509_STORE_add_cert(&store, authority.get()) == 1;
  });
}

}  // namespace

Result<OpenSslPointer<SSL_CTX>> create_tls_context(const Credential& credential) {
  const auto authorities = QFS_TRY(parse_certificates(credential.authority_certificate));
  const auto certificate = QFS_TRY(parse_certificate(credential.certificate));
  const auto key = QFS_TRY(parse_private_key(credential.private_key));
  OpenSslPointer<SSL_CTX> owner(SSL_CTX_new(TLS_method()));
  SSL_CTX* context = owner.get();
  const bool is_configured = owner && SSL_CTX_set_min_proto_version(context, TLS1_3_VERSION) &&
                             SSL_CTX_set_ciphersuites(context, "TLS_AES_128_GCM_SHA256") &&
                             SSL_CTX_set1_groups_list(context, kKeyExchangeGroups) &&
                             SSL_CTX_set_num_tickets(context, 0) &&
                             add_authorities(*SSL_CTX_get_cert_store(context), authorities) &&
                             SSL_CTX_use_certificate(context, certificate.get()) &&
                             SSL_CTX_use_PrivateKey(context, key.get());
  if (!is_configured) return take_openssl_error(ErrorCode::invalid_argument, "invalid credential");
  SSL_CTX_set_verify(context, SSL_VERIFY_PEER | SSL_VERIFY_FAIL_IF_NO_PEER_CERT, nullptr);
  SSL_CTX_set_session_cache_mode(context, SSL_SESS_CACHE_OFF);
  SSL_CTX_set_mode(context, SSL_MODE_RELEASE_BUFFERS | SSL_MODE_NO_AUTO_CHAIN);
  return owner;
}

const BIO_METHOD* TlsStream::get_buffer_method() {
  static const BIO_METHOD* const shared_method = [] {
    BIO_METHOD* method = BIO_meth_new(BIO_get_new_index() | BIO_TYPE_SOURCE_SINK, "batch");
    BIO_meth_set_read(method, read_buffered_input);
    BIO_meth_set_write(method, [](BIO*, const char* data, int size) {
      get_output_buffer().append(data, size);
      return size;
    });
    BIO_meth_set_ctrl(
        method, [](BIO*, int command, long, void*) -> long { return command == BIO_CTRL_FLUSH; });
    return method;
  }();
  return shared_method;
}

int TlsStream::read_buffered_input(BIO* bio, char* output, int size) {
  std::string_view& input = static_cast<TlsStream*>(BIO_get_data(bio))->input_;
  if (input.empty()) {
    BIO_set_retry_read(bio);
    return -1;
  }
  BIO_clear_retry_flags(bio);
  const size_t copied_size = input.copy(output, size);
  input.remove_prefix(copied_size);
  return static_cast<int>(copied_size);
}

TlsStream::TlsStream(SSL_CTX& context, FileDescriptor socket,
                     std::optional<TrafficClass> requested_class,
                     std::shared_ptr<SocketTable> sockets)
    : socket_(std::move(socket)),
      registration_(std::move(sockets), socket_.get(), /*is_accepted=*/!requested_class),
      ssl_(SSL_new(&context)),
      traffic_class_(requested_class.value_or(TrafficClass::control)) {
  BIO* buffers = BIO_new(get_buffer_method());
  QFS_ASSERT(ssl_ && buffers != nullptr);
  BIO_set_data(buffers, this);
  // The handshake reads the socket directly, so that it consumes nothing beyond its last record.
  SSL_set_bio(ssl_.get(), BIO_new_socket(socket_.get(), BIO_NOCLOSE), buffers);
  if (requested_class) {
    SSL_set_connect_state(ssl_.get());
  } else {
    SSL_set_accept_state(ssl_.get());
  }
}

Result<bool> TlsStream::continue_handshake() {
  const Result<bool> is_complete =
      SSL_is_server(ssl_.get()) ? continue_as_server() : continue_as_client();
  const Status send_status = send_records();  // After a failure this sends the alert.
  QFS_TRY(is_complete);
  QFS_TRY(send_status);
  if (!unsent_.empty()) return make_error(ErrorCode::disconnected, "the send buffer is full");
  if (!*is_complete) return false;

  BIO* buffers = SSL_get_wbio(ssl_.get());
  BIO_up_ref(buffers);
  SSL_set0_rbio(ssl_.get(), buffers);
  return true;
}

// A TLS 1.3 client finishes before the server has checked its certificate, so it waits for the
// server to echo the traffic class.
Result<bool> TlsStream::continue_as_client() {
  if (!has_requested_class_) {
    if (!QFS_TRY(check_handshake_result(SSL_write(ssl_.get(), &traffic_class_, 1)))) return false;
    has_requested_class_ = true;
  }
  uint8_t reply = 0;
  if (!QFS_TRY(check_handshake_result(SSL_read(ssl_.get(), &reply, 1)))) return false;
  if (reply == kConnectionLimitReply) {
    return make_error(ErrorCode::unreachable, "the node has reached its limit of connections");
  }
  return admit_peer();
}

Result<bool> TlsStream::continue_as_server() {
  if (!QFS_TRY(check_handshake_result(SSL_read(ssl_.get(), &traffic_class_, 1)))) return false;
  if (traffic_class_ > TrafficClass::bulk) {
    return make_error(ErrorCode::invalid_argument, "unknown traffic class: value={}",
                      static_cast<int>(traffic_class_));
  }
  if (QFS_TRY(admit_peer()))
    return check_handshake_result(SSL_write(ssl_.get(), &traffic_class_, 1));
  QFS_TRY(check_handshake_result(SSL_write(ssl_.get(), &kConnectionLimitReply, 1)));
  return make_error(ErrorCode::overloaded, "too many connections: credential={}", peer_.name);
}

Result<bool> TlsStream::admit_peer() {
  const X509& certificate = *SSL_get0_peer_certificate(ssl_.get());
  peer_ = QFS_TRY(read_identity(certificate));
  peer_.host = get_peer_host(socket_);
  const WallTime own_expiry_time = QFS_TRY(read_expiry_time(*SSL_get_certificate(ssl_.get())));
  return registration_.admit_peer(
      peer_, std::min(own_expiry_time, QFS_TRY(read_expiry_time(certificate))));
}

Result<bool> TlsStream::check_handshake_result(int result) {
  if (result > 0) return true;
  const int error_type = SSL_get_error(ssl_.get(), result);
  if (error_type == SSL_ERROR_WANT_READ) return false;
  if (error_type != SSL_ERROR_SSL ||
      ERR_GET_REASON(ERR_peek_error()) == SSL_R_UNEXPECTED_EOF_WHILE_READING) {
    ERR_clear_error();
    return make_error(ErrorCode::disconnected, "the connection closed during the TLS handshake");
  }
  Error error = take_openssl_error(ErrorCode::unauthorized, "TLS handshake failed");
  if (const long code = SSL_get_verify_result(ssl_.get()); code != X509_V_OK) {
    error.message += fmt::format(": {}", X509_verify_cert_error_string(code));
  }
  return error;
}

Status TlsStream::receive_records() {
  const std::span<char> buffer = get_input_buffer();
  const ssize_t size = recv(socket_.get(), buffer.data(), buffer.size(), 0);
  if (size == 0) return make_error(ErrorCode::disconnected, "the peer closed the connection");
  if (size < 0 && errno != EAGAIN) return make_system_error(errno, "recv failed");
  if (traffic_class_ == TrafficClass::control) delay_acknowledgements(socket_);
  input_ = std::string_view(buffer.data(), std::max<ssize_t>(size, 0));
  return {};
}

Result<size_t> TlsStream::decrypt_into(std::span<char> output) {
  if (input_.empty() && SSL_pending(ssl_.get()) == 0) return 0;
  size_t size = 0;
  if (SSL_read_ex(ssl_.get(), output.data(), output.size(), &size)) return size;
  if (SSL_get_error(ssl_.get(), 0) == SSL_ERROR_WANT_READ) return 0;
  get_output_buffer().clear();  // Holds an alert, which must not reach another stream.
  return take_openssl_error(ErrorCode::disconnected, "TLS decryption failed");
}

bool TlsStream::can_encrypt() const {
  return unsent_.empty() && get_output_buffer().size() < kBatchSize;
}

Status TlsStream::encrypt_record(std::string_view plaintext) {
  if (++key_use_count_ == kMaxKeyUseCount) {
    key_use_count_ = 0;
    SSL_key_update(ssl_.get(), SSL_KEY_UPDATE_NOT_REQUESTED);  // The next write sends it.
  }
  if (SSL_write(ssl_.get(), plaintext.data(), static_cast<int>(plaintext.size())) > 0) return {};
  get_output_buffer().clear();
  return take_openssl_error(ErrorCode::disconnected, "TLS encryption failed");
}

Status TlsStream::send_records() {
  if (!unsent_.empty()) {
    const size_t size = QFS_TRY(send_bytes(socket_, unsent_.view()));
    unsent_ = size == unsent_.size() ? Buffer() : unsent_.slice(size, unsent_.size() - size);
    return {};
  }
  std::string& output = get_output_buffer();
  if (output.empty()) return {};
  const absl::Cleanup clear_output = [&] { output.clear(); };
  const size_t size = QFS_TRY(send_bytes(socket_, output));
  unsent_ = Buffer::copy_from(std::string_view(output).substr(size));
  return {};
}

}  // namespace quorumfs
