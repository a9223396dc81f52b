#include "backup/network_disk.h"

#include "archive/messages.h"

namespace tessera::backup {

using archiver::Pipe;

NetworkDisk::~NetworkDisk() {
  thread_.spawn([this](net::Loop&) { return hang_up(); });
}

std::optional<archiver::Welcome> NetworkDisk::welcome() try {
  list("");
  archiver::Welcome welcome;
  greeting_.copy(mutable_bytes_of(welcome).data(), sizeof welcome);
  return welcome;
} catch (const archiver::Refusal&) {
  return std::nullopt;
}

Task<> NetworkDisk::hang_up() { co_return idle_.clear(); }

void NetworkDisk::ask(Bytes message, const Take& take) {
  const auto done = std::make_shared<std::promise<void>>();
  std::future<void> awaited = done->get_future();
  thread_.spawn([&, done](net::Loop& loop) { return converse(loop, message, take, done); });
  awaited.get();
}

Task<> NetworkDisk::converse(Env& env, Bytes message, const Take& take,
                             std::shared_ptr<std::promise<void>> done) {
  constexpr Duration kPatience = 10s;
  std::erase_if(idle_, [](const auto& each) { return each->fault() != LinkFault::kNone; });
  std::unique_ptr<Pipe> pipe;
  if (idle_.empty()) {
    pipe = std::make_unique<Pipe>(env, secret_, Side::kCaller,
                                  [&](StreamEvents& events) { return env.connect(address_, events); });
    pipe->send(bytes_of(archiver::Hello{.caller = archiver::Hello::Caller::kReader}));
    greeting_ = (co_await pipe->receive(kPatience)).value_or("");
  } else {
    pipe = std::move(idle_.back());
    idle_.pop_back();
  }
  pipe->send(message);
  const std::optional<Bytes> answer = co_await pipe->receive(kPatience);
  try {
    if (!answer) throw archiver::Refusal(describe(pipe->fault()));
    take(*answer);
    idle_.push_back(std::move(pipe));
    done->set_value();
  } catch (const archiver::Refusal&) {
    done->set_exception(std::current_exception());
  }
}

}  // namespace tessera::backup
