#include "cli/restore_steps.h"

#include <iostream>

#include "backup/failure.h"
#include "backup/filtered_source.h"
#include "cli/archive_notes.h"
#include "format/hash.h"

namespace tessera::backup {
namespace {

using recovery::Step;
using Kind = Step::Kind;
using Manner = Step::Manner;

bool writes_unseen(Manner manner) { return manner == Manner::kUnseen || manner == Manner::kMissing; }

class IdsOnly final : public Source {
 public:
  explicit IdsOnly(Source& all) : all_(all) {}

  uint64_t file_bytes() const override { return all_.file_bytes(); }
  Source* pages_of_all_parts() override { return nullptr; }
  bool next(Block& block) override {
    while (all_.next(block)) {
      std::erase_if(block.entries, [](const Entry& entry) { return entry.request_ids.empty(); });
      for (Entry& entry : block.entries)
        entry = {.key = entry.key, .absent = true, .request_ids = entry.request_ids};
      if (!block.entries.empty()) return true;
    }
    return false;
  }

 private:
  Source& all_;
};

}  // namespace

ClientSettings settings_for(Manner manner, ClientSettings settings, const cli::OpenLoss& loss) {
  settings.last_loss = loss.last_number;
  settings.refills = manner == Manner::kLost;
  settings.replaces = writes_unseen(manner);
  return settings;
}

void StepTaker::take(const recovery::Plan& plan) {
  if (plan.load) begin(plan, *plan.load);
  if (plan.steps.front().manner == Manner::kNeverSeen)
    load_ = cli::open_load(job_.config, job_.source_id, job_.resumes);
  try {
    take_steps(plan);
  } catch (const Failure&) {
    if (load_ != 0) cli::require_load(cli::Admin(job_.config).look().spec, load_);
    throw;
  }
}

// The record comes first, so that any copy of etcd which lacks it has an old spec too.
void StepTaker::begin(const recovery::Plan& plan, const recovery::Load& load) {
  recovery::Loads begun;
  const auto require = [&](bool is_unchanged) {
    if (plan.rests_on && !is_unchanged)
      throw Failure(TESSERA_CONFLICT, "etcd's record of the restores has changed. Run this again");
  };
  note([&](recovery::Loads& loads) {
    require(loads == plan.rests_on);
    loads.begin(load);
    begun = loads;
  });
  if (loss_.spec.level >= kCollectionsLevel && writes_unseen(plan.steps.front().manner)) {
    recovery::Load values = load;
    values.parts = 1;
    load_ = checksum(archive::encode(values, kTaggedLevel)) | 1;
  }
  cli::announce_load(job_.config, load_);
  if (plan.rests_on) note([&](const recovery::Loads& loads) { require(loads == begun); });
}

ClientSettings StepTaker::client_for(Manner manner) const {
  ClientSettings settings = settings_for(manner, job_.config.client, loss_);
  settings.load = load_;
  return settings;
}

void StepTaker::take_steps(const recovery::Plan& plan) {
  const ClientSettings unseen = client_for(Manner::kUnseen);
  if (plan.has(Kind::kDeleteRest)) {
    sweep(unseen, "", Sweep::kAllKeys, [&](Bytes key) {
      rest_.emplace(key);
      return false;
    });
  }
  for (const Step& step : plan.steps) {
    switch (step.kind) {
      case Kind::kLoadBackup:
        load(step, *job_.backup);
        if (plan.has(Kind::kSettle)) mend_collections(step);
        if (plan.load) note([&](recovery::Loads& loads) { loads.end(*plan.load, job_.part); });
        break;
      case Kind::kLoadArchive:
        load(step, *job_.archive);
        break;
      case Kind::kAddArchivedIds:
        add_ids(step);
        break;
      case Kind::kDeleteRest:
        if (!rest_.empty()) delete_keys(unseen, {rest_.begin(), rest_.end()});
        break;
      case Kind::kClose:
        close(plan);
        break;
      case Kind::kOpen:
      case Kind::kSettle: {
        require_same_loss();
        cli::Admin admin(job_.config);
        step.kind == Kind::kOpen ? cli::open_refilled(admin, {loss_.number, step.prefixes}, load_)
                                 : cli::settle_loss(admin, loss_.number, true, load_);
      }
    }
  }
  if (!plan.has(Kind::kSettle) && plan.steps.back().kind != Kind::kOpen) require_same_loss();
}

void StepTaker::load(const Step& step, Source& source) {
  const ClientSettings client = client_for(step.manner);
  const bool replaces = client.replaces;
  if (!job_.rolled_back.empty() && !replaces && step.manner != Manner::kLost) {
    sweep(client, "", Sweep::kIdsOfAbsentKeys,
          [&](Bytes key) { return step.has(key) && has_prefix(job_.rolled_back, key); });
  }
  const auto passes = [&, has_rest = !rest_.empty()](Bytes key) {
    if (!step.has(key)) return false;
    if (has_rest) {
      const std::scoped_lock held(mutex_);
      if (rest_.erase(std::string(key)) != 0 && step.manner == Manner::kMissing) return false;
    }
    return true;
  };
  FilteredSource share(source, passes, replaces);
  OverwrittenCounters::Watch watched(share, counters_);
  restore(client, step.manner == Manner::kAll ? static_cast<Source&>(watched) : share, job_.threads,
          replaces || step.manner == Manner::kAll, loss_.number != 0, tally_);
}

// Only a whole backup shows whether it has their pages, or their keys at all.
void StepTaker::mend_collections(const Step& step) {
  if (writes_unseen(step.manner) || loss_.spec.level < kCollectionsLevel) return;
  const uint64_t count = restore_lost_collections(client_for(Manner::kAll), job_.reopen_backup,
                                                  std::bind_front(&Step::has, &step), job_.threads, tally_);
  if (count > 0) std::cout << count << " collections had lost pages, and are now as the backup has them\n";
}

void StepTaker::note(const std::function<void(recovery::Loads&)>& change) const {
  cli::Admin admin(job_.config);
  cli::edit_loads(admin, change);
}

void StepTaker::close(const recovery::Plan& plan) const {
  cli::Admin admin(job_.config);
  if (!plan.load || cli::read_loads(admin).has_a_whole_backup(0)) cli::close_load(admin);
}

void StepTaker::add_ids(const Step& step) {
  IdsOnly ids(*job_.archive);
  restore(client_for(step.manner), ids, job_.threads, false, true, tally_);
}

// Its keys may be among those that have been written.
void StepTaker::require_same_loss() const {
  if (cli::await_open_loss(job_.config).number > loss_.number)
    throw Failure(TESSERA_UNAVAILABLE, "a loss was accepted while the restore ran");
}

}  // namespace tessera::backup
