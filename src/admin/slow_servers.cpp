#include "admin/slow_servers.h"

#include "admin/room_check.h"
#include "base/check.h"
#include "remote/headcount.h"

namespace tessera {
namespace {

// A link is slow if it carries less than this each way, and that to a typical server carries eight times
// more.
constexpr double kLeastBytesPerSecond = 20e6;
constexpr int kFasterOther = 8;
constexpr size_t kGlanceBytes = 128 * kKiB;
constexpr size_t kTrialBytes = kMiB;
constexpr int kTrials = 3;
// Requests wait while a home is measured, and clients may leave a transfer a small share of its link.
constexpr Duration kLongestGlance = 250ms;
constexpr Duration kLongestTrial = 1s;
constexpr Duration kBetweenRounds = 1s;
// How long a server must have been fast to be taken back. It doubles each time, so that a link cannot flap.
constexpr Duration kFirstProbation = 5s;
constexpr Duration kLongestProbation = 1h;

bool is_slow(size_t bytes, Duration took) {
  return static_cast<double>(bytes) < kLeastBytesPerSecond * std::chrono::duration<double>(took).count();
}

// Returns how long it takes to send about that many bytes and to receive as many, or nothing if the link
// fails. At the limit it closes the link. It begins with an answer, so that one pause spoils only one
// transfer.
Task<std::optional<Duration>> time_transfer(Env& env, std::shared_ptr<Link> link, size_t bytes,
                                            Duration limit) {
  constexpr size_t kCasBytes = sizeof(wire::VerbHeader) + (2 * kWordBytes);
  constexpr size_t kReadBytes = 64;
  Round opening;
  opening.ping(*link);
  co_await opening;
  const Time start = env.now();
  Timer deadline(env, [&link] { link->close(); });
  deadline.at(start + limit);
  Word found;
  std::array<char, kReadBytes> ignored{};
  Round round;
  for (size_t sent = 0; sent < bytes; sent += (2 * kCasBytes) + sizeof(wire::VerbHeader)) {
    round.cas(*link, RegionOffset{0}, Word{}, Word{}, found);
    round.cas(*link, RegionOffset{0}, Word{}, Word{}, found);
    round.read(*link, RegionOffset{0}, ignored);
  }
  const bool finished = co_await round;
  const Duration took = env.now() - start;
  co_await sleep_for(env, 0ns);  // A link must not be destroyed from inside its own event.
  co_return finished || took >= limit ? std::optional(took) : std::nullopt;
}

class SlowServerWatch final : public KeeperHost::Running {
 public:
  SlowServerWatch(Env& env, Coordinator& coordinator, KeeperHost& host, const HealthBoard& board,
                  ClientSettings settings)
      : env_(env),
        coordinator_(coordinator),
        host_(host),
        board_(board),
        settings_(std::move(settings)),
        peers_(env, settings_.secret, 2s) {
    tasks_.spawn(run());
    tasks_.spawn(answer_headcounts(
        peers_, [this] { return !board_.read() || board_.read()->spec.level < kLatestLevel; }));
  }

 private:
  enum class Finding : uint8_t { kFast, kSlow, kSlowAndToDrain };
  struct Record {
    std::shared_ptr<Link> measured_on;
    Duration glance{0};  // How long the last one took.
    Time slow_at;
    Duration probation = kFirstProbation / 2;
  };

  Task<> run() {
    for (size_t turn = 0;; ++turn) {
      // A server that has just returned is measured at once, before much data has gone to it.
      const bool some_are_dead = board_.read() && !board_.read()->dead.empty();
      const Time next_round = env_.now() + kBetweenRounds;
      const auto dead_before = some_are_dead ? board_.read()->dead : std::set<std::string>();
      while (env_.now() < next_round && (!some_are_dead || board_.read()->dead == dead_before))
        co_await sleep_for(env_, some_are_dead ? 20ms : kBetweenRounds);
      const auto health = board_.read();
      if (!health || !health->leads || !health->in_touch || health->doubted) continue;
      const std::vector<ServerSpec>& servers = health->spec.servers;
      for (const ServerSpec& server : servers) {
        if (health->dead.contains(server.address) || (server.draining && !server.slow)) continue;
        const std::shared_ptr<Link> link = peers_.at(server.address).shared_link();
        const bool is_new = std::exchange(records_[server.address].measured_on, link) != link;
        if (is_new || server.slow || health->laggards.contains(server.address) ||
            &server == &servers[turn % servers.size()])
          co_await examine(server, *health);
      }
    }
  }

  Task<> examine(const ServerSpec& server, const ClusterHealth& health) {
    Record& record = records_[server.address];
    const auto glance = co_await time_transfer(env_, record.measured_on, kGlanceBytes, kLongestGlance);
    if (!glance) co_return;
    record.glance = *glance;
    if (is_slow(kGlanceBytes, *glance) && co_await proves_slow(server, health, *glance)) {
      record.slow_at = env_.now();
      if (!server.slow) record.probation = std::min(2 * record.probation, kLongestProbation);
      // Its copies move at once. The look that weighs a drain passes through its link, and is quicker then.
      if (!server.slow) co_await mark(server, Finding::kSlow);
      // A group that has lost another server since may need this one again.
      if (!server.slow || !server.draining || !health.dead.empty())
        co_await mark(server, Finding::kSlowAndToDrain);
    } else if (server.slow && env_.now() - record.slow_at >= record.probation) {
      co_await mark(server, Finding::kFast);
    }
  }

