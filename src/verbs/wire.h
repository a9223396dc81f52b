// What crosses the wire between a memory server and its peers.
//
// Set-up:  the server sends a Greeting, the peer a Proof, and the server a Welcome. Each side proves
//          that it knows the secret. A stranger in the middle could pass those proofs on, so they admit to
//          plain traffic only if both ends see the same path, which leaves no room for a middle. In every
//          other case TLS follows, with a key that is derived from the secret.
// After:   the peer sends verbs, each a VerbHeader and a body. The server answers each, in order, with one
//          Reply byte and a body. After any reply but kOk it applies nothing more, and closes.
//
//   verb    offset          length        request body          reply body
//   kRead   in the region   to read       none                  the bytes
//   kWrite  in the region   of the body   the bytes             none
//   kCas    aligned to 16   16            expected, desired     the word before the swap
//   kCut    connection id   0             none                  none
//
// A server may run the verbs of different connections at the same time. It gives four guarantees:
//
//   1. No word tears. What a verb does to 16 aligned bytes, or to a part of them, is atomic. Nothing is
//   promised
//      about the order of the words within one READ or WRITE.
//   2. The verbs of one connection take effect in order. Each has ended before the next begins.
//   3. All connections see one order. If two each write and then read, at least one reads what the other
//   wrote.
//   4. A cut is a barrier. Before the cutter's next verb begins, the cut connection has applied its last
//   byte.
//      That holds for every cutter, also when the connection has been cut before.
//
// kCut belongs to connection set-up, not to memory. Cutting a connection that has gone, or never was,
// succeeds. The cut connection gets the replies that it is owed and a last byte: Reply::kCut, or
// Reply::kCutInWrite if its first unanswered verb is a WRITE that was applied in part.
#pragma once

#include <array>

#include "base/bytes.h"
#include "verbs/env.h"
#include "verbs/secret.h"

namespace tessera::wire {

constexpr uint32_t kMagic = 0x41525354;  // "TSRA"
constexpr uint32_t kVersion = 3;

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
  // The digest of the connection's path.
  Mac path{};
  // 1 for a user's client, which is refused when the server is short of descriptors. Keepers and tools are
  // not.
  uint32_t is_application = 0;
  uint32_t wants_encryption = 0;
  Mac mac{};
};

enum class Admission : uint64_t { kAdmitted = 0, kWrongSecret = 1, kWrongVersion = 2, kCrowded = 3 };

// Whether a server would learn that its machine has been restored from a snapshot.
enum class Restores : uint8_t {
  kUnknown = 0,  // Its release does not say, and would not.
  kNoHypervisor = 1,
  kReported = 2,
  kUnreported = 3,
};

// What a server is, and how hard it works. The counts and times run from its start.
struct Load {
  std::array<char, 13> release{};  // Such as "0.2.0", and then at least one zero.
  // How many secrets it admits, and which of them the peer has proved, from 1. Older releases say 0.
  uint8_t secrets = 0;
  uint8_t proved_secret = 0;
  Restores restores = Restores::kUnknown;
  // A hash of its machine's name and of the address that it was told to listen on. It outlasts a restart.
  uint64_t host = 0;
  uint64_t uptime_ns = 0;
  uint64_t busy_ns = 0;      // The CPU time of all its threads.
  uint64_t threads = 0;      // The most that it may keep busy.
  uint64_t connections = 0;  // That are open now.
  uint64_t verbs = 0;
  uint64_t bytes_received = 0;
  uint64_t bytes_sent = 0;
  uint64_t denied = 0;  // Peers that had a wrong secret, or another version of this protocol.
};
static_assert(sizeof(Load) == 88);

// Unless the peer is admitted, all else is zero and the server closes.
struct Welcome {
  Admission admission = Admission::kAdmitted;
  uint64_t incarnation = 0;  // Random at each start, and never zero.
  uint64_t connection = 0;   // Counts up from 1.
  uint64_t region_bytes = 0;
  int64_t wall_ms = 0;     // The server's Unix time when it sent this.
  uint64_t machine = 0;    // See Env::machine_id().
  uint32_t encrypted = 0;  // 1 if TLS follows.
  uint32_t direct = 0;     // 1 if the server sees the same path.
  Load load;
  Mac mac{};
};

// What each side derives from the secret, for one connection.
class Derivation {
 public:
  // Both must outlast this. It does not read the proof's MAC.
  Derivation(Bytes secret, const Nonce& server_nonce, const Proof& proof)
      : secret_(secret), server_nonce_(server_nonce), proof_(proof) {}

  Mac proof_mac() const { return derive("peer", {}); }
  Mac welcome_mac(const Welcome& welcome) const;
  // The pre-shared key of TLS.
  Mac traffic_key() const { return derive("traffic", {}); }

 private:
  Mac derive(Bytes label, Bytes more) const;

  Bytes secret_;
  Nonce server_nonce_;
  const Proof& proof_;
};

Mac digest_of(const Path& path);
// Compares in constant time.
bool same(const Mac& a, const Mac& b);

// A READ of the 8 bytes at this offset, which lies beyond any region, gives the server's Unix time in
// milliseconds.
constexpr uint64_t kClockAt = (uint64_t{1} << 56) - 16;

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
