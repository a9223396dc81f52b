// A blocking connection that shows replies byte for byte.
#pragma once

#include <string>
#include <vector>

#include "net/descriptor.h"

namespace tessera::gateway {

std::string encode(const std::vector<std::string>& words);
std::string bulk(const std::string& value);

class RawClient {
 public:
  explicit RawClient(uint16_t port);

  void send(std::string_view bytes) const;
  // Sends until nothing has moved for 300 ms. Returns what is left.
  std::string_view send_until_stuck(std::string_view bytes) const;
  // The end leaves in the same packet as the last bytes.
  void send_and_close_own_side(std::string_view bytes) const;
  void close_own_side() const;
  // Whether all that was sent has been acknowledged, and has drawn no reset.
  bool is_heard() const;
  // One whole reply, or "" if the gateway has closed the connection.
  std::string reply();
  // Sends an inline command.
  std::string operator()(const std::string& line);
  std::string call(const std::vector<std::string>& words);

 private:
  bool receive();
  std::string take(size_t count);

  net::Descriptor socket_;
  std::string received_;
  size_t taken_ = 0;
};

}  // namespace tessera::gateway