  // The median of the others. The quickest could be on this keeper's machine, and make all the rest look
  // slow.
  const ServerSpec* typical_other(const ServerSpec& server, const ClusterHealth& health) {
    std::vector<const ServerSpec*> others;
    for (const ServerSpec& other : health.spec.servers) {
      if (other.address != server.address && !other.slow && !other.draining &&
          !health.dead.contains(other.address))
        others.push_back(&other);
    }
    std::ranges::sort(others, {}, [&](const ServerSpec* other) {
      return std::pair(records_[other->address].glance, other);
    });
    return others.empty() ? nullptr : others[(others.size() - 1) / 2];
  }

  Task<bool> proves_slow(const ServerSpec& server, const ClusterHealth& health, Duration glance) {
    const ServerSpec* reference = typical_other(server, health);
    if (reference == nullptr) co_return false;
    // A trial that is cut short ends its connection. They are set up together, which takes long on a full
    // link.
    std::array<std::shared_ptr<Link>, kTrials> links;
    for (auto& link : links) link = std::make_shared<Link>(peers_.sender(), server.address, 0);
    Duration quickest_other = Duration::max();
    for (const auto& link : links) {
      // If another is nearly as slow, the cause is this keeper's own link or machine.
      const auto other = co_await time_transfer(env_, peers_.at(reference->address).shared_link(),
                                                kTrialBytes, kLongestTrial);
      if (!other) co_return false;
      quickest_other = std::min(quickest_other, *other);
      const auto fails = [&](Duration took) {
        return is_slow(kTrialBytes, took) && took >= kFasterOther * *other;
      };
      // On a very slow link a part of the trial is enough to fail it, and the rest would only add to the
      // queue.
      const auto took = co_await time_transfer(env_, link, fails(glance / 2) ? kGlanceBytes : kTrialBytes,
                                               std::max(kLongestGlance, kFasterOther * *other));
      if (!took || !fails(*took)) co_return false;
    }
    const wire::Load before = links.front()->welcome().load;
    // A link that is merely full, either way, fails the trials too, and its successor's would be as full. But
    // it moves many bytes meanwhile.
    const auto after = co_await read_load(server.address);
    if (!after) co_return false;
    const uint64_t moved =
        std::max(after->bytes_received - before.bytes_received, after->bytes_sent - before.bytes_sent);
    const Duration span(after->uptime_ns - before.uptime_ns);
    const double trials_moved = static_cast<double>(moved) / kTrialBytes;
    co_return moved == 0 || (is_slow(moved, span) && kFasterOther * trials_moved * quickest_other < span);
  }

  // A server tells its counters when a connection is set up.
  Task<std::optional<wire::Load>> read_load(std::string address) {
    Link link(peers_.sender(), address, 0);
    Round round;
    round.ping(link);
    const bool answered = co_await round;
    co_await sleep_for(env_, 0ns);  // A link must not be destroyed from inside its own event.
    co_return answered ? std::optional(link.welcome().load) : std::nullopt;
  }

  // A slow server is reported in any case, and drained if its group can do without it.
  Task<> mark(const ServerSpec& server, Finding finding) {
    const bool slow = finding != Finding::kFast;
    const bool may_drain = finding == Finding::kSlowAndToDrain;
    Operator admin(env_, coordinator_, settings_);
    ClusterStatus status = may_drain ? co_await admin.look() : ClusterStatus{};
    // The drain is weighed against having the server, also once it has begun.
    for (ServerSpec& listed : status.spec.servers)
      listed.draining = listed.draining && listed.address != server.address;
    bool drains = false;
    const Verdict verdict = co_await admin.edit([&](Spec& spec) -> Failure {
      // A higher serial on an old copy of the spec would hide that etcd has gone back.
      if (spec.serial < board_.read()->spec.serial) return "etcd has lost data";
      const auto listed = std::ranges::find(spec.servers, server.address, &ServerSpec::address);
      if (listed == spec.servers.end() || (listed->draining && !listed->slow))
        return "an operator is taking it out";
      if (finding == Finding::kSlow && listed->slow) return "nothing changes";
      const std::pair before(listed->slow, listed->draining);
      listed->slow = slow;
      listed->draining = may_drain;
      if (may_drain &&
          (status.verdict.status != TESSERA_OK || find_fault(spec) || find_weakness(status, spec)))
        listed->draining = false;
      drains = listed->draining;
      return std::pair(slow, drains) == before ? Failure("nothing changes") : std::nullopt;
    });
    if (verdict.status != TESSERA_OK) co_return;
    host_.log(slow ? Severity::kWarning : Severity::kInfo,
              server.address + (!slow        ? " is no longer slow"
                                : !may_drain ? " is behind a slow link"
                                : drains     ? " is behind a slow link, and is being drained"
                                             : " is behind a slow link, and its group cannot do without it"));
  }

  Env& env_;
  Coordinator& coordinator_;
  KeeperHost& host_;
  const HealthBoard& board_;
  const ClientSettings settings_;
  Peers peers_;
  std::map<std::string, Record> records_;
  Scope tasks_;
};

}  // namespace

std::unique_ptr<KeeperHost::Running> watch_for_slow_servers(Env& env, Coordinator& coordinator,
                                                            KeeperHost& host, const HealthBoard& board,
                                                            ClientSettings settings) {
  return std::make_unique<SlowServerWatch>(env, coordinator, host, board, std::move(settings));
}

}  // namespace tessera
