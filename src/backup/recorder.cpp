#include "backup/recorder.h"

#include <fmt/format.h>

#include <future>
#include <latch>
#include <numeric>

namespace tessera::backup {
namespace {

// A cut that is void has probably made writers wait, and must not be tried again at once.
constexpr Duration kBetweenCuts = 100ms;

// It keeps up with its log until the `slow` others have advanced once, so that one shard's trouble does not
// cost the rest their seats.
Task<> advance_one(Follower& follower, Follower::Standing& standing, std::atomic<size_t>& slow) {
  Env& env = follower.env();
  bool first = true;
  do {
    const Time began = env.now();
    co_await follower.advance();
    standing = follower.standing();
    if (std::exchange(first, false)) --slow;
    while (slow > 0 && env.now() < began + standing.rest) co_await sleep_for(env, 1ms);
  } while (slow > 0);
}

Task<> cut_one(Follower& follower, Follower::Standing& standing, Cut cut, Task<bool> (Follower::*save)(Cut),
               std::atomic<bool>& exact) {
  if (standing.stage != Recorder::Stage::kFollowing) co_return follower.flush();
  if (!co_await (follower.*save)(cut)) exact = false;
  standing = follower.standing();
}

Task<> leave_one(Follower& follower) { co_return follower.leave(); }

Task<> count_down_after(Task<> task, std::latch& left) {
  co_await task;
  left.count_down();
}

}  // namespace

// All but `thread` and `loop` belongs to the thread, because the client's memory pools are not shared.
struct Recorder::Worker {
  ~Worker() {
    if (loop != nullptr) loop->post([this] { stopping = true; });
    thread.join();
  }

  std::thread thread;
  net::Loop* loop = nullptr;
  std::map<uint32_t, Follower>* followers = nullptr;  // By their places in `standings_`.
  Scope* steps = nullptr;
  bool stopping = false;
};

Recorder::Recorder(Connection& connection, unsigned threads, std::vector<Holdings> saved, const Sink& sink,
                   Part part)
    : connection_(connection), part_(part) {
  const uint32_t shards = connection.cluster.geometry().shards;
  if (part.count > shards)
    throw Failure(TESSERA_INVALID, fmt::format("the cluster has only {} shards", shards));
  standings_.resize(divide_up(shards - part.index, part.count));
  saved.resize(shards);
  threads = std::min<size_t>(threads, standings_.size());
  for (uint32_t first = 0; first < threads; ++first) {
    Worker& worker = *workers_.emplace_back(std::make_unique<Worker>());
    std::promise<void> opening;
    std::future<void> opened = opening.get_future();
    worker.thread = std::thread([&, opening = std::move(opening)]() mutable {
      std::optional<Connection> own;
      try {
        own.emplace(connection.cluster.settings());
      } catch (...) {
        return opening.set_exception(std::current_exception());
      }
      std::map<uint32_t, Follower> followers;
      for (uint32_t place = first; place < standings_.size(); place += threads)
        followers.try_emplace(place, own->cluster, part.shard(place), std::move(saved[part.shard(place)]),
                              sink);
      Scope steps;
      Worker& self = worker;
      std::tie(self.loop, self.followers, self.steps) = std::tuple(&own->loop, &followers, &steps);
      opening.set_value();
      while (!self.stopping) own->loop.turn();
    });
    opened.get();
  }
}

Recorder::~Recorder() {
  on_every_follower([](Follower& follower, Follower::Standing& /*standing*/) { return leave_one(follower); });
}

void Recorder::on_every_follower(const Step& step) {
  std::latch left(std::ssize(standings_) + std::ssize(workers_));
  for (const auto& worker : workers_) {
    worker->loop->post([&] {
      for (auto& [place, follower] : *worker->followers)
        worker->steps->spawn(count_down_after(step(follower, standings_[place]), left));
      left.count_down();
    });
  }
  left.wait();
}

void Recorder::advance(Duration longest_rest) {
  const Duration rest = std::ranges::min(standings_, {}, &Follower::Standing::rest).rest;
  connection_.loop.turn(0ns);
  connection_.pause(advanced_at_ + std::min(rest, longest_rest) - connection_.loop.now());
  advanced_at_ = connection_.loop.now();
  std::atomic<size_t> slow = standings_.size();
  on_every_follower([&](Follower& follower, Follower::Standing& standing) {
    return advance_one(follower, standing, slow);
  });
}

uint64_t Recorder::total(uint64_t Follower::Standing::* count) const {
  return std::transform_reduce(standings_.begin(), standings_.end(), uint64_t{0}, std::plus(),
                               std::mem_fn(count));
}

std::optional<std::string> Recorder::find_laggard() const {
  const auto worst = std::ranges::min_element(standings_, {}, &Follower::Standing::stage);
  if (worst->stage == Stage::kFollowing) return std::nullopt;
  return fmt::format("shard {} {}", part_.shard(worst - standings_.begin()),
                     worst->stage == Stage::kLost ? "has lost its index"
                     : worst->stage == Stage::kScanning
                         ? "is being scanned"
                         : "does not answer, or has four other backups running");
}

bool Recorder::save_up_to(Cut cut, Task<bool> (Follower::*save)(Cut)) {
  std::atomic<bool> exact = true;
  on_every_follower([&](Follower& follower, Follower::Standing& standing) {
    return cut_one(follower, standing, cut, save, exact);
  });
  return exact;
}

Point Recorder::point_of(Cut cut) const {
  const auto followed = std::ranges::count(standings_, Stage::kFollowing, &Follower::Standing::stage);
  return {.id = mix(mix(cut.time_ms) + cut.odd) | 1,
          .time_ms = cut.time_ms,
          .unreadable_keys = unreadable_keys(),
          .missing_shards = static_cast<uint64_t>(connection_.cluster.geometry().shards - followed)};
}

bool Recorder::catch_up() { return save_up_to({.odd = kAnyStamp}, &Follower::save_up_to); }

std::optional<Point> Recorder::cut() {
  if (connection_.loop.now() < next_cut_at_) return std::nullopt;
  Epochs epochs(connection_.cluster.geometry().shards, kAnyEpoch);
  for (size_t place = 0; place < standings_.size(); ++place)
    epochs[part_.shard(place)] =
        standings_[place].stage == Stage::kFollowing ? standings_[place].epoch : Epoch{};
  const std::optional<Cut> cut = connection_.loop.run(make_cut(connection_.cluster, epochs));
  // The random part keeps two backups from voiding each other's cuts again and again.
  next_cut_at_ =
      connection_.loop.now() + (kBetweenCuts * static_cast<int64_t>(8 + (connection_.loop.random() % 8)) / 8);
  if (!cut || !save_up_to(*cut, &Follower::save_up_to)) return std::nullopt;
  return point_of(*cut);
}

std::optional<Point> Recorder::join_cut() {
  const ClockWord word = standings_.front().clock;
  const std::optional<Cut> cut = Cut::shown_by(word);
  const auto shows_it = [&](const Follower::Standing& standing) { return standing.clock == word; };
  if (!cut || word == joined_ || !std::ranges::all_of(standings_, shows_it)) return std::nullopt;
  // The raise may not have reached a standby yet, so a failure is tried again until another cut is made.
  if (!save_up_to(*cut, &Follower::join)) return std::nullopt;
  joined_ = word;
  return point_of(*cut);
}

}  // namespace tessera::backup
