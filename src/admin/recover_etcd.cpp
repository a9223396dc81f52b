// Refills etcd from the servers' directories.
#include "admin/admin.h"
#include "base/check.h"
#include "client/routing/cluster.h"
#include "format/offspring.h"
#include "keeper/failover/pause.h"
#include "keeper/failover/witnesses.h"
#include "keeper/membership/later_spec.h"

namespace tessera {
namespace {

constexpr size_t kMostTries = 4;

// For a shard of which neither etcd nor any server knows. Its one copy and its one voter are on a member that
// is gone, so its keys answer "lost" until an operator gives them up. A view without copies would make them
// absent. A server may still show a view from before a split, whose epoch must not count as a later one.
void mark_as_vanished(View& view, const Witnesses& witnesses) {
  view.revision = 1;
  view.epoch = view.replayed_epoch = Epoch{std::max<uint32_t>(1, witnesses.latest().epoch)};
  view.stranded = true;
  view.copies = {{.member = ++view.last_member, .complete = true}};
  view.voters = {{.member = view.last_member}};
  view.losses_accepted = view.spec.losses_accepted;
  view.losses_settled = view.spec.losses_settled;
}

// This records the operator's word that the others are gone, and never went on alone. It cannot be used
// twice, since the survivors must hear of the next view.
void leave_the_votes_to_survivors(const Witnesses& witnesses, View& view) {
  std::vector<Voter> survivors;
  for (const Member& member : view.members) {
    if (witnesses.is_present(member.id)) survivors.push_back({member.id});
  }
  if (survivors.empty()) return;
  view.voters = std::move(survivors);
  view.former_voters.clear();
}

// A keeper may have committed one view to an old copy of etcd before it found that it could not announce it.
bool is_as_new(const View& stored, const View& published) {
  return stored.revision != 0 && age_of(stored) >= age_of(published) &&
         !contradicts(std::bit_cast<PromiseWord>(published.generation.promise()), stored.generation);
}

// What etcd has is kept if it is as new, so this does no harm to a cluster that is well.
class Recovery {
 public:
  Recovery(Env& env, Coordinator& coordinator, ClientSettings settings, Assurances assurances)
      : env_(env), coordinator_(coordinator), cluster_(env, std::move(settings)), assurances_(assurances) {}

  Task<Failure> run() {
    if (!co_await read_mark()) co_return coordinator_.last_error();
    if (const Verdict verdict = co_await cluster_.open(); verdict.status != TESSERA_OK)
      co_return verdict.message;
    if (!co_await erase_a_former_cluster()) co_return coordinator_.last_error();
    co_await cluster_.ask_everyone();
    std::vector<View> views;
    for (ShardId number{}; number < cluster_.shards(); ++number) {
      const Shard* shard = cluster_.shard(number);
      views.push_back(shard != nullptr ? shard->view() : View{.shard = number});
    }
    health_.spec = std::ranges::max(views, {}, [](const View& view) { return view.spec.serial; }).spec;
    health_.doubted = true;
    shards_ = static_cast<uint32_t>(views.size());
    for (const View& view : views) add_shards(health_.spec, view.spec.shards());
    for (View& view : views) {
      if (view.revision == 0) view.spec = health_.spec;
      if (Failure failure = co_await store_view(view)) co_return failure;
    }
    if (Failure failure = co_await store_spec()) co_return failure;
    // A keeper may be setting the mark just now.
    for (size_t tries = 0; tries < kMostTries; ++tries) {
      if (co_await read_mark() &&
          co_await coordinator_.commit(kDoubtKey, std::to_string(env_.random()), mark_))
        co_return std::nullopt;
    }
    co_return coordinator_.last_error();
  }

 private:
  Task<bool> read_mark() {
    const auto mark = co_await coordinator_.list(kDoubtKey);
    if (mark) mark_ = value_of(*mark);
    co_return mark.has_value();
  }

  // The spec goes last, so that this can be run again.
  Task<bool> erase_a_former_cluster() {
    const auto entries = co_await coordinator_.list(kSpecKey);
    if (!entries) co_return false;
    const Coordinator::Pair stored{kSpecKey, value_of(*entries)};
    const auto spec = archive::decode<Spec>(stored.value);
    if (!spec ||
        !co_await is_of_a_former_cluster(env_, cluster_.settings().secret, *spec, cluster_.geometry()))
      co_return true;
    for (ShardId shard{}; shard < spec->shards(); ++shard) {
      if (!co_await coordinator_.transact(
              {.expects = {stored}, .erases = {view_key(shard), pause_key(shard)}}))
        co_return false;
    }
    co_return co_await coordinator_.transact({.expects = {stored}, .erases = {kSpecKey}});
  }

  void judge_proof(const Witnesses& witnesses, View& view) const {
    const bool lacks_proof = witnesses.may_have_missed_a_view();
    view.unproven = !assurances_.survivors_are_current && (view.unproven || lacks_proof);
    if (assurances_.survivors_are_current && lacks_proof) leave_the_votes_to_survivors(witnesses, view);
  }

