#include "client/write/lease.h"

#include <charconv>

namespace tessera {
namespace {

struct Lease {
  int64_t token = 0;
  int64_t lapses_at_ms = 0;
  Bytes owner;  // Empty if it is released.
};

std::optional<Lease> parse(const KeyContents& contents) {
  if (!contents.present) return Lease{};
  Lease lease{.lapses_at_ms = contents.expires_at_ms - kLeaseRememberedMs};
  const char* const last = contents.value.data() + contents.value.size();
  const auto [end, error] = std::from_chars(contents.value.data(), last, lease.token);
  if (error != std::errc() || lease.token <= 0 || lease.token == INT64_MAX || contents.expires_at_ms == 0 ||
      contents.type != TESSERA_STRING || (end != last && *end != ' ')) {
    return std::nullopt;
  }
  if (end != last) lease.owner = {end + 1, last};
  return lease;
}

}  // namespace

Cause plan_lease(Submission& request, const KeyContents& current, int64_t now_ms, int64_t lapses_at_ms,
                 std::string& next) {
  const std::optional<Lease> old = parse(current);
  if (!old) return {TESSERA_INVALID, "the key's value is not a lease"};
  const bool held = !old->owner.empty() && old->lapses_at_ms > now_ms;
  const bool releases = request.expires_at_ms == 0;
  request.result.counter = old->token;
  request.result.expires_at_ms = held ? old->lapses_at_ms : 0;

  Lease lease = *old;
  if (request.delta != 0) {
    if (request.delta != old->token || (old->owner.empty() && !releases))
      return {TESSERA_CONFLICT, "the lease has been released, or has a later token"};
  } else if (held && old->owner != request.value()) {
    return {TESSERA_CONFLICT, "another owner holds the lease"};
  } else if (!held) {
    lease = {std::max(old->token + 1, now_ms * 1000), 0, request.value()};
  }
  next = std::to_string(lease.token);
  if (!releases) next.append(" ").append(lease.owner);
  request.result.counter = lease.token;
  request.result.expires_at_ms = releases ? 0 : lapses_at_ms;
  return {};
}

}  // namespace tessera
