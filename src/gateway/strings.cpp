// The commands that read and change a key's value.
#include <algorithm>
#include <array>
#include <cmath>

#include "gateway/command.h"
#include "gateway/expiry.h"
#include "gateway/text.h"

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
  return std::nullopt;
}

// Any form of SET.
struct Assignment {
  Bytes value;
  Guard guard = Guard::kNone;
  Bytes operand;
  int64_t expires_at_ms = 0;
  bool keep_expiry = false;
  bool return_old = false;
};

using ParseAssignment = Assignment (*)(Args args);

// An option may be repeated, but not contradicted.
template <class T>
void choose(T& choice, T unset, T wanted) {
  if (choice != unset && choice != wanted) throw Refusal(kSyntaxError);
  choice = wanted;
}

Assignment parse_set(Args args) {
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
  if (form) set.expires_at_ms = positive_expiry(time, *form, unix_ms(), "set");
  return set;
}

Assignment parse_setex(Args args) {
  return {.value = args[2],
          .expires_at_ms = positive_expiry(args[1], TimeForm::kSeconds, unix_ms(), "setex")};
}

Assignment parse_psetex(Args args) {
  return {.value = args[2],
          .expires_at_ms = positive_expiry(args[1], TimeForm::kMilliseconds, unix_ms(), "psetex")};
}

Assignment parse_getset(Args args) { return {.value = args[1], .return_old = true}; }

void get(Args /*args*/, Cell& cell, Reply& reply) {
  if (cell.present()) {
    reply.bulk(cell.value());
  } else {
    reply.null();
  }
}

template <ParseAssignment Parse>
void set(Args args, Cell& cell, Reply& reply) {
  const Assignment assignment = Parse(args);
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
bool blind_set(Args args, tessera_request& request) {
  const Assignment assignment = Parse(args);
  if (assignment.guard != Guard::kNone || assignment.return_old || assignment.keep_expiry) return false;
  request.op = TESSERA_PUT;
  request.value = c_bytes(assignment.value);
  request.expiry = assignment.expires_at_ms != 0 ? TESSERA_EXPIRY_AT : TESSERA_EXPIRY_DEFAULT;
  request.expiry_ms = assignment.expires_at_ms;
  return true;
}

void setnx(Args args, Cell& cell, Reply& reply) {
  reply.integer(cell.present() ? 0 : 1);
  if (!cell.present()) cell.point_at(args[1]);
}

void msetnx(Args args, Cell& cell, Reply& reply) {
  if (args.size() % 2 != 0) throw wrong_arity("msetnx");
  if (args.size() > 2)
    throw Refusal("ERR MSETNX takes one key: Tessera cannot change several keys atomically");
  setnx(args, cell, reply);
}

void getdel(Args args, Cell& cell, Reply& reply) {
  get(args, cell, reply);
  cell.remove();
}

void getex(Args args, Cell& cell, Reply& reply) {
  const std::optional<TimeForm> form = args.size() == 3 ? time_form(args[1]) : std::nullopt;
  const bool persist = args.size() == 2 && is(args[1], "persist");
  if (args.size() > 1 && !form && !persist) throw Refusal(kSyntaxError);
  const int64_t when_ms = form ? positive_expiry(args[2], *form, cell.now_ms(), "getex") : 0;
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
void delifeq(Args args, Cell& cell, Reply& reply) { remove_if(Guard::kEqual, args[1], cell, reply); }

void delex(Args args, Cell& cell, Reply& reply) {
  if (args.size() == 1) {
    del(args, cell, reply);
    return;
  }
  if (args.size() != 3) throw wrong_arity("delex");
  const std::optional<Guard> guard = comparison(args[1]);
  if (!guard) throw Refusal("ERR DELEX supports only IFEQ and IFNE");
  remove_if(*guard, args[2], cell, reply);
}

bool blind_del(Args /*args*/, tessera_request& request) {
  request.op = TESSERA_DELETE;
  return true;
}

void exists(Args /*args*/, Cell& cell, Reply& reply) { reply.integer(cell.present() ? 1 : 0); }
void type(Args /*args*/, Cell& cell, Reply& reply) { reply.status(cell.present() ? "string" : "none"); }

void length(Args /*args*/, Cell& cell, Reply& reply) {
  reply.integer(static_cast<int64_t>(cell.value().size()));
}

void overwrite(Cell& cell, uint64_t offset, Bytes patch) {
  if (offset + patch.size() > TESSERA_MAX_VALUE_BYTES)
    throw Refusal("ERR string exceeds maximum allowed size");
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
  if (__builtin_add_overflow(cell.present() ? integer_argument(cell.value()) : 0, delta, &sum)) {
    throw Refusal("ERR increment or decrement would overflow");
  }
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
  if (!current || !delta) throw Refusal("ERR value is not a valid float");
  const long double sum = *current + *delta;
  if (!std::isfinite(sum)) throw Refusal("ERR increment would produce NaN or Infinity");
  cell.assign(format_float(sum));
  reply.bulk(cell.value());
}

constexpr auto kCommands = std::to_array<Command>({
    {.name = "get", .arity = 2, .read = get},
    {.name = "mget", .arity = -2, .read = get, .join = Join::kArray},
    {.name = "exists", .arity = -2, .read = exists, .join = Join::kCount},
    {.name = "type", .arity = 2, .read = type},
    {.name = "strlen", .arity = 2, .read = length},
    {.name = "getrange", .arity = 4, .read = getrange},
    {.name = "substr", .arity = 4, .read = getrange},
    {.name = "set", .arity = -3, .write = set<parse_set>, .blind = blind_set<parse_set>},
    {.name = "mset", .arity = -3, .write = set<parse_set>, .blind = blind_set<parse_set>, .join = Join::kOk},
    {.name = "setex", .arity = 4, .write = set<parse_setex>, .blind = blind_set<parse_setex>},
    {.name = "psetex", .arity = 4, .write = set<parse_psetex>, .blind = blind_set<parse_psetex>},
    {.name = "getset", .arity = 3, .write = set<parse_getset>},
    {.name = "setnx", .arity = 3, .write = setnx},
    {.name = "msetnx", .arity = -3, .write = msetnx},
    {.name = "getdel", .arity = 2, .write = getdel},
    {.name = "getex", .arity = -2, .write = getex},
    {.name = "append", .arity = 3, .write = append},
    {.name = "setrange", .arity = 4, .write = setrange},
    {.name = "del", .arity = -2, .write = del, .blind = blind_del, .join = Join::kCount},
    {.name = "unlink", .arity = -2, .write = del, .blind = blind_del, .join = Join::kCount},
    {.name = "delifeq", .arity = 3, .write = delifeq},
    {.name = "delex", .arity = -2, .write = delex},
    {.name = "incr", .arity = 2, .write = incr},
    {.name = "decr", .arity = 2, .write = decr},
    {.name = "incrby", .arity = 3, .write = incrby},
    {.name = "decrby", .arity = 3, .write = decrby},
    {.name = "incrbyfloat", .arity = 3, .write = incrbyfloat},
});

}  // namespace

std::span<const Command> string_commands() { return kCommands; }

}  // namespace tessera::gateway
