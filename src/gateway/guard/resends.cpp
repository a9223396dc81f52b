#include "gateway/guard/resends.h"

#include <algorithm>
#include <bit>
#include <span>
#include <unordered_map>

#include "gateway/blocking/commands.h"
#include "gateway/command/command_list.h"
#include "gateway/guard/uptake.h"
#include "gateway/secret_hash.h"

namespace tessera::gateway {
namespace {

// The start of a long word tells it from others well enough, unless a mistake would apply a write twice.
// A key counts whole, because its end may be all that tells one user's from another's.
constexpr size_t kHashedBytes = TESSERA_MAX_KEY_BYTES;
// A connection that is never idle has one endless pipeline. This leaves room for its latest writes.
constexpr size_t kMaxReceivedWrites = kMaxTrailWrites / 16 * 15;

}  // namespace

void Fingerprint::add(const Call& call) {
  // All the workers of a queue send the same blocking pop, and one that stops has seldom timed out.
  if (!call.command->has(Command::kWrites) || blocks(*call.command)) return;
  writes = true;
  accumulates |= call.command->accumulates(call.args);
  const auto mix = [this](Bytes word) {
    const Bytes hashed = accumulates ? word : word.substr(0, kHashedBytes);
    hash = std::rotl(hash, 7) * 31 + secret_hash(hashed) + word.size();
  };
  mix(call.command->name);
  for (size_t i = 0; i < call.args.size(); ++i) mix(call.args[i]);
}

void Resends::announce(const Fingerprint& write, Time seen_at, bool opens) {
  const bool fresh = !is_announced() || (opens && !is_open());
  open_to_others_ |= opens;
  if (fresh)
    publish(first_, OpenTrails::Entry{announced(begun_.empty() ? write.hash : begun_.front()), seen_at});
  announce_unanswered(announced(received_ < begun_.size() ? begun_[received_] : write.hash));
}

// Once the first write has been answered, it comes again only with all that followed it.
void Resends::announce_unanswered(std::optional<uint64_t> hash) {
  if (received_ == 0) return;
  publish(first_unanswered_, hash ? OpenTrails::Entry{*hash, first_->seen_at} : Announcement());
  publish(first_, OpenTrails::Entry{first_->hash, first_->seen_at, Opening(opening_)});
}

void Resends::publish(Announcement& held, Announcement fresh) {
  open_.replace(held, fresh);
  held = fresh;
}

void Resends::note(const Fingerprint& write, Bytes input, bool repeat) {
  if (!write.writes) return;
  if (begun_.empty()) opening_ = input.substr(0, Opening::kBytes);
  if (begun_.size() == kWritesBeforeGate) gate_ = input.substr(0, Opening::kBytes);
  if (begun_.size() < kMaxTrailWrites) begun_.push_back(write.hash);
  accumulates_ |= write.accumulates || repeat;
  if (++writes_ > kMaxUnreadWrites) note_read(writes_ - kMaxUnreadWrites);
}

// A trail that is full may lack them. It stays as it is, since that is what noting them again would leave.
void Resends::take_back(size_t writes) {
  if (begun_.size() < kMaxTrailWrites) begun_.resize(begun_.size() - std::min(writes, begun_.size()));
  if (begun_.size() <= kWritesBeforeGate) gate_.clear();
  writes_ -= writes;
}

void Resends::note_input(Bytes input) {
  if (begun_.size() > kWritesBeforeGate) gate_ += input.substr(0, Opening::kBytes - gate_.size());
  if (begun_.empty() || opening_.size() == Opening::kBytes) return;
  opening_ += input.substr(0, Opening::kBytes - opening_.size());
  if (is_announced())
    announce_unanswered(first_unanswered_ ? std::optional(first_unanswered_->hash) : std::nullopt);
}

void Resends::note_received(size_t waiting) {
  if (begun_.size() <= received_ + waiting) return;
  received_ = begun_.size() - waiting;
  const size_t read = std::min(received_, begun_.size() - unread_of(begun_, writes_));
  if (read > kMaxReceivedWrites) {
    begun_.erase(begun_.begin() + kMaxReceivedWrites, begun_.begin() + static_cast<ptrdiff_t>(read));
    received_ -= read - kMaxReceivedWrites;
  }
  if (is_announced())
    announce_unanswered(waiting > 0 ? std::optional(announced(begun_[received_])) : std::nullopt);
}

void Resends::note_read(uint64_t writes) {
  read_ = std::max(read_, writes);
  for (; !ended_.empty() && ended_.front().writes <= read_; ended_.pop_front())
    ended_bytes_ -= ended_.front().bytes();
}

// The trail ends with the connection's write of that number.
size_t Resends::unread_of(const Trail& trail, uint64_t writes) const {
  return std::min<uint64_t>(trail.size(), writes - read_);
}

void Resends::note_seen(Time at) {
  for (Announcement* each : {&first_, &first_unanswered_}) {
    if (*each) publish(*each, OpenTrails::Entry{(*each)->hash, at, (*each)->opening});
  }
}

Resends::Ended Resends::take_pipeline() {
  return {std::exchange(begun_, {}), Opening(gate_), accumulates_, writes_};
}

void Resends::end_pipeline() {
  if (!begun_.empty() && has_unread()) ended_bytes_ += ended_.emplace_back(take_pipeline()).bytes();
  forget_pipeline();
}

void Resends::forget_pipeline() {
  publish(first_, {});
  publish(first_unanswered_, {});
  begun_ = Trail();
  gate_.clear();
  open_to_others_ = accumulates_ = false;
  received_ = 0;
}

void Resends::abandon(Time now) { abandon(0, now); }

void Resends::abandon_unread(Time now) {
  if (!abandoned_.has_room_for(writes_ - read_, now)) return;
  std::unordered_map<uint64_t, size_t> counts;
  const auto set_surplus_aside = [&](std::span<uint64_t> hashes) {
    bool any = false;
    for (uint64_t& hash : hashes) {
      if (++counts[hash] <= kWritesBeforeGate) continue;
      hash = AbandonedTrails::surplus(hash);
      any = true;
    }
    return any;
  };
  for (; !ended_.empty(); ended_.pop_front()) {
    Ended& each = ended_.front();
    const size_t size = each.trail.size();
    const size_t unread = unread_of(each.trail, each.writes);
    if (each.accumulates) set_surplus_aside(std::span(each.trail).last(unread));
    remember(std::move(each), size, unread, now);
  }
  ended_bytes_ = 0;
  const size_t unread = unread_of(begun_, writes_);
  const auto from = static_cast<ptrdiff_t>(std::min(begun_.size() - unread, received_));
  Trail answered(begun_.begin() + from, begun_.begin() + static_cast<ptrdiff_t>(received_));
  if (!accumulates_ || !set_surplus_aside(answered)) return abandon(unread, now);
  // Any connection may still repeat the whole pipeline, so that keeps its own trail.
  const size_t size = answered.size();
  abandoned_.add(std::move(answered), 0, now, {}, size);
  abandon(0, now);
}

void Resends::renew(const Fingerprint& write, Time read_at, Time now) {
  if (abandoned_.renew(write.hash, read_at, now)) doubtful_.add({write.hash}, now);
}

void Resends::abandon(size_t unread, Time now) {
  remember(take_pipeline(), received_, unread, now);
  forget_pipeline();
}

void Resends::remember(Ended pipeline, size_t received, size_t unread, Time now) {
  doubtful_.add(pipeline.trail, now);
  // A client is better served by repeating writes such as SET than by an error.
  if (pipeline.accumulates) abandoned_.add(std::move(pipeline.trail), received, now, pipeline.gate, unread);
}

}  // namespace tessera::gateway
