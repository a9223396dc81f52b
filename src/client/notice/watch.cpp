#include "client/notice/watch.h"

namespace tessera {
namespace {

// A game that ticks at 50 to 100 Hz then sends no message for its watches. See Pacer.
constexpr Duration kUsualInterval = 20ms;
// The versions of values have a `slot`. Like the version that a get gives an absent key, this one has none.
constexpr tessera_version kAbsence{.number = 1};

bool is_absence(tessera_version version) { return version.slot == 0 && version.number != 0; }

tessera_result result_of(const Glance& glance) {
  const KeyContents& contents = glance.contents;
  if (!contents.present) return {.status = kAbsent.status, .version = kAbsence, .message = kAbsent.message};
  const Bytes value = contents.type == TESSERA_STRING ? contents.value : Bytes();
  return {.value = {value.data(), value.size()},
          .version = glance.version,
          .expires_at_ms = contents.expires_at_ms,
          .counter = contents.type,
          .message = ""};
}

}  // namespace

Task<> watch(NoticeHost& host, std::unique_ptr<Submission> request) {
  // A get may outlast the request.
  const Buffer owner = request->data;
  const Bytes key = request->key();
  const tessera_version known = request->version;
  const Duration interval = request->delta != 0 ? interval_of(*request) : kUsualInterval;
  Time trusted_until = Time::min();
  Cause delay = kNoAnswer;

  const auto answer = [&](const tessera_result& result, const Buffer& bytes) {
    host.answer(*std::exchange(request, nullptr), result, bytes);
  };
  const auto fail = [&](Cause cause) { host.answer(std::move(request), cause); };
  Timer deadline(host.env, [&] {
    if (request->deadline > trusted_until) return fail(delay);
    const Cause state = is_absence(known) ? kAbsent : Cause{};
    answer({.status = state.status, .repeated = 1, .version = known, .message = state.message}, {});
  });
  deadline.at(request->deadline);

  while (request) {
    const Glance glance = co_await host.read(key, known);
    if (!request) break;
    if (glance.cause.status == TESSERA_UNAVAILABLE) {
      delay = glance.cause;
    } else if (glance.cause.status != TESSERA_OK) {
      co_return fail(glance.cause);
    } else if (glance.is_unchanged || (!glance.contents.present && is_absence(known))) {
      trusted_until = host.env.now() + interval + NoticeHost::kLately;
    } else {
      co_return answer(result_of(glance), glance.owner);
    }
    co_await host.pacer.next(interval);
  }
}

}  // namespace tessera
