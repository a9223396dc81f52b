#include "gateway/resends.h"

#include <algorithm>
#include <bit>

#include "gateway/command/command_list.h"

namespace tessera::gateway {
namespace {

// The start of a long word tells it from others well enough, unless a mistake would apply a write twice.
constexpr size_t kHashedBytes = 256;
// A connection that is never idle has one endless pipeline. This leaves room for its latest writes.
constexpr size_t kMaxReceivedWrites = kMaxTrailWrites / 16 * 15;
// A client that does not send whole pipelines again takes up a reply within this time.
constexpr Duration kReceivedWithin = 100ms;

}  // namespace

void Fingerprint::add(const Call& call) {
  if (!call.command->has(Command::kWrites)) return;
  writes = true;
  accumulates |= call.command->has(Command::kAccumulates);
  const auto mix = [this](Bytes word) {
    const Bytes hashed = accumulates ? word : word.substr(0, kHashedBytes);
    hash = std::rotl(hash, 7) * 31 + std::hash<Bytes>()(hashed) + word.size();
  };
  mix(call.command->name);
  for (size_t i = 0; i < call.args.size(); ++i) mix(call.args[i]);
}

// A connection that has announced its own trail is past this, so two never wait for each other.
bool Resends::may_repeat_open_trail(const Fingerprint& write, Time read_at) {
  return !is_open() && open_.has_unseen(write.hash, read_at);
}

void Resends::announce(const Fingerprint& write, Time seen_at) {
  if (!is_open()) publish(first_, OpenTrails::Entry{begun_.empty() ? write.hash : begun_.front(), seen_at});
  announce_unanswered(replied_ < begun_.size() ? begun_[replied_] : write.hash);
}

void Resends::announce_unanswered(uint64_t hash) {
  publish(first_unanswered_,
          hash == first_->hash ? Announcement() : OpenTrails::Entry{hash, first_->seen_at});
}

void Resends::publish(Announcement& held, Announcement fresh) {
  open_.replace(held, fresh);
  held = fresh;
}

void Resends::note(const Fingerprint& write, bool repeat) {
  if (!write.writes) return;
  if (begun_.size() < kMaxTrailWrites) begun_.push_back(write.hash);
  accumulates_ |= write.accumulates || repeat;
}

void Resends::note_replies(size_t waiting) {
  replied_ = std::max(replied_, begun_.size() - std::min(waiting, begun_.size()));
  if (is_open() && replied_ < begun_.size()) announce_unanswered(begun_[replied_]);
}

void Resends::note_seen(Time at, Time now) {
  for (Announcement* each : {&first_, &first_unanswered_}) {
    if (*each) publish(*each, OpenTrails::Entry{(*each)->hash, at});
  }
  if (std::min(at, now) < marked_at_ + kReceivedWithin) return;
  received_ = replied_at_mark_;
  if (received_ > kMaxReceivedWrites) {
    begun_.erase(begun_.begin() + kMaxReceivedWrites, begun_.begin() + static_cast<ptrdiff_t>(received_));
    replied_ -= std::exchange(received_, kMaxReceivedWrites) - kMaxReceivedWrites;
  }
  replied_at_mark_ = replied_;
  marked_at_ = now;
}

void Resends::end_pipeline() {
  publish(first_, {});
  publish(first_unanswered_, {});
  begun_ = Trail();
  accumulates_ = false;
  replied_ = received_ = replied_at_mark_ = 0;
}

void Resends::abandon(Time now) {
  // A client is better served by repeating writes such as SET than by an error.
  if (accumulates_) abandoned_.add(std::exchange(begun_, {}), received_, now);
  end_pipeline();
}

}  // namespace tessera::gateway
