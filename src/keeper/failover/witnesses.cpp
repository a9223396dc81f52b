#include "keeper/failover/witnesses.h"

#include "base/check.h"
#include "keeper/failover/drafts.h"
#include "keeper/membership/traces.h"
#include "remote/view_reader.h"

namespace tessera {

uint64_t jump_above(uint64_t known, int64_t unix_ms) {
  constexpr uint64_t kJump = 1000;
  return std::max(known + kJump, static_cast<uint64_t>(unix_ms) * kJump);
}

void begin_era(View& view, int64_t unix_ms, uint64_t random) {
  // An era for each 16 s keeps revisions within their 48 bits until the year 2100.
  constexpr uint64_t kEraMs = 16'000;
  // Two histories may begin within one era. Clients go by revisions, so the later one starts higher.
  constexpr uint64_t kRevisionsPerMs = 4;
  const uint64_t now_ms = std::clamp<int64_t>(unix_ms, 0, 4'100'000'000'000);
  const uint64_t era = std::max(now_ms / kEraMs, (view.revision >> kRevisionBitsInEra) + 1);
  const uint64_t head_start =
      TESSERA_MUTANT(eras_start_alike) ? 0 : now_ms - std::min(now_ms, (era - 1) * kEraMs);
  view.revision = (era << kRevisionBitsInEra) + (head_start * kRevisionsPerMs);
  view.term = jump_above(view.term, unix_ms);
  view.generation = Generation{jump_above(view.generation.number, unix_ms)}.next(random);
  view.origin = {view.term, view.revision};
}

bool Witnesses::is_new_shard() const { return view_.voters.empty() && !TESSERA_MUTANT(lay_out_twice); }

Task<> Witnesses::ask(Env& env, Peers& peers, std::set<std::string> also) {
  const auto is_its_own = [&](const ServerSpec& server) {
    return server.group == health_.spec.shard_groups[view_.shard] ||
           view_.member_at(server.address) != nullptr || also.contains(server.address);
  };
  Traces::Incarnations blank;
  if (is_new_shard() && health_.traces && !std::ranges::all_of(health_.spec.servers, is_its_own))
    blank = co_await health_.traces->servers_without(env, view_.shard);
  TaskGroup reads(env);
  for (const ServerSpec& server : health_.spec.servers) {
    // A shard that etcd does not know may still be in a group that it was to leave.
    if (!(is_new_shard() || is_its_own(server)) || health_.refusing.contains(server.address)) continue;
    if (blank.contains(server.address) && !is_its_own(server)) {
      heard_[server.address] = {.incarnation = blank.at(server.address)};
      continue;
    }
    silent_.insert(server.address);
    if (!health_.dead.contains(server.address)) reads.spawn(hear(peers.at(server.address)));
  }
  // A view keeps a server that has been removed until it is empty.
  for (const std::string& address : also) {
    if (health_.spec.find(address) == nullptr) reads.spawn(hear(peers.at(address)));
  }
  co_await reads.join();
}

Task<> Witnesses::hear(Peer& peer) {
  const Directory directory(view_.geometry());
  const std::shared_ptr<Link> link = peer.shared_link();
  RegionHeader header;
  Testimony testimony;
  Round round;
  round.read(*link, kRegionHeaderAt, mutable_bytes_of(header));
  round.read(*link, Directory::signs(view_.shard), mutable_bytes_of(testimony.published));
  round.read(*link, directory.owner(view_.shard), mutable_bytes_of(testimony.owner));
  round.read(*link, directory.promise(view_.shard), mutable_bytes_of(testimony.promise));
  round.read(*link, directory.draft(view_.shard), mutable_bytes_of(testimony.draft));
  const bool answered = co_await round;
  if (answered || link->fault() == Link::Fault::kRefused) silent_.erase(peer.address());
  if (link->fault() == Link::Fault::kRefused) refusing_.insert(peer.address());
  if (!answered) co_return;
  testimony.published = corrected(testimony.published);
  testimony.stored_owner = as_word(testimony.owner);
  testimony.owner = corrected(testimony.owner);
  if (!RegionHeader::of(view_.geometry()).may_be(as_word(header))) testimony = {};
  testimony.incarnation = link->welcome().incarnation;
  heard_[peer.address()] = testimony;
}

Task<std::optional<View>> Witnesses::read_view(Link& link) const {
  std::vector<uint64_t> known(view_.geometry().most_shards(), ~uint64_t{0});
  known[view_.shard] = 0;
  auto found = co_await read_views(link, std::move(known), RegionHeader::of(view_.geometry()));
  if (!found || found->views.empty()) co_return std::nullopt;
  co_return std::move(found->views.front());
}

EpochWord Witnesses::latest() const {
  EpochWord latest;
  for (const auto& [address, seen] : heard_) {
    if (age_of(seen.published) > age_of(latest)) latest = seen.published;
  }
  return latest;
}

Task<std::optional<View>> Witnesses::read_latest(Peers& peers) const {
  for (const auto& [address, seen] : heard_) {
    if (age_of(seen.published) != age_of(latest())) continue;
    const std::shared_ptr<Link> link = peers.at(address).shared_link();
    if (auto view = co_await read_view(*link)) co_return view;
  }
  co_return std::nullopt;
}

Origin Witnesses::latest_draft() const {
  Origin latest;
  for (const auto& [address, seen] : heard_) latest = std::max(latest, origin_in(seen.draft));
  return latest;
}

Task<std::optional<View>> Witnesses::read_latest_draft(Peers& peers) const {
  for (const auto& [address, seen] : heard_) {
    if (origin_in(seen.draft) != latest_draft()) continue;
    const std::shared_ptr<Link> link = peers.at(address).shared_link();
    if (auto draft = co_await read_draft(*link, view_, latest_draft())) co_return draft;
  }
  co_return std::nullopt;
}

Task<bool> Witnesses::depose(Peers& peers, uint64_t term) const {
  const Directory directory(view_.geometry());
  for (const auto& [address, seen] : heard_) {
    if (seen.owner.term == 0) continue;
    const std::shared_ptr<Link> link = peers.at(address).shared_link();
    Word before;
    EpochWord published;
    Round round;
    round.cut(*link, seen.owner.connection);
    round.cas(*link, directory.owner(view_.shard), seen.stored_owner,
              with_word_check(as_word(OwnerWord{.term = term})), before);
    round.read(*link, Directory::signs(view_.shard), mutable_bytes_of(published));
    if (!co_await round) co_return false;
    // Unless a keeper has taken the shard under the recovered view already.
    if (corrected(std::bit_cast<OwnerWord>(before)).term > term) continue;
    if (before != seen.stored_owner || age_of(corrected(published)) != age_of(seen.published))
      co_return false;
  }
  co_return true;
}

bool Witnesses::show_a_missed_draft(const View& view) const {
  return std::ranges::any_of(heard_, [&](const auto& entry) {
    const Testimony& seen = entry.second;
    const Origin draft = origin_in(seen.draft);
    return draft.term < view.origin.term && draft.revision > view.origin.revision &&
           seen.published.revision >= draft.revision && seen.owner.term <= view.origin.term;
  });
}

bool Witnesses::contradict(const View& view) const {
  if (show_a_missed_draft(view)) return true;
  return std::ranges::any_of(heard_, [&](const auto& entry) {
    const Testimony& seen = entry.second;
    return seen.published.revision > view.revision || age_of(seen.published) > age_of(view) ||
           seen.owner.term > view.term || contradicts(seen.promise, view.generation) ||
           origin_in(seen.draft) > view.origin;
  });
}

uint64_t Witnesses::highest_term() const {
  uint64_t term = 0;
  for (const auto& [address, seen] : heard_) term = std::max<uint64_t>(term, seen.owner.term);
  return term;
}

uint64_t Witnesses::highest_revision() const {
  uint64_t revision = 0;
  for (const auto& [address, seen] : heard_) revision = std::max<uint64_t>(revision, seen.published.revision);
  return revision;
}

uint64_t Witnesses::highest_generation() const {
  uint64_t number = 0;
  for (const auto& [address, seen] : heard_) number = std::max(number, generation_in(seen.promise).number);
  return number;
}

Presence Witnesses::presence_of(const Member& member) const {
  const auto is_it = [&](const auto& entry) { return entry.second.incarnation == member.incarnation; };
  if (std::ranges::any_of(heard_, is_it)) return Presence::kPresent;
  return heard_.contains(member.address) ? Presence::kReplaced : Presence::kMissing;
}

bool Witnesses::is_present(uint32_t member) const {
  return view_.member(member) != nullptr && presence_of(*view_.member(member)) == Presence::kPresent;
}

bool Witnesses::are_a_quorum() const {
  return is_quorum(view_, health_, std::bind_front(&Witnesses::presence_of, this));
}

bool Witnesses::may_have_missed_a_view() const {
  return may_have_gone_on(view_, std::bind_front(&Witnesses::presence_of, this));
}

bool Witnesses::most_voters_remember() const {
  return Tally(view_.voters, std::bind_front(&Witnesses::is_present, this)).is_quorum();
}

bool Witnesses::leave_no_doubt() const {
  // Every later epoch began with a fence on one of these copies.
  const auto would_know = [&](const Copy& copy) { return is_present(copy.member); };
  if (!view_.copies.empty() && std::ranges::all_of(view_.copies, would_know)) return true;
  // A firewall refuses connections too, so the others must be able to outvote those that refuse.
  return silent_.empty() && (refusing_.empty() || (!view_.voters.empty() && are_a_quorum()));
}

bool Witnesses::rule_out_a_lost_view() const {
  if (heard_.empty()) return false;
  if (!is_new_shard()) return true;
  // Shards are laid out before anyone edits the spec. Later, only etcd can have forgotten one.
  if (!silent_.empty() && (health_.spec.serial > 1 || health_.doubted)) return false;
  std::map<uint32_t, uint32_t> unheard;  // By group.
  return std::ranges::none_of(health_.spec.servers, [&](const ServerSpec& server) {
    return !heard_.contains(server.address) && ++unheard[server.group] > view_.geometry().m;
  });
}

}  // namespace tessera
