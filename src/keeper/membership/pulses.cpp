#include "keeper/membership/pulses.h"

#include "base/check.h"
#include "format/directory.h"
#include "remote/headcount.h"

namespace tessera {
namespace {

constexpr Duration kInAHurry = 25ms;
// Keepers that start together learn of their cluster about this far apart.
constexpr Duration kStartingSpread = 100ms;
// Keepers that are closer in age share the shards from the start.
constexpr Duration kSameAge = 2s;
// A failover takes some tens of round trips, so a shorter lag does no harm.
constexpr Duration kLeastLagThatCounts = 50ms;
constexpr int kMuchQuicker = 8;

}  // namespace

Pulses::Pulses(Env& env, Coordinator& coordinator, Secret secret, const Geometry& geometry,
               std::function<void()> changed)
    : env_(env),
      claimer_(env, coordinator, geometry),
      geometry_(geometry),
      peers_(env, std::move(secret), 1s),
      changed_(std::move(changed)),
      clock_(env),
      news_(env),
      mine_{.keeper = Pulse::name_from(env.random())} {}

void Pulses::follow(const Spec& spec, Duration patience) {
  const std::vector<ServerSpec>& servers = spec.servers;
  level_ = std::max(level_, spec.level);
  shards_ = spec.shards();
  patience_ = patience;
  peers_.sender().silence = lifetime();
  std::erase_if(boards_, [&](const auto& entry) {
    const bool left = std::ranges::count(servers, entry.first, &ServerSpec::address) == 0;
    if (left) peers_.at(entry.first).hang_up();
    return left;
  });
  for (const ServerSpec& server : servers) boards_[server.address].may_claim = !server.draining;
  if (!tasks_.empty()) return;
  tasks_.spawn(run());
  tasks_.spawn(answer_headcounts(peers_, [this] { return level_ < kLatestLevel; }));
}

void Pulses::tell(Fitness fitness, uint32_t most_shards, Duration lag,
                  const std::set<std::string>& suspects) {
  const Pulse before = mine_;
  mine_.fitness = fitness;
  mine_.most_shards = most_shards;
  mine_.lag_ms = std::min<int64_t>(lag / 1ms, std::numeric_limits<uint16_t>::max());
  mine_.suspect_count = 0;
  mine_.suspects = {};
  for (const std::string& address : suspects) mine_.add_suspect(address);
  if (fitness != before.fitness || mine_.suspects != before.suspects) news_.notify();
}

void Pulses::hurry(bool hurries) {
  if (!std::exchange(hurries_, hurries) && hurries) news_.notify();
}

Duration Pulses::interval() const {
  const bool settling = has_read_ ? !seat() && seated().size() < pulse_seats(geometry_.most_shards())
                                  : clock_.now() < lifetime();
  // Logs fill while a dead keeper counts as alive, so the last moments of a pulse are watched closely.
  const bool one_fades = std::ranges::any_of(seated(), [&](const Other* other) {
    return clock_.now() - other->heard_at > lifetime() - usual_interval();
  });
  return hurries_ || settling || one_fades ? std::min(kInAHurry, usual_interval()) : usual_interval();
}

// While no server answers, no pulse could be heard. Otherwise each keeper would come out of a pause of the
// servers taking all shards from the others, whose failovers would begin again.
void Pulses::tick() {
  const Duration before = clock_.now();
  clock_.tick(usual_interval());
  if (!is_deaf()) return;
  for (auto& [id, other] : others_) other.heard_at += clock_.now() - before;
}

Task<> Pulses::run() {
  for (;;) {
    tick();
    if (has_read_) choose_seat();
    changed_();
    co_await sleep_for(env_, 0ns);  // The keeper may now have something else to tell.
    mine_.sent_at_ms = std::max(mine_.sent_at_ms + 1, peers_.sender().cluster_ms(env_.now()));
    mine_.age_ms = std::min<int64_t>(age() / 1ms, std::numeric_limits<uint32_t>::max());
    mine_.check = mine_.true_check();
    // A newcomer takes the lowest free seat, so a seated keeper need not read far beyond those in use.
    uint32_t seats = seat_ ? *seat_ + 3 : ~0U;
    for (const Other* other : seated()) seats = std::max(seats, other->seat + 3);
    if (env_.random() % 8 == 0) seats = ~0U;
    for (auto& [address, board] : boards_) {
      if (!std::exchange(board.busy, true))
        tasks_.spawn(exchange(address, std::min(seats, pulse_seats(geometry_.most_shards()))));
    }
    co_await news_.wait_at_most(until_next(env_, interval()));
  }
}

Task<> Pulses::exchange(std::string address, size_t seats) {
  const std::shared_ptr<Link> link = peers_.at(address).shared_link();
  ProgressWord progress;
  if (boards_[address].checked == link || co_await check_header(address, link)) {
    const Directory directory(geometry_);
    std::vector<Pulse> pulses(seats);
    Round round;
    // The READ comes first, so that it shows another keeper who writes to the same seat.
    round.read(*link, directory.pulse(0), mutable_bytes_in(pulses));
    round.read(*link, kProgressAt, mutable_bytes_of(progress));
    if (seat_) link->write(directory.pulse(*seat_), bytes_of(mine_));
    if (co_await round) {
      has_read_ = true;
      read_at_ = clock_.now();
      for (uint32_t seat = 0; seat < pulses.size(); ++seat) hear(seat, pulses[seat]);
    }
  }
  if (const auto board = boards_.find(address); board != boards_.end()) {
    board->second.busy = false;
    board->second.life = corrected(progress).life;
  }
}

// Nothing is written to a server of another cluster. An unused server is claimed, as a shard's worker would.
Task<bool> Pulses::check_header(std::string address, std::shared_ptr<Link> link) {
  Round opening;
  opening.ping(*link);
  if (!co_await opening || !boards_.contains(address)) co_return false;
  const Belonging belonging = co_await claimer_.claim(*link, boards_[address].may_claim);
  if (belonging != Belonging::kOurs || !boards_.contains(address)) co_return false;
  boards_[address].checked = link;
  co_return true;
}

void Pulses::hear(uint32_t seat, const Pulse& pulse) {
  if (!pulse.intact() || pulse.keeper == mine_.keeper) return;
  const auto [entry, is_new] = others_.try_emplace(pulse.keeper);
  Other& other = entry->second;
  if (pulse.sent_at_ms <= other.pulse.sent_at_ms) return;
  const bool has_news = pulse.suspects != other.pulse.suspects || pulse.fitness != other.pulse.fitness;
  // Clocks are compared only to tell that a pulse was left long ago. One that rises was sent since the last
  // look, whatever it says.
  const Duration age = std::max<int64_t>(peers_.sender().cluster_ms(env_.now()) - pulse.sent_at_ms, 0) * 1ms;
  const bool beats = !is_new && clock_.now() > other.found_at;
  other = {pulse, seat, clock_.now() - (beats ? std::min(age, usual_interval()) : age),
           is_new ? clock_.now() : other.found_at, beats};
  if (has_news) changed_();
}

// Of two keepers in one seat, the one with the higher id moves.
void Pulses::choose_seat() {
  std::set<uint32_t> taken;
  for (const Other* other : seated()) {
    if (!seat_ && !other->seen_beating)
      return;  // It may be this keeper's last run, whose seat will come free.
    if (other->seat != seat_ || other->pulse.keeper < mine_.keeper) taken.insert(other->seat);
  }
  if (seat_ && !taken.contains(*seat_)) return;
  seat_.reset();
  for (uint32_t seat = pulse_seats(geometry_.most_shards()); seat-- > 0;) {
    if (!taken.contains(seat)) seat_ = seat;
  }
  seated_at_ = clock_.now();
}

std::vector<const Pulses::Other*> Pulses::seated() const {
  std::vector<const Other*> found;
  for (const auto& [id, other] : others_) {
    if (clock_.now() - other.heard_at < lifetime()) found.push_back(&other);
  }
  return found;
}

std::vector<const Pulses::Other*> Pulses::live() const {
  std::vector<const Other*> found = seated();
  std::erase_if(found, [&](const Other* other) {
    return other->pulse.level() < level_ && !TESSERA_MUTANT(old_keeper_gets_shards);
  });
  return found;
}

std::optional<uint32_t> Pulses::seat() const {
  return clock_.now() - seated_at_ >= kStartingSpread + (2 * kInAHurry) ? seat_ : std::nullopt;
}

Seats Pulses::fittest_seats() const {
  std::map<Fitness, Seats> seats{{Fitness::kUnfit, {}}};
  if (seat_) seats[mine_.fitness].emplace(*seat_, mine_.most_shards);
  for (const Other* other : live())
    seats[other->pulse.fitness].emplace(other->seat, other->pulse.most_shards);
  return seats.rbegin()->second;
}

std::map<std::string, uint64_t> Pulses::restored_servers() const {
  std::map<std::string, uint64_t> lives;
  for (const auto& [address, board] : boards_) {
    if (board.life != 0) lives.emplace(address, board.life);
  }
  return lives;
}

uint64_t Pulses::shards_that_others_can_take(Fitness least_fitness) const {
  uint64_t shards = 0;
  for (const Other* other : live()) {
    if (other->pulse.fitness >= least_fitness) shards += other->pulse.most_shards;
  }
  return shards;
}

bool Pulses::has_an_elder() const {
  return others_can_take_all() && std::ranges::any_of(live(), [&](const Other* other) {
           return other->pulse.fitness == Fitness::kFit && other->pulse.age_ms * 1ms > age() + kSameAge;
         });
}

bool Pulses::another_suspects(const std::string& address) const {
  return std::ranges::any_of(live(), [&](const Other* other) { return !other->pulse.hears(address); });
}

bool Pulses::can_judge(const Other& other) const {
  return other.pulse.fitness != Fitness::kUnfit && other.pulse.age_ms * 1ms > age_to_judge();
}

bool Pulses::another_sees_more() const {
  return !is_deaf() && others_can_take_all() && std::ranges::any_of(live(), [&](const Other* other) {
    return can_judge(*other) && other->pulse.fitness == Fitness::kFit &&
           other->pulse.suspect_count < mine_.suspect_count;
  });
}

bool Pulses::another_is_much_quicker(Duration lag) const {
  return lag >= kLeastLagThatCounts && others_can_take_all() &&
         std::ranges::any_of(live(), [&](const Other* other) {
           return can_judge(*other) && other->pulse.fitness == Fitness::kFit &&
                  other->pulse.suspect_count <= mine_.suspect_count &&
                  kMuchQuicker * other->pulse.lag_ms < lag / 1ms;
         });
}

bool Pulses::another_hears(const std::string& address) const {
  return !is_deaf() && std::ranges::any_of(live(), [&](const Other* other) {
    return can_judge(*other) && other->pulse.hears(address);
  });
}

}  // namespace tessera
