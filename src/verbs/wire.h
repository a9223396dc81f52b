// What crosses the wire between a memory server and its peers.
//
// Set-up:  the server sends a Greeting, the peer a Proof, and the server a Welcome.
// After:   the peer sends verbs, each a VerbHeader and a body. The server answers each, in order, with one
//          Reply byte and a body. After any reply but kOk it applies nothing more, and closes.
//
//   verb    offset          length        request body          reply body
//   kRead   in the region   to read       none                  the bytes
//   kWrite  in the region   of the body   the bytes             none
//   kCas    aligned to 16   16            expected, desired     the word before the swap
//   kCut    connection id   0             none                  none
//
// kCut belongs to connection set-up, not to memory: once it is answered, no further byte from that
// connection is applied. Cutting a connection that has gone, or never was, succeeds. The cut
// connection gets the replies that it is owed and a last byte: Reply::kCut, or Reply::kCutInWrite if its
// first unanswered verb is a WRITE that was applied in part.
#pragma once

#include <array>

#include "base/bytes.h"

namespace tessera::wire {

constexpr uint32_t kMagic = 0x41525354;  // "TSRA"
constexpr uint32_t kVersion = 1;

using Nonce = std::array<uint64_t, 4>;
using Mac = std::array<unsigned char, 32>;

struct Greeting {
  uint32_t magic = kMagic;
  uint32_t version = kVersion;
  Nonce nonce{};
};

struct Proof {
  uint32_t magic = kMagic;
  uint32_t version = kVersion;
  Nonce nonce{};
  Mac mac{};
};

enum class Admission : uint64_t { kAdmitted = 0, kWrongSecret = 1, kWrongVersion = 2 };

// Unless the peer is admitted, all else is zero and the server closes.
struct Welcome {
  Admission admission = Admission::kAdmitted;
  uint64_t incarnation = 0;  // Random at each start, and never zero.
  uint64_t connection = 0;   // Counts up from 1.
  uint64_t region_bytes = 0;
  Mac mac{};
};

// Each side proves that it knows the secret, over both nonces. Compare with `same`.
Mac peer_mac(Bytes secret, const Nonce& server, const Nonce& peer);
Mac server_mac(Bytes secret, const Nonce& server, const Nonce& peer, const Welcome& welcome);
bool same(const Mac& a, const Mac& b);

enum class Verb : uint8_t { kRead = 1, kWrite = 2, kCas = 3, kCut = 4 };

struct [[gnu::packed]] VerbHeader {
  Verb verb : 8;
  uint64_t offset : 56;
  uint32_t length;
};
static_assert(sizeof(VerbHeader) == 12);

inline void write_header(char* to, Verb verb, uint64_t offset, uint32_t length) {
  store(to, static_cast<uint8_t>(verb) | (offset << 8));
  store(to + sizeof offset, length);
}

enum class Reply : uint8_t { kOk = 0, kMalformed = 1, kOutOfRange = 2, kCut = 3, kCutInWrite = 4 };

}  // namespace tessera::wire
