#include "net/certificate.h"

#include <openssl/err.h>
#include <openssl/ssl.h>

#include <array>
#include <stdexcept>

namespace tessera::net {
namespace {

void require(bool succeeded, const std::string& what) {
  if (succeeded) return;
  std::array<char, 256> cause{};
  ERR_error_string_n(ERR_get_error(), cause.data(), cause.size());
  ERR_clear_error();
  throw std::runtime_error(what + ": " + cause.data());
}

}  // namespace

Certificate::Certificate(const std::string& chain_path, const std::string& key_path)
    : context_(SSL_CTX_new(TLS_server_method()), SSL_CTX_free) {
  require(context() != nullptr, "cannot start OpenSSL");
  SSL_CTX_set_min_proto_version(context(), TLS1_2_VERSION);
  SSL_CTX_set_options(context(), SSL_OP_NO_RENEGOTIATION);
  SSL_CTX_set_mode(context(), SSL_MODE_RELEASE_BUFFERS);
  // A key with a passphrase must fail, and not wait for a terminal.
  SSL_CTX_set_default_passwd_cb(context(), [](char*, int, int, void*) { return 0; });
  require(SSL_CTX_use_certificate_chain_file(context(), chain_path.c_str()) == 1,
          "cannot use the certificate in " + chain_path);
  require(SSL_CTX_use_PrivateKey_file(context(), key_path.c_str(), SSL_FILETYPE_PEM) == 1 &&
              SSL_CTX_check_private_key(context()) == 1,
          "cannot use the private key in " + key_path);
}

}  // namespace tessera::net
