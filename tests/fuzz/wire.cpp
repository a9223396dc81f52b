// Sends the memory server arbitrary verbs, split and throttled in arbitrary ways, and compares its replies
// and its region with those of a model that sees the whole stream at once.
#include <fuzzer/FuzzedDataProvider.h>

#include "base/check.h"
#include "memserver/fake_wire.h"

namespace tessera::memserver {
namespace {

using wire::Reply;
using wire::Verb;

constexpr size_t kRegionBytes = 1024;

struct Model {
  std::string region = std::string(kRegionBytes, '\0');
  std::string replies;
  bool closed = false;

  // Makes up one verb, which is usually valid.
  std::string next_verb(FuzzedDataProvider& input, uint64_t own_connection) {
    const auto kind = static_cast<Verb>(input.ConsumeIntegralInRange<uint8_t>(1, 5));
    const bool wild = input.ConsumeIntegral<uint8_t>() == 255;
    const auto offset =
        input.ConsumeIntegralInRange<uint64_t>(0, wild ? low_bits(UINT64_MAX, 56) : kRegionBytes);
    const auto length = input.ConsumeIntegralInRange<uint32_t>(0, wild ? UINT32_MAX : 255);
    const bool odd_swap = kind == Verb::kCas && (length != kWordBytes || offset % kWordBytes != 0);
    std::string body;
    if (kind > Verb::kCut || odd_swap || (kind == Verb::kCut && length != 0)) {
      refuse(Reply::kMalformed);
    } else if (kind == Verb::kCut) {
      replies += ok();
      closed = offset == own_connection;
    } else if (offset + length > kRegionBytes) {
      refuse(Reply::kOutOfRange);
    } else if (kind == Verb::kRead) {
      replies += ok(region.substr(offset, length));
    } else if (kind == Verb::kWrite) {
      body.assign(length, input.ConsumeIntegral<char>());
      region.replace(offset, length, body);
      replies += ok();
    } else {
      const std::string before = region.substr(offset, kWordBytes);
      const std::string expected(kWordBytes, input.ConsumeIntegral<char>());
      const std::string desired(kWordBytes, input.ConsumeIntegral<char>());
      if (before == expected) region.replace(offset, kWordBytes, desired);
      body = expected + desired;
      replies += ok(before);
    }
    return verb(kind, offset, length, body);
  }

  void refuse(Reply reply) {
    replies += answer(reply);
    closed = true;
  }
};

void fuzz(FuzzedDataProvider& input) {
  FakeWire net(kRegionBytes, input.ConsumeIntegralInRange<size_t>(1, 600));
  Peer& stranger = net.dial();
  net.exchange(stranger, input.ConsumeRandomLengthString(200));

  Peer& peer = net.admit();
  Model model;
  std::string stream;
  for (int verbs = input.ConsumeIntegralInRange(1, 40); verbs > 0 && !model.closed; --verbs) {
    stream += model.next_verb(input, peer.welcome.connection);
  }
  if (model.closed) stream += write_verb(0, "never applied");

  std::string replies;
  Bytes rest = stream;
  while (input.remaining_bytes() > 0) {
    const Bytes piece = rest.substr(0, input.ConsumeIntegral<uint8_t>());
    rest.remove_prefix(piece.size());
    peer.window = input.ConsumeIntegral<uint8_t>();
    replies += net.exchange(peer, piece);
  }
  peer.window = SIZE_MAX;
  replies += net.exchange(peer, rest);
  TESSERA_CHECK(replies == model.replies, "the replies differ from the model's");
  TESSERA_CHECK(net.region() == model.region, "the region differs from the model's");
  TESSERA_CHECK(peer.closed() == model.closed, "the connection's fate differs from the model's");
}

}  // namespace
}  // namespace tessera::memserver

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  FuzzedDataProvider input(data, size);
  tessera::memserver::fuzz(input);
  return 0;
}
