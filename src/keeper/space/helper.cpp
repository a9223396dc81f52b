#include "keeper/space/helper.h"

#include "base/check.h"
#include "format/loan.h"
#include "keeper/membership/awake_clock.h"
#include "keeper/space/block_maker.h"
#include "remote/headcount.h"
#include "remote/peers.h"

namespace tessera {
namespace {

constexpr Duration kBetweenLooks = 500ms;
// At all servers of a group that has had an offer within the time above. The next may lie on any of them.
constexpr Duration kBetweenEagerLooks = 10ms;
constexpr Duration kSilence = 2s;
// A helper that can do nothing must not take the offers from those that can.
constexpr Duration kAfterFailure = 1s;
// One block is checked while the next part of the other is on its way.
constexpr int kBlocksAtOnce = 2;

// The columns of one order are the members from 1 on, and its target is the last.
class Connections final : public SegmentReader::Members {
 public:
  Column add(std::shared_ptr<Link> link, uint32_t extent) {
    links_.push_back(std::move(link));
    return {static_cast<uint32_t>(links_.size()), extent};
  }
  Link* if_up(uint32_t member) override { return links_[member - 1].get(); }
  Link* if_down(uint32_t /*member*/) override { return nullptr; }

 private:
  std::vector<std::shared_ptr<Link>> links_;
};

class Helper final : public KeeperHost::Running {
 public:
  Helper(Env& env, const Secret& secret, const HealthBoard& board)
      : env_(env), board_(board), geometry_(board.read()->spec.geometry), peers_(env, secret, kSilence) {
    tasks_.spawn(run());
    tasks_.spawn(answer_headcounts(peers_, [this] { return board_.read()->spec.level < kLatestLevel; }));
  }

 private:
  struct Group {
    Time eager_until;
  };
  struct Job {
    std::shared_ptr<Link> link;  // That the entry names.
    ShardId shard;
    uint32_t extent;
    uint64_t ticket;
  };

  bool is_free() const { return jobs_ < kBlocksAtOnce && env_.now() >= rests_until_; }

  Task<> run() {
    for (Time next_look = env_.now() + until_next(env_, kBetweenLooks);;) {
      const bool at_all = env_.now() >= next_look;
      if (at_all) next_look = env_.now() + until_next(env_, kBetweenLooks);
      const bool eager = look(at_all);
      co_await news_.wait_at_most(eager ? kBetweenEagerLooks
                                        : std::max<Duration>(next_look - env_.now(), 1ns));
    }
  }

  // Returns whether any group has had an offer lately.
  bool look(bool at_all) {
    const auto health = board_.read();
    const Spec& spec = health->spec;
    if (spec.geometry.cluster_id != geometry_.cluster_id) return false;
    peers_.for_each([&](Peer& peer) {
      if (at_all && (health->dead.contains(peer.address()) || spec.find(peer.address()) == nullptr))
        peer.hang_up();
    });
    bool any = false;
    for (const ServerSpec& listed : spec.servers) {
      if (listed.draining || health->dead.contains(listed.address)) continue;
      Group& group =
          groups_[TESSERA_MUTANT(eager_at_one_server) ? &listed - spec.servers.data() : listed.group];
      const bool eager = env_.now() < group.eager_until;
      any = any || eager;
      if (visiting_.contains(listed.address) || !is_free() || !(eager || at_all)) continue;
      std::vector<ShardId> shards;
      for (ShardId shard{}; shard < spec.shard_groups.size(); ++shard) {
        if (spec.shard_groups[shard] == listed.group) shards.push_back(shard);
      }
      tasks_.spawn(visit(group, listed.address, std::move(shards)));
    }
    return any;
  }

  Task<> visit(Group& group, std::string address, std::vector<ShardId> shards) {
    visiting_.insert(address);
    const std::shared_ptr<Link> link = peers_.at(address).shared_link();
    RegionHeader header;
    std::vector<LoanNotice> notices(shards.size());
    Round round;
    round.read(*link, kRegionHeaderAt, mutable_bytes_of(header));
    for (size_t i = 0; i < shards.size(); ++i)
      round.read(*link, LoanNotice::place(directory_, shards[i]), mutable_bytes_of(notices[i]));
    if ((co_await round) && header == RegionHeader::of(geometry_)) {
      const uint64_t extents = link->welcome().region_bytes / geometry_.extent_bytes;
      std::erase_if(notices, [&](LoanNotice each) { return each.first >= each.end || each.end > extents; });
      // The helpers begin with different shards.
      for (size_t left = notices.size(), next = env_.random(); left > 0 && is_free(); --left)
        co_await take_offers(group, link, notices[next++ % notices.size()]);
    }
    // A link must not be destroyed from inside its own event.
    co_await sleep_for(env_, 0ns);
    visiting_.erase(address);
  }

