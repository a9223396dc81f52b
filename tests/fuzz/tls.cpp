// After a real handshake, the input scripts a peer that has the key, and a stranger who adds other bytes.
// The reader must get the peer's data in order, and nothing else.
#include "net/tls.h"

#include <fuzzer/FuzzedDataProvider.h>

#include "base/check.h"

namespace tessera {
namespace {

using net::Records;

struct End final : net::Transport {
  End(Side side, uint64_t records_per_key)
      : tls(*this, side, "thirty-two bytes of a shared key", records_per_key) {}

  Transfer write(Bytes bytes) override {
    peer->inbound += bytes;
    return {.bytes = bytes.size()};
  }
  Transfer read(MutableBytes into) override {
    const size_t count = inbound.copy(into.data(), std::min(into.size(), most_at_once));
    inbound.erase(0, count);
    return {.bytes = count};
  }
  bool receive(size_t room) {
    std::vector<char> buffer(room);
    const Transfer got = tls.receive(buffer);
    received.append(buffer.data(), got.bytes);
    return got.error == StreamError::kNone;
  }

  End* peer = nullptr;
  size_t most_at_once = kMiB;
  std::string inbound;
  std::string received;
  net::Tls tls;
};

void play_a_stream(FuzzedDataProvider& script) {
  End writer(Side::kCaller, script.ConsumeIntegralInRange(1, 9));
  End reader(Side::kCallee, net::Tls::kRecordsPerKey);
  writer.peer = &reader;
  reader.peer = &writer;
  while (writer.tls.shaking_hands() || reader.tls.shaking_hands())
    TESSERA_CHECK(writer.receive(kKiB) && reader.receive(kKiB), "the handshake succeeds");

  const auto any_size = [&] { return script.ConsumeIntegralInRange<size_t>(1, 40 * kKiB); };
  std::string sent;
  bool forged = false;
  for (int step = 0; step < 32 && script.remaining_bytes() > 0; ++step) {
    const int action = script.ConsumeIntegralInRange(0, 7);
    if (action == 0) {
      reader.inbound.insert(script.ConsumeIntegralInRange<size_t>(0, reader.inbound.size()),
                            script.ConsumeRandomLengthString());
      forged = true;
    } else if (action < 4) {
      const std::string text(any_size(), static_cast<char>(step));
      const Bytes piece = text;
      sent += piece.substr(0, writer.tls.send({&piece, 1}).bytes);
    } else {
      reader.most_at_once = any_size();
      reader.receive(any_size());
    }
  }
  reader.most_at_once = kMiB;
  while ((!reader.inbound.empty() || reader.tls.has_unread()) && reader.receive(64 * kKiB)) {
  }
  TESSERA_CHECK(forged ? sent.starts_with(reader.received) : sent == reader.received,
                "only what was sent arrives");
}

// Zeros at the end are padding, so any bytes stand for some type, content and padding, or for none.
void open_any_plaintext(Bytes inner) {
  Records sealer;
  Records opener;
  sealer.secret() = opener.secret() = {1};
  TESSERA_CHECK(sealer.start() && opener.start(), "there is a key");
  std::vector<char> record(inner.size() + Records::kOverheadBytes);
  append(&record[Records::kHeaderBytes], inner);
  TESSERA_CHECK(sealer.seal(std::bit_cast<Records::Type>('\0'), record.data(), inner.size()), "it is sealed");
  const Bytes whole(record.data(), record.size());
  TESSERA_CHECK(Records::size_of(whole) == whole.size(), "its header has its size");
  const auto opened = opener.open(whole, &record[Records::kHeaderBytes]);
  const size_t type_at = inner.find_last_not_of('\0');
  TESSERA_CHECK(opened ? opened->content == inner.substr(0, type_at) : type_at == Bytes::npos,
                "it reads back");
}

}  // namespace
}  // namespace tessera

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  FuzzedDataProvider script(data, size);
  tessera::open_any_plaintext(script.ConsumeRandomLengthString(tessera::net::Records::kMostContentBytes));
  tessera::play_a_stream(script);
  return 0;
}
