// The commands that read and change a key's expiry.
#include "gateway/command/expiry.h"

#include <algorithm>
#include <array>

#include "gateway/command/command.h"
#include "words/text.h"

namespace tessera::gateway {
namespace {

using enum TimeForm;

constexpr int64_t unit_ms(TimeForm form) { return form == kSeconds || form == kUnixSeconds ? 1000 : 1; }

constexpr Bytes expire_name(TimeForm form) {
  constexpr std::array<Bytes, 4> kNames = {"expire", "pexpire", "expireat", "pexpireat"};
  return kNames[static_cast<size_t>(form)];
}

Refusal invalid_time(Bytes command) {
  return Refusal{"ERR invalid expire time in '" + std::string(command) + "' command"};
}

int64_t to_unix_ms(int64_t amount, TimeForm form, int64_t now_ms, Bytes command) {
  int64_t when_ms = 0;
  if (__builtin_mul_overflow(amount, unit_ms(form), &when_ms) ||
      __builtin_add_overflow(when_ms, relative(form) ? now_ms : 0, &when_ms)) {
    throw invalid_time(command);
  }
  return when_ms;
}

struct Conditions {
  bool nx = false, xx = false, gt = false, lt = false;

  explicit Conditions(Args options) {
    for (size_t i = 0; i < options.size(); ++i) {
      const Bytes option = options[i];
      if (is(option, "nx")) {
        nx = true;
      } else if (is(option, "xx")) {
        xx = true;
      } else if (is(option, "gt")) {
        gt = true;
      } else if (is(option, "lt")) {
        lt = true;
      } else {
        throw Refusal("ERR Unsupported option " + excerpt(option));
      }
    }
    if (nx && (xx || gt || lt))
      throw Refusal("ERR NX and XX, GT or LT options at the same time are not compatible");
    if (gt && lt) throw Refusal("ERR GT and LT options at the same time are not compatible");
  }

  bool allow(int64_t current_ms, int64_t wanted_ms) const {
    if (current_ms == 0) return !xx && !gt;  // No expiry is later than any.
    return !nx && (!gt || wanted_ms > current_ms) && (!lt || wanted_ms < current_ms);
  }
};

template <TimeForm Form>
void expire(Args args, Cell& cell, Reply& reply) {
  const Conditions conditions(args.from(2));
  const int64_t amount = integer_argument(args[1]);
  const int64_t when_ms = to_unix_ms(amount, Form, cell.now_ms(), expire_name(Form));
  const bool allowed = cell.present() && conditions.allow(cell.expires_at_ms(), when_ms);
  if (allowed) amount > 0 ? cell.expire_at(when_ms) : cell.remove();
  reply.integer(allowed ? 1 : 0);
}

template <TimeForm Form>
void time_to_live(Args /*args*/, Cell& cell, Reply& reply) {
  if (cell.expires_at_ms() == 0) {
    reply.integer(cell.present() ? -1 : -2);
    return;
  }
  const uint64_t ms = std::max<int64_t>(0, cell.expires_at_ms() - (relative(Form) ? cell.now_ms() : 0));
  reply.integer(static_cast<int64_t>((ms + unit_ms(Form) / 2) / unit_ms(Form)));
}

void persist(Args /*args*/, Cell& cell, Reply& reply) {
  reply.integer(cell.expires_at_ms() != 0 ? 1 : 0);
  cell.persist();
}

// Only one caller deletes the key, or meets a condition such as NX.
template <TimeForm Form>
bool deletes_or_tests(Args args, int64_t now_ms) {
  const int64_t amount = parse_integer(args[1]).value_or(INT64_MAX);
  return args.size() > 2 || amount <= (relative(Form) ? 0 : now_ms / unit_ms(Form));
}

template <TimeForm Form>
constexpr Command expires() {
  return claims_if(deletes_or_tests<Form>, writes(expire_name(Form), -3, expire<Form>));
}

constexpr auto kCommands = std::to_array<Command>({
    expires<kSeconds>(),
    expires<kMilliseconds>(),
    expires<kUnixSeconds>(),
    expires<kUnixMilliseconds>(),
    reads("ttl", 2, time_to_live<kSeconds>),
    reads("pttl", 2, time_to_live<kMilliseconds>),
    reads("expiretime", 2, time_to_live<kUnixSeconds>),
    reads("pexpiretime", 2, time_to_live<kUnixMilliseconds>),
    writes("persist", 2, persist),
});

}  // namespace

std::optional<TimeForm> time_form(Bytes option) {
  if (is(option, "ex")) return kSeconds;
  if (is(option, "px")) return kMilliseconds;
  if (is(option, "exat")) return kUnixSeconds;
  if (is(option, "pxat")) return kUnixMilliseconds;
  return std::nullopt;
}

int64_t positive_expiry(Bytes word, TimeForm form, int64_t now_ms, Bytes command) {
  const int64_t amount = integer_argument(word);
  if (amount <= 0) throw invalid_time(command);
  return to_unix_ms(amount, form, now_ms, command);
}

std::span<const Command> expiry_commands() { return kCommands; }

}  // namespace tessera::gateway
