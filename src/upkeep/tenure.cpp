#include "upkeep/tenure.h"

#include "base/check.h"
#include "upkeep/witnesses.h"

namespace tessera {
namespace {

// A worker gives a server longer than the prober does, whose verdict usually ends the wait.
constexpr uint32_t kPatienceInSilences = 4;

}  // namespace

Tenure::Tenure(Workplace workplace, uint32_t shard, const Geometry& geometry)
    : workplace_(workplace),
      shard_(shard),
      geometry_(geometry),
      directory_(geometry),
      layout_(geometry, 1),
      codec_(geometry.hash_seed, shard),
      peers_(workplace.env, workplace.settings.secret, 2s),
      reader_(workplace.env, geometry_, *this) {}

void Tenure::log(Severity severity, const std::string& line) const {
  workplace_.host.log(severity, "shard " + std::to_string(shard_) + ": " + line);
}

void Tenure::complain(const std::string& line) {
  if (std::exchange(last_complaint_, line) != line) log(Severity::kError, line);
}

std::string Tenure::address_of(const Copy& copy) const {
  const Member* member = view_.member(copy.member);
  return member != nullptr ? member->address : "a server that has restarted or left";
}

Task<bool> Tenure::claim() {
  const auto outlook = workplace_.board.read();
  if (!outlook->in_touch) co_return false;
  const auto entries = co_await workplace_.coordinator.list(view_key(shard_));
  if (!entries) co_return false;

  std::optional<View> view = entries->empty() ? View{.shard = shard_, .spec = outlook->spec}
                                              : archive::decode<View>(entries->front().value);
  if (!view || RegionHeader::of(view->geometry()) != RegionHeader::of(geometry_)) {
    complain("its view in etcd has another format version, or belongs to another cluster");
    co_return false;
  }
  if (!co_await servers_allow(*view)) co_return false;

  const uint64_t inherited = view->revision;
  ++view->term;
  view->keeper = workplace_.settings.name;
  // The new term also voids any earlier commit that is still on its way to etcd.
  stored_ = value_of(*entries);
  pause_.reset();
  if (!co_await store(std::move(*view))) co_return false;
  inherited_revision_ = inherited;
  deposed_ = false;
  vouched_ = true;
  offered_.clear();
  last_complaint_.clear();
  contacts_.clear();
  co_return true;
}

// If they do not, another keeper may have had the shard, and only a new claim can tell.
Task<> Tenure::vouch() {
  vouched_ = co_await servers_allow(view_);
  certain_ = certain_ && vouched_;
}

void Tenure::note_absence() {
  constexpr Duration kLongSleep = 1s;  // Less than another keeper needs to take the shard.
  const bool slept = env().now() - std::exchange(awake_at_, env().now()) > kLongSleep;
  if ((slept || !workplace_.board.read()->in_touch) && !TESSERA_MUTANT(trust_after_absence)) vouched_ = false;
}

// Acting on an old view would undo failovers, and free memory that is in use.
Task<bool> Tenure::servers_allow(const View& view) {
  note_absence();
  const auto outlook = workplace_.board.read();
  Witnesses witnesses(view, *outlook);
  co_await witnesses.ask(env(), peers_);
  const auto is_behind = [&](const View& stored) {
    // This keeper's own view counts too, unless etcd has since been recovered under a higher term.
    const bool remembered = stored.term <= view_.term && stored.revision < view_.revision;
    return (remembered && !TESSERA_MUTANT(forget_own_view)) || witnesses.contradict(stored);
  };
  if (!is_behind(view)) {
    // A keeper that has held the shard throughout is its own witness.
    const bool held = vouched_ && !deposed_ && view.term == view_.term && view.keeper == view_.keeper;
    if (held || witnesses.suffice()) co_return true;
    complain("too few of its servers answer to be sure of its latest view");
    co_return false;
  }
  TESSERA_PROBE("servers are ahead of etcd");
  const auto mark = co_await workplace_.coordinator.list(kDoubtKey);
  // Unless the last keeper has committed meanwhile.
  const auto entries = co_await workplace_.coordinator.list(view_key(shard_));
  const auto latest = entries && !entries->empty() ? archive::decode<View>(entries->front().value) : View{};
  if (entries && latest && is_behind(*latest)) {
    // With the term, so that it is said again after a recovery that fell short.
    complain("the servers hold a newer view than etcd (term " + std::to_string(latest->term) +
             "), which must have lost data; run `tessera recover-etcd`");
    if (mark && value_of(*mark) != kDoubted)
      co_await workplace_.coordinator.commit(kDoubtKey, kDoubted, value_of(*mark));
  }
  co_return false;
}

Task<bool> Tenure::store(View next, Turn::Ticket ticket) {
  ++next.revision;
  if (publishable(next).size() > geometry_.view_bytes) {
    complain("its view no longer fits the servers' directories");
    co_return false;
  }
  certain_ = false;
  std::string encoded = archive::encode(next);
  Coordinator::Transaction commit{.expects = {{view_key(shard_), stored_}},
                                  .puts = {{view_key(shard_), encoded}}};
  if (!TESSERA_MUTANT(turn_unchecked))
    commit.expects.insert(commit.expects.end(), ticket.begin(), ticket.end());
  // A move that meets a fault goes on as a failover, which may have to wait for a server for good.
  const bool move_goes_on = pause_ && pause_->in_turn && !view_.active && next.epoch == view_.epoch &&
                            next.members == view_.members && !next.stranded;
  Pause pause = record_pause(next, !ticket.empty() || move_goes_on, pause_, commit);
  if (!co_await workplace_.coordinator.transact(std::move(commit))) {
    TESSERA_PROBE("commit failed");
    if (!ticket.empty()) certain_ = lost_turn_ = co_await lost_turn(std::move(ticket));
    co_return false;
  }
  certain_ = true;
  pause_ = std::move(pause);
  stored_ = std::move(encoded);
  view_ = std::move(next);
  layout_ = CopyLayout(geometry_, view_.levels);
  published_ = false;
  peers_.dialing().silence = kPatienceInSilences * tuning().silence_ms * 1ms;
  co_return true;
}

// That spares the shard a new term. In the other order, the commit could land between the two reads.
Task<bool> Tenure::lost_turn(Turn::Ticket ticket) {
  if (!co_await Turn::has_lapsed(workplace_.coordinator, std::move(ticket))) co_return false;
  const auto entries = co_await workplace_.coordinator.list(view_key(shard_));
  co_return (entries && value_of(*entries) == stored_);
}

Task<bool> Tenure::commit(View next, Turn::Ticket ticket) {
  note_absence();
  if (!certain_ || !vouched_ || deposed_ || !workplace_.board.read()->in_touch) co_return false;
  co_return co_await store(std::move(next), std::move(ticket)) && co_await publish();
}

void Tenure::set_full(bool full) {
  if (std::exchange(full_, full) != full) published_ = false;
}

void Tenure::renew_words() {
  if (!published_) return;
  for (const Member& member : view_.members) {
    Link* link = if_up(member.id);
    if (link == nullptr) continue;
    link->write(kRegionHeaderAt, bytes_of(RegionHeader::of(geometry_)));
    link->write(directory_.signs(shard_), bytes_of(epoch_word(contacts_[member.address].side)));
    link->write(directory_.owner(shard_), bytes_of(sealed(as_word(owner_word(*link)))));
  }
}

Task<bool> Tenure::publish() {
  if (published_) co_return true;
  const std::string blob = publishable(view_);
  const std::array words{epoch_word(0), epoch_word(1)};
  Round round;
  for (const Member& member : view_.members) {
    if (Link* link = if_up(member.id)) {
      uint16_t& side = contacts_[member.address].side;
      side = side == 0 && !TESSERA_MUTANT(one_view) ? 1 : 0;
      round.write(*link, directory_.view(shard_, side), blob);
      round.write(*link, directory_.signs(shard_), bytes_of(words[side]));
    }
  }
  co_await round;
  // Any other member is told when it is next taken over.
  published_ = std::ranges::all_of(
      view_.copies, [&](const Copy& copy) { return !view_.is_up(copy.member) || reaches(copy); });
  co_return published_;
}

Link* Tenure::if_up(uint32_t member) {
  const Member* found = view_.member(member);
  if (found == nullptr || !found->up) return nullptr;
  const auto contact = contacts_.find(found->address);
  if (contact == contacts_.end() || !contact->second.link) return nullptr;
  Link& link = *contact->second.link;
  return !link.failed() && link.welcome().incarnation == found->incarnation ? &link : nullptr;
}

uint64_t Tenure::extents_at(const std::string& address) const {
  const auto contact = contacts_.find(address);
  if (contact == contacts_.end() || !contact->second.link) return 0;
  const uint64_t region_bytes = contact->second.link->welcome().region_bytes;
  return (region_bytes / geometry_.extent_bytes) -
         directory_.first_extent(geometry_.extent_bytes, region_bytes);
}

Link& Tenure::link(const Copy& copy) {
  const Member* member = view_.member(copy.member);
  TESSERA_CHECK(member != nullptr && contacts_[member->address].link,
                "a copy is used without having been reached");
  return *contacts_[member->address].link;
}

Signal::Wait Tenure::await_disturbance() {
  // A broken connection wakes this thread. The keeper's verdict on a silent server does not.
  const Duration silence = peers_.dialing().silence / kPatienceInSilences;
  const Time lately = env().now() - (silence / 4);
  bool awaits_verdict = false;
  peers_.for_each([&](const Peer& peer) {
    awaits_verdict = awaits_verdict || (peer.current() != nullptr && peer.current()->quiet_since(lately));
  });
  return peers_.dialing().failed.wait_at_most(std::min<Duration>(silence / 4, awaits_verdict ? 5ms : 100ms));
}

bool Tenure::disturbed() {
  const auto outlook = workplace_.board.read();
  note_absence();
  peers_.for_each([&](Peer& peer) {
    if (outlook->dead.contains(peer.address())) peer.hang_up();
  });
  if (!surveyed_ || outlook->dead != surveyed_->dead || outlook->spec.serial != surveyed_->spec.serial)
    return true;
  return std::ranges::any_of(contacts_, [](const auto& entry) {
    return !entry.second.down && (!entry.second.link || entry.second.link->failed());
  });
}

// A server that holds data leaves by being drained. A spec that simply lacks it, as one from an old copy of
// etcd can, would have its data forgotten for good.
bool Tenure::may_follow(const Spec& spec, const Holds& holds) {
  for (const Member& member : view_.members) {
    if (spec.find(member.address) != nullptr || !member.up || !holds(member.id) ||
        TESSERA_MUTANT(follow_any_spec))
      continue;
    complain("the spec in etcd lacks " + member.address +
             ", which holds data; add it again with `tessera add-server`");
    return false;
  }
  return true;
}

Task<View> Tenure::survey(Holds holds) {
  surveyed_ = workplace_.board.read();
  View next = view_;
  if (surveyed_->spec.serial > next.spec.serial && may_follow(surveyed_->spec, holds))
    next.spec = surveyed_->spec;
  const auto matters = [&](const std::string& address) {
    const ServerSpec* server = next.spec.find(address);
    return server != nullptr && (next.member_at(address) != nullptr ||
                                 (server->group == next.spec.shard_groups[shard_] && !server->draining));
  };
  std::erase_if(next.members, [&](const Member& member) { return !matters(member.address); });
  std::erase_if(contacts_, [&](const auto& entry) { return !matters(entry.first); });

  TaskGroup visits(env());
  for (const ServerSpec& server : next.spec.servers) {
    if (matters(server.address)) visits.spawn(visit(server.address));
  }
  co_await visits.join();

  for (const auto& [address, contact] : contacts_) {
    auto member = std::ranges::find(next.members, address, &Member::address);
    if (contact.link && !contact.link->failed()) {
      // Only a handshake of this keeper's own shows that the old incarnation is gone for good.
      const uint64_t incarnation = contact.link->welcome().incarnation;
      if (member == next.members.end()) member = next.members.insert(member, Member{});
      if (member->incarnation != incarnation)
        *member = {++next.last_member, address, incarnation, contact.joined_at_ms};
      member->up = true;
    } else if (member != next.members.end() && contact.down) {
      member->up = false;
    }
  }
  std::erase_if(next.retired, [&](const Copy& copy) { return next.member(copy.member) == nullptr; });
  co_return next;
}

Task<> Tenure::visit(std::string address) {
  Contact& contact = contacts_[address];
  Peer& peer = peers_.at(address);
  if (surveyed_->dead.contains(address)) {
    peer.hang_up();
    contact.down = true;
    co_return;
  }
  const Time start = env().now();
  if ((contact.link && !contact.link->failed()) || start < contact.retry_at) co_return;

  const std::shared_ptr<Link> link = peer.shared_link();
  if (co_await take_over(*link, address, contact)) {
    contact = {.link = link, .joined_at_ms = contact.joined_at_ms, .side = contact.side};
    published_ = false;
    newcomers_ = true;
    co_return;
  }
  const Time now = env().now();
  if (!contact.failing_since) contact.failing_since = start;
  contact.down = contact.down || link->fault() == Link::Fault::kRefused ||
                 workplace_.board.read()->dead.contains(address) ||
                 now - *contact.failing_since >= peers_.dialing().silence;
  // A try that took long held up all other work, so the next waits longer still.
  contact.retry_at = now + 10ms + (link->fault() == Link::Fault::kSilent ? now - start : Duration::zero());
}

Task<bool> Tenure::take_over(Link& link, const std::string& address, Contact& contact) {
  Round opening;
  opening.ping(link);
  if (!co_await opening) {
    if (link.fault() == Link::Fault::kWrongSecret || link.fault() == Link::Fault::kWrongVersion) {
      complain(address + ": " + describe(link.fault()));
    }
    co_return false;
  }
  const uint64_t region_bytes = link.welcome().region_bytes;
  if (directory_.first_extent(geometry_.extent_bytes, region_bytes) >=
      region_bytes / geometry_.extent_bytes) {
    complain(address + " has too little memory for this cluster");
    co_return false;
  }
  const Word header = as_word(RegionHeader::of(geometry_));
  Word found;
  Round claiming;
  claiming.cas(link, kRegionHeaderAt, {}, header, found);
  if (!co_await claiming) co_return false;
  if (found != Word{} && !RegionHeader::of(geometry_).may_be(found)) {
    complain(address + " holds the data of another cluster, or of another format version");
    co_return false;
  }

  const Word now{static_cast<uint64_t>(env().wall_ms()), 1};
  Word joined;
  OwnerWord stored_owner;
  EpochWord published;
  Round reading;
  reading.cas(link, kJoinedAt, {}, now, joined);
  reading.read(link, directory_.owner(shard_), mutable_bytes_of(stored_owner));
  reading.read(link, directory_.signs(shard_), mutable_bytes_of(published));
  if (!co_await reading) co_return false;
  const OwnerWord owner = corrected(stored_owner);
  published = corrected(published);
  contact.joined_at_ms = (joined == Word{} ? now : joined).low;
  const bool ahead = published.revision > inherited_revision_ || published.epoch > view_.epoch;
  // An etcd that has gone back grants a term a second time.
  const bool twin = owner.term == view_.term &&
                    !offered_.contains({link.welcome().incarnation, owner.connection}) &&
                    !TESSERA_MUTANT(twin_terms);
  if (owner.term > view_.term || twin || (owner.term < view_.term && ahead)) {
    TESSERA_PROBE("keeper deposed");
    deposed_ = true;
    co_return false;
  }

  // Cut first. Nothing that the last owner has sent may land once this one starts to read.
  const OwnerWord mine = owner_word(link);
  offered_.emplace(link.welcome().incarnation, link.welcome().connection);
  Round swapping;
  if (owner.connection != 0 && owner.connection != mine.connection && !TESSERA_MUTANT(no_keeper_cut)) {
    swapping.cut(link, owner.connection);
  }
  swapping.cas(link, directory_.owner(shard_), as_word(stored_owner), sealed(as_word(mine)), found);
  swapping.read(link, directory_.signs(shard_), mutable_bytes_of(published));
  if (!co_await swapping) co_return false;
  published = corrected(published);
  contact.side = published.side % 2;
  // Puts stay refused until this keeper has counted for itself, or each new one would let another log in.
  if (report_.counted == 0 && published.epoch == view_.epoch && published.full != 0) {
    report_.full = 1;
    set_full(true);
  }
  co_return found == as_word(stored_owner);
}

}  // namespace tessera