  Task<Failure> store_view(View published) {
    const std::string shard = "shard " + std::to_string(published.shard);
    for (size_t tries = 0; tries < kMostTries + health_.dead.size(); ++tries) {
      const auto entries = co_await coordinator_.list(view_key(published.shard));
      if (!entries) co_return coordinator_.last_error();
      const View stored = archive::decode<View>(value_of(*entries)).value_or(View{});
      if (stored.revision != 0 && stored.geometry().cluster_id != published.geometry().cluster_id)
        co_return "etcd holds another cluster under this prefix";
      View view = is_as_new(stored, published) ? stored : published;

      Witnesses witnesses(view, health_);
      co_await witnesses.ask(env_, cluster_.peers());
      // While it waited for a silent server, what the others said has aged.
      const size_t known_silent = health_.dead.size();
      health_.dead.insert(witnesses.silent().begin(), witnesses.silent().end());
      if (health_.dead.size() > known_silent) continue;
      if (age_of(witnesses.latest()) > age_of(view) && !TESSERA_MUTANT(recover_stale)) {
        published = (co_await witnesses.read_latest(cluster_.peers())).value_or(published);
        continue;
      }
      if (witnesses.show_a_missed_draft(view)) {
        auto draft = co_await witnesses.read_latest_draft(cluster_.peers());
        if (!draft) continue;
        view = std::move(*draft);
      }

      if (!witnesses.leave_no_doubt() && !assurances_.silent_are_dead && !TESSERA_MUTANT(recover_in_doubt)) {
        // Nor may a keeper go on without them.
        co_await coordinator_.commit(kDoubtKey, kDoubted, mark_);
        const auto& unheard = witnesses.silent().empty() ? witnesses.refusing() : witnesses.silent();
        co_return *unheard.begin() + " does not answer, and may have a later view of " + shard +
            "; if such servers are dead for good, add --force";
      }
      // It is a child's first view, and only the parent's keeper can tell when that may serve.
      if (stored.revision == 0 && view.revision != 0 && view.splits > 0 && view.keeper.empty())
        co_return std::nullopt;
      judge_proof(witnesses, view);
      // Its child has been born, so it has gone on from this view, and what is left of that is out of date.
      const HashSlice slice = HashSlice::among(view.geometry().shards, shards_, view.shard);
      if (view.splits < slice.splits && (view.revision == 0 || !TESSERA_MUTANT(recover_unsplit_parent))) {
        TESSERA_PROBE("recovery finds a view from before a split");
        view = {.shard = view.shard, .splits = static_cast<uint8_t>(slice.splits), .spec = health_.spec};
      }
      if (view.revision == 0) mark_as_vanished(view, witnesses);
      view.term =
          jump_above(std::max({published.term, stored.term, witnesses.highest_term()}), env_.wall_ms());
      // The servers may have heard of a view that was never published, and that etcd has lost.
      view.generation =
          Generation{
              jump_above(std::max(view.generation.number, witnesses.highest_generation()), env_.wall_ms())}
              .next(env_.random());
      // No higher: a keeper may yet publish the next revision, which must then count as ahead of this one.
      view.revision = std::max({view.revision, stored.revision, witnesses.highest_revision()});
      view.origin = {view.term, view.revision};
      view.drafts = 0;
      Coordinator::Transaction commit{.expects = {{view_key(view.shard), value_of(*entries)}},
                                      .puts = {{view_key(view.shard), archive::encode(view)}}};
      record_pause(view, false, std::nullopt, commit);
      if (!co_await coordinator_.transact(std::move(commit))) continue;  // A keeper may have been quicker.
      // A keeper may still hold a commit that etcd has lost, and would go on from it.
      if (TESSERA_MUTANT(recover_unfenced) || co_await witnesses.depose(cluster_.peers(), view.term))
        co_return std::nullopt;
    }
    co_return shard + " kept changing while the servers were read; run this again";
  }

  Task<Failure> store_spec() {
    const auto entries = co_await coordinator_.list(kSpecKey);
    if (!entries) co_return coordinator_.last_error();
    Spec spec = archive::decode<Spec>(value_of(*entries)).value_or(Spec{});
    Coordinator::Transaction commit{.expects = {{kSpecKey, value_of(*entries)}}};
    // Each load raises the serial, so this record may lack some.
    if (spec.serial < health_.spec.serial) commit.erases = {loads_key(cluster_.geometry().cluster_id)};
    if (spec.serial <= health_.spec.serial) spec = health_.spec;
    add_shards(spec, health_.spec.shards());
    // A keeper may know a later spec than any server does, and would ignore the next edits.
    spec.serial = jump_above(spec.serial, env_.wall_ms());
    commit.puts = {{kSpecKey, archive::encode(spec)}};
    if (!co_await coordinator_.transact(std::move(commit))) co_return coordinator_.last_error();
    co_return std::nullopt;
  }

  Env& env_;
  Coordinator& coordinator_;
  Cluster cluster_;
  Assurances assurances_;
  std::string mark_;
  ClusterHealth health_;
  uint32_t shards_ = 0;  // That the servers' views show to have been born.
};

}  // namespace

Task<Failure> recover_coordinator(Env& env, Coordinator& coordinator, ClientSettings settings,
                                  Assurances assurances) {
  Recovery recovery(env, coordinator, std::move(settings), assurances);
  const Failure failure = co_await recovery.run();
  // A link must not be destroyed from inside its own event.
  co_await sleep_for(env, 0ns);
  co_return failure;
}

}  // namespace tessera
