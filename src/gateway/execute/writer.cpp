#include "gateway/execute/writer.h"

#include <algorithm>

namespace tessera::gateway {
namespace {

constexpr size_t kBytesPerRivalKey = 48;
constexpr size_t kMostRivalKeys = size_t{1} << 21;

}  // namespace

void Writer::note_closed() {
  is_closed_ = true;
  bar_reads();
}

void Writer::bar_reads() {
  for (; !unbarred_.empty(); unbarred_.pop_front()) table_.bar_reads(unbarred_.front().entry);
}

void Writer::enter(Write& write) {
  table_.enter(write.entry);
  note_entered(write);
}

void Writer::note_entered(Write& write) {
  unbarred_.push_back(write);
  if (is_closed_) bar_reads();
  // No look is needed for a span of ticks that are all its own.
  if (write.entry.tick() - write.entry.key_count() == open_at_) note_open(write.entry.tick());
}

Writer::Admission Writer::admit(Write& write) {
  using Kind = WriteTable::Standing::Kind;
  if (write.is_granted) return Admission::kGranted;
  const bool is_new = write.entry.tick() == 0;
  const auto [kind, through] = table_.stand(write.entry);
  if (is_new) note_entered(write);
  if (kind == Kind::kOvertaken) return Admission::kGaveWay;
  if (kind != Kind::kFree) return kind == Kind::kAwaitsRound ? Admission::kAtCall : Admission::kLater;
  if (open_at_ < through && !is_closed_) socket_->look_for_close();
  if (open_at_ < through) {
    if (!is_closed_) return Admission::kLater;
    if (is_overtaken(write.entry, through)) return Admission::kOvertaken;
  }
  write.is_granted = true;
  return Admission::kGranted;
}

// What it cannot recall counts as a flush of every key.
bool Writer::is_overtaken(const WriteTable::Entry& entry, Tick through) {
  if (through > recalled_through_ && !rival_prefixes_.contains("")) {
    const WriteTable::Past past = table_.recall(std::max(open_at_, recalled_through_), through, owner_);
    recalled_through_ = through;
    rival_keys_.insert(past.keys.begin(), past.keys.end());
    rival_prefixes_.insert(past.flushed_prefixes.begin(), past.flushed_prefixes.end());
    if (past.is_forgotten || rival_keys_.size() > kMostRivalKeys ||
        !charge_.ask(rival_keys_.size() * kBytesPerRivalKey)) {
      rival_prefixes_.emplace();
      std::exchange(rival_keys_, {});
      charge_.set(0);
    }
  }
  for (size_t i = 0; i < entry.key_count(); ++i) {
    const auto covers = [&](const std::string& prefix) { return entry.key(i).starts_with(prefix); };
    if (rival_keys_.contains(entry.hash(i)) || std::ranges::any_of(rival_prefixes_, covers)) return true;
  }
  return false;
}

}  // namespace tessera::gateway
