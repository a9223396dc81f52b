// What the two kinds of callee, an archiver and a backup, do alike.
#pragma once

#include "archive/messages.h"
#include "archive/pipe.h"

namespace tessera::archiver {

constexpr Duration kLongestSilence = 30 * kBetweenPings;

inline void refuse(Pipe& pipe, Bytes why) {
  const Receipt none;
  pipe.send(std::array{bytes_of(none), why});
}

// Empty unless the caller is of this release. It has yet to be answered.
inline Task<std::optional<Hello>> receive_hello(Pipe& pipe) {
  const std::optional<Bytes> message = co_await pipe.receive(5s);
  if (!message) co_return std::nullopt;
  if (message->size() == sizeof(Hello) && message->starts_with(bytes_of(kVersion)))
    co_return load<Hello>(message->data());
  refuse(pipe, "the two ends are of different releases");
  co_return std::nullopt;
}

// Leaves the batches.
inline Progress take_progress(Bytes& message) {
  if (message.size() < sizeof(Progress)) return {};
  return load<Progress>(std::exchange(message, message.substr(sizeof(Progress))).data());
}

}  // namespace tessera::archiver
