// The C interface. It converts its caller's structures, and lets no exception out.
#include <pthread.h>

#include <cstdio>
#include <cstring>
#include <utility>

#include "client/step_report.h"
#include "config/config.h"
#include "format/known_answers.h"
#include "library/polled_client.h"
#include "library/threaded_client.h"

namespace tessera::library {
namespace {

// Rises in each forked child, which has only one thread at that moment. Unlike getpid() it costs no system
// call.
uint64_t forks = 0;
[[maybe_unused]] const int kForksAreCounted = pthread_atfork(nullptr, nullptr, [] { ++forks; });

// A forked child shares the sockets. Whatever it sent or read there would pair the parent's verbs with the
// wrong replies.
bool inherited(const tessera_client* client) { return client->forks_at_open != forks; }

// A cancelled thread is unwound from its next system call that can wait, which no request would survive.
class NoCancellation {
 public:
  NoCancellation() { pthread_setcancelstate(PTHREAD_CANCEL_DISABLE, &before_); }
  NoCancellation(const NoCancellation&) = delete;
  NoCancellation& operator=(const NoCancellation&) = delete;
  ~NoCancellation() { pthread_setcancelstate(before_, &before_); }

 private:
  int before_ = PTHREAD_CANCEL_ENABLE;
};

// Every call that runs a client's code passes through here, so that code need not know which of its steps
// could act on a cancellation. A forked child gets `refusal`.
template <class Work, class Result = std::invoke_result_t<Work>>
Result enter(const tessera_client* client, std::type_identity_t<Result> refusal, Work work) {
  if (inherited(client)) return refusal;
  const NoCancellation whole;
  return work();
}

template <class Work>
void enter(const tessera_client* client, Work work) {
  enter(client, false, [&] { return work(), true; });
}

// Between two calls a thread can be unwound, unless an update's function may still need its stack.
void act_on_cancellation(tessera_client* client) {
  if (client->may_call_back()) return;
  const bool before = std::exchange(client->cancelled, true);
  pthread_testcancel();
  client->cancelled = before;
}

tessera_client::Limit limit_of(int64_t microseconds) {
  // Beyond a century a deadline would overflow.
  if (microseconds < 0) return std::nullopt;
  return std::min<int64_t>(microseconds, int64_t{3} << 50) * 1us;
}

// The fields that an older header lacks are zero. A size that no header has had becomes 0, which is refused.
[[gnu::cold]] tessera_request widen(const tessera_request& given) {
  tessera_request request{};
  if (given.size != offsetof(tessera_request, steps)) return request;
  std::memcpy(&request, &given, offsetof(tessera_request, steps));
  request.size = sizeof request;
  return request;
}

void apply(const tessera_options& given, ClientSettings& settings) {
  settings.is_application = true;
  if (given.timeout_ms != 0) settings.timeout = given.timeout_ms * 1ms;
  if (given.value_cache_bytes != 0)
    settings.value_cache_bytes = std::max<int64_t>(given.value_cache_bytes, 0);
  if (given.max_in_flight != 0) settings.max_in_flight = given.max_in_flight;
  if (given.max_in_flight_mib != 0) settings.max_in_flight_bytes = given.max_in_flight_mib * kMiB;
}

Verdict open(const tessera_options& given, tessera_client*& client) {
  if (const auto fault = find_library_fault()) return {TESSERA_INVALID, *fault};
  std::string problem;
  auto config = load_config(given.config_path != nullptr ? given.config_path : "", problem);
  if (!config) return {TESSERA_INVALID, problem};
  apply(given, config->client);
  auto driver = std::make_unique<Driver>(config->client);
  if (given.open_in_background == 0) {
    while (driver->open_state().status == Driver::kConnecting.status) driver->turn(std::nullopt);
    const Cause state = driver->open_state();
    if (state.status != TESSERA_OK) return {state.status, state.message};
  }
  if (given.io_thread != 0) {
    client = new ThreadedClient(std::move(driver), config->client, given.spin != 0);
  } else {
    client = new PolledClient(std::move(driver), config->client, given.spin != 0);
  }
  client->forks_at_open = forks;
  return {};
}

}  // namespace
}  // namespace tessera::library

namespace library = tessera::library;
using library::enter;
using library::inherited;

