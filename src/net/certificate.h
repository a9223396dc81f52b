// A certificate and its private key, with which a server accepts TLS from ordinary clients.
#pragma once

#include <memory>
#include <string>

struct ssl_ctx_st;

namespace tessera::net {

// Copies share their contents, and any thread may use one.
class Certificate {
 public:
  // Both files are in PEM. The first may go on with the chain. Throws std::runtime_error, naming the file.
  Certificate(const std::string& chain_path, const std::string& key_path);

  ssl_ctx_st* context() const { return context_.get(); }

 private:
  std::shared_ptr<ssl_ctx_st> context_;
};

}  // namespace tessera::net
