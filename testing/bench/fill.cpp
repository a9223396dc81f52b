#include "bench/fill.h"

#include <fmt/format.h>

#include <deque>

#include "bench/content.h"
#include "bench/ledger.h"
#include "bench/process.h"

namespace tessera::bench {
namespace {

constexpr Nanos kLongestPoll = 100 * kMillisecond;
constexpr Nanos kLongestStall = 60 * kSecond;

// Of one client.
struct alignas(64) Progress {
  std::atomic<uint64_t> stored, busy, repeated, messages, bytes_sent, bytes_received;
  std::atomic<uint64_t> first_unstored;
};

// One client process. It has every `clients`th key, and so keeps to one place if the places divide those.
class Filler {
 public:
  Filler(const Job& job, uint64_t first, Progress& progress, FirstMessage& first_failure,
         std::unique_ptr<Driver> driver)
      : job_(job),
        progress_(progress),
        first_failure_(first_failure),
        content_(job.key_prefix, job.key_size, job.places, job.first_place),
        driver_(std::move(driver)),
        first_unstored_(first),
        next_(first) {}

  void run() {
    while (first_unstored_ < job_.keys) {
      if (in_flight_ <= job_.in_flight / 2) issue();
      collect();
      post_progress();
    }
  }

 private:
  void issue() {
    while (!failed_.empty() && put(failed_.front())) failed_.pop_front();
    for (; failed_.empty() && next_ < job_.keys && put(static_cast<uint32_t>(next_)); next_ += job_.clients)
      is_stored_.push_back(false);
  }

  // False if it has to wait for answers.
  bool put(uint32_t key) {
    if (in_flight_ == job_.in_flight) return false;
    if (!driver_->submit(
            {TESSERA_PUT, key, content_.key(key), content_.value(key, stamp_, job_.value_size)})) {
      ++progress_.busy;
      return false;
    }
    ++in_flight_;
    return true;
  }

  void collect() {
    const std::span<const Response> responses = driver_->poll(kLongestPoll);
    uint64_t stored = 0;
    for (const Response& response : responses) {
      if (response.status != TESSERA_OK) {
        note_failure(response);
        continue;
      }
      is_stored_[(response.tag - static_cast<uint32_t>(first_unstored_)) / job_.clients] = true;
      ++stored;
    }
    in_flight_ -= responses.size();
    progress_.stored += stored;
    if (stored > 0) stored_at_ = now();
    if (now() - stored_at_ > kLongestStall)
      throw Failure("no key has been stored for a minute: " + first_failure_.text());
  }

  void note_failure(const Response& response) {
    const std::string cause = fmt::format("{}: {}", tessera_status_name(response.status), response.value);
    if (response.status == TESSERA_FULL) throw Failure("cannot store the keys: " + cause);
    first_failure_.offer(cause);
    ++progress_.repeated;
    failed_.push_back(response.tag);
  }

  void post_progress() {
    for (; !is_stored_.empty() && is_stored_.front(); first_unstored_ += job_.clients) is_stored_.pop_front();
    progress_.first_unstored = first_unstored_;
    const Traffic traffic = driver_->traffic();
    progress_.messages = traffic.messages;
    progress_.bytes_sent = traffic.bytes_sent;
    progress_.bytes_received = traffic.bytes_received;
  }

  const Job& job_;
  Progress& progress_;
  FirstMessage& first_failure_;
  Content content_;
  std::unique_ptr<Driver> driver_;
  const Stamp stamp_ = Ledger::stamp_before_runs();

  uint64_t first_unstored_;
  uint64_t next_;
  std::deque<bool> is_stored_;  // From `first_unstored_` to `next_`.
  std::deque<uint32_t> failed_;
  size_t in_flight_ = 0;
  Nanos stored_at_ = now();
};

Json describe(const Job& job, std::span<const Progress> clients, Nanos elapsed) {
  const auto sum = [&](std::atomic<uint64_t> Progress::* field) {
    uint64_t total = 0;
    for (const Progress& client : clients) total += client.*field;
    return total;
  };
  const uint64_t stored = sum(&Progress::stored);
  const auto per_key = [&](uint64_t amount) {
    return static_cast<double>(amount) / static_cast<double>(std::max<uint64_t>(stored, 1));
  };
  uint64_t resume_from = job.keys;
  for (const Progress& client : clients) resume_from = std::min(resume_from, client.first_unstored.load());
  return {{"seconds", to_seconds(elapsed)},
          {"stored", stored},
          {"resume_from", resume_from},
          {"repeated", sum(&Progress::repeated)},
          {"busy", sum(&Progress::busy)},
          {"messages_of_a_key", per_key(sum(&Progress::messages))},
          {"bytes_sent_of_a_key", per_key(sum(&Progress::bytes_sent))},
          {"bytes_received_of_a_key", per_key(sum(&Progress::bytes_received))}};
}

}  // namespace

void fill(const Job& job, uint32_t from, const Connect& connect,
          const std::function<void(const Json&)>& report) {
  const Shared<Progress> progress(job.clients);
  const Shared<FirstMessage> first_failure;
  const Nanos began = now();
  Crew clients;
  for (uint32_t i = 0; i < job.clients; ++i) {
    const uint64_t first = uint64_t{from} + i;
    progress[i].first_unstored = first;
    clients.start([&] { Filler(job, first, progress[i], *first_failure, connect()).run(); });
  }
  const auto report_now = [&] {
    Json figures = describe(job, progress.all(), now() - began);
    if (figures["repeated"] > 0) figures["first_failure"] = first_failure->text();
    report(figures);
  };
  for (Nanos due = began + kSecond; clients.check(); sleep_for(20 * kMillisecond)) {
    if (now() < due) continue;
    report_now();
    due = now() + kSecond;
  }
  report_now();
}

}  // namespace tessera::bench
