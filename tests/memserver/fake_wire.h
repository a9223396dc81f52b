// A memory server on connections whose every byte the test delivers by hand.
#pragma once

#include <algorithm>
#include <list>

#include "base/random.h"
#include "memserver/stream_host.h"
#include "verbs/wire.h"

namespace tessera::memserver {

constexpr Bytes kSecret = "the cluster's secret";

inline std::string verb(wire::Verb verb, uint64_t offset, size_t length, Bytes body = {}) {
  const wire::VerbHeader header{verb, offset, static_cast<uint32_t>(length)};
  return std::string(bytes_of(header)).append(body);
}
inline std::string read_verb(uint64_t offset, size_t length) {
  return verb(wire::Verb::kRead, offset, length);
}
inline std::string write_verb(uint64_t offset, Bytes body) {
  return verb(wire::Verb::kWrite, offset, body.size(), body);
}
inline std::string cas_verb(uint64_t offset, Bytes expected, Bytes desired) {
  return verb(wire::Verb::kCas, offset, kWordBytes, expected).append(desired);
}
inline std::string cut_verb(uint64_t connection) { return verb(wire::Verb::kCut, connection, 0); }
inline std::string answer(wire::Reply reply, Bytes body = {}) {
  return std::string(bytes_of(reply)).append(body);
}
inline std::string ok(Bytes body = {}) { return answer(wire::Reply::kOk, body); }

inline Path fake_path() { return {.name = "by hand", .loopback = true}; }

inline wire::Proof proof_for(Bytes greeting, Bytes secret, const Path& path = fake_path()) {
  wire::Proof proof{.nonce = {1, 2, 3, 4}, .path = wire::digest_of(path)};
  proof.mac = wire::Derivation(secret, load<wire::Greeting>(greeting.data()).nonce, proof).proof_mac();
  return proof;
}

// The far end of a connection.
struct Peer {
  std::string sent;          // Not yet received by the server.
  std::string received;      // From the server.
  size_t window = SIZE_MAX;  // How much more the server may send.
  bool hung_up = false;
  size_t receives = 0;
  size_t sends = 0;
  wire::Welcome welcome;
  std::string traffic_key;  // Once the server has turned encryption on.

  StreamEvents* events = nullptr;
  bool reading = true;
  bool blocked = false;

  bool closed() const { return events == nullptr; }
  std::string take() { return std::exchange(received, {}); }
};

class FakeWire final : public Env {
 public:
  FakeWire(size_t region_bytes, size_t turn_bytes)
      : region_(region_bytes, '\0'),
        server_(*this, region_, std::string(kSecret)),
        host_(*this, server_, turn_bytes) {}

  const std::string& region() const { return region_; }
  const Server& server() const { return server_; }

  Peer& dial() {
    Peer& peer = peers_.emplace_back();
    host_.accept([&](StreamEvents& events) { return std::make_unique<PeerStream>(peer, events); });
    return peer;
  }

  Peer& admit(Bytes secret = kSecret) {
    Peer& peer = dial();
    const wire::Proof proof = proof_for(peer.take(), secret);
    peer.welcome = load<wire::Welcome>(exchange(peer, bytes_of(proof)).data());
    return peer;
  }

  // Sends, lets the server do all that it can, and returns what came back.
  std::string exchange(Peer& peer, Bytes bytes) {
    peer.sent += bytes;
    while (turn()) {
    }
    return peer.take();
  }

  // Returns whether there may be more to do.
  bool turn() {
    bool busy = false;
    for (Peer& peer : peers_) {
      if (!peer.closed() && peer.blocked && (peer.window > 0 || peer.hung_up)) {
        busy = true;
        peer.blocked = false;
        peer.events->on_writable();
      }
      if (!peer.closed() && peer.reading && (!peer.sent.empty() || peer.hung_up)) {
        busy = true;
        peer.events->on_readable();
      }
    }
    run_timers();
    return busy || next_timer().value_or(Time::max()) <= now_;
  }

  void pass(Duration time) {
    now_ += time;
    server_.sweep();
    turn();
  }

  Time now() override { return now_; }
  int64_t wall_ms() override { return now_.time_since_epoch() / 1ms; }
  uint64_t random() override { return random_.next(); }
  std::unique_ptr<Stream> connect(const std::string& /*address*/, StreamEvents& /*events*/) override {
    return nullptr;
  }

 private:
  class PeerStream final : public Stream {
   public:
    PeerStream(Peer& peer, StreamEvents& events) : peer_(peer) { peer_.events = &events; }
    ~PeerStream() override { peer_.events = nullptr; }

    Transfer send(std::span<const Bytes> pieces) override {
      ++peer_.sends;
      if (peer_.hung_up) return {.error = StreamError::kBroken};
      const size_t window = peer_.window;
      for (const Bytes piece : pieces) {
        const size_t taken = std::min(piece.size(), peer_.window);
        peer_.received += piece.substr(0, taken);
        peer_.window -= taken;
        peer_.blocked |= taken < piece.size();
      }
      return {.bytes = window - peer_.window};
    }

    Transfer receive(MutableBytes into) override {
      ++peer_.receives;
      if (peer_.sent.empty() && peer_.hung_up) return {.error = StreamError::kBroken};
      const size_t bytes = peer_.sent.copy(into.data(), into.size());
      peer_.sent.erase(0, bytes);
      return {.bytes = bytes};
    }

    void set_reading(bool reading) override { peer_.reading = reading; }
    Path path(Side /*side*/) const override { return fake_path(); }
    void encrypt(Side /*side*/, Bytes key) override { peer_.traffic_key = key; }

   private:
    Peer& peer_;
  };

  Time now_{1h};
  Random random_{1};
  std::list<Peer> peers_;
  std::string region_;
  Server server_;
  StreamHost host_;
};

}  // namespace tessera::memserver
