#include "keeper/shard_term.h"

#include "base/check.h"
#include "format/vote_only.h"
#include "keeper/failover/drafts.h"
#include "keeper/failover/election.h"
#include "keeper/failover/view_rules.h"
#include "keeper/failover/witnesses.h"
#include "keeper/membership/follow_spec.h"
#include "keeper/membership/later_spec.h"
#include "remote/headcount.h"

namespace tessera {
namespace {

constexpr Duration kBetweenComparisons = 5s;
// A sound etcd answers sooner. Its answer spares a keeper that is taking the shard a second claim.
constexpr Duration kWaitForEtcd = 25ms;

bool is_given_up(const View& view) { return view.copies.empty() && view.replayed_epoch != 0; }

bool has_every_copy(const View& view) {
  return std::ranges::all_of(view.copies, [&](const Copy& copy) { return view.is_up(copy.member); });
}

// Any fault turns a planned pause into a failover.
bool may_be_read_in_its_pause(const View& view) {
  return !view.read_from.empty() && !view.active && !view.stranded && !view.copies.empty() &&
         has_every_copy(view) && view.is_up(view.read_from.front().member);
}

std::string lack_of_votes_text(const View& view) {
  const auto lack = find_lack_of_votes(view.spec, view.spec.shard_groups[view.shard]);
  return lack ? "; " + *lack : "";
}

}  // namespace

ShardTerm::ShardTerm(KeeperContext context, ShardId shard, const Geometry& geometry)
    : ShardOwner(context.env, shard, geometry),
      context_(context),
      store_(context.env, context.coordinator, shard),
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
  if (view->level() < kLowestServedLevel) {
    complain(kUpgradeFirst);
    co_return false;
  }
  if (!co_await servers_allow(*view)) co_return false;
  // Any shard but a root gets its first view from its parent.
  if (entries->empty() && shard_ >= geometry_.shards) co_return false;
  std::string spec;
  if (entries->empty()) {
    const auto stored = co_await context_.coordinator.list(kSpecKey);
    spec = stored ? value_of(*stored) : "";
    if (archive::decode<Spec>(spec).value_or(Spec{}).geometry.cluster_id != geometry_.cluster_id)
      co_return false;
  }

  const uint64_t inherited = view->revision;
  if (is_given_up(*view)) begin_era(*view, cluster_ms(), env().random());
  ++view->term;
  view->keeper = context_.settings.name;
  ++view->revision;
  if (!fits(*view)) co_return false;
  // A recovery's view has a later origin, and would not be followed by this term's drafts.
  if (after_failed_commit_ && view->origin >= after_failed_commit_->origin) after_failed_commit_.reset();
  const bool may_draft_on = certain_ && !deposed() && view->origin <= view_.origin;
  certain_ = false;
  if (!co_await store_.begin_term(value_of(*entries), std::move(spec), *view)) {
    certain_ = may_draft_on;  // A claim makes no generation that a draft could contradict.
    co_return false;
  }
  go_on_to(std::move(*view));
  after_failed_commit_.reset();
  servers_.start_term(inherited);
  may_show_a_pause_ = true;
  co_return true;
}

void ShardTerm::inherit(View first) {
  store_.do_without_a_term(before_draft_ = first);
  first.keeper = context_.settings.name;
  first.generation = first.generation.next(env().random());
  first.origin.revision = ++first.revision;
  first.drafts = 1;
  go_on_to(std::move(first));
  servers_.start_term(before_draft_.revision);
}

// Otherwise an etcd that has gone back would be noticed only at the next commit, which may be a failover's.
Task<> ShardTerm::keep_comparing_with_etcd() {
  for (;;) {
    co_await sleep_for(env(), kBetweenComparisons);
    if (!certain_ || lacks_etcd() || view_.drafts != 0) continue;
    const uint64_t committed = view_.revision;
    const auto entries = co_await context_.coordinator.list(view_key(shard_));
    if (!entries || view_.drafts != 0) continue;
    const View stored = archive::decode<View>(value_of(*entries)).value_or(View{});
    // The next claim finds out what the servers say.
    if (stored.revision < committed) certain_ = false;
  }
}

void ShardTerm::note_backup() {
  if (!std::exchange(knows_of_backup_, true)) tasks_.spawn(keep_backup_on_record());
}

// A backup needs no etcd, which may also be out or go back.
Task<> ShardTerm::keep_backup_on_record() {
  const std::string key = backed_up_key(geometry_.cluster_id);
  for (;;) {
    const auto entries = co_await context_.coordinator.list(key);
    bool is_stored = entries && !entries->empty();
    if (entries && !is_stored) is_stored = co_await context_.coordinator.commit(key, "yes", "");
    co_await sleep_for(env(), is_stored ? 60s : 1s);
  }
}

