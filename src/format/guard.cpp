#include "format/guard.h"

#include <algorithm>
#include <array>

#include "base/check.h"
#include "format/extensions.h"

namespace tessera {
namespace {

// These three visit the fields in their stored order, and differ in what they do with each.
struct Measurer {
  uint64_t size = 0;

  void operator()(const auto& number) { size += sizeof number; }
  void operator()(Bytes bytes) { size += sizeof(uint32_t) + bytes.size(); }
};

struct Writer {
  char* end;

  void operator()(const auto& number) { end = append(end, bytes_of(number)); }
  void operator()(Bytes bytes) {
    end = append(append(end, bytes_of(static_cast<uint32_t>(bytes.size()))), bytes);
  }
};

struct Reader {
  Bytes rest;
  bool good = true;

  Bytes take(size_t size) {
    good = good && size <= rest.size();
    const Bytes taken = rest.substr(0, good ? size : 0);
    rest.remove_prefix(good ? size : rest.size());
    return taken;
  }
  template <class T>
  void operator()(T& number) {
    if (const Bytes bytes = take(sizeof number); good) number = load<T>(bytes.data());
  }
  void operator()(bool& flag) { flag = take(1) == "\1"; }
  void operator()(Bytes& bytes) {
    uint32_t size = 0;
    (*this)(size);
    bytes = take(size);
  }
};

void visit(auto& io, auto&... fields) { (io(fields), ...); }

void visit_intent(auto& io, auto& intent) {
  visit(io, intent.id, intent.ticket, intent.priority, intent.began_ms, intent.losses, intent.changes,
        intent.hides, intent.fenced, intent.anchor, intent.next.present, intent.next.expires_at_ms,
        intent.next.value);
}

void visit_decision(auto& io, auto& decision) { visit(io, decision.id, decision.made_ms, decision.keys); }

void put_guard(auto& io, const Guard& guard) {
  const bool has_intent = guard.intent.has_value();
  visit(io, guard.expires_at_ms, guard.fenced, has_intent);
  if (guard.intent) visit_intent(io, *guard.intent);
  for (const Decision& decision : guard.decisions) visit_decision(io, decision);
}

struct Types {
  uint8_t own = TESSERA_STRING;
  uint8_t next = TESSERA_STRING;

  bool are_stored() const { return own != TESSERA_STRING || next != TESSERA_STRING; }
};

Types types_of(const Guard& guard) {
  return {guard.type, guard.intent ? guard.intent->next.type : uint8_t{0}};
}

Types types_in(Bytes extensions) {
  for (Reader reader{extensions}; !reader.rest.empty();) {
    ExtensionHeader header{};
    reader(header);
    const Bytes body = reader.take(header.size);
    if (header.tag == kTypesTag && body.size() == sizeof(Types)) return load<Types>(body.data());
  }
  return {};
}

}  // namespace

uint8_t type_in(Bytes extensions) { return types_in(extensions).own; }

Bytes extensions_of_type(uint8_t type) {
  static const auto all = [] {
    std::array<std::string, 256> made;
    for (size_t each = 1; each < made.size(); ++each)
      made[each] = extension(kTypesTag, bytes_of(Types{.own = static_cast<uint8_t>(each)}));
    return made;
  }();
  return all[type];
}

bool Guard::has_decision_of(TransactionId id) const {
  return std::ranges::find(decisions, id, &Decision::id) != decisions.end();
}

uint64_t Guard::size() const {
  Measurer measurer{types_of(*this).are_stored() ? kTypesBytes : 0};
  if (empty()) return measurer.size;
  measurer(ExtensionHeader{});
  put_guard(measurer, *this);
  return measurer.size;
}

Buffer Guard::encode() const {
  Buffer bytes(size());
  const Types types = types_of(*this);
  Writer writer{bytes.data()};
  if (!empty()) {
    const uint64_t others = sizeof(ExtensionHeader) + (types.are_stored() ? kTypesBytes : 0);
    writer(ExtensionHeader{kGuardTag, static_cast<uint32_t>(bytes.size() - others)});
    put_guard(writer, *this);
  }
  if (types.are_stored()) {
    writer(ExtensionHeader{kTypesTag, sizeof types});
    writer(types);
  }
  return bytes;
}

std::optional<Guard> Guard::decode(Bytes extensions) {
  Guard guard;
  if (extensions.empty()) return guard;
  const Types types = types_in(extensions);
  guard.type = types.own;
  // No tag is lower, so the guard comes first.
  Reader reader{extensions};
  ExtensionHeader header{kGuardTag, 0};
  reader(header);
  if (header.tag != kGuardTag) return guard;
  reader.rest = reader.take(header.size);
  bool has_intent = false;
  visit(reader, guard.expires_at_ms, guard.fenced, has_intent);
  if (has_intent) visit_intent(reader, guard.intent.emplace(Intent{.next = {.type = types.next}}));
  while (!reader.rest.empty()) visit_decision(reader, guard.decisions.emplace_back());
  return reader.good ? std::optional(std::move(guard)) : std::nullopt;
}

Guard guard_of(const Record& record) {
  std::optional<Guard> guard = Guard::decode(record.extensions);
  TESSERA_CHECK(guard, "a whole record has a malformed guard");
  return std::move(*guard);
}

KeyContents contents_of(const Record& record, const Guard& guard) {
  if (record.ghost || record.tombstone) return {};
  return {true, guard.pending() ? guard.expires_at_ms : record.expires_at_ms, record.value,
          type_in(record.extensions)};
}

Fate fate_of(const Intent& terms, const Guard& anchor, Word version, uint64_t losses) {
  if (anchor.has_decision_of(terms.id)) return Fate::kCommitted;
  const std::optional<Intent>& held = anchor.intent;
  if (held && held->id == terms.id) return held->hides ? Fate::kChecking : Fate::kOpen;
  if (terms.ticket != Word{}) {
    // The ticket may come from a transaction that has committed, and has yet to finish this key.
    const bool is_next = held && held->id.word == terms.ticket && !TESSERA_MUTANT(ticket_of_intent);
    if (is_next ? !held->fenced : version == terms.ticket && !anchor.fenced) return Fate::kOpen;
  }
  return losses > terms.losses && !TESSERA_MUTANT(intent_ignores_losses) ? Fate::kLost : Fate::kGone;
}

void append_key(std::string& keys, Bytes key) {
  keys.append(bytes_of(static_cast<uint32_t>(key.size()))).append(key);
}

std::vector<Bytes> split_keys(Bytes keys) {
  std::vector<Bytes> all;
  for (Reader reader{keys}; !reader.rest.empty();) reader(all.emplace_back());
  return all;
}

}  // namespace tessera
