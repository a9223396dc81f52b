#include "upkeep/inspect.h"

#include "base/check.h"
#include "store/cluster.h"
#include "upkeep/placement.h"
#include "upkeep/segment_table.h"

namespace tessera {
namespace {

struct ServerReading {
  std::shared_ptr<Link> link;  // Null unless it answered.
  std::vector<ExtentEntry> extents;
  std::vector<EpochWord> epochs;
};

class Inspection {
 public:
  Inspection(Env& env, ClientSettings settings) : env_(env), cluster_(env, std::move(settings)) {}

  Task<ClusterStatus> run() {
    status_.verdict = co_await cluster_.open();
    if (status_.verdict.status != TESSERA_OK) co_return status_;
    const uint64_t first_revisions = sum_of_revisions();
    const std::set<std::string> answered = co_await cluster_.ask_everyone();
    status_.geometry = cluster_.geometry();
    for (uint32_t number = 0; number < status_.geometry.shards; ++number) {
      const Shard* shard = cluster_.shard(number);
      views_.push_back(shard != nullptr ? shard->view() : View{.shard = number});
    }
    spec_ = std::ranges::max(views_, {}, [](const View& view) { return view.spec.serial; }).spec;
    status_.spec_serial = spec_.serial;
    status_.tuning = spec_.tuning;

    TaskGroup reads(env_);
    for (const ServerSpec& server : spec_.servers) {
      if (answered.contains(server.address)) reads.spawn(read_server(server.address));
    }
    co_await reads.join();
    status_.shards.resize(views_.size());
    segments_.resize(views_.size());
    for (const View& view : views_) reads.spawn(read_shard(view));
    co_await reads.join();

    overtaken_ = overtaken_ || sum_of_revisions() != first_revisions;

    for (const View& view : views_) judge_shard(view);
    for (const ServerSpec& server : spec_.servers) judge_server(server);
    add_up();
    co_return status_;
  }

  // Whether a view changed meanwhile, so that the readings may not fit together.
  bool overtaken() const { return overtaken_; }

 private:
  uint64_t sum_of_revisions() {
    uint64_t sum = 0;
    for (uint32_t number = 0; number < cluster_.geometry().shards; ++number) {
      if (const Shard* shard = cluster_.shard(number)) sum += shard->view().revision;
    }
    return sum;
  }

  Task<> read_server(std::string address) {
    const Geometry& geometry = status_.geometry;
    const Directory directory(geometry);
    ServerReading reading{.link = cluster_.peers().at(address).shared_link()};
    RegionHeader header;
    Round opening;
    opening.read(*reading.link, kRegionHeaderAt, mutable_bytes_of(header));
    if (!co_await opening) co_return;
    reading.epochs.resize(geometry.shards);
    Round round;
    if (header == RegionHeader::of(geometry)) {
      reading.extents.resize(reading.link->welcome().region_bytes / geometry.extent_bytes);
      round.read(*reading.link, directory.extent_entry(0), mutable_bytes_in(reading.extents));
      for (uint32_t shard = 0; shard < geometry.shards; ++shard) {
        round.read(*reading.link, directory.signs(shard), mutable_bytes_of(reading.epochs[shard]));
      }
    }
    if (co_await round) servers_[address] = std::move(reading);
  }

  // Null unless that incarnation has answered.
  const ServerReading* reading_of(const View& view, uint32_t id) const {
    const Member* member = view.member(id);
    if (member == nullptr) return nullptr;
    const auto found = servers_.find(member->address);
    return found != servers_.end() && found->second.link->welcome().incarnation == member->incarnation
               ? &found->second
               : nullptr;
  }

  // While a block is being moved the copies' tables differ, and either could be the one that lasts.
  static void merge(const std::vector<Segment>& table, std::optional<std::vector<Segment>>& all) {
    if (!all) all.emplace();
    std::map<uint32_t, Segment> known;
    for (const Segment& segment : *all) known[segment.id] = segment;
    for (const Segment& segment : table) {
      if (known[segment.id].columns != segment.columns) all->push_back(segment);
    }
  }

