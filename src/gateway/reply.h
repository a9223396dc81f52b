// Writes replies in RESP2 or RESP3.
#pragma once

#include <string>

#include "base/bytes.h"
#include "tessera/tessera.h"

namespace tessera::gateway {

enum class Protocol : uint8_t { kResp2 = 2, kResp3 = 3 };

class Reply {
 public:
  Reply(std::string& out, Protocol protocol) : out_(&out), protocol_(protocol) {}

  void switch_to(Protocol protocol) { protocol_ = protocol; }

  void ok() { out_->append("+OK\r\n"); }
  void status(Bytes text) { line('+', text); }
  // `text` starts with the error's code, and may quote a client's bytes.
  void error(Bytes text) { line('-', text); }
  void integer(int64_t value) { number(':', value); }
  void bulk(Bytes value);
  void null() { out_->append(protocol_ == Protocol::kResp3 ? "_\r\n" : "$-1\r\n"); }
  void null_array() { out_->append(protocol_ == Protocol::kResp3 ? "_\r\n" : "*-1\r\n"); }
  void array(size_t count) { number('*', static_cast<int64_t>(count)); }
  void map(size_t pairs);
  // Replies that are encoded already.
  void raw(Bytes encoded) { out_->append(encoded); }

 private:
  void line(char type, Bytes text);
  void number(char type, int64_t value);

  std::string* out_;
  Protocol protocol_;
};

// Whether the store gave no answer about the key.
constexpr bool failed(uint32_t status) {
  return status != TESSERA_OK && status != TESSERA_ABSENT && status != TESSERA_CONFLICT;
}

// The error text for a failed result. Clients repeat a command after TRYAGAIN, so that code is kept for
// commands that changed nothing.
std::string error_for(const tessera_result& result);

// For a command on several keys that may have changed some of them before `error`.
std::string partly_applied(Bytes error);

}  // namespace tessera::gateway
