#include "bench/run.h"

namespace tessera::bench {
namespace {

// Idle clients look at the board 20 times a second, and a busy one at least 10 times.
constexpr Nanos kNotice = 200 * kMillisecond;

void add(Tally& sum, const Tally& part) {
  for (const auto field : {&Tally::ops, &Tally::wrong, &Tally::lost, &Tally::failed, &Tally::unknown,
                           &Tally::busy, &Tally::unchecked}) {
    sum.*field += part.*field;
  }
  for (const auto& [name, field] : kTrafficFields) sum.traffic.*field += part.traffic.*field;
}

}  // namespace

CpuMeter::CpuMeter(const Roles& roles) {
  for (const auto& [role, pids] : roles) {
    for (const pid_t pid : pids) {
      if (const auto seconds = cpu_seconds(pid)) readings_.push_back({role, pid, *seconds, *seconds});
    }
  }
}

ByRole CpuMeter::read() {
  ByRole used;
  for (Reading& reading : readings_) {
    reading.last = cpu_seconds(reading.pid).value_or(reading.last);
    used[reading.role] += reading.last - reading.first;
  }
  return used;
}

Latencies::Latencies(const Second& second)
    : gets(second.gets.summary()), writes(second.writes.summary()), errors(second.errors) {
  Histogram both = second.gets;
  both.add(second.writes);
  all = both.summary();
}

P99s spread_of_p99(std::span<const Latencies> seconds) {
  std::vector<double> p99s;
  for (const Latencies& second : seconds) p99s.push_back(second.all.p99_us);
  std::ranges::sort(p99s);
  return {p99s.at(p99s.size() / 2), p99s.back()};
}

double total(const ByRole& figures) {
  double sum = 0;
  for (const auto& [role, figure] : figures) sum += figure;
  return sum;
}

double servers_resident_bytes(const Roles& roles) {
  double sum = 0;
  for (const pid_t pid : roles.at("servers")) sum += resident_bytes(pid);
  return sum;
}

Run::Run(const Job& job, Connect connect, Roles others) : stage_(job, std::move(connect)) {
  for (uint32_t i = 0; i < job.clients; ++i) clients_.start([&] { run_client(stage_, i); });
  Board::Signals& signals = *stage_.board.signals;
  wait_for_all(signals.loaded);
  const Nanos from = now() + kNotice + from_seconds(job.warmup_seconds);
  signals.timed_until = from + from_seconds(job.seconds);
  signals.timed_from = from;
  others["clients"] = clients_.running();
  wait_until(from);
  meter_.emplace(others);
  result_.started_at = unix_seconds(from);
}

void Run::wait_until(Nanos time) {
  while (now() + kSecond < time) {
    clients_.check();
    sleep_for(kSecond / 2);
  }
  sleep_until(time);
}

void Run::wait_for_all(const std::atomic<uint32_t>& count) {
  for (uint32_t turn = 1; count < stage_.job.clients; ++turn) {
    if (turn % 100 == 0) clients_.check();
    sleep_for(kMillisecond);
  }
}

Latencies Run::watch_second(size_t index) {
  wait_until((static_cast<Nanos>(index + 1) * kSecond) + started_at() + kNotice);
  clients_.check();
  return Latencies(stage_.board.seconds[index]);
}

void Run::end_after(Nanos span) {
  const Nanos whole_seconds = ((now() + kNotice + span - started_at()) / kSecond) + 1;
  stage_.board.signals->timed_until = std::min(ends_at(), started_at() + (whole_seconds * kSecond));
}

void Run::finish_timed_part() {
  if (!meter_) return;
  wait_until(ends_at());
  wait_for_all(stage_.board.signals->finished);
  result_.cpu_seconds = meter_->read();
  result_.ended_at = unix_seconds(now());
  meter_.reset();
}

Result Run::finish() {
  finish_timed_part();
  const Board& board = stage_.board;
  board.signals->check = true;
  clients_.join();

  for (const Tally& tally : board.tallies.all()) add(result_.tally, tally);
  Second whole;
  for (const Second& second : board.seconds.all().first(divide_up(ends_at() - started_at(), kSecond))) {
    result_.series.emplace_back(second);
    whole.add(second);
  }
  result_.latency = Latencies(whole);
  result_.first_wrong = board.signals->first_wrong.text();
  result_.first_failure = board.signals->first_failure.text();
  return result_;
}

}  // namespace tessera::bench
