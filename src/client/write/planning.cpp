// What a key's writes are planned from, and what the plan means for each request. plan.h has the planner.
#include "base/check.h"
#include "client/engine/engine.h"
#include "client/pages/pages.h"
#include "client/write/key_writes.h"
#include "format/open_load.h"

namespace tessera {
namespace {

// Nothing else runs while a plan calls users' functions, and no deadline is kept. Those that it has not
// reached by this time wait for the key's next write. It is long beside that write's round trips.
constexpr Duration kLongestPlanning = 100ms;

int64_t now_ms(Cluster& cluster) { return cluster.peers().sender().clock().unix_ms(cluster.env().now()); }

Bytes head_in(Bytes extensions, Bytes value) {
  return !extensions.empty() && type_in(extensions) != TESSERA_STRING ? value : Bytes();
}

// The result stands only if the plan is then carried out.
void foresee(Submission& request, const Outcome& outcome) {
  request.result = {.tag = request.result.tag,
                    .repeated = outcome.repeated ? 1U : 0U,
                    .version = outcome.version,
                    .expires_at_ms = outcome.expires_at_ms,
                    .counter = outcome.counter};
  request.end(outcome.cause);
  request.wrote_last = outcome.wrote_last;
  request.repeatable = outcome.repeatable;
  request.awaits_fate = outcome.awaits_fate;
}

// A plan that finds a step done already leaves what the plan which did it said.
void foresee(Part& part, Finding finding) {
  if (!finding.step) finding.step = std::move(part.finding.step);
  part.finding = std::move(finding);
}

}  // namespace

// Returns whether a request with an id has just become too old to trust what the key remembers. The cluster's
// time counts too, because a virtual machine's monotonic clock can miss a pause.
bool KeyWrites::mark_old_attempts(const Party& at) {
  bool found = false;
  for (Submission& request : requests_) {
    if (!request.has_id || request.outlasted_id || TESSERA_MUTANT(trust_old_ids)) continue;
    const Duration by_the_cluster =
        request.asked_ms == 0 ? 0ms : (now_ms(at.cluster) - request.asked_ms) * 1ms;
    request.outlasted_id =
        std::max(at.cluster.env().now() - request.asked_at, by_the_cluster) > kLongestAttempt;
    found = found || request.outlasted_id;
  }
  if (found) TESSERA_PROBE("attempt outlasted its id");
  return found;
}

void KeyWrites::tell_the_time(const Party& at, PlanInput& input, Slot slot, const HorizonRead& horizon) {
  mark_old_attempts(at);
  const bool judges_expiry = slot.expires() && !TESSERA_MUTANT(expiry_at_begin);
  const Time seen_at = judges_expiry ? at.cluster.env().now() : at.job.begin.time;
  input.time = at.cluster.time().at(at.job.begin.time, at.job.begin.time);
  // The write may have waited for long, and a life must not begin before the key was tested.
  if (const auto now = at.cluster.time().at(at.job.begin.time, at.cluster.env().now());
      now && input.time && !TESSERA_MUTANT(life_from_before_the_wait))
    input.time->latest_ms = now->latest_ms;
  input.estimate_ms = at.cluster.peers().sender().clock().latest_unix_ms(at.job.begin.time);
  input.now_ms = now_ms(at.cluster);
  input.expired_through_ms = horizon.expired_through_ms(at.cluster, at.job, seen_at).value_or(0);
  if (serves_a_transaction()) input.horizon_ms = at.cluster.time().horizon_ms();
  input.replayed_ids = at.shard->view().replayed_ids;
}

void KeyWrites::plan(const Party& at, const Fetched* current, SlotAt seen, const HorizonRead& horizon) {
  if ((current == &kUnread || current == nullptr) && is_one_lasting_put(requests_) && !at.shard->full() &&
      !at.cluster.settings().refills) {
    Outcome outcome;
    plan_lasting_put(requests_.front(), plan_, outcome);
    return foresee(requests_.front(), outcome);
  }
  if (at.shard->full() && at.cluster.settings().restores)
    at.shard->call_keeper(*at.route, Call::kRoomToRestore);
  const Geometry& geometry = at.shard->geometry();
  PlanInput input{
      .current = current,
      .version = current != nullptr ? version_of(geometry, seen, current->record) : tessera_version{},
      .memory_full = at.shard->full(),
      .max_value_bytes = geometry.max_value_bytes,
      .max_request_ids = geometry.max_request_ids,
      .key_bytes = key_.size(),
      .level = at.shard->view().level(),
      .cluster_losses = at.shard->view().spec.losses_accepted};
  // A later view may archive the key.
  if (serves_a_transaction())
    input.is_archived = at.shard->view_is_behind() || at.shard->view().spec.archiving.keeps(key_);
  // A replay may find any of the records that have been logged, so they share a mark.
  if (!logged_) mark_ = 0;
  input.sign = [this, &at] {
    if (mark_ == 0) mark_ = static_cast<uint32_t>(at.cluster.env().random());
    return Signature{at.engine.trace_name(), mark_};
  };
  input.pages = &at.engine.pages();
  if (!is_hidden(key_)) {
    const ClientSettings& settings = at.cluster.settings();
    input.open_load = open_load_of(at.shard->view().spec);
    input.refills = settings.refills || (!settings.replaces && current != nullptr &&
                                         has_lived_during(settings.load, current->record));
  }
  if (input.open_load != 0) input.now_ms = now_ms(at.cluster);
  if (depends_on_time(requests_, current)) tell_the_time(at, input, seen.slot, horizon);
  // A restore's writes are safe to run twice only together.
  input.may_end_early = !logged_ && !(fate_was_hidden_ && at.cluster.settings().restores);
  if (requests_.size() > 1 && !may_be_applied()) {
    input.has_taken_too_long = [&at, until = at.cluster.env().now() + kLongestPlanning] {
      return at.cluster.env().now() > until;
    };
  }
  Planned planned = make_plan(requests_, input);
  plan_ = std::move(planned.plan);
  if (plan_.kind != Plan::Kind::kNothing) {
    const Bytes before =
        current != nullptr ? head_in(current->record.extensions, current->record.value) : Bytes();
    const Bytes after = plan_.extensions ? head_in(plan_.extensions.bytes(), plan_.value) : Bytes();
    if (!before.empty() || !after.empty()) input.pages->note_change(key_, before, after, input.memory_full);
  }
  // This ghost has expired, so the keeper deletes it as soon as it may.
  if (plan_.kind == Plan::Kind::kTombstone && at.shard->view().may_be_refilled(key_) &&
      !TESSERA_MUTANT(delete_before_refill)) {
    plan_.kind = Plan::Kind::kRecord;
    plan_.ghost = true;
    plan_.expires_at_ms = 1;
  }
  auto finding = planned.findings.begin();
  auto request = requests_.begin();
  for (const Outcome& outcome : planned.outcomes) {
    if (request->part != nullptr) foresee(*request->part, std::move(*finding++));
    foresee(*request++, outcome);
  }
  if (plan_.lacks_time) return;
  for (auto later = request; fate_was_hidden_ && later != requests_.end(); ++later) later->in_doubt = true;
  queued_.splice(queued_.begin(), requests_, request, requests_.end());
}

// An insert's claim does not show that the key has stayed absent. Meanwhile it may have gained, and
// forgotten, this request's id or a later token.
bool KeyWrites::plan_has_aged(const Party& at) {
  if (TESSERA_MUTANT(old_plans_stand)) return false;
  return (plan_.new_ids > 0 && mark_old_attempts(at)) ||
         (plan_.token_made_ms != 0 && (now_ms(at.cluster) - plan_.token_made_ms) * 1ms > kLongestAttempt);
}

}  // namespace tessera
