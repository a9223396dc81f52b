#include "client/routing/epoch_poll.h"

#include "base/check.h"
#include "client/routing/cluster.h"

namespace tessera {
namespace {

// A whole fleet may be waiting for the next stamp.
constexpr Duration kWhileUnstamped = 20ms;

}  // namespace

EpochPoll::EpochPoll(Cluster& cluster, std::shared_ptr<Peer> peer, uint64_t life, bool of_voter)
    : cluster_(cluster), peer_(std::move(peer)), life_(life), of_voter_(of_voter) {}

void EpochPoll::ask(Moment begin, Duration lease, Duration patience) {
  if (lacks_a_keeper_ && lease > 0ns && cluster_.env().now() < answered_.time + kWhileUnstamped) return;
  if (!is_asking(begin, lease)) return cluster_.spawn(read(shared_from_this(), patience));
  if (patience == Duration::zero()) peer_->current()->flush();
}

Task<> EpochPoll::read(std::shared_ptr<EpochPoll> self, Duration patience) {
  const std::shared_ptr<Link> held = self->peer_->shared_link();
  Link& link = *held;
  if (link.failed()) co_return;
  const Moment sent = self->asking_ = self->cluster_.moment();
  ProgressWord progress;
  std::vector<Signs> signs(self->cluster_.owners().shards_to_come());
  link.read_clock();
  Env& env = self->cluster_.env();
  const Directory directory(self->cluster_.geometry());
  Attendance::Reading reading;
  Round round(patience);
  if (self->of_voter_) reading.send(env, round, link, directory);
  round.read(link, kProgressAt, mutable_bytes_of(progress));
  round.read(link, Directory::signs(ShardId{0}), mutable_bytes_in(signs));
  const bool answered = co_await round;
  if (answered && sent.order > self->answered_.order && self->is_current(corrected(progress))) {
    const Moment counts_as_of = self->of_voter_ ? self->judge(reading, held, sent) : sent;
    self->answered_ = sent;
    if (counts_as_of.order != 0) {
      self->sent_ = counts_as_of;
      self->signs_ = std::move(signs);
      self->cluster_.heard().notify();
    }
  }
  if (self->asking_.order == sent.order) self->asking_ = {};
  self->cluster_.polled().notify();
}

bool EpochPoll::is_current(ProgressWord progress) {
  if (progress.life != life_) return false;
  if (!passes_word_check(as_word(progress)) || TESSERA_MUTANT(polls_forget_counts)) return true;
  count_ = std::max<uint64_t>(count_, progress.count);
  return progress.count == count_;
}

Moment EpochPoll::judge(const Attendance::Reading& reading, const std::shared_ptr<Link>& link, Moment sent) {
  using Belief = Attendance::Belief;
  const bool has_a_gap = attendance_.shows_a_gap(reading, cluster_.geometry());
  if ((std::exchange(answered_on_, link).lock() != link && !TESSERA_MUTANT(watch_outlives_connection)) ||
      has_a_gap)
    attendance_.lose_sight();
  if (has_a_gap || !covers(answered_, cluster_.moment(), kViewLease)) watched_since_ = sent;
  const Belief belief = attendance_.judge(reading, cluster_.env().now());
  lacks_a_keeper_ = belief == Belief::kNone || belief == Belief::kWatched;
  if (lacks_a_keeper_ && !covers(stamped_, sent, kViewLease)) cluster_.look_everywhere();
  if (belief == Belief::kNone) return {};
  const bool kept_sight =
      was_on(*link) && watched_since_.order <= sent_.order && covers(sent_, cluster_.moment(), kViewLease);
  believed_on_ = link;
  const uint16_t before = std::exchange(lapses_, reading.decoded().lapses);
  const bool has_lapsed = lapses_ == next_lapse(before);
  if (has_lapsed) ++lapses_watched_;
  if ((!kept_sight && !TESSERA_MUTANT(testify_after_a_gap)) || (!has_lapsed && lapses_ != before))
    lapses_watched_ = 0;
  if (lapses_watched_ > 0 && reading.has_regular_stamp() &&
      lapses_watched_ > count_watched(reading.first, lapses_)) {
    link->cas(Directory(cluster_.geometry()).first_stamp(), reading.first,
              testimony_of(lapses_, lapses_watched_));
    link->flush();
  }
  const Moment as_of = belief == Belief::kAsOfTheLast ? answered_ : sent;
  if (!lacks_a_keeper_ || TESSERA_MUTANT(writes_without_keeper)) stamped_ = as_of;
  return as_of;
}

}  // namespace tessera
