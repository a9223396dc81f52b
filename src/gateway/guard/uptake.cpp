#include "gateway/guard/uptake.h"

#include <algorithm>

namespace tessera::gateway {
namespace {

constexpr Duration kLookInterval = 25ms;
// A client that is frozen can stay so for any time, with thousands of connections.
constexpr Duration kLongestLookInterval = 10s;

}  // namespace

void Uptake::note_reply(Time at, uint64_t sent_bytes) {
  age(at);
  if (recent_.empty() || at >= recent_.back().at + kLookInterval) {
    // The replies since the last entry must not pass for as young as this one.
    if (sent_bytes_ > (recent_.empty() ? overdue_bytes_ : recent_.back().bytes))
      recent_.push_back({replied_at_, sent_bytes_});
    recent_.push_back({at, sent_bytes});
  }
  sent_bytes_ = sent_bytes;
  replied_at_ = at;
}

void Uptake::age(Time now) {
  for (; !recent_.empty() && now >= recent_.front().at + kShortestTimeout; recent_.pop_front())
    overdue_bytes_ = recent_.front().bytes;
  if (now >= replied_at_ + kShortestTimeout) overdue_bytes_ = sent_bytes_;
}

void Uptake::note_answered(uint64_t writes) {
  if (writes <= (answers_.empty() ? read_writes_ : answers_.back().writes)) return;
  answers_.push_back({sent_bytes_, writes});
  if (answers_.size() > kMaxUnreadWrites) drop_answers(answers_.front().behind_bytes);
}

void Uptake::drop_answers(uint64_t read_bytes) {
  for (; !answers_.empty() && answers_.front().behind_bytes <= read_bytes; answers_.pop_front())
    read_writes_ = answers_.front().writes;
}

std::optional<Time> Uptake::next_look() const {
  if (read_bytes_ >= sent_bytes_) return std::nullopt;
  if (read_bytes_ < overdue_bytes_) return looked_at_ + kLookInterval;
  const auto unread =
      std::ranges::find_if(recent_, [&](const Sent& sent) { return sent.bytes > read_bytes_; });
  return (unread == recent_.end() ? replied_at_ : unread->at) + kShortestTimeout;
}

std::optional<Time> Uptake::next_idle_look() const {
  // Not before a stall would have been seen.
  const Duration quiet = looked_at_ - std::max(replied_at_, read_after_) - kShortestTimeout;
  const Duration pause = std::min<Duration>(quiet, kLongestLookInterval);
  const std::optional<Time> soonest = next_look();
  return soonest && !withholds() ? std::max(*soonest, looked_at_ + pause) : soonest;
}

void Uptake::look(uint64_t read_bytes, Time now) {
  age(now);
  local_ = true;
  if (read_bytes > read_bytes_) read_after_ = stalled_ ? now : looked_at_;
  read_bytes_ = std::max(read_bytes_, read_bytes);
  looked_at_ = now;
  // One that has never read a reply does not wait for any. Libraries read those of their handshake.
  const bool reads = read_bytes_ > 0;
  stalled_ = reads && read_bytes_ < overdue_bytes_ && now >= read_after_ + kShortestTimeout;
  drop_answers(reads ? read_bytes_ : overdue_bytes_);
}

// A socket on this machine goes a moment before its close arrives, and takes what is unread with it.
void Uptake::look_from_afar(uint64_t acknowledged_bytes, Time now) {
  age(now);
  looked_at_ = now;
  if (local_) return;
  read_bytes_ = acknowledged_bytes;
  drop_answers(read_bytes_);
}

}  // namespace tessera::gateway
