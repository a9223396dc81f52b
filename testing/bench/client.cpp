#include "bench/client.h"

#include <fmt/format.h>

#include <array>
#include <vector>

#include "bench/generator.h"

namespace tessera::bench {
namespace {

// Operations are drawn this many at a time, so that their cache misses overlap, and as many ahead, so that
// their keys' floors are cached by the time they are needed.
constexpr size_t kDrawn = 16;
// How long past its end a run that has fallen behind goes on issuing, before the rest count as failed.
constexpr Nanos kGrace = 10 * kSecond;
constexpr Nanos kLongestPoll = 100 * kMillisecond;
// Of all clients together, while they load or check.
constexpr uint64_t kBulkBytesInFlight = 16 * kMiB;

enum class Phase : uint8_t { kLoad, kRun, kCheck };

Traffic operator-(const Traffic& a, const Traffic& b) {
  Traffic difference = a;
  for (const auto& [name, field] : kTrafficFields) difference.*field -= b.*field;
  return difference;
}

class Worker {
 public:
  Worker(Stage& stage, uint32_t index)
      : stage_(stage),
        job_(stage.job),
        ledger_(stage.ledger),
        signals_(*stage.board.signals),
        index_(index),
        generator_(job_, stage.zipf, index) {
    ledger_.join_as(index);
  }

  void live() {
    if (job_.load) load_keys();
    enter(Phase::kRun);
    ++signals_.loaded;
    idle_until([&] { return signals_.timed_from != 0; });
    run();
    ++signals_.finished;
    idle_until([&] { return signals_.check.load(); });
    check_keys();
    stage_.board.tallies[index_] = tally_;
  }

 private:
  struct Flight {
    Nanos due = 0;
    tessera_op op = TESSERA_GET;
    Ledger::Floor floor = 0;
    Ledger::Write write;  // Of a get, only its key.
  };

  // Each phase has a new connection, so that nothing which the last one cached helps it or hides a loss.
  void enter(Phase phase) {
    phase_ = phase;
    driver_.reset();
    driver_ = stage_.connect();
  }

  void idle_until(auto condition) {
    while (!condition()) {
      driver_->poll(0);
      sleep_for(50 * kMillisecond);
    }
  }

  void load_keys() {
    enter(Phase::kLoad);
    for (uint64_t key = index_; key < job_.keys; key += job_.clients) {
      issue_in_bulk(generator_.draw_write(static_cast<uint32_t>(key), 0));
    }
    drain();
  }

  void check_keys() {
    enter(Phase::kCheck);
    for (uint64_t number = index_; number < job_.keys; number += job_.clients) {
      const auto key = static_cast<uint32_t>(number);
      if (ledger_.floor(key) == 0) continue;
      // After one failure the rest would each wait out their deadline too.
      if (tally_.unchecked > 0) {
        ++tally_.unchecked;
      } else {
        issue_in_bulk({key, TESSERA_GET});
      }
    }
    drain();
  }

  void issue_in_bulk(const Operation& operation) {
    const size_t window = std::clamp<size_t>(kBulkBytesInFlight / job_.clients / job_.value_size, 1, 512);
    if (in_flight() >= window) {
      while (in_flight() > window / 2) collect(kLongestPoll);
    }
    while (!issue(operation, 0, now())) collect(kLongestPoll);
  }

  void run() {
    timed_from_ = signals_.timed_from;
    const Nanos start = timed_from_ - from_seconds(job_.warmup_seconds);
    Timetable timetable(job_, index_, start);
    for (Operation& operation : ahead_) operation = generator_.draw(0);
    std::optional<Traffic> before;
    sleep_until(start);
    for (time_ = now();;) {
      const Nanos end = signals_.timed_until;
      if (!before && time_ >= timed_from_) before = driver_->traffic();
      if ((job_.paced() ? timetable.due() : time_) >= end || time_ > end + kGrace) break;
      if (job_.paced()) {
        keep_pace(timetable, end);
      } else {
        keep_window_full();
      }
    }
    for (; job_.paced() && timetable.due() < signals_.timed_until; timetable.advance()) {
      ++tally_.failed;
      signals_.first_failure.offer("the store fell too far behind the rate");
    }
    drain();
    post_second();
    if (before) tally_.traffic = driver_->traffic() - *before;
  }

  void keep_pace(Timetable& timetable, Nanos end) {
    while (timetable.due() <= time_ && timetable.due() < end) {
      if (!issue_next(timetable.due())) return collect(kLongestPoll);
      timetable.advance();
    }
    if (in_flight() > 0) return collect(std::clamp<Nanos>(timetable.due() - now(), 0, kLongestPoll));
    sleep_until(timetable.due());
    time_ = now();
  }

  void keep_window_full() {
    if (job_.shape == Shape::kClosed || in_flight() == 0) {
      time_ = now();
      while (in_flight() < job_.in_flight && issue_next(time_)) {
      }
    }
    collect(kLongestPoll);
  }

  bool issue_next(Nanos due) {
    const uint64_t refusals = tally_.busy;
    const bool issued = issue(ahead_[issued_ % ahead_.size()], due, time_);
    if (!issued && !(job_.drop_refused && job_.paced() && tally_.busy > refusals)) return false;
    if (++issued_ % kDrawn != 0) return true;
    for (Operation& operation : std::span(ahead_).subspan((issued_ - kDrawn) % ahead_.size(), kDrawn)) {
      operation = generator_.draw(std::max<Nanos>(due - timed_from_, 0));
      ledger_.prefetch(operation.key);
    }
    return true;
  }

