#include "runtime/tls/tls_files.h"

#include <arpa/inet.h>
#include <fmt/format.h>
#include <openssl/pem.h>
#include <openssl/x509v3.h>

#include <set>

#include "base/text_file.h"
#include "runtime/tls/openssl_support.h"

namespace epochfs {
namespace {

using BioPointer = OpenSslPointer<BIO, BIO_free>;
using CertificatePointer = OpenSslPointer<X509, X509_free>;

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

}  // namespace epochfs
