#include "runtime/tls_network.h"

#include <arpa/inet.h>
#include <fmt/format.h>
#include <openssl/err.h>
#include <openssl/ssl.h>
#include <openssl/x509v3.h>

#include <set>

#include "base/log.h"
#include "base/text_file.h"

namespace epochfs {
namespace {

template <typename Object, auto kFree>
using OpenSslPointer = std::unique_ptr<Object, std::integral_constant<decltype(kFree), kFree>>;
using BioPointer = OpenSslPointer<BIO, BIO_free>;
using CertificatePointer = OpenSslPointer<X509, X509_free>;
using ContextPointer = OpenSslPointer<SSL_CTX, SSL_CTX_free>;

// Returns the first error in this thread's queue, and clears the queue.
std::string TakeOpenSslError() {
  const auto code = ERR_get_error();
  ERR_clear_error();
  if (ERR_SYSTEM_ERROR(code)) return std::generic_category().message(ERR_GET_REASON(code));
  const char* const reason = ERR_reason_error_string(code);
  return reason == nullptr ? "connection closed" : reason;
}

std::string DrainMemoryBio(BIO* bio) {
  std::string data(BIO_ctrl_pending(bio), '\0');
  BIO_read(bio, data.data(), static_cast<int>(data.size()));
  return data;
}

std::string FormatAlternativeNames(const std::vector<Address>& addresses) {
  std::set<std::string> names;
  for (const Address& address : addresses) {
    const std::string host = GetHost(address);
    in_addr ip_address{};
    names.insert((inet_pton(AF_INET, host.c_str(), &ip_address) == 1 ? "IP:" : "DNS:") + host);
  }
  return fmt::format("{}", fmt::join(names, ","));
}

bool AddExtension(X509* certificate, int extension_id, const std::string& value) {
  const OpenSslPointer<X509_EXTENSION, X509_EXTENSION_free> extension(
      X509V3_EXT_conf_nid(nullptr, nullptr, extension_id, value.c_str()));
  return extension && X509_add_ext(certificate, extension.get(), -1) == 1;
}

bool FillCertificate(X509* certificate, EVP_PKEY* key, const std::vector<Address>& addresses) {
  X509_NAME* const name = X509_get_subject_name(certificate);
  const auto* const organization = reinterpret_cast<const unsigned char*>("EpochFS");
  return X509_set_version(certificate, X509_VERSION_3) == 1 &&
         ASN1_INTEGER_set(X509_get_serialNumber(certificate), 1) == 1 &&
         X509_NAME_add_entry_by_txt(name, "O", MBSTRING_ASC, organization, -1, -1, 0) == 1 &&
         X509_set_issuer_name(certificate, name) == 1 &&
         ASN1_TIME_set_string_X509(X509_getm_notBefore(certificate), "19700101000000Z") == 1 &&
         ASN1_TIME_set_string_X509(X509_getm_notAfter(certificate), "99991231235959Z") == 1 &&
         X509_set_pubkey(certificate, key) == 1 &&
         AddExtension(certificate, NID_basic_constraints, "critical,CA:TRUE") &&
         AddExtension(certificate, NID_subject_alt_name, FormatAlternativeNames(addresses)) &&
         X509_sign(certificate, key, EVP_sha256()) > 0;
}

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

Status GenerateTlsFiles(const TlsFiles& files, const std::vector<Address>& addresses) {
  const OpenSslPointer<EVP_PKEY, EVP_PKEY_free> key(EVP_EC_gen("P-256"));
  const CertificatePointer certificate(X509_new());
  const BioPointer key_text(BIO_new(BIO_s_mem()));
  const BioPointer certificate_text(BIO_new(BIO_s_mem()));
  if (!key || !FillCertificate(certificate.get(), key.get(), addresses) ||
      PEM_write_bio_PrivateKey(key_text.get(), key.get(), nullptr, nullptr, 0, nullptr, nullptr) !=
          1 ||
      PEM_write_bio_X509(certificate_text.get(), certificate.get()) != 1) {
    return MakeError(ErrorCode::kInvalidArgument, "cannot generate {}: {}", files.certificate_path,
                     TakeOpenSslError());
  }
  RETURN_IF_ERROR(ReplaceTextFile(files.private_key_path, DrainMemoryBio(key_text.get()), 0600));
  return ReplaceTextFile(files.certificate_path, DrainMemoryBio(certificate_text.get()), 0600);
}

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
