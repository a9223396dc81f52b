#include "gateway/worker.h"

#include <pthread.h>

#include "gateway/heap.h"

namespace tessera::gateway {
namespace {

// Only read, so it does not matter whether anyone uses it.
constexpr Bytes kProbeKey = "tessera:gateway:health";
// Only a client that keeps the servers in view goes on with its gets while no keeper runs.
constexpr Duration kBetweenProbes = 250ms;
constexpr Duration kTrimInterval = 10ms;
// A thread that slept for longer could not tell that from being held up.
constexpr Duration kLongestTurn = 20ms;
// Any failover ends well within this.
constexpr Duration kLongestSettling = 20s;

}  // namespace

Worker::Worker(Shared& shared, Client client)
    : shared_(shared), thread_([this, own = std::move(client)]() mutable { run(std::move(own)); }) {}

Worker::~Worker() { stop(); }

void Worker::await_store(std::chrono::steady_clock::time_point deadline) {
  std::unique_lock lock(mutex_);
  probed_.wait_until(lock, deadline, [this] { return has_reached_store_; });
}

void Worker::serve(net::Descriptor socket, uint64_t id) {
  ++load_;
  ++shared_.connections;
  // Every connection that its client makes later is accepted later.
  const WriteTable::Tick accepted_at = shared_.writes.now();
  loop_.post([this, id, accepted_at, held = std::make_shared<net::Descriptor>(std::move(socket))] {
    connections_.try_emplace(id, loop_, std::move(*held), *backend_, interpreter_, shared_, id, caught_up_,
                             accepted_at, [this, id] {
                               --load_;
                               --shared_.connections;
                               connections_.erase(id);
                             });
  });
}

void Worker::stop() {
  loop_.post([this] {
    stopping_ = true;
    for (auto& [id, connection] : connections_) connection.stop();
  });
}

tessera_stats Worker::stats() const {
  const std::scoped_lock lock(mutex_);
  return stats_;
}

std::optional<std::string> Worker::problem() const {
  const std::scoped_lock lock(mutex_);
  return problem_;
}

void Worker::run(Client client) {
  // Nobody cancels it. Each call of the library would otherwise turn that off and on, by two atomic writes.
  ::pthread_setcancelstate(PTHREAD_CANCEL_DISABLE, nullptr);
  Scope chores;
  {
    // Closed before the chores go, because requests in flight point into them.
    Backend backend(loop_, std::move(client), courier_);
    backend_ = &backend;
    courier_.set_backend(backend);
    chores.spawn(tend(backend));
    chores.spawn(probe(backend));
    Time next_trim;
    Time now = loop_.now();
    // Another thread's connections may need its courier.
    while (!stopping_ || shared_.connections > 0) {
      const WriteTable::Tick tick = shared_.writes.now();
      loop_.turn(kLongestTurn);
      if (!loop_.is_behind()) caught_up_ = {now, tick};
      now = loop_.now();
      if (now >= next_trim) {
        trim_heap(shared_.settings.buffer_bytes / 8 * 5);
        next_trim = now + kTrimInterval;
      }
    }
    // Only this client can settle its unknown writes, and the next gateway's readers would not wait for them.
    for (const Time end = now + kLongestSettling; backend.is_settling() && loop_.now() < end;)
      loop_.turn(kLongestTurn);
    backend_ = nullptr;
  }
}

Task<> Worker::tend(Backend& backend) {
  for (;;) {
    co_await sleep_for(loop_, 1s);
    for (auto& [id, connection] : connections_) connection.tend();
    interpreter_.trim();
    const std::scoped_lock lock(mutex_);
    stats_ = backend.client().stats();
  }
}

Task<> Worker::probe(Backend& backend) {
  Shared uncounted{shared_.settings};
  for (;; co_await sleep_for(loop_, kBetweenProbes)) {
    Account memory(uncounted.memory);
    Ledger ledger(backend, uncounted, 0, memory);
    Channel channel(backend, uncounted, ledger);
    const Time began = loop_.now();
    const tessera_result result = co_await channel.ask(Request::get(kProbeKey));
    if (!failed(result.status)) backend.note_probe(loop_.now() - began);
    const std::scoped_lock lock(mutex_);
    problem_ = failed(result.status) ? std::optional<std::string>(result.message) : std::nullopt;
    has_reached_store_ = has_reached_store_ || !problem_;
    probed_.notify_all();
  }
}

}  // namespace tessera::gateway