  Task<> read_shard(const View& view) {
    for (const Copy& copy : view.copies) {
      const ServerReading* server = reading_of(view, copy.member);
      if (server == nullptr) continue;
      Report report;
      Round round;
      if (&copy == view.copies.data())
        round.read(*server->link, Directory(status_.geometry).report(view.shard), mutable_bytes_of(report));
      if (co_await round && &copy == view.copies.data()) status_.shards[view.shard].report = report;
      const auto table = co_await read_segments(*server->link, view, copy);
      if (table) merge(*table, segments_[view.shard]);
      if (!table && !TESSERA_MUTANT(whole_unread)) half_read_.insert(view.shard);
      EpochWord latest;
      Round behind;
      behind.read(*server->link, Directory(status_.geometry).signs(view.shard), mutable_bytes_of(latest));
      if (co_await behind && latest.revision > view.revision) overtaken_ = true;
      if (TESSERA_MUTANT(home_table_first) && segments_[view.shard]) break;
    }
  }

  int can_lose(const View& view, const IsAlive& alive) const {
    if (!segments_[view.shard]) return -1;
    int least = std::min(index_can_lose(view, alive), static_cast<int>(status_.geometry.m));
    for (const Segment& segment : *segments_[view.shard])
      least = std::min(least, segment_can_lose(view, segment, alive));
    return least;
  }

  // How well the next segment could be placed, which is all there is to say of a shard that has none.
  static int next_segment_can_lose(const View& view, const IsAlive& alive) {
    std::map<uint32_t, uint64_t> free;
    for (const Member& member : view.members) free[member.id] = alive(member.id) ? kMaxColumns : 0;
    const auto segment = place_segment(view, widest_k(view, free), free);
    return segment ? segment_can_lose(view, *segment, alive) : 0;
  }

  void judge_shard(const View& view) {
    ShardStatus& shard = status_.shards[view.shard];
    const IsAlive alive = [&](uint32_t member) {
      return view.is_up(member) && reading_of(view, member) != nullptr;
    };
    shard.shard = view.shard;
    shard.group = spec_.shard_groups[view.shard];
    shard.epoch = view.epoch;
    shard.keeper = view.keeper;
    shard.serving = view.active;
    shard.moving = view.spec.serial != spec_.serial || view.copies.size() > status_.geometry.m + 1 ||
                   shard.report.to_move_bytes > 0;
    for (const Copy& copy : view.copies) {
      const Member* member = view.member(copy.member);
      (&copy == view.copies.data() ? shard.home : shard.standbys.emplace_back()) =
          member != nullptr ? member->address : "";
      shard.serving = shard.serving && alive(copy.member) &&
                      reading_of(view, copy.member)->epochs[view.shard].epoch == view.epoch;
      shard.moving = shard.moving || (view.is_up(copy.member) && !is_eligible(view, copy.member));
    }
    shard.index_lost = view.copies.empty() ? view.revision == 0 : index_can_lose(view, alive) < 0;
    shard.log_lost = view.stranded && view.unreadable_logs != 0;
    std::set<uint32_t> lost;  // A segment is listed twice while the copies' tables differ.
    for (const Segment& segment : segments_[view.shard].value_or(std::vector<Segment>())) {
      if (segment_can_lose(view, segment, alive) < 0) lost.insert(segment.id);
      for (const Column& column : segment.columns)
        shard.moving = shard.moving || (view.is_up(column.member) && !is_eligible(view, column.member));
    }
    shard.lost_segments = lost.size();
    shard.can_lose = shard.log_lost ? -1 : can_lose(view, alive);
    if (shard.can_lose > 0) shard.can_lose = std::min(shard.can_lose, next_segment_can_lose(view, alive));
    // Until the view has a loss, even of an empty server, a keeper that takes over counts it as a new one.
    const auto noted = [&](const Member& member) { return !member.up || alive(member.id); };
    // The view itself must survive too, should etcd not.
    const auto told = [&](const Copy& copy) {
      return reading_of(view, copy.member)->epochs[view.shard].revision >= view.revision;
    };
    shard.whole = shard.serving && !half_read_.contains(view.shard) &&
                  std::cmp_greater_equal(shard.can_lose, status_.geometry.m) &&
                  std::ranges::all_of(view.members, noted) && std::ranges::all_of(view.copies, told);
  }

