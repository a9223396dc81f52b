#include "client/write/commit.h"

#include "base/invariant.h"

namespace tessera {
namespace {

using End = Publication::End;

// The life of a record's request ids runs from its log step. One that has waited longer is logged again.
constexpr Duration kLongestUntilPublish = 30s;

// The keeper moves records without telling anyone.
bool same_but_for_address(Slot a, Slot b) {
  return a.full() && a.with_address(RecordAddress{0}) == b.with_address(RecordAddress{0}) && a.intact();
}

}  // namespace

// ---- 1. Claim ----

Claim::Claim(const Route& route, SlotAt seen, uint32_t fingerprint)
    : route_(route), link_(route.home().peer->shared_link()), seen_(seen) {
  TESSERA_CHECK(seen.slot.claims() < kMaxClaims, "claims would wrap");
  claimed_ = TESSERA_MUTANT(seed_order)
                 ? seen.slot
                 : seen.slot.with_claims(seen.slot.claims() + 1).with_fingerprint(fingerprint);
}

void Claim::send(Round& round) {
  round.cas(*link_, route_.slot_address(seen_.index), route_.stored(seen_.slot), route_.stored(claimed_),
            before_);
}

void Claim::release() const {
  TESSERA_PROBE("claim released");
  // Once, and from exactly the word that the claim made: any other word may be somebody else's claim.
  link_->cas(route_.slot_address(seen_.index), route_.stored(claimed_), route_.stored(seen_.slot));
  link_->flush();
}

// ---- 2. Log ----

void Commit::log(SlotAt base, const Record& record, uint32_t fingerprint, bool look_first, Buffer draft) {
  TESSERA_INVARIANT(1,
                    record.version == base.slot.granted_number() && record.epoch == in_record(route_->epoch),
                    record.version, base.slot.granted_number(), record.epoch, route_->epoch);
  base_ = base;
  looked_ = look_first;
  frame_ = shard_->codec().encode_frame(record, std::move(draft));
  chunk_ = shard_->log().chunk_for(frame_.size());
  logged_at_ = cluster_.moment();
  receipts_.resize(route_->replicas.size());
  for (size_t i = 0; i < receipts_.size(); ++i) receipts_[i] = {.first_verb = chunk_->link(i).verbs_queued()};

  Round& round = new_round();
  address_ = chunk_->append(round, frame_);
  frame_end_ = chunk_->end_of_last_frame();
  published_ = record.to_slot(fingerprint, address_);
  if (look_first) round.read(chunk_->link(0), route_->slot_address(base.index), mutable_bytes_of(before_));
  // Behind the append: a failover either finds the record, or is seen here.
  for (size_t i = look_first ? 0 : 1; i < receipts_.size(); ++i)
    shard_->read_signs(round, chunk_->link(i), receipts_[i].signs);
  await_unfenced(&Commit::after_log);
}

void Commit::after_log() {
  Publication unsent = round().failed() ? interrupted() : Publication{End::kNotSent};
  const std::span standbys(receipts_.data() + 1, receipts_.size() - 1);
  // A receipt that was not answered is still zero.
  const auto answered = [](const Receipt& receipt) {
    return receipt.signs.epoch.epoch != 0 && passes_word_check(as_word(receipt.signs.epoch));
  };
  unsent.met_fence =
      std::ranges::all_of(standbys, answered) && std::ranges::any_of(standbys, [&](const Receipt& receipt) {
        return receipt.signs.epoch.epoch > route_->epoch;
      });
  for (size_t i = 1; i < receipts_.size(); ++i) {
    if (round().failed() && chunk_->link(i).failed()) return conclude(unsent);
    if (!shard_->shows_epoch(*route_, receipts_[i].signs) && !TESSERA_MUTANT(no_log_epoch))
      return conclude(unsent);
  }
  // Even if the home has died: this is what lets the write settle its doubt after the failover.
  Shard::note_logged(*route_, logged_at_);
  if (round().failed()) return conclude(unsent);
  TESSERA_PROBE("logged");
  looked_ ? check_slot() : publish();
}

// What the links tell of an append that was not answered in full.
Publication Commit::interrupted() const {
  Publication unsent{.end = End::kNotSent, .reached = 0, .may_hold = 0};
  for (size_t i = 0; i < receipts_.size(); ++i) {
    if (!chunk_->link(i).failed_before(receipts_[i].first_verb)) unsent.reached |= kHomeCopy << i;
    if (!chunk_->link(i).cut_before(receipts_[i].first_verb)) unsent.may_hold |= kHomeCopy << i;
  }
  return unsent;
}

// ---- 3. Publish ----

// The home has just shown the slot as `before_`. The write goes on if that still grants its number.
void Commit::check_slot() {
  if (!shard_->home_shows_epoch(*route_, receipts_[0].signs)) return conclude({End::kNotSent});
  const Slot found = route_->loaded(before_);
  if (found != base_.slot && !same_but_for_address(found, base_.slot))
    return conclude({End::kBeaten, {base_.index, found}});
  base_.slot = found;
  publish();
}

void Commit::publish() {
  for (size_t i = 1; i < receipts_.size(); ++i) {
    const Epoch shown = receipts_[i].signs.epoch.epoch;
    TESSERA_INVARIANT(2, shown == route_->epoch || TESSERA_MUTANT(no_log_epoch), i, shown, route_->epoch);
  }
  TESSERA_INVARIANT(4, published_.version() > base_.slot.version(), base_.index, published_.version(),
                    base_.slot.version());
  // On the connection that owns the chunk, so that the CAS cannot land once the chunk has been folded.
  Link& link = chunk_->link(0);
  const bool is_old = cluster_.env().now() - logged_at_.time > kLongestUntilPublish && published_.annotated();
  if (link.failed() || (is_old && !TESSERA_MUTANT(old_records_are_published)))
    return conclude({End::kNotSent});
  receipts_[0] = {.first_verb = link.verbs_queued()};
  Round& round = new_round();
  round.cas(link, route_->slot_address(base_.index), route_->stored(base_.slot), route_->stored(published_),
            before_);
  shard_->read_signs(round, link, receipts_[0].signs);
  await_unfenced(&Commit::after_publish);
}

void Commit::after_publish() {
  const Link& link = chunk_->link(0);
  const uint64_t cas = receipts_[0].first_verb;
  if (link.failed_before(cas)) return conclude({link.cut_before(cas) ? End::kRefused : End::kUnanswered});
  // The answer to the CAS settles it, even if the connection ended just behind.
  if (before_ == route_->stored(base_.slot)) {
    // The write counts under any epoch. This only passes on what the home showed, such as a newer view.
    if (!round().failed()) shard_->home_shows_epoch(*route_, receipts_[0].signs);
    return conclude({End::kPublished, {base_.index, published_}});
  }
  round().failed() ? conclude({End::kRefused}) : check_slot();
}

void Commit::conclude(Publication publication) {
  publication.frame_end = frame_end_;
  chunk_.reset();
  after_commit(publication);
}

}  // namespace tessera
