#include "keeper/shard_term.h"

#include "base/check.h"
#include "format/vote_only.h"
#include "keeper/failover/drafts.h"
#include "keeper/failover/election.h"
#include "keeper/failover/view_rules.h"
#include "keeper/failover/witnesses.h"
#include "keeper/membership/doubt.h"
#include "keeper/membership/follow_spec.h"
#include "keeper/membership/later_spec.h"
#include "remote/headcount.h"

namespace tessera {
namespace {

constexpr Duration kBetweenComparisons = 5s;

bool is_given_up(const View& view) { return view.copies.empty() && view.replayed_epoch != 0; }

bool has_every_copy(const View& view) {
  return std::ranges::all_of(view.copies, [&](const Copy& copy) { return view.is_up(copy.member); });
}

std::string lack_of_votes_text(const View& view) {
  const auto lack = find_lack_of_votes(view.spec, view.spec.shard_groups[view.shard]);
  return lack ? "; " + *lack : "";
}

}  // namespace

ShardTerm::ShardTerm(KeeperContext context, ShardId shard, const Geometry& geometry)
    : ShardOwner(context.env, shard, geometry),
      context_(context),
      servers_(context.env, context.coordinator, context.settings.secret, context.board, view_, geometry_,
               [this](const std::string& line) { complain(line); }) {
  tasks_.spawn(keep_comparing_with_etcd());
  tasks_.spawn(answer_headcounts(servers_.peers(),
                                 [this] { return context_.board.read()->spec.level < kLatestLevel; }));
}

void ShardTerm::log(Severity severity, const std::string& line) const {
  context_.host.log(severity, "shard " + std::to_string(shard_) + ": " + line);
}

Task<bool> ShardTerm::claim() {
  const auto health = context_.board.read();
  if (!health->in_touch) co_return false;
  const auto entries = co_await context_.coordinator.list(view_key(shard_));
  if (!entries) co_return false;

  std::optional<View> view = entries->empty() ? View{.shard = shard_, .spec = health->spec}
                                              : archive::decode<View>(entries->front().value);
  if (!view || RegionHeader::of(view->geometry()) != RegionHeader::of(geometry_)) {
    complain("its view in etcd has another format version, or belongs to another cluster");
    co_return false;
  }
  const std::vector<uint32_t> paused_in =
      view->active || view->copies.empty() ? std::vector<uint32_t>() : groups_of(*view);
  if (!co_await servers_allow(*view)) co_return false;
  if (entries->empty()) {
    const auto stored = co_await context_.coordinator.list(kSpecKey);
    stored_spec_ = stored ? value_of(*stored) : "";
    if (archive::decode<Spec>(stored_spec_).value_or(Spec{}).geometry.cluster_id != geometry_.cluster_id)
      co_return false;
  }

  const uint64_t inherited = view->revision;
  if (is_given_up(*view)) begin_era(*view, cluster_ms(), env().random());
  ++view->term;
  view->keeper = context_.settings.name;
  // The new term also voids any earlier commit that is still on its way to etcd.
  stored_ = value_of(*entries);
  pause_.reset();
  // A draft has ended the pause, and the groups' next move must keep its distance.
  if (view->active && !paused_in.empty()) pause_ = Pause{.groups = paused_in};
  // A recovery's view has a later origin, and would not be followed by this term's drafts.
  if (after_failed_commit_ && view->origin >= after_failed_commit_->origin) after_failed_commit_.reset();
  const bool may_draft_on = certain_ && view_.drafts != 0 && view->origin <= view_.origin;
  if (co_await store(std::move(*view)) != CommitResult::kDone) {
    certain_ = certain_ || may_draft_on;  // A claim makes no generation that a draft could contradict.
    co_return false;
  }
  after_failed_commit_.reset();
  servers_.start_term(inherited);
  announced_ = spread_ = false;
  co_return true;
}

// Otherwise an etcd that has gone back would be noticed only at the next commit, which may be a failover's.
Task<> ShardTerm::keep_comparing_with_etcd() {
  for (;;) {
    co_await sleep_for(env(), kBetweenComparisons);
    if (!certain_ || lacks_etcd()) continue;
    const uint64_t committed = view_.revision;
    const auto entries = co_await context_.coordinator.list(view_key(shard_));
    if (!entries || view_.drafts != 0) continue;
    const View stored = archive::decode<View>(value_of(*entries)).value_or(View{});
    // The next claim finds out what the servers say.
    if (stored.revision < committed) certain_ = false;
  }
}

// Looks for signs that etcd has gone back. A takeover would meet them too, but could not tell them from the
// work of a successor, and so could not call for a recovery. It replaces `view` by a draft that follows it.
Task<bool> ShardTerm::servers_allow(View& view) {
  const auto health = std::make_shared<ClusterHealth>(*context_.board.read());
  // This keeper may remember a later view.
  health->doubted = health->doubted || view.generation.number < view_.stored_generation();
  Witnesses witnesses(view, *health);
  co_await witnesses.ask(env(), servers_.peers());
  std::optional<View> draft;
  if (witnesses.latest_draft() > view.origin) {
    draft = co_await witnesses.read_latest_draft(servers_.peers());
    if (!draft) {
      complain("it cannot read a view that was made without etcd; if that lasts, run `tessera recover-etcd`");
      co_return false;
    }
    TESSERA_PROBE("draft found");
    view = with_draft(std::move(view), draft);
  }
  if (!witnesses.contradict(view)) {
    // A keeper that could not announce its view would only take the shard from one that can.
    if (!(view.voters.empty() ? witnesses.rule_out_a_lost_view() : witnesses.are_a_quorum())) {
      complain("too few of its servers answer to be sure of its latest view" + lack_of_votes_text(view));
      co_return false;
    }
    co_return view.voters.empty() || witnesses.most_voters_remember() || co_await etcd_has_the_latest_spec();
  }
  TESSERA_PROBE("servers are ahead of etcd");
  const auto mark = co_await read_mark(context_.coordinator);
  // Unless the last keeper has committed meanwhile.
  const auto entries = co_await context_.coordinator.list(view_key(shard_));
  const auto latest = entries && !entries->empty() ? archive::decode<View>(entries->front().value) : View{};
  // With the term, so that it is said again after a recovery that fell short.
  if (mark && entries && latest && witnesses.contradict(with_draft(*latest, draft)))
    co_await raise_doubt("view (after term " + std::to_string(latest->term) + ")", *mark);
  co_return false;
}

// Voters that have restarted look as after a power cut. But the shard may have left them long ago, for
// servers that etcd has forgotten.
Task<bool> ShardTerm::etcd_has_the_latest_spec() {
  const auto health = context_.board.read();
  const std::vector<std::string> listed = context_.settings.listed_servers();
  std::set<std::string> addresses(listed.begin(), listed.end());
  for (const ServerSpec& server : health->spec.servers) addresses.insert(server.address);
  for (const std::string& address : health->dead) addresses.erase(address);
  const auto mark = co_await read_mark(context_.coordinator);
  const auto is_behind =
      co_await know_a_later_spec(servers_.peers(), std::move(addresses), geometry_, context_.coordinator);
  if (is_behind == true && mark) co_await raise_doubt("spec", *mark);
  co_return is_behind == false;
}

// `mark` must have been read before the reason was. See kDoubtKey.
Task<> ShardTerm::raise_doubt(std::string newer, Coordinator::Pair mark) {
  complain("the servers hold a newer " + newer +
           " than etcd, which must have lost data; run `tessera recover-etcd`");
  if (mark.value != kDoubted) co_await context_.coordinator.commit(mark.key, kDoubted, mark.value);
}

Task<CommitResult> ShardTerm::store(View next, MovePermit::Precondition precondition) {
  ++next.revision;
  if (publishable(next).size() > directory().room_for_view()) {
    complain("its view no longer fits the servers' directories");
    co_return CommitResult::kInterrupted;
  }
  certain_ = false;
  std::string encoded = archive::encode(next);
  Coordinator::Transaction commit{.expects = {{view_key(shard_), stored_}},
                                  .puts = {{view_key(shard_), encoded}}};
  // A first view of a cluster that etcd no longer holds would stand in the way of the next one that is
  // created.
  if (stored_.empty()) commit.expects.push_back({kSpecKey, stored_spec_});
  if (!TESSERA_MUTANT(permit_unchecked))
    commit.expects.insert(commit.expects.end(), precondition.begin(), precondition.end());
  // A move that meets a fault goes on as a failover, which may have to wait for a server for good.
  const bool move_goes_on = pause_ && pause_->has_permit && !view_.active && next.epoch == view_.epoch &&
                            next.members == view_.members && !next.stranded;
  Pause pause = record_pause(next, !precondition.empty() || move_goes_on, pause_, commit);
  if (!co_await context_.coordinator.transact(std::move(commit))) {
    TESSERA_PROBE("commit failed");
    if (!precondition.empty()) certain_ = co_await lost_permit(std::move(precondition));
    co_return certain_ ? CommitResult::kLostPermit : CommitResult::kInterrupted;
  }
  certain_ = true;
  pause_ = std::move(pause);
  stored_ = std::move(encoded);
  superseded_.push_back(replace_view(std::move(next)));
  published_ = false;
  co_return CommitResult::kDone;
}

// Whether the commit that has failed can never apply, because another shard took the permit first. The view
// is then still certain, and the shard needs no new term. The permit is read before the view, because
// otherwise a delayed commit could apply between the two reads and be missed.
Task<bool> ShardTerm::lost_permit(MovePermit::Precondition precondition) {
  if (!co_await MovePermit::has_lapsed(context_.coordinator, std::move(precondition))) co_return false;
  const auto entries = co_await context_.coordinator.list(view_key(shard_));
  co_return (entries && value_of(*entries) == stored_);
}

bool ShardTerm::has_quorum(const View& view, const std::function<bool(const Member&)>& counts) const {
  return is_quorum(view, *context_.board.read(),
                   [&](const Member& member) { return presence_of(member, counts(member)); });
}

Presence ShardTerm::presence_of(const Member& member, bool counts) const {
  return counts                         ? Presence::kPresent
         : servers_.is_replaced(member) ? Presence::kReplaced
                                        : Presence::kMissing;
}

bool ShardTerm::holds_quorum(const View& view) {
  if (has_quorum(view, std::bind_front(&ShardTerm::is_held, this))) return true;
  TESSERA_PROBE("no quorum of voters");
  complain("too few of its servers answer, so its view cannot change; it waits for most of its group" +
           lack_of_votes_text(view));
  return false;
}

bool ShardTerm::voters_are_due() const {
  return spread_ && !has_due_voters(view_, context_.board.read()->contested);
}

Task<bool> ShardTerm::commit(View next) {
  co_return co_await commit(std::move(next), {}) == CommitResult::kDone;
}

Task<CommitResult> ShardTerm::commit(View next, MovePermit::Precondition precondition) {
  if (!certain_ || deposed() || (lacks_etcd() && !may_be_drafted(view_, next)) || !co_await announce())
    co_return CommitResult::kInterrupted;
  // If such a commit got no answer, no draft could follow it, and the index could not grow until etcd is
  // back. The board takes seconds to show that etcd has failed. A shard that must fail over cannot spare the
  // time to ask, and a trial commit would queue on a slow disk ahead of that shard's commits.
  const bool needs_an_answer =
      !precondition.empty() || (view_.active && next.active && !may_be_drafted(view_, next));
  if (needs_an_answer && !lacks_etcd() && holds_enough_for_draft(view_, view_) &&
      !co_await context_.coordinator.list(kDoubtKey))
    co_return CommitResult::kInterrupted;
  if (needs_an_answer) TESSERA_PROBE("commit that no draft can replace");
  next.unproven = view_.unproven && !std::ranges::all_of(next.copies, [&](const Copy& copy) {
                    return next.member(copy.member) != nullptr && is_held(*next.member(copy.member));
                  });
  co_return co_await commit_as_it_is(std::move(next), std::move(precondition));
}

Task<CommitResult> ShardTerm::commit_as_it_is(View next, MovePermit::Precondition precondition) {
  next.generation = view_.generation.next(env().random());
  next.origin = {view_.term, next.revision + 1};
  pass_on_votes(view_, spread_, context_.board.read()->contested, next);
  if (lacks_etcd() && !holds_enough_for_draft(next, view_)) co_return CommitResult::kInterrupted;
  // A view that cannot be announced would only hold up the next.
  if (next.voters.empty()) co_return CommitResult::kInterrupted;
  if (!holds_quorum(next)) co_return CommitResult::kInterrupted;
  if (!view_.unproven && !next.unproven && !co_await prove()) co_return CommitResult::kInterrupted;
  if (view_.active && !next.active && !next.stranded && !next.copies.empty() && has_every_copy(next)) {
    planned_pause_ = context_.board.begin_pause();
    if (!planned_pause_) co_return CommitResult::kInterrupted;
  }
  check_succession(view_, next);
  const bool gives_up = is_given_up(next) && !is_given_up(view_);
  const bool needs_permit = !precondition.empty();
  CommitResult stored = CommitResult::kInterrupted;
  const bool was_sent = !lacks_etcd();
  if (was_sent) stored = co_await store(next, std::move(precondition));
  // etcd may have taken this view or not. Either way, it is the only one that this term lets follow.
  if (stored != CommitResult::kDone &&
      (needs_permit || !may_be_drafted(view_, next) || !co_await draft(next))) {
    if (was_sent && !certain_) after_failed_commit_ = draft_after(view_, std::move(next), env().random());
    co_return stored;
  }
  if (gives_up) certain_ = false;  // The new era takes a new term.
  announced_ = spread_ = false;
  co_return co_await publish() ? CommitResult::kDone : CommitResult::kInterrupted;
}

Task<> ShardTerm::draft_past_failed_commit() {
  if (!after_failed_commit_ || !co_await draft(*after_failed_commit_)) co_return;
  TESSERA_PROBE("draft follows a failed commit");
  after_failed_commit_.reset();
  announced_ = spread_ = false;
}

Task<bool> ShardTerm::draft(View next) {
  // Each server must have turned to the last draft, since this one takes the other side.
  if (!co_await publish() || !holds_enough_for_draft(next, view_)) co_return false;
  TESSERA_PROBE("view drafted");
  const auto generations = static_cast<uint32_t>(next.generation.number - view_.generation.number);
  next.revision += generations;
  next.drafts += generations;
  before_draft_ = view_;
  superseded_.push_back(replace_view(std::move(next)));
  certain_ = true;
  published_ = false;
  co_return true;
}

// The copies count too, so that none outlives the voters and passes for current.
bool ShardTerm::holds_enough_for_draft(const View& draft, const View& before) {
  const auto is_held = [this](uint32_t member) { return if_up(member) != nullptr; };
  const auto are_most = [&](const std::vector<Voter>& voters) {
    return Tally(voters, is_held).is_quorum() || TESSERA_MUTANT(draft_without_quorum);
  };
  return are_most(draft.voters) && (draft.former_voters.empty() || are_most(draft.former_voters)) &&
         std::ranges::all_of(draft.copies, is_held, &Copy::member) &&
         std::ranges::all_of(before.copies, is_held, &Copy::member);
}

// Whether displaced members could still prove the view from an address that has yet to answer. Once it is
// marked as unproven they lose their votes, and only the operator can vouch for the copies that are left.
bool ShardTerm::voters_may_turn_up(const View& view) const {
  const auto is_left = [&](const Copy& copy) {
    return view.member(copy.member) != nullptr && is_held(*view.member(copy.member));
  };
  const auto at_best = [this](const Member& member) {
    return presence_of(member, is_held(member) || servers_.is_replaced(member));
  };
  return !servers_.holds_every_address() && std::ranges::any_of(view.copies, is_left) &&
         !view.accepts_losses() &&
         std::ranges::count(context_.board.read()->spec.losses, shard_, &Loss::shard) == 0 &&
         !may_have_gone_on(view, at_best);
}

// Whether the servers show that the shard has never gone on from this view. If they cannot, it marks the view
// as unproven.
Task<bool> ShardTerm::prove() {
  View view = view_;
  if (outvoted_rivals_of_ == view.generation.promise()) view.former_voters.clear();
  if (!may_have_gone_on(view, [this](const Member& member) { return presence_of(member, is_held(member)); }))
    co_return true;
  if (voters_may_turn_up(view)) {
    TESSERA_PROBE("displaced voters awaited");
    complain(
        "most of its servers have restarted, or moved to addresses that do not answer; it waits for those, "
        "or for `tessera recover-etcd --keep-survivors --force`");
    co_return false;
  }
  complain(
      "most of its servers have restarted or died, so its view may be out of date; see `tessera "
      "accept-loss`");
  View marked = view_;
  marked.unproven = marked.stranded = true;
  co_await commit_as_it_is(std::move(marked), {});
  co_return false;
}

// Whoever takes over a quorum later finds this generation on one of them.
Task<bool> ShardTerm::announce() {
  if (announced_) co_return true;
  if (view_.drafts != 0) co_return announced_ = co_await announce_draft();
  if (deposed() || !holds_quorum(view_)) co_return false;
  const Word promise = view_.generation.promise();
  Round round;
  for (const Member& member : view_.members) {
    if (Link* link = servers_.link_to(member))
      round.write(*link, directory_.promise(shard_), bytes_of(promise));
  }
  co_await round;
  // Voters that are gone make no such quorum, whatever is_quorum() allows for them.
  const auto has_heard = [this](uint32_t id) {
    return view_.member(id) != nullptr && is_held(*view_.member(id));
  };
  if (Tally(view_.former_voters, has_heard).is_quorum()) outvoted_rivals_of_ = promise;
  co_return announced_ = holds_quorum(view_);
}

// The promise words stay as they are, because a draft that falls short must not look like a loss in etcd.
Task<bool> ShardTerm::announce_draft() {
  if (deposed() || !holds_enough_for_draft(view_, before_draft_)) co_return false;
  const std::string blob = publishable(view_);
  const auto [at, word] = announcement();
  Round round;
  for (const Member& member : view_.members) {
    if (Link* link = if_up(member.id)) {
      round.write(*link, directory_.view(shard_, 1 - servers_.side(member)), blob);
      round.write(*link, at, bytes_of(word));
    }
  }
  co_await round;
  co_return holds_enough_for_draft(view_, before_draft_);
}

std::pair<RegionOffset, Word> ShardTerm::announcement() const {
  if (view_.drafts != 0) return {directory_.draft(shard_), view_.origin.word()};
  return {directory_.promise(shard_), view_.generation.promise()};
}

void ShardTerm::set_full(bool full) {
  full_is_judged_ = true;
  if (std::exchange(full_, full) != full) published_ = false;
}

void ShardTerm::renew_words() {
  if (!published_) return;
  const auto [at, word] = announcement();
  for (const Member& member : view_.members) {
    Link* link = if_up(member.id);
    if (link == nullptr) continue;
    link->write(kRegionHeaderAt, bytes_of(RegionHeader::of(geometry_)));
    link->write(Directory::signs(shard_), bytes_of(epoch_word(member)));
    link->write(at, bytes_of(word));
    if (view_.drafts == 0) link->write(directory_.draft(shard_), bytes_of(Word{}));
    link->write(directory_.owner(shard_), bytes_of(with_word_check(as_word(servers_.owner_word(*link)))));
  }
}

Task<bool> ShardTerm::publish() {
  if (published_) co_return true;
  if (!co_await announce()) co_return false;
  const auto [at, word] = announcement();
  const std::string blob = publishable(view_);
  Round round;
  for (const Member& member : view_.members) {
    if (Link* link = if_up(member.id)) {
      uint16_t& side = servers_.side(member);
      side = side == 0 && !TESSERA_MUTANT(one_view) ? 1 : 0;
      round.write(*link, directory_.view(shard_, side), blob);
      round.write(*link, at, bytes_of(word));
      round.write(*link, Directory::signs(shard_), bytes_of(epoch_word(member)));
    }
  }
  co_await round;
  spread_ =
      spread_ || has_quorum(view_, [this](const Member& member) { return if_up(member.id) != nullptr; });
  // Any other member is told when it is next taken over.
  published_ = std::ranges::all_of(
      view_.copies, [&](const Copy& copy) { return !view_.is_up(copy.member) || reaches(copy); });
  co_return published_;
}

bool ShardTerm::is_silent(uint32_t member) {
  const Member* found = view().member(member);
  return found != nullptr && !found->up && !view().is_displaced(*found) &&
         !context_.board.read()->refusing.contains(found->address);
}

Link* ShardTerm::if_up(uint32_t member) {
  const Member* found = view_.member(member);
  return found != nullptr && found->up ? servers_.link_to(*found) : nullptr;
}

Link& ShardTerm::link(const Copy& copy) {
  Link* link = if_up(copy.member);
  return link != nullptr ? *link : no_link_;
}

Task<View> ShardTerm::survey(Holds holds) {
  const auto health = context_.board.read();
  superseded_.clear();
  if ((view_.active && published_) || !has_every_copy(view_)) planned_pause_ = nullptr;
  View next = view_;
  next.follow(spec_to_follow(view_, health->spec, holds));
  const uint64_t takeovers = servers_.takeovers();
  co_await servers_.survey(next);
  if (servers_.takeovers() != takeovers) published_ = false;
  // Puts stay refused until this keeper has counted for itself, or each new one would let another log in.
  if (!full_is_judged_ && servers_.was_full()) full_ = true;
  co_return next;
}

}  // namespace tessera