  // False if it has to wait for answers.
  bool issue(const Operation& operation, Nanos due, Nanos time) {
    if (free_tags_.empty()) {
      free_tags_.push_back(static_cast<uint32_t>(flights_.size()));
      flights_.emplace_back();
    }
    Command command{operation.op, free_tags_.back(), stage_.content.key(operation.key), {}, operation.ttl_ms};
    Flight& flight = flights_[command.tag];
    flight = {.due = due, .op = operation.op, .write = {.key = operation.key}};
    if (operation.op == TESSERA_GET) {
      flight.floor = ledger_.floor(operation.key);
    } else {
      const auto write =
          ledger_.begin(operation.key, operation.op == TESSERA_DELETE || operation.ttl_ms != 0, time);
      if (!write && in_flight() == 0) throw Failure("too many writes ended as unknown to keep checking");
      if (!write) return false;
      flight.write = *write;
      if (operation.op == TESSERA_PUT) {
        command.value = stage_.content.value(operation.key, write->stamp, operation.value_size);
      }
    }
    if (!driver_->submit(command)) {
      ++tally_.busy;
      if (operation.op != TESSERA_GET) ledger_.end(flight.write, Fate::kNotApplied, time);
      return false;
    }
    free_tags_.pop_back();
    return true;
  }

  size_t in_flight() const { return flights_.size() - free_tags_.size(); }

  void drain() {
    while (in_flight() > 0) collect(kLongestPoll);
  }

  void collect(Nanos patience) {
    const std::span<const Response> responses = driver_->poll(patience);
    time_ = now();
    if (phase_ == Phase::kRun && time_ >= timed_from_ + ((second_index_ + 1) * kSecond)) post_second();
    // Other clients may have taken the floors away since, and a value may not have been touched yet.
    for (const Response& response : responses) {
      const Flight& flight = flights_[response.tag];
      if (flight.op != TESSERA_GET) ledger_.prefetch(flight.write.key);
      __builtin_prefetch(response.value.data());
    }
    for (const Response& response : responses) {
      const Flight& flight = flights_[response.tag];
      const bool correct = settle(flight, response);
      if (phase_ == Phase::kRun && flight.due >= timed_from_) {
        (flight.op == TESSERA_GET ? second_.gets : second_.writes).record(time_ - flight.due);
        ++(correct ? tally_.ops : second_.errors);
      }
      free_tags_.push_back(response.tag);
    }
  }

  // Whether the operation succeeded, with a correct answer.
  bool settle(const Flight& flight, const Response& response) {
    const bool done =
        response.status == TESSERA_OK || (response.status == TESSERA_ABSENT && flight.op != TESSERA_PUT);
    if (flight.op != TESSERA_GET) {
      const Fate otherwise = response.status == TESSERA_UNKNOWN ? Fate::kUnknown : Fate::kNotApplied;
      ledger_.end(flight.write, done ? Fate::kApplied : otherwise, time_);
    }
    if (!done) {
      count_failure(response);
      return false;
    }
    const Finding finding = flight.op == TESSERA_GET ? judge(flight, response) : Finding::kCorrect;
    if (finding == Finding::kCorrect) return true;
    ++tally_.wrong;
    if (phase_ == Phase::kCheck) ++tally_.lost;
    signals_.first_wrong.offer(
        fmt::format("{}: {}", stage_.content.key(flight.write.key), describe(finding)));
    return false;
  }

  Finding judge(const Flight& flight, const Response& response) {
    const uint32_t key = flight.write.key;
    if (response.status == TESSERA_ABSENT) return ledger_.judge_absence(key, flight.floor);
    const std::optional<Stamp> stamp = stage_.content.stamp_of(key, response.value);
    return stamp ? ledger_.judge_value(key, flight.floor, *stamp, time_) : Finding::kDamaged;
  }

  void count_failure(const Response& response) {
    const std::string cause = fmt::format("{}: {}", tessera_status_name(response.status), response.value);
    if (phase_ == Phase::kLoad) throw Failure("cannot load the keys: " + cause);
    signals_.first_failure.offer(cause);
    if (phase_ == Phase::kCheck) {
      ++tally_.unchecked;
    } else {
      ++(response.status == TESSERA_UNKNOWN ? tally_.unknown : tally_.failed);
    }
  }

  // What ends after the run's last second counts in that second.
  void post_second() {
    const Nanos last = (signals_.timed_until - 1 - timed_from_) / kSecond;
    stage_.board.seconds[static_cast<size_t>(std::min(second_index_, last))].add(second_);
    second_ = {};
    second_index_ = (time_ - timed_from_) / kSecond;
  }

  Stage& stage_;
  const Job& job_;
  Ledger& ledger_;
  Board::Signals& signals_;
  uint32_t index_;
  Generator generator_;
  std::array<Operation, 2 * kDrawn> ahead_;
  size_t issued_ = 0;

  Phase phase_ = Phase::kLoad;
  std::unique_ptr<Driver> driver_;
  std::vector<Flight> flights_;
  std::vector<uint32_t> free_tags_;

  Nanos time_ = 0;  // Read once for a batch.
  Nanos timed_from_ = 0;
  Tally tally_;
  int64_t second_index_ = 0;
  Second second_;
};

}  // namespace

void run_client(Stage& stage, uint32_t index) { Worker(stage, index).live(); }

}  // namespace tessera::bench
