// TLS towards a Valkey, by OpenSSL. The hiredis of Debian 12 has none of its own.
#pragma once

#include <openssl/bio.h>

#include <memory>
#include <string>

namespace tessera::importer {

// A blocking stream of bytes, plain or encrypted.
using Stream = std::unique_ptr<BIO, void (*)(BIO*)>;

// All are optional, and the files are in PEM.
struct TlsFiles {
  std::string authority;  // It takes the place of the system's certificates.
  std::string certificate;
  std::string key;
  std::string name;  // What every server's certificate must name, in place of its address.
};

// Any thread may use it.
class ValkeyTls {
 public:
  // Throws a Failure that names the file which it cannot use.
  explicit ValkeyTls(const TlsFiles& files);

  // Shakes hands over `plain`, and checks the server's certificate.
  Stream encrypt(Stream plain, const std::string& host) const;

 private:
  std::unique_ptr<SSL_CTX, void (*)(SSL_CTX*)> context_;
  std::string name_;
};

// Throws the Failure for which a call on this thread's stream has just failed.
[[noreturn]] void throw_stream_failure(const std::string& server);

}  // namespace tessera::importer
