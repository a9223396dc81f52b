// The C interface: a Store on a real event loop, and optionally a thread that turns it.
#include <poll.h>
#include <pthread.h>
#include <sys/eventfd.h>

#include <cstdio>
#include <mutex>
#include <thread>

#include "config/config.h"
#include "net/descriptor.h"
#include "net/loop.h"
#include "store/store.h"
#include "tessera/tessera.h"

namespace {

namespace net = tessera::net;
using namespace std::chrono_literals;
using tessera::ClientSettings;
using tessera::Duration;
using tessera::Store;
using tessera::Time;

// Rises in each forked child, which has only one thread at that moment. Unlike getpid() it costs no system
// call.
uint64_t forks = 0;
[[maybe_unused]] const int kForksAreCounted = pthread_atfork(nullptr, nullptr, [] { ++forks; });

// Waits for a descriptor, at most `limit`.
void await_readable(int fd, std::optional<Duration> limit) {
  pollfd wanted{.fd = fd, .events = POLLIN};
  const Duration time = std::max(limit.value_or(0ns), 0ns);
  const timespec timeout{.tv_sec = time / 1s, .tv_nsec = (time % 1s).count()};
  ppoll(&wanted, 1, limit ? &timeout : nullptr, nullptr);
}

}  // namespace

struct tessera_client {
  tessera_client(ClientSettings settings, bool spins) : store(loop, std::move(settings)), spin(spins) {}
  tessera_client(const tessera_client&) = delete;

  ~tessera_client() {
    if (thread.joinable()) {
      loop.post([this] { stopping = true; });
      thread.join();
    }
    store.leave();
    loop.run_timers();
  }

  // A forked child shares the sockets. Whatever it sent or read there would pair the parent's verbs with the
  // wrong replies.
  bool inherited() const { return forks_at_open != forks; }

  // Without an I/O thread there is nobody to lock out.
  std::unique_lock<std::mutex> lock() const {
    return ready ? std::unique_lock(mutex) : std::unique_lock<std::mutex>();
  }

  std::optional<Duration> until_due() const {
    const auto next = loop.next_timer();
    return next ? std::optional(std::max(*next - loop.now(), 0ns)) : std::nullopt;
  }

  void start_thread() {
    ready.emplace(net::or_throw(eventfd(0, EFD_NONBLOCK | EFD_CLOEXEC), "eventfd"));
    thread = std::thread([this] { serve(); });
  }

  void serve() {
    std::unique_lock guard(mutex);
    for (loop.turn(0ns); !stopping; loop.turn(0ns)) {
      nudged = false;
      if (store.has_results() && !std::exchange(announced, true)) eventfd_write(ready->get(), 1);
      const auto limit = until_due();
      guard.unlock();
      await_readable(loop.fd(), limit);
      guard.lock();
    }
  }

  size_t poll(std::span<tessera_result> results, int64_t timeout_us) {
    // Beyond a century the sum would overflow.
    const Time deadline =
        timeout_us > 0 ? loop.now() + (std::min<int64_t>(timeout_us, int64_t{3} << 50) * 1us) : Time{};
    for (;;) {
      auto guard = lock();
      // What has been submitted since the last poll leaves before anything is waited for.
      store.release_results();
      if (!ready) start_submitted();
      std::optional<Duration> left;
      if (timeout_us >= 0) left = timeout_us == 0 ? 0ns : std::max(deadline - loop.now(), 0ns);
      if (!left && store.in_flight() == 0) left = 0ns;
      if (!ready && !store.has_results()) loop.turn(spin ? 0ns : left);
      if (store.has_results() || left == 0ns) return take(results);
      if (!ready) continue;
      guard.unlock();
      await_readable(ready->get(), spin ? 0ns : left);
    }
  }

  // After a gap the sockets come first. A write sent on a connection that was cut meanwhile is left in doubt.
  void start_submitted() {
    const Time now = loop.now();
    if (now - std::exchange(polled_at, now) > 1ms) {
      loop.turn(0ns);
    } else {
      loop.run_timers();
    }
  }

  size_t take(std::span<tessera_result> results) {
    const size_t count = store.take(results);
    eventfd_t ignored = 0;
    if (!store.has_results() && std::exchange(announced, false)) eventfd_read(ready->get(), &ignored);
    return count;
  }

