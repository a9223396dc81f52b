#include "gateway/execute/ledger.h"

#include "base/check.h"
#include "format/own_request.h"

namespace tessera::gateway {
namespace {

void list_keys(const Footprint& footprint, UnsettledKeys::Keys& keys) {
  footprint.for_each_key([&](Bytes key) { keys.push_back(UnsettledKeys::key_of(key)); });
}

UnsettledKeys::Keys keys_of(const Footprint& footprint) {
  UnsettledKeys::Keys keys;
  list_keys(footprint, keys);
  return keys;
}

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

Ledger::Ledger(Backend& backend, Shared& shared, uint64_t connection, Charge charge)
    : backend_(backend),
      unsettled_(shared.unsettled),
      connection_(connection),
      turn_(backend, shared, connection),
      unsynced_(std::move(charge)) {}

// The keys that it only reads are held too, or what it writes could rest on its client's later writes.
void Ledger::begin_turn(const Footprint& footprint) {
  is_in_turn_ = true;
  if (footprint.writes()) list_keys(footprint, keys_);
}

// After a loss some writes are refused, each by itself.
bool Ledger::may_share_turn() {
  return is_writes_turn() && !unsynced_.has_told() && !turn_.hold() && turn_.take() && turn_.covers_input();
}

void Ledger::set_keys(const Footprint& footprint) {
  keys_.clear();
  list_keys(footprint, keys_);
  turn_.change_keys(keys_);
}

void Ledger::follow(Flight& flight, const Footprint& footprint) {
  flight.footprint_ = &footprint;
  flight.turn_ = turn_.time() ? *turn_.time() : backend_.env().now();
  flights_.push_back(flight);
  ++followed_keys_;
}

void Ledger::end_turn() {
  if (turn_.hold()) doubt_writes_in_flight(turn_.hold()->terms().bars_reads ? Doubt::kLeft : Doubt::kSlow);
  turn_.end();
  flush_.reset();
  is_in_turn_ = false;
  followed_keys_ = 0;
  keys_.clear();
  if (keys_.capacity() > TESSERA_MAX_TRANSACTION_KEYS) keys_.shrink_to_fit();
}

Ledger::Admission Ledger::admit(const Footprint& footprint, Time first_tried_at) {
  if (const std::optional<Bytes> key = footprint.first_written_key()) last_written_ = *key;
  return turn_.admit(footprint.writes(), first_tried_at, [&] { return keys_of(footprint); });
}

Ledger::Admission Ledger::admit(const tessera_request& read, Time first_tried_at) {
  if (read.op == TESSERA_SCAN && flush_) return turn_.admit_flush();
  const bool is_on_channel = read.op == TESSERA_SUBSCRIBE || read.op == TESSERA_SUBSCRIBERS;
  if (read.op == TESSERA_SCAN || read.op == TESSERA_SYNC || is_on_channel) return Admission::kGranted;
  TESSERA_CHECK(read.op == TESSERA_GET || read.op == TESSERA_MARK, "a write came without its footprint");
  return turn_.admit(false, first_tried_at,
                     [&] { return UnsettledKeys::Keys{UnsettledKeys::key_of(view_of(read.key))}; });
}

void Ledger::finish(const Footprint& footprint, const Ending& ending) {
  // Its other keys may be outside the archive although this one is in it, or the other way round.
  if (ending.changed_key) last_written_ = *ending.changed_key;
  // The keys that change together are all archived, or none is.
  if (const std::optional<Bytes> first = footprint.first_written_key(); first && ending.status == TESSERA_OK)
    unarchived_.note_write(ending.changed_key.value_or(*first));
  if (ending.status == TESSERA_UNKNOWN) {
    forget_settled_keys();
    footprint.for_each_written_key([&](Bytes key) {
      backend_.settle(key, unsettled_);
      unsettled_keys_.insert(UnsettledKeys::key_of(key));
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
  while (!unsettled_keys_.empty() && !unsettled_.is_settling(*unsettled_keys_.begin()))
    unsettled_keys_.erase(unsettled_keys_.begin());
}

void Ledger::doubt_writes(Doubt doubt, Time arrived_by) {
  doubt_writes_in_flight(doubt, arrived_by);
  if (keys_.empty()) return;
  if (doubt == Doubt::kLeft) turn_.take_by(arrived_by);
  // Any flush is slow.
  if (!turn_.time() || (doubt == Doubt::kSlow && flush_)) return;
  turn_.doubt(turn_.hold(), *turn_.time(), doubt, [this] { return keys_; });
  turn_.hold()->release_first(followed_keys_);
}

void Ledger::doubt_writes_in_flight(Doubt doubt, Time arrived_by) {
  for (Flight& flight : flights_) {
    turn_.doubt(flight.hold_, std::min(flight.turn_, arrived_by), doubt,
                [&] { return keys_of(*flight.footprint_); });
  }
}

void Ledger::begin_flush() {
  keys_ = {UnsettledKeys::kEveryKey};
  turn_.take();
  flush_.emplace(unsettled_, connection_, UnsettledKeys::Keys{UnsettledKeys::kFlushes},
                 UnsettledKeys::Terms{.since = backend_.env().now()});
}

bool Ledger::have_earlier_flushes_ended() const {
  return unsettled_.admit({&UnsettledKeys::kFlushes, 1}, {connection_, flush_->terms().since});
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