  void judge_server(const ServerSpec& spec) {
    ServerStatus server{.address = spec.address,
                        .rack = spec.rack,
                        .group = spec.group,
                        .draining = spec.draining,
                        .ok_to_stop = true};
    if (const auto found = servers_.find(spec.address); found != servers_.end()) {
      server.reachable = server.joined = true;
      server.region_bytes = found->second.link->welcome().region_bytes;
      server.allocated_bytes =
          (found->second.extents.size() - std::ranges::count_if(found->second.extents, &ExtentEntry::free)) *
          status_.geometry.extent_bytes;
    }
    for (const View& view : views_) {
      const Member* member = view.member_at(spec.address);
      const uint32_t id = member != nullptr ? member->id : ~0U;
      if (spec_.shard_groups[view.shard] == spec.group)
        server.joined = server.joined && view.is_up(id) && reading_of(view, id) != nullptr;
      // A shard whose view is unread may be anywhere, and one that has not let go of the server may use it.
      const ServerSpec* known = view.spec.find(spec.address);
      const bool unaware = spec.draining && (known == nullptr || !known->draining ||
                                             (member != nullptr && !TESSERA_MUTANT(use_drained)));
      if ((view.revision == 0 || unaware) && (member != nullptr || !TESSERA_MUTANT(drained_unseen)))
        server.holds_data = true;
      if (view.revision == 0) server.ok_to_stop = false;
      if (member == nullptr) continue;
      for (const Copy& copy : view.copies) {
        if (copy.member == id) ++(&copy == view.copies.data() ? server.homes : server.standbys);
      }
      const auto holds = [id](const Segment& segment) {
        return std::ranges::count(segment.columns, id, &Column::member) != 0;
      };
      const bool involved = !segments_[view.shard] || std::ranges::any_of(*segments_[view.shard], holds) ||
                            std::ranges::count(view.copies, id, &Copy::member) != 0 ||
                            std::ranges::count(view.retired, id, &Copy::member) != 0;
      server.holds_data = server.holds_data || involved;
      const IsAlive others = [&](uint32_t other) {
        return other != id && view.is_up(other) && reading_of(view, other) != nullptr;
      };
      // A shard serves only with a home and a standby.
      const bool two_left = std::ranges::count_if(view.members, others, &Member::id) >= 2;
      if (involved && (can_lose(view, others) < 0 || !two_left)) server.ok_to_stop = false;
    }
    status_.servers.push_back(std::move(server));
  }

  void add_up() {
    const auto& shards = status_.shards;
    status_.serving = std::ranges::all_of(shards, &ShardStatus::serving);
    status_.whole = std::ranges::all_of(shards, &ShardStatus::whole);
    status_.moving = std::ranges::any_of(shards, &ShardStatus::moving);
    status_.can_lose = std::ranges::min(shards, {}, &ShardStatus::can_lose).can_lose;
    Report& total = status_.total = shards.front().report;
    for (const ShardStatus& shard : std::span(shards).subspan(1)) {
      for (const auto field :
           {&Report::keys, &Report::live_bytes, &Report::used_bytes, &Report::allocated_bytes,
            &Report::usable_bytes, &Report::garbage_bytes, &Report::log_bytes, &Report::index_slots,
            &Report::to_move_bytes, &Report::damaged_segments, &Report::lost_keys, &Report::full,
            &Report::folded_bytes, &Report::cleaned_bytes, &Report::moved_bytes, &Report::repairs,
            &Report::expired_keys, &Report::clients_cut, &Report::failovers}) {
        total.*field += shard.report.*field;
      }
      for (const auto field : {&Report::scrubs_done, &Report::scrub_percent, &Report::counted}) {
        total.*field = std::min(total.*field, shard.report.*field);
      }
      total.written_at_ms = std::min(total.written_at_ms, shard.report.written_at_ms);
    }
  }

  Env& env_;
  Cluster cluster_;
  ClusterStatus status_;
  bool overtaken_ = false;
  std::set<uint32_t> half_read_;  // Shards with a copy that went silent before its table was read.
  Spec spec_;
  std::vector<View> views_;
  std::map<std::string, ServerReading> servers_;
  std::vector<std::optional<std::vector<Segment>>> segments_;
};

}  // namespace

Task<ClusterStatus> inspect(Env& env, ClientSettings settings) {
  for (int tries = 1;; ++tries) {
    Inspection inspection(env, settings);
    ClusterStatus status = co_await inspection.run();
    // A link must not be destroyed from inside its own event.
    co_await sleep_for(env, 0ns);
    // Bad news from a reading that a change overtook may be false.
    if (status.whole || !inspection.overtaken() || tries == 4) co_return status;
  }
}

}  // namespace tessera
