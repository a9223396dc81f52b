#include "import/valkey_tls.h"

#include <openssl/err.h>
#include <openssl/ssl.h>

#include <system_error>

#include "import/value.h"

namespace tessera::importer {
namespace {

std::string take_openssl_error() {
  std::array<char, 256> cause{};
  ERR_error_string_n(ERR_get_error(), cause.data(), cause.size());
  ERR_clear_error();
  return cause.data();
}

void require(bool succeeded, const std::string& what) {
  if (!succeeded) throw Failure(TESSERA_INVALID, what + ": " + take_openssl_error());
}

}  // namespace

ValkeyTls::ValkeyTls(const TlsFiles& files)
    : context_(SSL_CTX_new(TLS_client_method()), SSL_CTX_free), name_(files.name) {
  SSL_CTX* context = context_.get();
  require(context != nullptr, "cannot start OpenSSL");
  SSL_CTX_set_min_proto_version(context, TLS1_2_VERSION);
  SSL_CTX_set_verify(context, SSL_VERIFY_PEER, nullptr);
  // Replies say how long they are, so one that is cut short is noticed anyway.
  SSL_CTX_set_options(context, SSL_OP_IGNORE_UNEXPECTED_EOF);
  // A key with a passphrase must fail, and not wait for a terminal.
  SSL_CTX_set_default_passwd_cb(context, [](char*, int, int, void*) { return 0; });
  require(files.authority.empty() ? SSL_CTX_set_default_verify_paths(context) == 1
                                  : SSL_CTX_load_verify_file(context, files.authority.c_str()) == 1,
          "cannot use the certificates in " + files.authority);
  if (files.certificate.empty()) return;
  require(SSL_CTX_use_certificate_chain_file(context, files.certificate.c_str()) == 1,
          "cannot use the certificate in " + files.certificate);
  require(SSL_CTX_use_PrivateKey_file(context, files.key.c_str(), SSL_FILETYPE_PEM) == 1 &&
              SSL_CTX_check_private_key(context) == 1,
          "cannot use the private key in " + files.key);
}

Stream ValkeyTls::encrypt(Stream plain, const std::string& host) const {
  Stream stream(BIO_new_ssl(context_.get(), 1), BIO_free_all);
  require(stream != nullptr, "cannot start OpenSSL");
  BIO_push(stream.get(), plain.release());
  SSL* ssl = nullptr;
  BIO_get_ssl(stream.get(), &ssl);
  const std::string& name = name_.empty() ? host : name_;
  // RFC 6066 lets only a name, and no address, be sent to the server.
  require(X509_VERIFY_PARAM_set1_ip_asc(SSL_get0_param(ssl), name.c_str()) == 1 ||
              (SSL_set1_host(ssl, name.c_str()) == 1 && SSL_set_tlsext_host_name(ssl, name.c_str()) == 1),
          "'" + name + "' is no name of a host");
  ERR_clear_error();
  errno = 0;
  if (BIO_do_handshake(stream.get()) == 1) return stream;
  if (const long verdict = SSL_get_verify_result(ssl); verdict != X509_V_OK) {
    throw Failure(TESSERA_DENIED, "the certificate of " + host +
                                      " is not trusted: " + X509_verify_cert_error_string(verdict) +
                                      ". See --cacert and --tls-name");
  }
  throw_stream_failure("TLS with " + host);
}

void throw_stream_failure(const std::string& server) {
  const int error = errno;
  if (ERR_GET_LIB(ERR_peek_error()) == ERR_LIB_SSL)
    throw Failure(TESSERA_UNAVAILABLE, server + ": " + take_openssl_error());
  ERR_clear_error();
  throw Failure(TESSERA_UNAVAILABLE, server + ": " +
                                         (error == 0        ? "it closed the connection"
                                          : error == EAGAIN ? "it does not answer"
                                                            : std::generic_category().message(error)));
}

}  // namespace tessera::importer
