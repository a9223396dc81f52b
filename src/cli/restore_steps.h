// Takes the steps of a restore's plan, for `tessera restore` and for a cold start.
#pragma once

#include <unordered_set>

#include "backup/counters.h"
#include "backup/restore.h"
#include "cli/open_loss.h"

namespace tessera::backup {

class StepTaker {
 public:
  struct Job {
    Config config;
    unsigned threads = 1;
    Source* backup = nullptr;
    Source* archive = nullptr;
    Prefixes rolled_back;  // Their deleted keys forget their request ids too.
    uint32_t part = 0;
    std::function<Source&()> reopen_backup;
    uint64_t source_id = 0;  // These two are for cli::open_load().
    bool resumes = false;
  };

  StepTaker(Job job, const cli::OpenLoss& loss) : job_(std::move(job)), loss_(loss) {}

  // It throws a Failure if it cannot take them all.
  void take(const recovery::Plan& plan);
  void require_same_loss() const;
  const Restored& tally() const { return tally_; }
  OverwrittenCounters& counters() { return counters_; }

 private:
  void begin(const recovery::Plan& plan, const recovery::Load& load);
  void take_steps(const recovery::Plan& plan);
  ClientSettings client_for(recovery::Step::Manner manner) const;
  void load(const recovery::Step& step, Source& source);
  void note(const std::function<void(recovery::Loads&)>& change) const;
  void mend_collections(const recovery::Step& step);
  void close(const recovery::Plan& plan) const;
  void add_ids(const recovery::Step& step);

  Job job_;
  const cli::OpenLoss& loss_;
  uint64_t load_ = 0;  // See Spec::load.
  Restored tally_;
  OverwrittenCounters counters_;
  std::mutex mutex_;
  std::unordered_set<std::string> rest_;  // For Step::Kind::kDeleteRest.
};

ClientSettings settings_for(recovery::Step::Manner manner, ClientSettings settings,
                            const cli::OpenLoss& loss);

}  // namespace tessera::backup