// Looks for signs that etcd has gone back. A takeover would meet them too, but could not tell them from the
// work of a successor, and so could not call for a recovery. It replaces `view` by a draft that follows it.
Task<bool> ShardTerm::servers_allow(View& view) {
  const auto health = std::make_shared<ClusterHealth>(*context_.board.read());
  // This keeper may remember a later view.
  health->doubted = health->doubted || view.generation.number < view_.stored_generation();
  Witnesses witnesses(view, *health);
  co_await witnesses.ask(env(), servers_.peers(), servers_.deposers());
  // A child may serve by drafts before etcd has heard of it.
  if (view.revision == 0 && shard_ >= geometry_.shards && witnesses.highest_generation() == 0)
    co_return false;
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
  const auto mark = co_await context_.coordinator.list(kDoubtKey);
  // Unless the last keeper has committed meanwhile.
  const auto entries = co_await context_.coordinator.list(view_key(shard_));
  const auto latest = entries && !entries->empty() ? archive::decode<View>(entries->front().value) : View{};
  // With the term, so that it is said again after a recovery that fell short.
  if (mark && entries && latest && witnesses.contradict(with_draft(*latest, draft)))
    co_await raise_doubt("view (after term " + std::to_string(latest->term) + ")", value_of(*mark));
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
  const auto mark = co_await context_.coordinator.list(kDoubtKey);
  const auto is_behind =
      co_await know_a_later_spec(servers_.peers(), std::move(addresses), geometry_, context_.coordinator);
  if (is_behind == true && mark) co_await raise_doubt("spec", value_of(*mark));
  co_return is_behind == false;
}

// `mark` must have been read before the reason was. See kDoubtKey.
Task<> ShardTerm::raise_doubt(std::string newer, std::string mark) {
  complain("the servers hold a newer " + newer +
           " than etcd, which must have lost data; run `tessera recover-etcd`");
  if (mark != kDoubted) co_await context_.coordinator.commit(kDoubtKey, kDoubted, mark);
}

bool ShardTerm::fits(const View& view) {
  if (publishable(view).size() <= directory().room_for_view()) return true;
  complain("its view no longer fits the servers' directories");
  return false;
}