extern "C" {

tessera_status tessera_open(const tessera_options* options, tessera_client** client, char* error,
                            size_t error_size) {
  const library::NoCancellation whole;
  const auto end = [&](tessera_status status, const char* message) {
    if (error != nullptr && error_size > 0) std::snprintf(error, error_size, "%s", message);
    return status;
  };
  if (client == nullptr) return end(TESSERA_INVALID, "there is nowhere to put the client");
  *client = nullptr;
  if (options != nullptr && options->size < offsetof(tessera_options, index_copy_bytes))
    return end(TESSERA_INVALID, "the options' size field is not set");
  try {
    tessera_options given{};  // The fields that an older header lacks stay zero.
    if (options != nullptr) std::memcpy(&given, options, std::min<size_t>(options->size, sizeof given));
    const tessera::Verdict verdict = library::open(given, *client);
    return end(verdict.status, verdict.message.c_str());
  } catch (const std::exception& exception) {
    return end(TESSERA_UNAVAILABLE, exception.what());
  }
}

tessera_status tessera_open_status(tessera_client* client) {
  return enter(client, TESSERA_INVALID, [&] { return client->open_status(); });
}

size_t tessera_flush(tessera_client* client, int64_t timeout_us) {
  return enter(client, 0, [&] { return client->flush(library::limit_of(timeout_us)); });
}

void tessera_close(tessera_client* client) {
  if (client != nullptr) enter(client, [&] { delete client; });
}

tessera_status tessera_submit(tessera_client* client, const tessera_request* request) {
  library::act_on_cancellation(client);
  return enter(client, TESSERA_INVALID, [&] {
    if (client->cancelled)
      return client->error.set({TESSERA_INVALID, "a thread was cancelled inside this client: open another"});
    try {
      if (request->size >= sizeof *request) return client->submit(*request);
      return client->submit(library::widen(*request));
    } catch (const std::bad_alloc&) {
      return client->error.set(library::kNoMemory);
    }
  });
}

const char* tessera_last_error(const tessera_client* client) {
  return inherited(client) ? "a client cannot be used after fork: open another" : client->error.text();
}

size_t tessera_poll(tessera_client* client, tessera_result* results, size_t capacity, int64_t timeout_us) {
  library::act_on_cancellation(client);
  return enter(client, 0, [&] { return client->poll({results, capacity}, library::limit_of(timeout_us)); });
}

size_t tessera_step_count(const tessera_result* result) { return tessera::step_count(*result); }

tessera_result tessera_step_result(const tessera_result* result, size_t index) {
  if (index < tessera::step_count(*result)) return tessera::step_of(*result, index);
  return {.tag = result->tag, .status = TESSERA_INVALID, .message = "the result has no such step"};
}

tessera_status tessera_pin_results(tessera_client* client) {
  return enter(client, TESSERA_INVALID, [&] {
    try {
      client->pin_results();
      return TESSERA_OK;
    } catch (const std::bad_alloc&) {
      return client->error.set(library::kNoMemory);
    }
  });
}

void tessera_unpin_results(tessera_client* client) {
  enter(client, [&] { client->unpin_results(); });
}

int tessera_fd(const tessera_client* client) { return client->fd(); }

int64_t tessera_poll_due_us(const tessera_client* client) {
  const auto due = enter(client, std::nullopt, [&] { return client->poll_due(); });
  return due ? std::chrono::ceil<std::chrono::microseconds>(*due).count() : -1;
}

int64_t tessera_time_ms(tessera_client* client) {
  return enter(client, 0, [&] { return client->time_ms(); });
}

void tessera_get_stats(const tessera_client* client, tessera_stats* stats) {
  tessera_stats all = enter(client, {}, [&] { return client->stats(); });
  all.size = std::min<uint32_t>(stats->size, sizeof all);
  std::memcpy(stats, &all, all.size);
}

const char* tessera_status_name(tessera_status status) {
  constexpr std::array kNames{"ok",          "absent", "conflict", "invalid", "full", "busy",
                              "unavailable", "lost",   "unknown",  "denied",  "spent"};
  return static_cast<size_t>(status) < kNames.size() ? kNames[status] : "not a status";
}

}  // extern "C"
