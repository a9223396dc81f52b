#include "client/write/lease.h"

#include <charconv>

#include "format/id_life.h"

namespace tessera {
namespace {

constexpr int64_t kRememberedMs = int64_t{24} * 3600 * 1000;
constexpr uint32_t kTokenMark = 0x4c454153;

struct Lease {
  int64_t token = 0;
  int64_t lapses_at_ms = 0;  // These two are empty if it is released.
  Bytes owner;
};

std::optional<Lease> parse(const KeyContents& contents) {
  Lease lease;
  if (!contents.present) return lease;
  const char* const last = contents.value.data() + contents.value.size();
  const auto [end, error] = std::from_chars(contents.value.data(), last, lease.token);
  if (error != std::errc() || lease.token <= 0 || lease.token == INT64_MAX || contents.expires_at_ms <= 0 ||
      (end != last && *end != ' ')) {
    return std::nullopt;
  }
  if (end != last) lease = {lease.token, contents.expires_at_ms - kRememberedMs, {end + 1, last}};
  return lease;
}

}  // namespace

LeasePlan plan_lease(const Submission& request, const KeyContents& current, int64_t earliest_ms,
                     int64_t start_ms, int64_t least_token, int64_t last_loss_ms) {
  const std::optional<Lease> old = parse(current);
  if (!old) return {{TESSERA_INVALID, "the key's value is not a lease"}};
  const int64_t term_ms = request.expires_at_ms;
  Lease lease = *old;
  if (request.delta != 0) {
    if (request.delta != old->token || (old->owner.empty() && term_ms != 0))
      return {{TESSERA_CONFLICT, "the lease has been released, or has a later token"}};
    // A restore may have taken the key back to before its next holder.
    if (term_ms != 0 && old->lapses_at_ms <= last_loss_ms)
      return {{TESSERA_CONFLICT, "the lease had lapsed when a loss was accepted, so acquire it again"}};
  } else if (old->lapses_at_ms <= earliest_ms) {
    lease = {std::max(old->token + 1, least_token), 0, request.value()};
  } else if (old->owner != request.value()) {
    return {{TESSERA_CONFLICT, "another owner holds the lease"}};
  }
  LeasePlan plan{.token = lease.token,
                 .token_is_new = lease.token != old->token,
                 .value = std::to_string(lease.token),
                 .expires_at_ms = start_ms + term_ms};
  if (term_ms != 0) {
    plan.value.append(" ").append(lease.owner);
    // The holder of a renewal that ends as unknown goes on trusting the earlier term.
    plan.expires_at_ms = std::max(plan.expires_at_ms, lease.lapses_at_ms);
  }
  plan.expires_at_ms += kRememberedMs;
  return plan;
}

RequestId id_of_token(int64_t token, int64_t now_ms) {
  return {.low = static_cast<uint64_t>(token), .high = kTokenMark, .forget_at_s = id_end_s(now_ms)};
}

int64_t token_in(const RequestId& id) {
  return id.high == kTokenMark && id.low >> 52 == 0 ? static_cast<int64_t>(id.low) : 0;
}

int64_t lapse_of(const KeyContents& contents) { return parse(contents).value_or(Lease{}).lapses_at_ms; }

}  // namespace tessera