void ShardTerm::go_on_to(View next) {
  if (next.members != view_.members) spare().start_over();
  superseded_.push_back(replace_view(std::move(next)));
  certain_ = true;
  announced_ = spread_ = published_ = false;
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

bool ShardTerm::is_shown_by_a_copy() const {
  return published_ &&
         std::ranges::any_of(view_.copies, std::bind_front(&View::is_up, &view_), &Copy::member);
}

// A commit can wait for seconds, so a member that it lists as up may have died since the survey. Status may
// have called the shard whole meanwhile, and a vote for that member would then cost the shard a crash.
View ShardTerm::as_electorate(View view) const {
  for (Member& member : view.members)
    member.up =
        member.up && (votes(view_, member.id) || is_held(member) || TESSERA_MUTANT(votes_for_the_dead));
  return view;
}

bool ShardTerm::voters_are_due() const {
  return spread_ && !has_due_voters(as_electorate(view_), context_.board.read()->contested);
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
  if (needs_an_answer && !lacks_etcd() && holds_enough_for_draft(view_) &&
      !co_await context_.coordinator.list(kDoubtKey))
    co_return CommitResult::kInterrupted;
  if (needs_an_answer) TESSERA_PROBE("commit that no draft can replace");
  next.unproven = view_.unproven && !std::ranges::all_of(next.copies, [&](const Copy& copy) {
                    return next.member(copy.member) != nullptr && is_held(*next.member(copy.member));
                  });
  co_return co_await commit_as_it_is(std::move(next), std::move(precondition));
}

Task<CommitResult> ShardTerm::commit_as_it_is(View next, MovePermit::Precondition precondition) {
  ++next.revision;
  const bool waits = only_waits(view_, next);
  next.generation = waits ? view_.generation : view_.generation.next(env().random());
  next.origin = waits ? view_.origin : Origin{view_.term, next.revision};
  if (!may_be_read_in_its_pause(next)) next.read_from.clear();
  View electorate = as_electorate(next);
  pass_on_votes(as_electorate(view_), spread_, context_.board.read()->contested, electorate);
  next.voters = std::move(electorate.voters);
  next.former_voters = std::move(electorate.former_voters);
  if (lacks_etcd() && !holds_enough_for_draft(next)) co_return CommitResult::kInterrupted;
  // A view that cannot be announced would only hold up the next.
  if (next.voters.empty()) co_return CommitResult::kInterrupted;
  if (!holds_quorum(next)) co_return CommitResult::kInterrupted;
  if (!view_.unproven && !next.unproven && !co_await prove()) co_return CommitResult::kInterrupted;
  if (view_.active && !next.active && !next.stranded && !next.copies.empty() && has_every_copy(next)) {
    planned_pause_ = context_.board.begin_pause();
    if (!planned_pause_) co_return CommitResult::kInterrupted;
    TESSERA_PROBE("planned pause begins");
  }
  check_succession(view_, next);
  const bool gives_up = is_given_up(next) && !is_given_up(view_);
  if (publishable(next).size() > directory().room_for_view()) next.read_from.clear();
  if (!fits(next)) co_return CommitResult::kInterrupted;
  if (precondition.empty() && may_be_drafted(view_, next) && holds_enough_for_draft(next)) {
    co_await store_or_draft(std::move(next));
  } else if (const CommitResult stored = co_await store(std::move(next), std::move(precondition));
             stored != CommitResult::kDone) {
    co_return stored;
  }
  if (gives_up) certain_ = false;  // The new era takes a new term.
  co_return co_await publish() ? CommitResult::kDone : CommitResult::kInterrupted;
}

// etcd may take this view or not. Either way, it is the only one that this term lets follow.
Task<> ShardTerm::store_or_draft(View next) {
  const Duration patience = store_.is_level() && !lacks_etcd() ? kWaitForEtcd : 0s;
  certain_ = false;
  store_.send(next);
  if (!co_await store_.catch_up(env().now() + patience)) co_return co_await draft(std::move(next));
  next.drafts = 0;
  go_on_to(std::move(next));
}

Task<CommitResult> ShardTerm::store(View next, MovePermit::Precondition precondition) {
  if (lacks_etcd() || !co_await store_.catch_up()) co_return CommitResult::kInterrupted;
  certain_ = false;
  const CommitResult result = co_await store_.commit(next, std::move(precondition));
  certain_ = result != CommitResult::kInterrupted;
  if (!certain_) after_failed_commit_ = draft_after(view_, next, env().random());
  next.drafts = 0;
  if (result == CommitResult::kDone) go_on_to(std::move(next));
  co_return result;
}

Task<> ShardTerm::draft_past_failed_commit() {
  if (!after_failed_commit_ || !co_await announce() || !holds_enough_for_draft(*after_failed_commit_))
    co_return;
  TESSERA_PROBE("draft follows a failed commit");
  co_await draft(*std::exchange(after_failed_commit_, std::nullopt));
}

Task<> ShardTerm::draft(View next) {
  // Each server that is held must have turned to the last draft, since this one takes the other side.
  co_await publish();
  TESSERA_PROBE("view drafted");
  next.drafts = static_cast<uint32_t>(next.generation.number - store_.generation());
  before_draft_ = view_;
  go_on_to(std::move(next));
}

bool ShardTerm::holds_enough_for_draft(const View& draft) {
  const auto takes_it = [&](uint32_t id) { return draft.is_up(id) && is_held(*draft.member(id)); };
  const auto are_most = [&](const std::vector<Voter>& voters) {
    return Tally(voters, takes_it).is_quorum() || TESSERA_MUTANT(draft_without_quorum);
  };
  return are_most(draft.voters) && (draft.former_voters.empty() || are_most(draft.former_voters));
}

// Whether displaced members could still prove the view from an address that has yet to answer. Once it is
// marked as unproven they lose their votes, and only the operator can vouch for the copies that are left.
bool ShardTerm::voters_may_turn_up(const View& view) const {
  const auto is_left = [&](uint32_t id) { return view.member(id) != nullptr && is_held(*view.member(id)); };
  // Otherwise it looks like a power cut. The last copy may itself be among the displaced.
  const bool any_is_left = std::ranges::any_of(view.copies, is_left, &Copy::member) ||
                           std::ranges::any_of(view.voters, is_left, &Voter::member);
  const auto at_best = [this](const Member& member) {
    return presence_of(member, is_held(member) || servers_.is_replaced(member));
  };
  return !servers_.holds_every_address() && any_is_left && !view.accepts_losses() &&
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
  if (view_.drafts != 0) {
    announced_ = co_await announce_draft();
    if (announced_) outvoted_rivals_of_ = view_.generation.promise();
    co_return announced_;
  }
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
  if (deposed() || !holds_enough_for_draft(view_)) co_return false;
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
  TESSERA_PROBE("draft announced");
  co_return holds_enough_for_draft(view_);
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
  TESSERA_PROBE("view published");
  // A client that learnt of a pause's end from another server could use neither view, should this keeper die.
  const uint32_t first = view_.active && may_show_a_pause_ ? home().member : 0;
  may_show_a_pause_ = may_show_a_pause_ || !view_.read_from.empty();
  for (const bool is_first : {true, false}) {
    Round round;
    for (const Member& member : view_.members) {
      if (Link* link = if_up(member.id); link != nullptr && is_first == (member.id == first)) {
        uint16_t& side = servers_.side(member);
        side = side == 0 && !TESSERA_MUTANT(one_view) ? 1 : 0;
        round.write(*link, directory_.view(shard_, side), blob);
        round.write(*link, at, bytes_of(word));
        round.write(*link, Directory::signs(shard_), bytes_of(epoch_word(member)));
      }
    }
    co_await round;
  }
  if (first != 0 && if_up(first) != nullptr) may_show_a_pause_ = false;
  spread_ =
      spread_ || has_quorum(view_, [this](const Member& member) { return if_up(member.id) != nullptr; });
  // Any other member is told when it is next taken over.
  published_ = std::ranges::all_of(
      view_.copies, [&](const Copy& copy) { return !view_.is_up(copy.member) || reaches(copy); });
  co_return published_;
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
  if (view_.drafts != 0 && store_.is_level()) {
    TESSERA_PROBE("draft stored in its own term");
    view_.drafts = 0;
    published_ = false;
  }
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
