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

void Resends::announce(const Fingerprint& write, Time seen_at) {
  if (!is_open()) publish(first_, OpenTrails::Entry{begun_.empty() ? write.hash : begun_.front(), seen_at});
  announce_unanswered(received_ < begun_.size() ? begun_[received_] : write.hash);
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
}

void Resends::note_input(Bytes input) {
  if (begun_.size() > kWritesBeforeGate) gate_ += input.substr(0, Opening::kBytes - gate_.size());
  if (begun_.empty() || opening_.size() == Opening::kBytes) return;
  opening_ += input.substr(0, Opening::kBytes - opening_.size());
  if (is_open())
    announce_unanswered(first_unanswered_ ? std::optional(first_unanswered_->hash) : std::nullopt);
}

void Resends::note_received(size_t waiting) {
  if (begun_.size() <= received_ + waiting) return;
  received_ = begun_.size() - waiting;
  if (received_ > kMaxReceivedWrites) {
    begun_.erase(begun_.begin() + kMaxReceivedWrites, begun_.begin() + static_cast<ptrdiff_t>(received_));
    received_ = kMaxReceivedWrites;
  }
  if (is_open()) announce_unanswered(waiting > 0 ? std::optional(begun_[received_]) : std::nullopt);
}

void Resends::note_seen(Time at) {
  for (Announcement* each : {&first_, &first_unanswered_}) {
    if (*each) publish(*each, OpenTrails::Entry{(*each)->hash, at, (*each)->opening});
  }
}

void Resends::end_pipeline() {
  publish(first_, {});
  publish(first_unanswered_, {});
  begun_ = Trail();
  gate_.clear();
  accumulates_ = false;
  received_ = 0;
}

void Resends::abandon(Time now) {
  doubtful_.add(begun_, now);
  // A client is better served by repeating writes such as SET than by an error.
  if (accumulates_) abandoned_.add(std::exchange(begun_, {}), received_, now, Opening(gate_));
  end_pipeline();
}

}  // namespace tessera::gateway
