#include "gateway/execute/ledger.h"

#include "base/check.h"
#include "format/own_request.h"
#include "gateway/execute/courier.h"
#include "gateway/secret_hash.h"

namespace tessera::gateway {
namespace {

constexpr Duration kStuckAfter = 250ms;
// Others wait for all the writes of a round.
constexpr size_t kMostFollowers = 255;

using Keys = boost::container::small_vector<Bytes, 1>;

// The keys that a write only reads count too, or what it writes could rest on its client's later writes.
Keys keys_of(const Footprint& footprint) {
  Keys keys;
  footprint.for_each_key([&](Bytes key) { keys.push_back(key); });
  return keys;
}

std::span<const Bytes> span_of(const Keys& keys) { return {keys.data(), keys.size()}; }

// What a repeat has in common with the write, besides its key.
uint64_t name_of_commands(const Footprint& footprint) {
  Unsynced::Write write;
  for (const auto& [call, keys] : footprint.parts()) {
    write.name_by(call.command->name);
    for (size_t i = 0; i < call.args.size(); ++i) write.name_by(call.args[i]);
  }
  return write.name;
}

}  // namespace

Ledger::Ledger(Backend& backend, Shared& shared, uint64_t connection, Account& memory, Writer::Socket* socket)
    : backend_(backend),
      table_(shared.writes),
      writer_(table_, connection, backend.courier(), socket, Charge(memory)),
      unsynced_(Charge(memory)) {}

void Ledger::begin_turn(const Footprint& footprint) {
  is_in_turn_ = true;
  is_writes_turn_ = footprint.writes();
  doubts_before_turn_ = table_.doubts();
}

void Ledger::take_place(const Footprint& footprint) {
  if (next_) return;
  next_ = std::make_shared<Writer::Write>(writer_, span_of(keys_of(footprint)));
  writer_.enter(*next_);
  reads_since_ = backend_.env().now();
}

void Ledger::yield_if_stuck() {
  if (next_ && reads_since_ && backend_.env().now() >= *reads_since_ + kStuckAfter)
    table_.yield_all_but(next_->entry, awaited_);
}

Ledger::Flight Ledger::follow() {
  leader_ = next_;
  return std::exchange(next_, nullptr);
}

// After a loss some writes are refused, each by itself.
bool Ledger::may_share_turn() const { return is_writes_turn_ && !unsynced_.has_told() && !next_; }

void Ledger::end_turn() {
  leave_place();
  flush_.reset();
  is_in_turn_ = is_writes_turn_ = false;
}

// A write that had arrived when the one before it entered the same key could have entered with that, and so
// shares its entry. A pipeline on a busy key would otherwise get one write into each round.
Ledger::Flight Ledger::join_or_make(std::span<const Bytes> keys) {
  Flight leader = leader_.lock();
  if (leader && keys.size() == 1 && leader->entry.key(0) == keys[0] && command_end_ <= leaders_input_ &&
      followers_++ < kMostFollowers)
    return leader;
  leader_.reset();
  leaders_input_ = received_bytes_;
  followers_ = 0;
  return std::make_shared<Writer::Write>(writer_, keys);
}

Ledger::Admission Ledger::admit(const Footprint& footprint, bool is_retry, Flight* own) {
  if (const std::optional<Bytes> key = footprint.first_written_key()) last_written_ = *key;
  if (!footprint.writes())
    return table_.bars_any_read() ? admit_read(span_of(keys_of(footprint)), is_retry) : Admission::kGranted;
  Flight& flight = own != nullptr ? *own : next_;
  if (!flight) flight = join_or_make(span_of(keys_of(footprint)));
  reads_since_.reset();
  const Admission admission = writer_.admit(*flight);
  // Its resend may have got UNKNOWN before it had entered, and the client may have read its keys since.
  const bool is_missed = own == nullptr && writer_.is_closed() && writer_.owner().may_be_resent &&
                         table_.doubts() != doubts_before_turn_;
  return admission == Admission::kGranted && is_missed ? Admission::kOvertaken : admission;
}

Ledger::Admission Ledger::admit(const tessera_request& read, bool is_retry) {
  // The walk of a flush must find the keys that earlier writes may yet store.
  if (read.op == TESSERA_SCAN && flush_ && read.cursor == 0)
    return flush_->follows_a_write() ? Admission::kLater : Admission::kGranted;
  const bool is_on_channel = read.op == TESSERA_SUBSCRIBE || read.op == TESSERA_SUBSCRIBERS;
  if (read.op == TESSERA_SCAN || read.op == TESSERA_SYNC || is_on_channel) return Admission::kGranted;
  TESSERA_CHECK(read.op == TESSERA_GET || read.op == TESSERA_MARK, "a write came without its footprint");
  return table_.bars_any_read() ? admit_read(std::array{view_of(read.key)}, is_retry) : Admission::kGranted;
}

// It waits only for what had entered before it came, or a long pipeline could shut it out. The reads of a
// write came with that.
Ledger::Admission Ledger::admit_read(std::span<const Bytes> keys, bool is_retry) {
  if (!is_retry || !read_came_at_) read_came_at_ = table_.now();
  boost::container::small_vector<WriteTable::Hash, 1> hashes;
  for (const Bytes key : keys) hashes.push_back(secret_hash(key));
  const WriteTable::Tick came_at = next_ && reads_since_ ? next_->entry.tick() : *read_came_at_;
  if (!table_.admit_read({hashes.data(), hashes.size()}, came_at, writer_.owner())) return Admission::kLater;
  read_came_at_.reset();
  return Admission::kGranted;
}

void Ledger::finish(const Footprint& footprint, const Ending& ending) {
  // Its other keys may be outside the archive although this one is in it, or the other way round.
  if (ending.changed_key) last_written_ = *ending.changed_key;
  // The keys that change together are all archived, or none is.
  const bool is_done = ending.status == TESSERA_OK || ending.status == TESSERA_SPENT;
  if (const std::optional<Bytes> first = footprint.first_written_key(); first && is_done)
    unarchived_.note_write(ending.changed_key.value_or(*first));
  if (ending.status == TESSERA_UNKNOWN) {
    forget_settled_keys();
    footprint.for_each_written_key([&](Bytes key) {
      backend_.settle(key, table_);
      unsettled_keys_.insert(secret_hash(key));
    });
  }
  if (!footprint.is_independent()) return note_unsynced(footprint, ending.loss_mark);
  if (failed(ending.status)) return;
  for (const Footprint::Part& part : footprint.parts()) {
    if (part.keys.first_written() == part.keys.size()) continue;
    last_written_ = part.keys[part.keys.first_written()];
    if (ending.loss_mark != 0)
      note_unsynced(Footprint::alone(part.call, backend_.time_ms()), ending.loss_mark);
  }
}

void Ledger::note_unsynced(const Footprint& footprint, uint64_t loss_mark) {
  if (loss_mark == 0) return;
  const Footprint::Repeat repeat = footprint.repeat(backend_.time_ms());
  const uint64_t commands = repeat == Footprint::Repeat::kSameCommands ? name_of_commands(footprint) : 0;
  footprint.for_each_written_key([&](Bytes key) {
    auto write = repeat == Footprint::Repeat::kNone
                     ? Unsynced::Write::accumulating(key, loss_mark)
                     : Unsynced::Write::of(key, footprint.request_id(), loss_mark);
    write.name += commands;
    unsynced_.add(write);
  });
}

bool Ledger::has_unsettled_write() {
  forget_settled_keys();
  return !unsettled_keys_.empty();
}

void Ledger::forget_settled_keys() {
  while (!unsettled_keys_.empty() && !table_.is_held(*unsettled_keys_.begin()))
    unsettled_keys_.erase(unsettled_keys_.begin());
}

void Ledger::begin_flush(Bytes prefix) {
  is_writes_turn_ = true;
  flush_.emplace(table_, writer_.owner(), prefix);
}

bool Ledger::may_repeat_in_vain(const Footprint& footprint) const {
  if (!unsynced_.has_told() || footprint.repeat(backend_.time_ms()) != Footprint::Repeat::kNone) return false;
  bool may_repeat = false;
  footprint.for_each_written_key(
      [&](Bytes key) { may_repeat |= unsynced_.may_be_repeated(Unsynced::Write::accumulating(key).name); });
  return may_repeat;
}

tessera_request Ledger::sync_request() const {
  tessera_request request{.op = TESSERA_SYNC, .cursor = unsynced_.loss_mark(), .count = 1};
  if (!last_written_) return request;
  request.key = c_bytes(*last_written_);
  return allow_hidden(request);
}

bool Ledger::finish_sync(const tessera_result& result) {
  if (result.status == TESSERA_OK) unsynced_.note_synced();
  if (result.cursor != 0) unsynced_.note_told(result.cursor);
  // A loss is told first.
  return result.cursor != 0 || (!unarchived_.take() && result.status != TESSERA_INVALID);
}

}  // namespace tessera::gateway