  mutable net::Loop loop;
  Store store;
  bool spin;
  Time polled_at;
  uint64_t forks_at_open = forks;

  mutable std::mutex mutex;
  std::optional<net::Descriptor> ready;  // With an I/O thread: readable while there are results.
  bool announced = false;
  bool nudged = false;
  bool stopping = false;
  std::thread thread;
};

extern "C" {

tessera_status tessera_open(const tessera_options* options, tessera_client** client, char* error,
                            size_t error_size) {
  const auto fail = [&](tessera_status status, const std::string& message) {
    if (error != nullptr && error_size > 0) std::snprintf(error, error_size, "%s", message.c_str());
    return status;
  };
  if (client == nullptr) return fail(TESSERA_INVALID, "there is nowhere to put the client");
  *client = nullptr;
  // A caller that was built with an older header lacks the later fields.
  if (options != nullptr && options->size < offsetof(tessera_options, index_copy_bytes))
    return fail(TESSERA_INVALID, "the options' size field is not set");
  tessera_options given{};
  if (options != nullptr) std::memcpy(&given, options, std::min<size_t>(options->size, sizeof given));

  std::string problem;
  auto config = tessera::load_config(given.config_path != nullptr ? given.config_path : "", problem);
  if (!config) return fail(TESSERA_INVALID, problem);
  ClientSettings& settings = config->client;
  if (given.timeout_ms != 0) settings.timeout = given.timeout_ms * 1ms;
  if (given.value_cache_bytes != 0)
    settings.value_cache_bytes = std::max<int64_t>(given.value_cache_bytes, 0);
  if (given.index_copy_bytes != 0) settings.index_copy_bytes = std::max<int64_t>(given.index_copy_bytes, 0);
  if (given.max_in_flight != 0) settings.max_in_flight = given.max_in_flight;
  try {
    auto opened = std::make_unique<tessera_client>(std::move(settings), given.spin != 0);
    const tessera::Verdict verdict = opened->loop.run(opened->store.open());
    if (verdict.status != TESSERA_OK) return fail(verdict.status, verdict.message);
    if (given.io_thread != 0) opened->start_thread();
    *client = opened.release();
    return fail(TESSERA_OK, "");
  } catch (const std::exception& exception) {
    return fail(TESSERA_UNAVAILABLE, exception.what());
  }
}

void tessera_close(tessera_client* client) {
  if (client != nullptr && !client->inherited()) delete client;
}

tessera_status tessera_submit(tessera_client* client, const tessera_request* request) {
  if (client->inherited()) return TESSERA_INVALID;
  const auto guard = client->lock();
  if (client->ready && !std::exchange(client->nudged, true)) client->loop.post([] {});
  return client->store.submit(*request);
}

const char* tessera_last_error(const tessera_client* client) {
  return client->inherited() ? "a client cannot be used after fork: open another"
                             : client->store.last_error();
}

size_t tessera_poll(tessera_client* client, tessera_result* results, size_t capacity, int64_t timeout_us) {
  return client->inherited() ? 0 : client->poll({results, capacity}, timeout_us);
}

int tessera_fd(const tessera_client* client) {
  return client->ready ? client->ready->get() : client->loop.fd();
}

int64_t tessera_poll_due_us(const tessera_client* client) {
  if (client->ready || client->inherited()) return -1;
  if (client->store.has_results()) return 0;
  const auto due = client->until_due();
  return due ? std::chrono::ceil<std::chrono::microseconds>(*due).count() : -1;
}

void tessera_get_stats(const tessera_client* client, tessera_stats* stats) {
  tessera_stats all{};
  if (!client->inherited()) {
    const auto guard = client->lock();
    all = client->store.stats();
  }
  all.size = std::min<uint32_t>(stats->size, sizeof all);
  std::memcpy(stats, &all, all.size);
}

const char* tessera_status_name(tessera_status status) {
  constexpr std::array kNames{"ok",   "absent",      "conflict", "invalid", "full",
                              "busy", "unavailable", "lost",     "unknown", "denied"};
  return static_cast<size_t>(status) < kNames.size() ? kNames[status] : "not a status";
}

}  // extern "C"
