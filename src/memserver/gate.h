// What other threads may do to a connection: cut it, or drop it.
//
// This file keeps the fourth guarantee of verbs/wire.h. A connection applies verbs only while it holds its
// gate. Whoever shuts the gate then takes it once, and so waits for the verbs that had begun. A connection
// lets go of its own gate before it shuts another, so two that cut each other cannot deadlock. The wait is
// short, because a gate is held for one turn's verbs and never across a system call.
#pragma once

#include <atomic>
#include <functional>
#include <mutex>

#include "verbs/env.h"
#include "verbs/secret.h"

namespace tessera::memserver {

struct Gate {
  enum class State : uint8_t {
    kOpen,
    kCut,      // The peer is told just what was applied.
    kDropped,  // The peer never proved itself, and is told nothing.
  };

  // When this returns, the connection applies nothing more.
  void shut(State how) {
    State open = State::kOpen;
    const bool first = state.compare_exchange_strong(open, how);
    const std::scoped_lock barrier(mutex);
    if (first && wake) wake();
  }

  std::atomic<State> state = State::kOpen;
  std::mutex mutex;  // Holding this is holding the gate. It also guards the rest.
  // Asks for another turn of the connection, from any thread. It is empty once the connection has gone.
  std::function<void()> wake;
  // By then the peer must have proved the secret and set up any encryption. It is empty once it has.
  std::optional<Time> deadline;
  std::string secret;  // That it has proved.
};

}  // namespace tessera::memserver