  Task<> take_offers(Group& group, std::shared_ptr<Link> link, LoanNotice notice) {
    std::vector<ExtentEntry> entries(notice.end - notice.first);
    Round round;
    round.read(*link, directory_.extent_entry(notice.first), mutable_bytes_in(entries));
    if (!co_await round) co_return;
    for (uint32_t i = 0; i < entries.size() && is_free(); ++i) {
      const LoanState state = LoanState::of(entries[i]);
      // Where others have been quicker, more offers will follow.
      if (state.stage != LoanState::kNotLent) group.eager_until = env_.now() + kBetweenLooks;
      if (state.stage == LoanState::kOffered)
        tasks_.spawn(work(group, {link, entries[i].shard(), notice.first + i, state.number}));
    }
  }

  Task<> work(Group& group, Job job) {
    ++jobs_;
    const LoanState taken{job.link->welcome().connection, LoanState::kTaken};
    if (co_await swap(job, {job.ticket, LoanState::kOffered}, taken) || TESSERA_MUTANT(help_unasked)) {
      TESSERA_PROBE("offer taken");
      const BlockMaker::Result result = co_await make_block(job);
      if (result == BlockMaker::Result::kInterrupted) rests_until_ = env_.now() + kAfterFailure;
      const bool done = result == BlockMaker::Result::kGood;
      co_await swap(job, taken, {job.ticket, done ? LoanState::kDone : LoanState::kRefused});
    }
    co_await sleep_for(env_, 0ns);
    --jobs_;
    group.eager_until = env_.now() + kBetweenLooks;
    news_.notify();
  }

  Task<bool> swap(const Job& job, LoanState from, LoanState to) {
    Word found;
    Round round;
    round.cas(*job.link, directory_.extent_entry(job.extent), from.entry(job.shard), to.entry(job.shard),
              found);
    co_return (co_await round) && found == from.entry(job.shard);
  }

  Task<std::optional<BlockOrder>> read_order(const Job& job) {
    std::string stored(BlockOrder::most_bytes(geometry_), 0);
    Round round;
    round.read(*job.link, RegionOffset{job.extent * geometry_.extent_bytes}, stored);
    if (!co_await round || BlockOrder::ticket_of(stored) != job.ticket) co_return std::nullopt;
    co_return BlockOrder::decode(geometry_, stored);
  }

  // Null unless that very process answers.
  Task<std::shared_ptr<Link>> reach(const BlockOrder::Source& source) {
    if (board_.read()->spec.find(source.address) == nullptr) co_return nullptr;
    const std::shared_ptr<Link> link = peers_.at(source.address).shared_link();
    Round opening;
    if (!link->open()) opening.ping(*link);
    if ((co_await opening) && link->welcome().incarnation == source.incarnation) co_return link;
    // The address may lead elsewhere by now.
    link->close();
    co_return nullptr;
  }

  Task<BlockMaker::Result> make_block(const Job& job) {
    const std::optional<BlockOrder> order = co_await read_order(job);
    if (!order) co_return BlockMaker::Result::kInterrupted;
    Connections connections;
    Segment segment{.k = order->k, .stripes = order->stripes};
    for (const BlockOrder::Source& source : order->columns) {
      std::shared_ptr<Link> link = co_await reach(source);
      if (!link && !source.address.empty()) co_return BlockMaker::Result::kInterrupted;
      segment.columns.push_back(connections.add(std::move(link), source.extent));
    }
    BlockMaker maker(geometry_, job.shard, segment, order->column,
                     order->columns[order->column].address.empty(), connections.add(job.link, job.extent));
    SegmentReader reader(env_, geometry_, connections);
    if (scratches_.empty()) scratches_.emplace_back();
    Scratch scratch = std::move(scratches_.back());
    scratches_.pop_back();
    auto result = BlockMaker::Result::kGood;
    while (result == BlockMaker::Result::kGood && !maker.finished())
      result = co_await maker.make_more(reader, spare_, scratch);
    scratches_.push_back(std::move(scratch));
    co_return result;
  }

  Env& env_;
  const HealthBoard& board_;
  const Geometry geometry_;
  const Directory directory_{geometry_};
  Peers peers_;
  SpareLinks spare_{env_, geometry_};
  Signal news_{env_};
  std::map<uint32_t, Group> groups_;
  std::set<std::string> visiting_;  // Addresses.
  std::vector<Scratch> scratches_;
  int jobs_ = 0;
  Time rests_until_;
  Scope tasks_;
};

}  // namespace

std::unique_ptr<KeeperHost::Running> start_helper(Env& env, const Secret& secret, const HealthBoard& board) {
  return std::make_unique<Helper>(env, secret, board);
}

}  // namespace tessera
