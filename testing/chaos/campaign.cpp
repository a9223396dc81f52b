#include "chaos/campaign.h"

#include <fmt/format.h>

#include <ostream>

#include "chaos/nemesis.h"
#include "chaos/trades.h"
#include "net/stop_signals.h"

namespace tessera::chaos {
namespace {

using namespace std::chrono_literals;
using Clock = std::chrono::steady_clock;
namespace fs = std::filesystem;

constexpr auto kRound = 20s;

class Run {
 public:
  Run(const Campaign& campaign, const std::string& program, std::ostream& out)
      : campaign_(campaign),
        program_(program),
        out_(out),
        client_rate_(std::max(campaign.rate / campaign.clients, 100U)),
        testbed_(program, campaign.shape),
        nemesis_(testbed_, campaign.shape.m, client_rate_, campaign.seed, out),
        ballast_(testbed_.cluster(), keys_for("ballast"), campaign.seed) {}

  // Throws at the first broken promise.
  void run_rounds() {
    ballast_.sweep(TESSERA_PUT);
    const auto end = Clock::now() + std::chrono::duration_cast<Clock::duration>(campaign_.seconds * 1s);
    const auto lacks_trades = [&] { return total_.trades < campaign_.least_trades; };
    for (uint64_t round = 1; round == 1 || ((Clock::now() < end || lacks_trades()) && !net::stop_requested());
         ++round) {
      previous_ = std::move(current_);
      current_ = std::make_unique<Load>(testbed_.cluster(), keys_for(std::to_string(round)),
                                        campaign_.seed + round, campaign_.kind);
      current_->sweep(TESSERA_PUT);
      current_->start(campaign_.clients, client_rate_);
      const auto round_end = std::min(lacks_trades() ? Clock::time_point::max() : end, Clock::now() + kRound);
      do {
        nemesis_.run_episode(*current_);
      } while (Clock::now() < round_end && !net::stop_requested());

      const Findings findings = campaign_.kind == Load::Kind::kTrades ? verify_trades() : verify(*current_);
      total_ += findings;
      verify(ballast_);
      ballast_.forget_last_sweep();
      if (previous_) {
        verify(*previous_);
        previous_->sweep(TESSERA_DELETE);
      }
      out_ << fmt::format("round {} passed: {}\n", round, findings.summary()) << std::flush;
    }
  }

  std::string totals() const {
    return fmt::format("{}; {} faults, {} shard failovers", total_.summary(), nemesis_.faults(),
                       nemesis_.failovers());
  }

  void keep_evidence(const fs::path& folder) const {
    fs::create_directories(folder);
    const auto keep = [&](const fs::path& from, const char* name) {
      fs::copy(from, folder / name, fs::copy_options::recursive | fs::copy_options::overwrite_existing);
    };
    keep(testbed_.cluster().dir() / "logs", "logs");
    keep(ballast_.dir(), "ballast");
    if (previous_) keep(previous_->dir(), "previous-round");
    if (current_) keep(current_->dir(), "last-round");
    rig::write_file(folder / "status.json", testbed_.cluster().tessera({"status", "--json"}).out);
  }

 private:
  KeySpace keys_for(const std::string& name) const {
    KeySpace keys = campaign_.keys;
    keys.prefix += name + ":";
    return keys;
  }

  // A backup is taken while the trades go on, and restored into a cluster of its own.
  Findings verify_trades() {
    const rig::TempDir folder;
    const std::string file = folder.path() / "backup";
    const rig::Ran saved = testbed_.cluster().tessera({"backup", file});
    if (saved.code != 0) throw std::runtime_error("the backup failed: " + saved.err);
    Findings findings = verify(*current_);
    const rig::Cluster copy(program_, rig::Arguments{"--memory=" + campaign_.shape.memory});
    const rig::Ran restored = copy.tessera({"restore", file});
    if (restored.code != 0) throw std::runtime_error("the restore failed: " + restored.err);
    if (const std::string torn = audit_villages(copy.config(), current_->keys()); !torn.empty())
      throw std::runtime_error("in a restore, " + torn);
    return findings;
  }

  static Findings verify(Load& load) {
    Findings findings = load.verify();
    if (const std::string broken = findings.broken_promises(); !broken.empty())
      throw std::runtime_error(broken);
    return findings;
  }

  const Campaign& campaign_;
  std::string program_;
  std::ostream& out_;
  uint32_t client_rate_;
  Testbed testbed_;
  Nemesis nemesis_;
  Load ballast_;
  std::unique_ptr<Load> previous_;
  std::unique_ptr<Load> current_;
  Findings total_;
};

}  // namespace

bool run(const Campaign& campaign, const std::string& program, std::ostream& out) {
  out << "seed " << campaign.seed << '\n' << std::flush;
  Run run(campaign, program, out);
  try {
    run.run_rounds();
  } catch (const std::exception& failure) {
    // Ctrl-C reaches the clients too, and whatever fails after that says nothing of the store.
    if (net::stop_requested()) throw std::runtime_error("interrupted after " + run.totals());
    const fs::path folder = fmt::format("{}-{}", campaign.evidence, campaign.seed);
    out << fmt::format("FAILED after {}\n{}\n", run.totals(), failure.what()) << std::flush;
    run.keep_evidence(folder);
    out << "The logs and histories are in " << folder.string() << '\n';
    return false;
  }
  out << "PASSED: " << run.totals() << '\n';
  return true;
}

}  // namespace tessera::chaos
