#include "client/routing/replica_set.h"

#include "base/check.h"
#include "client/routing/cluster.h"

namespace tessera {
namespace {

bool is_same(const ReplicaSet::Server& server, const Member& member) {
  return server.incarnation == member.incarnation && server.progress.life == member.life &&
         server.dialer->address() == member.address;
}

}  // namespace

ReplicaSet::ReplicaSet(Cluster& cluster, const View& view)
    : cluster_(cluster),
      leftovers_timer_(cluster.env(), [this] { cluster_.spawn(swap_leftovers(shared_from_this())); }) {
  for (const Copy& copy : view.copies) {
    const Member& member = *view.member(copy.member);
    if (std::ranges::any_of(servers_, [&](const Server& server) { return is_same(server, member); }))
      continue;
    const auto vetted = Peer::that_never_dials(cluster.peers().sender(), member.address);
    servers_.push_back({.incarnation = member.incarnation,
                        .progress = {.life = member.life},
                        .dialer = cluster.peers().hold(member.address, member.incarnation),
                        .stamps = cluster.poll_of(member),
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

bool ReplicaSet::is_refused() const {
  return std::ranges::any_of(servers_, [](const Server& server) {
    return server.dialer->current() != nullptr && server.dialer->current()->fault() == Link::Fault::kRefused;
  });
}

bool ReplicaSet::is_vetted() const {
  return std::ranges::none_of(servers_,
                              [](const Server& server) { return server.vetted->current()->failed(); });
}

Moment ReplicaSet::compared() const {
  if (!is_vetted()) return {};
  if (TESSERA_MUTANT(comparison_outlives_watch)) return cluster_.moment();
  const auto stayed_in_view = [this](const Server& server) {
    return covers(compared_, server.stamps->watched_since(), kViewLease);
  };
  const Moment watched = std::ranges::all_of(servers_, stayed_in_view) ? stamped(Use::kRead) : Moment{};
  return watched.order > compared_.order ? watched : compared_;
}

Moment ReplicaSet::stamped(Use use) const {
  Moment stamped{.order = ~uint64_t{0}};
  for (const Server& server : servers_) stamped = earlier(stamped, server.stamps->sent(use));
  return stamped;
}

void ReplicaSet::read_stamps(Use use, Moment begin, Duration lease) {
  for (const Server& server : servers_) {
    if (!covers(server.stamps->sent(use), begin, lease)) server.stamps->ask(begin, lease, {});
  }
}

bool ReplicaSet::lacks_a_keeper() const {
  return std::ranges::any_of(servers_, [](const Server& server) { return server.stamps->lacks_a_keeper(); });
}

void ReplicaSet::accept(const ProgressCheck& check, Moment began) {
  bool passed = true;
  for (size_t i = 0; i < servers_.size(); ++i) {
    const ProgressCheck::Server& seen = check.servers()[i];
    const bool good =
        seen.finding == ProgressCheck::Finding::kCurrent && seen.progress.life == servers_[i].progress.life;
    // A connection that has lain idle since the snapshot can outlive the restore.
    if (!good && seen.link.get() == servers_[i].vetted->current()) seen.link->close();
    passed = passed && good && !seen.link->failed() &&
             (servers_[i].stamps->was_on(*seen.link) || TESSERA_MUTANT(stamp_of_another_connection));
  }
  if (!passed) return;
  for (size_t i = 0; i < servers_.size(); ++i) {
    servers_[i].vetted->use(check.servers()[i].link);
    servers_[i].progress = check.servers()[i].progress;
  }
  compared_ = began;
  cluster_.heard().notify();
}

void ReplicaSet::compare(Moment begin, Duration lease) {
  if (!comparing_ && !covers(compared(), begin, lease)) cluster_.spawn(run_comparison(shared_from_this()));
}

Task<> ReplicaSet::run_comparison(std::shared_ptr<ReplicaSet> self) {
  const Moment began = self->cluster_.moment();
  std::vector<ProgressCheck::Server> servers;
  for (const Server& server : self->servers_) {
    const std::shared_ptr<Link> link = server.dialer->shared_link();
    if (link->failed()) co_return;
    // The answer comes ahead of the comparison's.
    if (!server.stamps->was_on(*link)) server.stamps->ask(began, {}, {});
    servers.push_back({link, server.progress});
  }
  ProgressCheck check(Directory(self->cluster_.geometry()), std::move(servers));
  self->comparing_ = true;
  co_await check.compare();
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

}  // namespace tessera
