#include "sim/campaign.h"

#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/resource.h>
#include <sys/time.h>
#include <sys/wait.h>
#include <unistd.h>

#include <atomic>
#include <csignal>
#include <cstring>
#include <system_error>

#include "base/check.h"
#include "sim/probes.h"

namespace tessera::sim {
namespace {

constexpr size_t kMaxJobs = 512;
constexpr size_t kMaxProbes = 256;
// A run that takes this many CPU-seconds for one simulated second is in a loop. One whose time does pass is
// ended by the limits of its own waits.
constexpr itimerval kHung{.it_value = {.tv_sec = __has_feature(address_sanitizer) ? 600 : 30}};

void note_progress() { setitimer(ITIMER_VIRTUAL, &kHung, nullptr); }

// What the children share with their parent.
struct Board {
  struct Job {
    uint64_t seed = 0;
    Totals totals;
    Harm harm = Harm::kUnproven;
    std::array<uint64_t, kMaxProbes> runs_with_probe{};
    std::array<char, 8 * kKiB> why{};
  };

  std::atomic<uint64_t> next_seed;
  std::atomic<bool> stop;
  std::array<Job, kMaxJobs> jobs;
};

struct Unmap {
  void operator()(Board* board) const { munmap(board, sizeof *board); }
};

std::unique_ptr<Board, Unmap> share_board() {
  void* memory = mmap(nullptr, sizeof(Board), PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
  if (memory == MAP_FAILED) throw std::system_error(errno, std::generic_category(), "mmap");
  return std::unique_ptr<Board, Unmap>(new (memory) Board());
}

// Returns the child's exit code. It ends at the first seed that fails.
int work(const Campaign& campaign, Board& board, Board::Job& job) {
  hooks.mutant = campaign.mutant;
  const std::span names = probe_names();
  TESSERA_CHECK(names.size() <= kMaxProbes, "too many probes to count");
  std::array<bool, kMaxProbes> reached{};
  const ProbeWatch counter([&](std::string_view name) {
    const size_t index = std::ranges::lower_bound(names, name) - names.begin();
    if (!std::exchange(reached.at(index), true)) ++job.runs_with_probe[index];
  });
  while (!board.stop) {
    job.seed = board.next_seed++;
    if (job.seed > campaign.last_seed) break;
    reached = {};
    try {
      if (campaign.play) {
        note_progress();
        campaign.play(job.seed);
      } else {
        job.totals.add(run_seed(job.seed, campaign.profile, campaign.detail, note_progress));
      }
    } catch (const Violation& violation) {
      Bytes(violation.what()).copy(job.why.data(), job.why.size() - 1);
      job.harm = violation.harm;
      return EXIT_FAILURE;
    }
  }
  return EXIT_SUCCESS;
}

pid_t start_job(const Campaign& campaign, Board& board, Board::Job& job) {
  job.why = {};
  job.harm = Harm::kUnproven;
  std::fflush(nullptr);
  const pid_t child = fork();
  if (child < 0) throw std::system_error(errno, std::generic_category(), "fork");
  if (child > 0) return child;
  prctl(PR_SET_PDEATHSIG, SIGKILL);
  const rlimit no_core{};
  setrlimit(RLIMIT_CORE, &no_core);
  _exit(work(campaign, board, job));
}

std::string explain(const Board::Job& job, int status) {
  if (job.why.front() != '\0') return job.why.data();
  if (!WIFSIGNALED(status)) return "the run ended with an error on standard error";
  if (WTERMSIG(status) == SIGVTALRM) return "no progress: the run is in a loop";
  if (WTERMSIG(status) == SIGABRT) return "a check in the code failed";
  return fmt::format("the run died of SIG{}", sigabbrev_np(WTERMSIG(status)));
}

}  // namespace

Findings run_campaign(const Campaign& campaign) {
  const auto board = share_board();
  board->next_seed = campaign.first_seed;
  const std::span jobs = std::span(board->jobs).first(std::min<size_t>(campaign.jobs, kMaxJobs));
  std::map<pid_t, Board::Job*> running;
  for (Board::Job& job : jobs) running.emplace(start_job(campaign, *board, job), &job);

  Findings findings{.runs_with_probe = std::vector<uint64_t>(probe_names().size())};
  while (!running.empty()) {
    int status = 0;
    const auto ended = running.extract(wait(&status));
    if (ended.empty() || status == 0) continue;
    Board::Job& job = *ended.mapped();
    findings.failures.push_back({job.seed, explain(job, status), job.harm});
    if (campaign.on_failure) campaign.on_failure(findings.failures.back());
    if (findings.failures.size() >= campaign.most_failures) board->stop = true;
    if (!board->stop) running.emplace(start_job(campaign, *board, job), &job);
  }

  std::ranges::sort(findings.failures, {}, &FailedSeed::seed);
  for (const Board::Job& job : jobs) {
    findings.totals.add(job.totals);
    for (size_t probe = 0; probe < probe_names().size(); ++probe) {
      findings.runs_with_probe[probe] += job.runs_with_probe[probe];
    }
  }
  return findings;
}

std::string describe(const Campaign& campaign, const FailedSeed& failure) {
  return fmt::format("seed {} failed: {}\nreplay: tessera-sim --seeds {}{}{} --trace 2", failure.seed,
                     failure.why, failure.seed,
                     campaign.profile != nullptr ? " --profile " + std::string(campaign.profile->name) : "",
                     campaign.mutant.empty() ? "" : " --mutant " + campaign.mutant);
}

}  // namespace tessera::sim
