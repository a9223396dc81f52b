#include "archive/archiver.h"

#include "base/check.h"

namespace tessera::archiver {
namespace {

constexpr Duration kForHello = 5s;
constexpr Duration kForBatches = 30 * kBetweenPings;
constexpr const char* kDeposed = "a later keeper has the shard";

}  // namespace

Archiver::Shard& Archiver::admit(const Hello& hello) {
  Shard& shard = shards_[{hello.source.cluster_id, hello.source.shard}];
  if (!shard.files)
    shard.author = shard.files.emplace(disk_, hello.source, settings_.slack_bytes).receipt().last.author;
  if (hello.author < shard.author) throw Refusal(kDeposed);
  shard.author = hello.author;
  return shard;
}

Task<> Archiver::serve(Pipe::Open open) {
  Pipe pipe(env_, settings_.secret, Side::kCallee, open);
  Hello hello;
  Shard* shard = nullptr;
  uint64_t session = 0;
  for (;;) {
    const std::optional<Bytes> message = co_await pipe.receive(shard == nullptr ? kForHello : kForBatches);
    if (!message) co_return;
    try {
      if (shard == nullptr) {
        if (message->size() != sizeof hello || !message->starts_with(bytes_of(kVersion)))
          throw Refusal("the keeper and the archiver are of different releases");
        hello = load<Hello>(message->data());
        shard = &admit(hello);
        session = ++shard->sessions;
      } else {
        if (session != shard->sessions) throw Refusal(kDeposed);
        shard->files->append(hello.source, *message);
      }
      pipe.send(bytes_of(shard->files->receipt()));
    } catch (const Refusal& refusal) {
      if (env_.now() >= next_complaint_) {
        settings_.log("shard " + std::to_string(hello.source.shard) + ": " + refusal.what());
        next_complaint_ = env_.now() + 10s;
      }
      pipe.send(std::string(bytes_of(Receipt{})) + refusal.what());
    }
  }
}

}  // namespace tessera::archiver
