// How a client's snapshots of the same busy keys share one reading.
//
// A snapshot whose keys keep changing locks them, so such snapshots go one at a time in any case. They stand
// in a line, and the first reads for all that were submitted before its attempt began.
#include "base/check.h"
#include "client/transaction/transaction.h"

namespace tessera {

// Joins the line of its keys if there is one, and starts one if it has found them changing.
void Transaction::join_equal_snapshots() {
  const auto is_plain = [](const Step& step) {
    return step.request->op == TESSERA_GET && step.request->condition == TESSERA_ALWAYS;
  };
  auto& lines = host_.snapshot_lines;
  if (line_ || (lost_races_ == 0 && lines.empty()) || function_ != nullptr || request_->has_id ||
      !std::ranges::all_of(steps_, is_plain) || TESSERA_MUTANT(snapshots_share_nothing))
    return;
  uint64_t name = 0;
  for (const Step& step : steps_) name = mix(name) + step.hash().low;
  if (lost_races_ == 0 && !lines.contains(name)) return;
  auto& line = lines[name];
  line_ = {name, line.insert(line.end(), this)};
}

bool Transaction::follows_a_snapshot() const {
  return line_ && host_.snapshot_lines.at(line_->name).front() != this;
}

// Yields nothing if it has to read for itself.
Task<std::optional<Cause>> Transaction::await_equal_snapshots() {
  end_turn();
  standing_.leave();
  obstacle_.reset();
  while (follows_a_snapshot() && host_.env.now() < deadline_)
    co_await line_moved_.wait_at_most(deadline_ - host_.env.now());
  if (!line_) co_return Cause{};
  co_return host_.env.now() < deadline_ ? std::nullopt : std::optional(kOutrun);
}

// Returns whether this one now has the other's outcomes.
bool Transaction::adopt_snapshot(const Transaction& other) {
  if (number_ > other.last_before_attempt_ && !TESSERA_MUTANT(adopts_an_older_snapshot)) return false;
  if (!std::ranges::equal(steps_, other.steps_, {}, &Step::key, &Step::key)) return false;
  hoard_.begin_round();
  for (size_t index = 0; index < steps_.size(); ++index) {
    if (hoard_.add(other.steps_[index].outcome.contents.value.size()).status != TESSERA_OK) return false;
    steps_[index].outcome = other.steps_[index].outcome;
  }
  return true;
}

void Transaction::leave_equal_snapshots(bool has_read) {
  if (!line_) return;
  const auto found = host_.snapshot_lines.find(line_->name);
  auto& line = found->second;
  line.erase(std::exchange(line_, std::nullopt)->place);
  std::erase_if(line, [&](Transaction* follower) {
    if (!has_read || !follower->adopt_snapshot(*this)) return false;
    follower->line_.reset();
    follower->line_moved_.notify();
    return true;
  });
  if (line.empty()) {
    host_.snapshot_lines.erase(found);
  } else {
    line.front()->line_moved_.notify();
  }
}

}  // namespace tessera
