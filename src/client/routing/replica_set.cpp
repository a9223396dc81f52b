#include "client/routing/replica_set.h"

#include "base/check.h"
#include "client/routing/cluster.h"

namespace tessera {
namespace {

// A client that has not written for this long may be about to exit, so its next raise waits for no ride.
constexpr Duration kLongUnwritten = 2s;
constexpr Duration kBetweenTellingVoters = 1s;

bool is_same(const ReplicaSet::Server& server, const Member& member) {
  return server.incarnation == member.incarnation && server.progress.life == member.life &&
         server.dialer->address() == member.address;
}

}  // namespace

ReplicaSet::ReplicaSet(Cluster& cluster, const View& view)
    : cluster_(cluster),
      hurried_(cluster.env()),
      leftovers_timer_(cluster.env(), [this] { cluster_.spawn(swap_leftovers(shared_from_this())); }) {
  for (const Copy& copy : view.copies) {
    const Member& member = *view.member(copy.member);
    if (std::ranges::any_of(servers_, [&](const Server& server) { return is_same(server, member); }))
      continue;
    const auto vetted = Peer::that_never_dials(cluster.peers().sender(), member.address);
    servers_.push_back({.incarnation = member.incarnation,
                        .progress = {.life = member.life},
                        .dialer = cluster.peers().hold(member.address, member.incarnation),
                        .vetted = vetted,
                        .epochs = std::make_shared<EpochPoll>(cluster, vetted, member.life, false)});
  }
}

bool ReplicaSet::suits(const View& view) const {
  std::set<const Server*> used;
  for (const Copy& copy : view.copies) {
    const auto found = std::ranges::find_if(
        servers_, [&](const Server& server) { return is_same(server, *view.member(copy.member)); });
    if (found == servers_.end()) return false;
    used.insert(&*found);
  }
  return used.size() == servers_.size();
}

const ReplicaSet::Server& ReplicaSet::server(const Member& member) const {
  const auto found =
      std::ranges::find_if(servers_, [&](const Server& server) { return is_same(server, member); });
  TESSERA_CHECK(found != servers_.end(), "a route was made from the servers of another view");
  return *found;
}

void ReplicaSet::follow(const View& view) {
  members_ = members_to_witness(view);
  std::vector<std::shared_ptr<EpochPoll>> voters;
  for (const Voter& voter : view.voters) {
    if (view.is_up(voter.member) && std::ranges::count(view.copies, voter.member, &Copy::member) == 0 &&
        !TESSERA_MUTANT(only_copies_witness))
      voters.push_back(cluster_.poll_of(*view.member(voter.member)));
  }
  voters_ = std::move(voters);
}

bool ReplicaSet::is_refused() const {
  return std::ranges::any_of(servers_, [](const Server& server) {
    return server.dialer->current() != nullptr && server.dialer->current()->fault() == Link::Fault::kRefused;
  });
}

Moment ReplicaSet::compared() const {
  const auto is_broken = [](const Server& server) { return server.vetted->current()->failed(); };
  return std::ranges::any_of(servers_, is_broken) ? Moment{} : compared_;
}

uint64_t ReplicaSet::witnessed(const Server& server) const {
  uint64_t count = server.progress.count;
  for (const auto& voter : voters_)
    count = std::max(count, voter->witnesses().count_of(server.incarnation + server.progress.life));
  return count;
}

bool ReplicaSet::is_contested() const {
  return std::ranges::any_of(servers_,
                             [&](const Server& server) { return witnessed(server) > server.progress.count; });
}

ProgressCheck ReplicaSet::new_check() {
  std::vector<ProgressCheck::Server> servers;
  servers.reserve(servers_.size());
  for (const Server& server : servers_)
    servers.push_back(
        {server.dialer->shared_link(), {.life = server.progress.life, .count = witnessed(server)}});
  return {Directory(cluster_.geometry()), std::move(servers)};
}

bool ReplicaSet::accept(const ProgressCheck& check, Moment began) {
  bool passed = true;
  for (size_t i = 0; i < servers_.size(); ++i) {
    const ProgressCheck::Server& seen = check.servers()[i];
    const bool good =
        seen.finding == ProgressCheck::Finding::kCurrent && seen.progress.life == servers_[i].progress.life;
    // A connection that has lain idle since the snapshot can outlive the restore.
    if (!good && seen.link.get() == servers_[i].vetted->current()) seen.link->close();
    passed = passed && good && !seen.link->failed();
  }
  if (!passed) return false;
  for (size_t i = 0; i < servers_.size(); ++i) {
    servers_[i].vetted->use(check.servers()[i].link);
    servers_[i].progress = check.servers()[i].progress;
  }
  compared_ = began;
  cluster_.heard().notify();
  return true;
}

void ReplicaSet::compare(Duration patience) {
  if (!comparing_) return cluster_.spawn(run_comparison(shared_from_this(), patience));
  if (patience != Duration::zero()) return;
  for (const Server& server : servers_) server.dialer->current()->flush();
}

Task<> ReplicaSet::run_comparison(std::shared_ptr<ReplicaSet> self, Duration patience) {
  ProgressCheck check = self->new_check();
  if (std::ranges::any_of(check.servers(), [](const auto& server) { return server.link->failed(); }))
    co_return;
  const Moment began = self->cluster_.moment();
  self->comparing_ = true;
  co_await check.compare(patience);
  self->comparing_ = false;
  self->accept(check, began);
}

void ReplicaSet::swap_after_cut(const Link& failed, RegionOffset address, Word expected, Word desired) {
  leftovers_.push_back(
      {failed.welcome().incarnation, failed.welcome().connection, address, expected, desired});
  leftovers_timer_.soon();
}

// One try is enough, because the keeper does the same in the end. The entries are salted, so these CASes need
// no vetted connection.
Task<> ReplicaSet::swap_leftovers(std::shared_ptr<ReplicaSet> self) {
  const std::vector<Leftover> leftovers = std::exchange(self->leftovers_, {});
  std::vector<Word> ignored(leftovers.size());
  Round round;
  for (const Server& server : self->servers_) {
    uint64_t last_cut = 0;
    for (size_t i = 0; i < leftovers.size(); ++i) {
      const Leftover& leftover = leftovers[i];
      if (leftover.incarnation != server.incarnation) continue;
      Link& link = server.dialer->link();
      if (std::exchange(last_cut, leftover.connection) != leftover.connection)
        round.cut(link, leftover.connection);
      round.cas(link, leftover.address, leftover.expected, leftover.desired, ignored[i]);
    }
  }
  co_await round;
}

void ReplicaSet::note_write() {
  written_ = true;
  if (!raising_) cluster_.spawn(keep_raising(shared_from_this()));
}

// Every write is followed by a raise, so a snapshot from before the write has a lower count than its
// witnesses.
Task<> ReplicaSet::keep_raising(std::shared_ptr<ReplicaSet> self) {
  Env& env = self->cluster_.env();
  self->raising_ = true;
  while (std::exchange(self->written_, false) && self->compared().order != 0) {
    const Moment began = self->cluster_.moment();
    const bool urgent = !self->raised_at_ || began.time - *self->raised_at_ > kLongUnwritten;
    const Duration patience = urgent ? Duration::zero() : kRenewalPatience;
    self->raised_at_ = began.time;
    ProgressCheck check = self->new_check();
    co_await check.compare(patience);
    if (self->accept(check, began)) {
      co_await check.advance(self->members_, patience);
      self->untold_.clear();
      for (size_t i = 0; i < self->servers_.size(); ++i) self->untold_.push_back(check.witness_of(i));
      if (!self->telling_) self->cluster_.spawn(keep_telling(self));
    }
    co_await self->hurried_.wait_at_most(std::max<Duration>(began.time + kProgressInterval - env.now(), 0ns));
  }
  self->raising_ = false;
}

// Nothing here waits for a voter, which may be silent.
Task<> ReplicaSet::keep_telling(std::shared_ptr<ReplicaSet> self) {
  self->telling_ = true;
  while (!self->untold_.empty()) {
    for (const auto& voter : self->voters_) self->cluster_.spawn(tell(self, voter));
    self->untold_.clear();
    co_await self->hurried_.wait_at_most(kBetweenTellingVoters);
  }
  self->telling_ = false;
}

Task<> ReplicaSet::tell(std::shared_ptr<ReplicaSet> self, std::shared_ptr<EpochPoll> voter) {
  ++self->tells_in_flight_;
  co_await voter->tell(self->untold_, self->members_);
  --self->tells_in_flight_;
}

bool ReplicaSet::hurry() {
  hurried_.notify();
  return raising_ || telling_ || tells_in_flight_ > 0;
}

}  // namespace tessera
