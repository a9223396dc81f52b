#include "store/publish.h"

#include "base/check.h"

namespace tessera {
namespace {

using End = Publication::End;

// The keeper moves records without telling anyone.
bool same_but_for_address(Slot a, Slot b) {
  return a.full() && a.with_address(0) == b.with_address(0) && a.intact();
}

// Where the verbs of an append begin, on the link to each copy.
using Places = boost::container::small_vector<uint64_t, 3>;

// What the links tell of an append that was not answered in full.
Publication interrupted(const Chunk& chunk, const Places& places) {
  Publication unsent{.end = End::kNotSent, .reached = 0, .may_hold = 0};
  for (size_t i = 0; i < places.size(); ++i) {
    if (!chunk.link(i).failed_before(places[i])) unsent.reached |= kHomeCopy << i;
    if (!chunk.link(i).cut_before(places[i])) unsent.may_hold |= kHomeCopy << i;
  }
  return unsent;
}

}  // namespace

Claim::Claim(const Route& route, Sighting seen, uint32_t fingerprint)
    : route_(route),
      seen_(seen),
      claimed_(
          seen.slot.with_claims(std::min(seen.slot.claims() + 1, kMaxClaims)).with_fingerprint(fingerprint)) {
}

void Claim::send(Round& round) {
  TESSERA_CHECK(seen_.slot.claims() < kMaxClaims, "claims would wrap");
  const Slot desired = TESSERA_MUTANT(seed_order) ? claimed_ = seen_.slot : claimed_;
  round.cas(route_.home().peer->link(), route_.slot_address(seen_.index), route_.stored(seen_.slot),
            route_.stored(desired), before_);
}

void Claim::release() const {
  TESSERA_PROBE("claim released");
  // Once, and from exactly the word that the claim made: any other word may be somebody else's claim.
  Link& home = route_.home().peer->link();
  home.cas(route_.slot_address(seen_.index), route_.stored(claimed_), route_.stored(seen_.slot));
  if (TESSERA_MUTANT(release_any) && claimed_.claims() < kMaxClaims) {
    home.cas(route_.slot_address(seen_.index), route_.stored(claimed_.with_claims(claimed_.claims() + 1)),
             route_.stored(claimed_));
  }
  home.flush();
}

Task<Publication> log_and_publish(Shard& shard, std::shared_ptr<Route> route, Sighting base,
                                  const Record& record, Buffer frame, uint32_t fingerprint, bool look_first) {
  TESSERA_CHECK(record.version == base.slot.granted_number(), "the record does not carry the granted number");
  Cluster& cluster = shard.cluster();
  const std::shared_ptr<Chunk> chunk = shard.log().chunk_for(frame.size());
  Link& home = chunk->link(0);
  const uint64_t slot_address = route->slot_address(base.index);
  Word before;

  const Moment sent = cluster.moment();
  boost::container::small_vector<Signs, 3> signs(route->sites.size());
  Places places;
  for (size_t i = 0; i < signs.size(); ++i) places.push_back(chunk->link(i).verbs_queued());
  Round logging;
  const Slot published = record.to_slot(fingerprint, chunk->append(logging, frame));
  if (look_first) logging.read(home, slot_address, mutable_bytes_of(before));
  // Behind the append: a failover either finds the record, or is seen here.
  for (size_t i = look_first ? 0 : 1; i < signs.size(); ++i)
    shard.read_signs(logging, chunk->link(i), signs[i]);
  ++cluster.stats().round_trips;
  const bool answered = co_await logging;
  const Publication unsent = answered ? Publication{End::kNotSent} : interrupted(*chunk, places);
  for (size_t i = 1; i < signs.size() && !answered; ++i) {
    if (chunk->link(i).failed()) co_return unsent;
  }
  for (size_t i = 1; i < signs.size(); ++i) {
    if (!shard.shows_epoch(*route, signs[i]) && !TESSERA_MUTANT(no_log_epoch)) co_return unsent;
  }
  // Even if the home has died: this is what lets the write settle its doubt after the failover.
  Shard::note_confirmed(*route, sent);
  if (!answered) co_return unsent;
  TESSERA_PROBE("logged");

  for (bool looked = look_first;; looked = true) {
    if (looked) {
      if (!shard.home_shows_epoch(*route, signs[0])) co_return Publication{End::kNotSent};
      const Slot found = route->loaded(before);
      if (found != base.slot && !same_but_for_address(found, base.slot))
        co_return Publication{End::kBeaten, {base.index, found}};
      base.slot = found;
    }
    if (home.failed()) co_return Publication{End::kNotSent};
    // On the connection that owns the chunk, so that it cannot land once the chunk has been folded.
    const uint64_t place = home.verbs_queued();
    Round publishing;
    publishing.cas(home, slot_address, route->stored(base.slot), route->stored(published), before);
    shard.read_signs(publishing, home, signs[0]);
    ++cluster.stats().round_trips;
    const bool in_full = co_await publishing;
    if (home.failed_before(place))
      co_return Publication{home.cut_before(place) ? End::kRefused : End::kUnanswered};
    // The answer to the CAS settles it, even if the connection ended just behind.
    if (before == route->stored(base.slot)) {
      if (in_full) shard.home_shows_epoch(*route, signs[0]);
      co_return Publication{End::kPublished, {base.index, published}};
    }
    if (!in_full) co_return Publication{End::kRefused};
  }
}

Task<> bury_claim(Shard& shard, std::shared_ptr<Route> route, Job& job, Sighting seen) {
  TESSERA_PROBE("stale claim buried");
  constexpr uint64_t kFrameBytes = frame_bytes(kRecordHeaderBytes);
  if (seen.slot.claims() == kMaxClaims) co_return shard.call_keeper(*route, Call::kClearClaims);
  LogWriter::Ticket ticket(shard.log(), job);
  if (!co_await shard.log().make_room(route, kFrameBytes, ticket)) co_return;

  Claim claim(*route, seen, seen.slot.fingerprint());
  Signs signs;
  Round round;
  if (TESSERA_MUTANT(clear_stale)) {
    route->home().peer->link().cas(route->slot_address(seen.index), route->stored(seen.slot),
                                   route->stored(seen.slot.with_claims(0)));
    co_return;
  }
  claim.send(round);
  shard.read_signs(round, route->home().peer->link(), signs);
  co_await round;
  if (!shard.home_shows_epoch(*route, signs) || !claim.granted()) co_return;
  if (!shard.log().has_room(route, kFrameBytes, ticket)) co_return claim.release();
  ticket.give_back();
  const Record tombstone{.slot = seen.index,
                         .version = claim.claimed().slot.granted_number(),
                         .replaced = seen.slot.version(),
                         .epoch = route->epoch,
                         .tombstone = true};
  co_await log_and_publish(shard, route, claim.claimed(), tombstone, shard.codec().encode_frame(tombstone), 0,
                           false);
}

}  // namespace tessera
