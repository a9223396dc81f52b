// One blocking connection to a Valkey or Redis server, on which commands are pipelined.
#pragma once

#include <hiredis/hiredis.h>

#include <memory>
#include <span>
#include <string>

#include "base/bytes.h"
#include "import/valkey_tls.h"

namespace tessera::importer {

struct Login {
  std::string user = "default";
  std::string password;                  // Empty sends no AUTH.
  std::shared_ptr<const ValkeyTls> tls;  // Null connects without TLS.
};

using Reply = std::unique_ptr<redisReply, void (*)(void*)>;

inline Bytes text_of(const redisReply& reply) { return {reply.str, reply.len}; }
inline std::span<redisReply* const> elements_of(const redisReply& reply) {
  return {reply.element, reply.elements};
}

class ValkeyLink {
 public:
  ValkeyLink(std::string address, const Login& login);

  const std::string& address() const { return address_; }

  void queue(std::span<const Bytes> words);
  void queue(std::initializer_list<Bytes> words) { queue(std::span(words)); }
  // Sends what is queued, so that several servers can work at once.
  void flush();
  // Waits for the next reply. It throws at any error but WRONGTYPE, which it returns.
  Reply take();
  // The same for a reply that must be of this type, such as REDIS_REPLY_ARRAY.
  Reply take(int type);
  Reply call(int type, std::initializer_list<Bytes> words);

  // Throws unless a reply has the shape that the protocol promises.
  void expect(bool well_formed) const;

 private:
  void receive_more();

  std::string address_;
  // hiredis connects the socket and parses the replies. All bytes go through the stream.
  std::unique_ptr<redisContext, void (*)(redisContext*)> context_{nullptr, redisFree};
  Stream stream_{nullptr, BIO_free_all};
  std::string unsent_;
};

}  // namespace tessera::importer
