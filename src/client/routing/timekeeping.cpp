#include "client/routing/timekeeping.h"

#include "base/check.h"
#include "client/routing/cluster.h"
#include "format/vote_only.h"
#include "remote/expiry_horizon.h"

namespace tessera {
namespace {

constexpr Duration kBetweenAskings = 100ms;

// The connection that the client has or will want to the member at that address, or else one to whichever
// server is there now.
std::shared_ptr<Link> link_to(Peers& peers, const std::string& address) {
  for (auto each = peers.all().lower_bound({address, 0});
       each != peers.all().end() && each->first.first == address; ++each) {
    const Link* link = each->second->current();
    if (link == nullptr ? each->first.second != 0 : !link->failed()) return each->second->shared_link();
  }
  return peers.at(address).shared_link();
}

}  // namespace

// A dead server keeps its say until an operator drains it, or a few deaths would make wrong clocks a
// majority.
void Timekeeping::note_horizon(Word word) {
  if (word == Word{} || word == horizon_ || TESSERA_MUTANT(transaction_ignores_horizons)) return;
  const int64_t now_ms = peers_.sender().clock().latest_unix_ms(cluster_.env().now());
  if (tessera::horizon_ms(word, now_ms) > tessera::horizon_ms(horizon_, now_ms)) horizon_ = word;
}

int64_t Timekeeping::horizon_ms() const {
  return tessera::horizon_ms(horizon_, peers_.sender().clock().latest_unix_ms(cluster_.env().now()));
}

void Timekeeping::follow(const std::vector<const View*>& views) {
  ClusterClock::Servers servers;
  std::set<std::string> living;
  std::set<uint32_t> groups;
  const Spec* newest = &views.front()->spec;
  for (const View* view : views) {
    if (view->spec.serial > newest->serial) newest = &view->spec;
    groups.insert(view->spec.shard_groups[view->shard]);
    for (const Member& member : view->members) {
      if (member.up) living.insert(member.address);
      if (member.up || std::ranges::count(view->voters, member.id, &Voter::member) != 0)
        servers.emplace(member.address, member.failure_domain());
    }
  }
  std::set<std::string> dead;
  for (const auto& [address, rack] : servers) {
    if (!living.contains(address)) dead.insert(address);
  }
  for (const ServerSpec& server : newest->servers) {
    if (is_leaving(server) || servers.contains(server.address)) continue;
    const bool is_dead = groups.contains(server.group);
    if ((is_dead && TESSERA_MUTANT(dead_servers_have_no_say)) ||
        (!is_dead && TESSERA_MUTANT(missed_groups_have_no_say)))
      continue;
    servers.emplace(server.address, server.rack.empty() ? server.address : server.rack);
    if (is_dead) dead.insert(server.address);
  }
  peers_.sender().clock().set_servers(std::move(servers), std::move(dead));
}

Task<> Timekeeping::ask() {
  Env& env = cluster_.env();
  if (env.now() >= ask_again_at_) {
    // The last asking was not enough. The servers that it went to may all have been replaced.
    if (env.now() < ask_again_at_ + kBetweenAskings) cluster_.look_everywhere();
    start_asking();
  }
  co_await answered_.wait_at_most(kBetweenAskings);
}

Task<> Timekeeping::ask_once(Time deadline) {
  Env& env = cluster_.env();
  const Time begin = env.now();
  if (!is_known(begin)) start_asking();
  while (!is_known(begin) && !asking_.empty() && env.now() < deadline)
    co_await answered_.wait_at_most(deadline - env.now());
}

void Timekeeping::start_asking() {
  ask_again_at_ = cluster_.env().now() + kBetweenAskings;
  for (const auto& [address, rack] : peers_.sender().clock().servers()) {
    if (asking_.insert(address).second) cluster_.spawn(read_clock(address));
  }
}

Task<> Timekeeping::read_clock(std::string address) {
  const std::shared_ptr<Link> link = link_to(peers_, address);
  link->read_clock();
  Round round;
  round.ping(*link);
  co_await round;
  asking_.erase(address);
  answered_.notify();
}

}  // namespace tessera
