#include "client/routing/epoch_poll.h"

#include "client/routing/cluster.h"

namespace tessera {

EpochPoll::EpochPoll(Cluster& cluster, std::shared_ptr<Peer> peer, uint64_t life, bool of_voter)
    : cluster_(cluster),
      peer_(std::move(peer)),
      life_(life),
      signs_(cluster.geometry().shards),
      of_voter_(of_voter) {}

void EpochPoll::ask(Moment begin, Duration lease, Duration patience) {
  if (!is_asking(begin, lease)) return cluster_.spawn(read(shared_from_this(), patience));
  if (patience == Duration::zero()) peer_->current()->flush();
}

Task<> EpochPoll::read(std::shared_ptr<EpochPoll> self, Duration patience) {
  const std::shared_ptr<Link> held = self->peer_->shared_link();
  Link& link = *held;
  if (link.failed()) co_return;
  const Moment sent = self->asking_ = self->cluster_.moment();
  ProgressWord progress;
  std::vector<Signs> signs(self->signs_.size());
  link.read_clock();
  Env& env = self->cluster_.env();
  const Directory directory(self->cluster_.geometry());
  Attendance::Reading reading;
  Round round(patience);
  if (self->of_voter_) reading.send(env, round, link, directory);
  round.read(link, kProgressAt, mutable_bytes_of(progress));
  round.read(link, Directory::signs(ShardId{0}), mutable_bytes_in(signs));
  std::vector<WitnessTable> witnesses(self->of_voter_ ? 1 : 0);
  if (self->of_voter_) round.read(link, directory.witness(0), mutable_bytes_in(witnesses));
  const bool answered = co_await round;
  if (answered && corrected(progress).life == self->life_ && sent.order > self->answered_.order) {
    using Belief = Attendance::Belief;
    const Moment last = std::exchange(self->answered_, sent);
    const Belief belief = self->of_voter_
                              ? self->attendance_.judge(reading, env.now(), self->cluster_.searched_at())
                              : Belief::kAsOfThis;
    if (self->attendance_.waited(env.now()) > kWaitForAKeeper / 2) self->cluster_.look_everywhere();
    if (belief != Belief::kNone) {
      self->sent_ = belief == Belief::kAsOfThis ? sent : last;
      self->signs_ = std::move(signs);
      if (self->of_voter_) self->witnesses_ = witnesses.front();
      self->cluster_.heard().notify();
    }
  }
  if (self->asking_.order == sent.order) self->asking_ = {};
  self->cluster_.polled().notify();
}

// A CAS that fails usually shows that another client has stored a later word. If not, the table is read
// again.
Task<> EpochPoll::tell(std::vector<WitnessWord> words, WitnessedServers members) {
  constexpr int kMostTries = 3;
  const std::shared_ptr<Link> link = peer_->shared_link();
  const Directory directory(cluster_.geometry());
  const auto is_known = [this](WitnessWord word) { return witnesses_.count_of(word.server) >= word.count; };
  for (int tries = 0; tries < kMostTries && !std::ranges::all_of(words, is_known); ++tries) {
    const WitnessTable expected = witnesses_;
    WitnessTable wanted = expected;
    WitnessTable found = expected;
    WitnessTable afterwards;
    Round round(kRenewalPatience);
    for (const WitnessWord word : words) {
      const std::optional<uint32_t> place = wanted.place_for(word, members);
      if (!place) continue;
      wanted.words[*place] = with_word_check(as_word(word));
      round.cas(*link, directory.witness(*place), expected.words[*place], wanted.words[*place],
                found.words[*place]);
    }
    if (tries > 0) round.read(*link, directory.witness(0), mutable_bytes_of(afterwards));
    if (!co_await round) co_return;
    for (uint32_t place = 0; place < kWitnessWords; ++place) {
      if (wanted.words[place] == expected.words[place]) continue;
      witnesses_.words[place] = (found.words[place] == expected.words[place] ? wanted : found).words[place];
    }
    if (tries > 0) witnesses_ = afterwards;
  }
}

}  // namespace tessera
