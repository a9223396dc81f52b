// The commands on strings.
#include <algorithm>
#include <array>
#include <cmath>

#include "gateway/command/command.h"
#include "gateway/command/expiry.h"
#include "words/text.h"

namespace tessera::gateway {
namespace {

enum class Guard : uint8_t { kNone, kAbsent, kPresent, kEqual, kNotEqual };

bool holds(Guard guard, Bytes operand, const Cell& cell) {
  if (guard == Guard::kNone) return true;
  if (guard == Guard::kAbsent || guard == Guard::kPresent)
    return cell.present() == (guard == Guard::kPresent);
  return (cell.present() && cell.value() == operand) == (guard == Guard::kEqual);
}

std::optional<Guard> comparison(Bytes option) {
  if (is(option, "ifeq")) return Guard::kEqual;
  if (is(option, "ifne")) return Guard::kNotEqual;
  if (is(option, "ifdeq") || is(option, "ifdne")) throw Overrun(kSyntaxError);
  return std::nullopt;
}

// Any form of SET.
struct Assignment {
  Bytes value;
  Guard guard = Guard::kNone;
  Bytes operand;
  int64_t expires_at_ms = 0;
  bool relative = false;  // That time was given as a life from now.
  bool keep_expiry = false;
  bool return_old = false;
};

using ParseAssignment = Assignment (*)(Args args, int64_t now_ms);

// An option may be repeated, but not contradicted.
template <class T>
void choose(T& choice, T unset, T wanted) {
  if (choice != unset && choice != wanted) throw Refusal(kSyntaxError);
  choice = wanted;
}

Assignment parse_set(Args args, int64_t now_ms) {
  Assignment set{.value = args[1]};
  std::optional<TimeForm> form;
  Bytes time;
  for (size_t i = 2; i < args.size(); ++i) {
    const Bytes option = args[i];
    const bool has_operand = i + 1 < args.size();
    if (is(option, "nx") || is(option, "xx")) {
      choose(set.guard, Guard::kNone, is(option, "nx") ? Guard::kAbsent : Guard::kPresent);
    } else if (is(option, "get")) {
      set.return_old = true;
    } else if (is(option, "keepttl")) {
      set.keep_expiry = true;
    } else if (const auto guard = comparison(option); guard && has_operand && set.guard == Guard::kNone) {
      set.guard = *guard;
      set.operand = args[++i];
    } else if (const auto wanted = time_form(option); wanted && has_operand) {
      choose(form, {}, wanted);
      time = args[++i];
    } else {
      throw Refusal(kSyntaxError);
    }
  }
  if (form && set.keep_expiry) throw Refusal(kSyntaxError);
  if (form) set.expires_at_ms = positive_expiry(time, *form, now_ms, "set");
  set.relative = form && relative(*form);
  return set;
}

Assignment parse_setex(Args args, int64_t now_ms) {
  return {.value = args[2],
          .expires_at_ms = positive_expiry(args[1], TimeForm::kSeconds, now_ms, "setex"),
          .relative = true};
}

Assignment parse_psetex(Args args, int64_t now_ms) {
  return {.value = args[2],
          .expires_at_ms = positive_expiry(args[1], TimeForm::kMilliseconds, now_ms, "psetex"),
          .relative = true};
}

Assignment parse_getset(Args args, int64_t /*now_ms*/) { return {.value = args[1], .return_old = true}; }

void get(Args /*args*/, Cell& cell, Reply& reply) {
  if (cell.present()) {
    reply.bulk(cell.value());
  } else {
    reply.null();
  }
}

void get_any(Args args, Cell& cell, Reply& reply) {
  cell.type() == TESSERA_STRING ? get(args, cell, reply) : reply.null();
}

template <ParseAssignment Parse>
void set(Args args, Cell& cell, Reply& reply) {
  const Assignment assignment = Parse(args, cell.now_ms());
  const bool allowed = holds(assignment.guard, assignment.operand, cell);
  if (assignment.return_old) {
    get(args, cell, reply);
  } else if (allowed) {
    reply.ok();
  } else {
    reply.null();
  }
  if (!allowed) return;
  cell.point_at(assignment.value);
  if (assignment.expires_at_ms != 0) {
    cell.expire_at(assignment.expires_at_ms);
  } else if (!assignment.keep_expiry) {
    cell.persist();
  }
}

template <ParseAssignment Parse>
bool blind_set(Args args, int64_t now_ms, tessera_request& request) {
  const Assignment assignment = Parse(args, now_ms);
  if (assignment.guard != Guard::kNone || assignment.return_old || assignment.keep_expiry) return false;
  request.op = TESSERA_PUT;
  request.value = c_bytes(assignment.value);
  if (assignment.expires_at_ms == 0) return true;
  // `now_ms` may rest on an old reading of the clocks, so the store adds the life to its own time.
  request.expiry = assignment.relative ? TESSERA_EXPIRY_AFTER : TESSERA_EXPIRY_AT;
  request.expiry_ms = assignment.expires_at_ms - (assignment.relative ? now_ms : 0);
  return true;
}

bool tells_of_old_value(Args args, int64_t /*now_ms*/) {
  for (size_t i = 2; i < args.size(); ++i) {
    for (const Bytes option : {"ifeq", "ifne", "nx", "xx", "get"}) {
      if (is(args[i], option)) return true;
    }
  }
  return false;
}

void setnx(Args args, Cell& cell, Reply& reply) {
  reply.integer(cell.present() ? 0 : 1);
  if (!cell.present()) cell.point_at(args[1]);
}

void msetnx(Args args, Cells& cells, Reply& reply) {
  for (size_t i = 0; i < args.size(); i += 2) {
    if (cells[args[i]].present()) return reply.integer(0);
  }
  for (size_t i = 0; i < args.size(); i += 2) cells[args[i]].point_at(args[i + 1]);
  reply.integer(1);
}

void getdel(Args args, Cell& cell, Reply& reply) {
  get(args, cell, reply);
  cell.remove();
}

void getex(Args args, Cell& cell, Reply& reply) {
  std::optional<TimeForm> form;
  Bytes time;
  bool persist = false;
  for (size_t i = 1; i < args.size(); ++i) {
    if (is(args[i], "persist")) {
      persist = true;
    } else if (const auto wanted = time_form(args[i]); wanted && i + 1 < args.size()) {
      choose(form, {}, wanted);
      time = args[++i];
    } else {
      throw Refusal(kSyntaxError);
    }
  }
  if (form && persist) throw Refusal(kSyntaxError);
  const int64_t when_ms = form ? positive_expiry(time, *form, cell.now_ms(), "getex") : 0;
  get(args, cell, reply);
  if (form && cell.present()) cell.expire_at(when_ms);
  if (persist) cell.persist();
}

void remove_if(Guard guard, Bytes operand, Cell& cell, Reply& reply) {
  const bool removing = cell.present() && holds(guard, operand, cell);
  if (removing) cell.remove();
  reply.integer(removing ? 1 : 0);
}

void del(Args /*args*/, Cell& cell, Reply& reply) { remove_if(Guard::kNone, {}, cell, reply); }

bool blind_del(Args /*args*/, int64_t /*now_ms*/, tessera_request& request) {
  request.op = TESSERA_DELETE;
  return true;
}

void delifeq(Args args, Cell& cell, Reply& reply) { remove_if(Guard::kEqual, args[1], cell, reply); }

void delex(Args args, Cell& cell, Reply& reply) {
  if (args.size() == 1) return del(args, cell, reply);
  if (args.size() != 3) throw wrong_arity("delex");
  const std::optional<Guard> guard = comparison(args[1]);
  if (!guard) throw Refusal("ERR DELEX supports only IFEQ and IFNE");
  remove_if(*guard, args[2], cell, reply);
}

void exists(Args /*args*/, Cell& cell, Reply& reply) { reply.integer(cell.present() ? 1 : 0); }
void type(Args /*args*/, Cell& cell, Reply& reply) {
  reply.status(cell.present() ? collection::name_of_type(cell.type()) : "none");
}

void length(Args /*args*/, Cell& cell, Reply& reply) {
  reply.integer(static_cast<int64_t>(cell.value().size()));
}

void overwrite(Cell& cell, uint64_t offset, Bytes patch) {
  if (offset + patch.size() > TESSERA_MAX_VALUE_BYTES) throw Overrun(kValueTooLarge);
  std::string value(std::max(cell.value().size(), offset + patch.size()), '\0');
  cell.value().copy(value.data(), cell.value().size());
  patch.copy(value.data() + offset, patch.size());
  cell.assign(std::move(value));
}

void append(Args args, Cell& cell, Reply& reply) {
  overwrite(cell, cell.value().size(), args[1]);
  length(args, cell, reply);
}

void setrange(Args args, Cell& cell, Reply& reply) {
  const int64_t offset = integer_argument(args[1]);
  if (offset < 0) throw Refusal("ERR offset is out of range");
  if (!args[2].empty()) overwrite(cell, offset, args[2]);
  length(args, cell, reply);
}

void getrange(Args args, Cell& cell, Reply& reply) {
  const int64_t start = integer_argument(args[1]);
  const int64_t end = integer_argument(args[2]);
  const auto size = static_cast<int64_t>(cell.value().size());
  const auto from_front = [size](int64_t index) {
    return index < 0 ? std::max<int64_t>(0, size + index) : index;
  };
  const int64_t first = from_front(start);
  const int64_t last = std::min(from_front(end), size - 1);
  const bool empty = first > last || (start < 0 && start > end);
  reply.bulk(empty ? Bytes() : cell.value().substr(first, last - first + 1));
}

void add(int64_t delta, Cell& cell, Reply& reply) {
  int64_t sum = 0;
  if (__builtin_add_overflow(cell.present() ? integer_argument(cell.value()) : 0, delta, &sum))
    throw Refusal("ERR increment or decrement would overflow");
  cell.assign(std::to_string(sum));
  reply.integer(sum);
}

void incr(Args /*args*/, Cell& cell, Reply& reply) { add(1, cell, reply); }
void decr(Args /*args*/, Cell& cell, Reply& reply) { add(-1, cell, reply); }
void incrby(Args args, Cell& cell, Reply& reply) { add(integer_argument(args[1]), cell, reply); }

void decrby(Args args, Cell& cell, Reply& reply) {
  const int64_t delta = integer_argument(args[1]);
  if (delta == INT64_MIN) throw Refusal("ERR decrement would overflow");
  add(-delta, cell, reply);
}

void incrbyfloat(Args args, Cell& cell, Reply& reply) {
  const std::optional<long double> current = cell.present() ? parse_float(cell.value()) : 0;
  const std::optional<long double> delta = parse_float(args[1]);
  if (!current || !delta) throw Refusal(kNoFloat);
  const long double sum = *current + *delta;
  if (!std::isfinite(sum)) throw Refusal("ERR increment would produce NaN or Infinity");
  cell.assign(format_float(sum));
  reply.bulk(cell.value());
}

template <ParseAssignment Parse>
constexpr Command assigns(Bytes name, int arity, Join join = Join::kNone) {
  return {name, arity, set<Parse>, Command::kWrites, join, blind_set<Parse>};
}

constexpr Command deletes(Bytes name) {
  return claims({name, -2, del, Command::kWrites, Join::kCount, blind_del});
}

constexpr auto kCommands = std::to_array<Command>({
    reads("get", 2, get),
    reads("strlen", 2, length),
    reads("getrange", 4, getrange),
    reads("substr", 4, getrange),
    claims_if(tells_of_old_value, assigns<parse_set>("set", -3)),
    assigns<parse_setex>("setex", 4),
    assigns<parse_psetex>("psetex", 4),
    claims(assigns<parse_getset>("getset", 3)),
    claims(writes("setnx", 3, setnx)),
    claims(writes("getdel", 2, getdel)),
    claims(writes("getex", -2, getex)),
    accumulates("append", 3, append),
    writes("setrange", 4, setrange),
    claims(writes("delifeq", 3, delifeq)),
    claims(writes("delex", -2, delex)),
    accumulates("incr", 2, incr),
    accumulates("decr", 2, decr),
    accumulates("incrby", 3, incrby),
    accumulates("decrby", 3, decrby),
    accumulates("incrbyfloat", 3, incrbyfloat),
    reads("type", 2, type),
    reads("mget", -2, get_any, Join::kArray),
    reads("exists", -2, exists, Join::kCount),
    assigns<parse_set>("mset", -3, Join::kOk),
    claims(relates("msetnx", -3, msetnx, Layout::kPairs, Command::kWrites)),
    deletes("del"),
    deletes("unlink"),
});

}  // namespace

std::span<const Command> string_commands() { return kCommands; }

}  // namespace tessera::gateway
