#include "sim/wiretap.h"

#include "verbs/wire.h"

namespace tessera::sim {
namespace {

// The first words, each as high:low.
std::string show(Bytes bytes) {
  std::string text;
  for (size_t at = 0; at + kWordBytes <= bytes.size() && at < 2 * kWordBytes; at += kWordBytes) {
    const auto word = load<Word>(bytes.data() + at);
    text += fmt::format(" {:x}:{:x}", word.high, word.low);
  }
  return text;
}

}  // namespace

void Wiretap::server_sent(Bytes bytes) {
  replies_.append(bytes);
  constexpr size_t kSetUpBytes = sizeof(wire::Greeting) + sizeof(wire::Welcome);
  if (!welcomed_) {
    if (replies_.size() < kSetUpBytes) return;
    welcomed_ = true;
    const auto welcome = load<wire::Welcome>(replies_.data() + sizeof(wire::Greeting));
    world_.trace(Detail::kVerbs, "    {} is connection {}", name_, welcome.connection);
    replies_.erase(0, kSetUpBytes);
    requests_.erase(0, sizeof(wire::Proof));
  }
  while (print_one()) {
  }
}

bool Wiretap::print_one() {
  using wire::Verb;
  if (replies_.empty() || requests_.size() < sizeof(wire::VerbHeader)) return false;
  const auto header = load<wire::VerbHeader>(requests_.data());
  const Verb verb = header.verb;
  const uint64_t offset = header.offset;
  const size_t length = header.length;
  const size_t asked = verb == Verb::kRead ? 0 : length * (verb == Verb::kCas ? 2 : 1);
  const size_t answered = verb == Verb::kWrite ? 0 : length;
  if (requests_.size() < sizeof header + asked || replies_.size() < 1 + answered) return false;

  const Bytes request = Bytes(requests_).substr(sizeof header, asked);
  const Bytes reply = Bytes(replies_).substr(1, answered);
  constexpr std::array kNames{"?", "read", "write", "cas", "cut"};
  const bool failed = verb == Verb::kCas && !request.starts_with(reply);
  world_.trace(Detail::kVerbs, "    {} {} {}+{}{}{}{}", name_, kNames.at(static_cast<size_t>(verb)), offset,
               length, show(request), failed ? " failed on" : "",
               failed || verb == Verb::kRead ? show(reply) : "");
  requests_.erase(0, sizeof header + asked);
  replies_.erase(0, 1 + answered);
  return true;
}

}  // namespace tessera::sim
