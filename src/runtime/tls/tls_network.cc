#include "runtime/tls/tls_network.h"

#include <openssl/ssl.h>

#include "base/log.h"
#include "runtime/tls/openssl_support.h"

namespace epochfs {
namespace {

using ContextPointer = OpenSslPointer<SSL_CTX, SSL_CTX_free>;

// OpenSSL reads from and writes to memory BIOs, which this class connects to `transport_`.
class TlsConnection final : public Connection {
 public:
  // `set_side` is SSL_set_connect_state or SSL_set_accept_state.
  TlsConnection(std::unique_ptr<Connection> transport, SSL_CTX* context, void (*set_side)(SSL*))
      : transport_(std::move(transport)), session_(SSL_new(context)) {
    CHECK(session_ != nullptr);
    SSL_set_bio(session_.get(), BIO_new(BIO_s_mem()), BIO_new(BIO_s_mem()));
    set_side(session_.get());
  }

  Task<> WaitUntilReadable() override {
    handshake_status_ = co_await CompleteHandshake();
    if (handshake_status_ && needs_input_) co_await transport_->WaitUntilReadable();
  }

  Result<size_t> Read(std::span<char> buffer) override {
    RETURN_IF_ERROR(handshake_status_);
    if (needs_input_) RETURN_IF_ERROR(ReceiveCiphertext());
    size_t size = 0;
    RETURN_IF_ERROR(CheckResult(SSL_read_ex(session_.get(), buffer.data(), buffer.size(), &size)));
    return size;
  }

  Task<Status> Write(std::span<const Bytes> buffers) override {
    CO_RETURN_IF_ERROR(co_await CompleteHandshake());
    for (const Bytes& buffer : buffers) {
      size_t size = 0;
      CO_RETURN_IF_ERROR(
          CheckResult(SSL_write_ex(session_.get(), buffer.data(), buffer.size(), &size)));
    }
    co_return co_await SendCiphertext();
  }

  Address GetPeerAddress() const override { return transport_->GetPeerAddress(); }

 private:
  Task<Status> CompleteHandshake() {
    CO_RETURN_IF_ERROR(handshake_status_);
    while (SSL_is_init_finished(session_.get()) == 0) {
      if (needs_input_) {
        co_await transport_->WaitUntilReadable();
        CO_RETURN_IF_ERROR(ReceiveCiphertext());
      }
      CO_RETURN_IF_ERROR(CheckResult(SSL_do_handshake(session_.get())));
      CO_RETURN_IF_ERROR(co_await SendCiphertext());
    }
    co_return {};
  }

  Status CheckResult(int result) {
    const int error = SSL_get_error(session_.get(), result);
    needs_input_ = error == SSL_ERROR_WANT_READ;
    if (error == SSL_ERROR_NONE || needs_input_) return {};
    return MakeError(error == SSL_ERROR_SSL ? ErrorCode::kUnauthenticated : ErrorCode::kUnavailable,
                     "TLS with {}: {}", GetPeerAddress(), TakeOpenSslError());
  }

  Status ReceiveCiphertext() {
    const MutableBytes buffer(SSL3_RT_MAX_PACKET_SIZE);
    ASSIGN_OR_RETURN(const size_t size, transport_->Read({buffer.data(), buffer.size()}));
    BIO_write(SSL_get_rbio(session_.get()), buffer.data(), static_cast<int>(size));
    return {};
  }

  Task<Status> SendCiphertext() {
    const Bytes ciphertext = Bytes::FromString(DrainMemoryBio(SSL_get_wbio(session_.get())));
    if (ciphertext.empty()) co_return {};
    co_return co_await transport_->Write({&ciphertext, 1});
  }

  std::unique_ptr<Connection> transport_;
  OpenSslPointer<SSL, SSL_free> session_;
  Status handshake_status_;
  bool needs_input_ = false;  // OpenSSL has consumed all ciphertext that was received.
};

class TlsListener final : public Listener {
 public:
  TlsListener(std::unique_ptr<Listener> transport, std::shared_ptr<SSL_CTX> context)
      : transport_(std::move(transport)), context_(std::move(context)) {}

  Task<Result<std::unique_ptr<Connection>>> Accept() override {
    CO_ASSIGN_OR_RETURN(auto connection, co_await transport_->Accept());
    co_return std::make_unique<TlsConnection>(std::move(connection), context_.get(),
                                              SSL_set_accept_state);
  }

  Address GetAddress() const override { return transport_->GetAddress(); }

 private:
  std::unique_ptr<Listener> transport_;
  std::shared_ptr<SSL_CTX> context_;
};

class TlsNetwork final : public Network {
 public:
  TlsNetwork(Network& transport, ContextPointer context)
      : transport_(transport), context_(std::move(context)) {}

  Result<std::unique_ptr<Listener>> Listen(const Address& address) override {
    ASSIGN_OR_RETURN(auto listener, transport_.Listen(address));
    return std::make_unique<TlsListener>(std::move(listener), context_);
  }

  Task<Result<std::unique_ptr<Connection>>> Connect(Address address) override {
    CO_ASSIGN_OR_RETURN(auto connection, co_await transport_.Connect(std::move(address)));
    co_return std::make_unique<TlsConnection>(std::move(connection), context_.get(),
                                              SSL_set_connect_state);
  }

 private:
  Network& transport_;
  std::shared_ptr<SSL_CTX> context_;
};

}  // namespace

Result<std::unique_ptr<Network>> CreateTlsNetwork(Network& transport, const TlsFiles& files) {
  ContextPointer context(SSL_CTX_new(TLS_method()));
  const char* const certificate_path = files.certificate_path.c_str();
  const char* const key_path = files.private_key_path.c_str();
  if (!context || SSL_CTX_use_certificate_chain_file(context.get(), certificate_path) != 1 ||
      SSL_CTX_use_PrivateKey_file(context.get(), key_path, SSL_FILETYPE_PEM) != 1 ||
      SSL_CTX_load_verify_file(context.get(), certificate_path) != 1) {
    return MakeError(ErrorCode::kInvalidArgument, "cannot load {} and {}: {}", certificate_path,
                     key_path, TakeOpenSslError());
  }
  SSL_CTX_set_min_proto_version(context.get(), TLS1_2_VERSION);
  SSL_CTX_set_verify(context.get(), SSL_VERIFY_PEER | SSL_VERIFY_FAIL_IF_NO_PEER_CERT, nullptr);
  return std::make_unique<TlsNetwork>(transport, std::move(context));
}

}  // namespace epochfs
