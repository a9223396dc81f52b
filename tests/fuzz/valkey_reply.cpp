// Replies lie inside their input, and a reply that has not all arrived is left alone.
#include "base/check.h"
#include "bench/resp.h"
#include "bench/system.h"

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) try {
  tessera::Bytes input(reinterpret_cast<const char*>(data), size);
  while (true) {
    const tessera::Bytes before = input;
    const auto reply = tessera::bench::take_reply(input);
    TESSERA_CHECK(reply.has_value() == (input.size() < before.size()), "only a reply consumes input");
    if (!reply) return 0;
    tessera::Bytes cut_short = before.substr(0, before.size() - input.size() - 1);
    TESSERA_CHECK(cut_short.find(reply->text) != tessera::Bytes::npos, "the text comes from the reply");
    TESSERA_CHECK(!tessera::bench::take_reply(cut_short), "part of a reply is not a reply");
  }
} catch (const tessera::bench::Failure&) {
  return 0;
}
