#include "admin/inspect.h"

#include <ranges>

#include "admin/rack_goal.h"
#include "base/check.h"
#include "client/routing/cluster.h"
#include "format/chunk.h"
#include "format/layout.h"
#include "format/offspring.h"
#include "format/vote_only.h"
#include "keeper/failover/election.h"
#include "keeper/space/failover_room.h"
#include "keeper/space/placement.h"
#include "keeper/space/segment_table.h"

namespace tessera {
namespace {

// How long a server that the keepers count as up may be silent here. One lost packet costs a new connection
// 1 s, and a second one 2 s more.
constexpr Duration kPatience = 4s;
constexpr Duration kPulseLasts = 2s;

struct ServerReading {
  std::shared_ptr<Link> link;  // Null unless it answered.
  std::vector<ExtentEntry> extents;
  std::vector<EpochWord> epochs;
  std::vector<PromiseWord> promises;
  Attendance::Reading stamp;
  Duration round_trip{0};
  std::optional<uint64_t> life;  // Empty if its memory has gone back in time.

  bool is(const Member& member) const {
    return link->welcome().incarnation == member.incarnation && life == member.life;
  }
};

View without_racks(View view) {
  for (Member& member : view.members) member.rack.clear();
  return view;
}

// One segment for each set of servers, which is all that its protection rests on. Thousands share a few.
std::vector<Segment> one_of_each_layout(const std::vector<Segment>& segments) {
  std::set<std::vector<uint32_t>> seen;
  std::vector<Segment> layouts;
  for (const Segment& segment : segments) {
    std::vector<uint32_t> members;
    std::ranges::transform(segment.columns, std::back_inserter(members), &Column::member);
    std::ranges::sort(members);
    if (seen.insert(std::move(members)).second) layouts.push_back(segment);
  }
  return layouts;
}

// With the voters that a keeper elects if it is told that the servers which are down may be up. That gives
// their racks their votes back.
struct Reelection {
  std::set<std::string> down;
  View view;

  explicit Reelection(const View& present) {
    for (const Member& each : present.members) {
      if (!each.up && !present.is_displaced(each)) down.insert(each.address);
    }
    if (down.empty()) return;
    view = present;
    view.voters = elect_voters(present, down);
  }
};

void judge_by_shards(ClusterStatus& status) {
  status.serving = std::ranges::all_of(status.shards, &ShardStatus::serving) &&
                   std::ranges::none_of(status.shards, &ShardStatus::awaits_restore);
  status.whole = std::ranges::all_of(status.shards, &ShardStatus::whole);
}

class Inspection {
 public:
  Inspection(Env& env, ClientSettings settings, const ClusterStatus& earlier)
      : env_(env), earlier_(earlier), cluster_(env, std::move(settings)) {}

  Task<ClusterStatus> run() {
    const Duration usual = cluster_.settings().silence;
    cluster_.peers().sender().silence = std::max(kPatience, usual);
    watcher_.spawn(watch_silence(usual));
    status_.verdict = co_await cluster_.open();
    if (status_.verdict.status != TESSERA_OK) co_return status_;
    std::vector<uint64_t> first_revisions = revisions();
    const std::set<std::string> answered = co_await cluster_.ask_everyone();
    status_.geometry = cluster_.geometry();
    for (ShardId number{}; number < cluster_.shards(); ++number) {
      const Shard* shard = cluster_.shard(number);
      views_.push_back(shard != nullptr ? shard->view() : View{.shard = number});
    }
    merge_specs();
    status_.tuning = spec_.tuning;
    status_.now_ms = cluster_.peers().sender().clock().unix_ms(env_.now());
    status_.spec = spec_;

    TaskGroup reads(env_);
    for (const ServerSpec& server : spec_.servers) {
      if (answered.contains(server.address)) {
        reads.spawn(read_server(server.address));
      } else {
        redials_[server.address] = std::make_unique<Link>(cluster_.peers().sender(), server.address, 0);
      }
    }
    co_await reads.join();
    co_await compare_progress();
    match_members();
    if (servers_.size() < spec_.servers.size()) co_await read_pulses();
    status_.shards.resize(views_.size());
    segments_.resize(views_.size());
    for (const View& view : views_) reads.spawn(read_shard(view));
    co_await reads.join();
    for (const auto& segments : segments_)
      layouts_.push_back(segments ? one_of_each_layout(*segments) : std::vector<Segment>());
    for (const View& view : views_) reelections_.emplace_back(view);

    const std::vector<uint64_t> last_revisions = revisions();
    first_revisions.resize(last_revisions.size());
    for (ShardId shard{}; shard < last_revisions.size(); ++shard) {
      if (first_revisions[shard] != last_revisions[shard]) overtaken_.insert(shard);
    }

    const FailoverRoom room(spec_, views_, free_extents());
    std::vector<View> unracked;
    std::ranges::transform(views_, std::back_inserter(unracked), without_racks);
    const FailoverRoom room_by_server(spec_, unracked, free_extents());
    for (const View& view : views_) judge_shard(view, room, room_by_server);
    for (const ServerSpec& server : spec_.servers) judge_server(server, room);
    add_up();
    read_welcomes();
    status_.views = views_;
    co_return status_;
  }

 private:
  // Ends the wait for a server after the usual silence, unless the latest views have it as up. One that
  // was silent through the earlier reading has had that wait.
  Task<> watch_silence(Duration usual) {
    for (;;) {
      co_await sleep_for(env_, usual / 10);
      cluster_.peers().for_each([&](Peer& peer) {
        const ServerStatus* before = earlier_.find(peer.address());
        const Duration wait = before != nullptr && before->silent ? usual / 10 : usual;
        if (peer.current() == nullptr || !peer.current()->quiet_since(env_.now() - wait)) return;
        if (const Shard* shard = shard_that_counts_on(peer.address())) {
          cluster_.look_for_views(*shard);
        } else {
          peer.current()->close(Link::Fault::kSilent);
        }
      });
    }
  }

  const Shard* shard_that_counts_on(const std::string& address) {
    for (ShardId number{}; number < cluster_.shards(); ++number) {
      const Shard* shard = cluster_.shard(number);
      const Member* member = shard != nullptr ? shard->view().member_at(address) : nullptr;
      if (member != nullptr && member->up) return shard;
    }
    return nullptr;
  }

  // Keepers that are told to bear a longer silence than this reading has would not suspect a server yet.
  Task<> read_pulses() {
    const auto board =
        std::ranges::find_if(servers_, [](const auto& entry) { return !entry.second.extents.empty(); });
    if (board == servers_.end() || 2 * spec_.tuning.silence_ms * 1ms > kPatience) co_return;
    pulses_.resize(pulse_seats(status_.geometry.most_shards()));
    Round round;
    round.read(*board->second.link, Directory(status_.geometry).pulse(0), mutable_bytes_in(pulses_));
    const int64_t oldest_ms = cluster_.peers().sender().clock().unix_ms(env_.now() - kPulseLasts);
    co_await round;
    std::erase_if(pulses_,
                  [&](const Pulse& pulse) { return !pulse.intact() || pulse.sent_at_ms < oldest_ms; });
  }

  bool has_refused(const std::string& address) const {
    const auto redial = redials_.find(address);
    return redial != redials_.end() && redial->second->fault() == Link::Fault::kRefused;
  }

  // Whether a keeper hears a member that does not answer this machine.
  bool is_silent_only_here(const View& view, uint32_t id) const {
    if (!view.is_up(id)) return false;
    const std::string& address = view.member(id)->address;
    return !servers_.contains(address) && !has_refused(address) &&
           std::ranges::any_of(pulses_, [&](const Pulse& pulse) { return pulse.hears(address); });
  }

  // Takes the latest spec. A server that has left it is listed as draining while any shard still knows it.
  void merge_specs() {
    const auto serial = [](const View& view) { return view.spec.serial; };
    spec_ = std::ranges::max_element(views_, {}, serial)->spec;
    status_.followed_serial = std::ranges::min_element(views_, {}, serial)->spec.serial;
    for (const View& view : views_) {
      add_shards(spec_, view.spec.shards());
      for (const Member& member : view.members) {
        if (spec_.find(member.address) != nullptr) continue;
        spec_.servers.push_back(*view.spec.find(member.address));
        set_leaving(spec_.servers.back(), true);
      }
    }
  }

  std::vector<uint64_t> revisions() {
    std::vector<uint64_t> all(cluster_.shards());
    for (ShardId number{}; number < all.size(); ++number) {
      if (const Shard* shard = cluster_.shard(number)) all[number] = shard->view().revision;
    }
    return all;
  }

  Task<> read_server(std::string address) {
    const Geometry& geometry = status_.geometry;
    const Directory directory(geometry);
    // The cluster may be asking that server for views too, and hangs up when it has them.
    Peer& peer = TESSERA_MUTANT(status_shares_a_link)
                     ? cluster_.peers().at(address)
                     : own_peers_.emplace_back(cluster_.peers().sender(), address, 0);
    ServerReading reading{.link = peer.shared_link()};
    RegionHeader header;
    Round opening;
    opening.read(*reading.link, kRegionHeaderAt, mutable_bytes_of(header));
    const Time asked_at = env_.now();
    if (!co_await opening) co_return;
    reading.round_trip = env_.now() - asked_at;
    reading.epochs.resize(views_.size());
    reading.promises.resize(views_.size());
    Round round;
    if (header == RegionHeader::of(geometry)) {
      reading.extents.resize(reading.link->welcome().region_bytes / geometry.extent_bytes);
      reading.stamp.send(env_, round, *reading.link, directory);
      round.read(*reading.link, directory.extent_entry(0), mutable_bytes_in(reading.extents));
      for (ShardId shard{}; shard < views_.size(); ++shard) {
        round.read(*reading.link, directory.signs(shard), mutable_bytes_of(reading.epochs[shard]));
        round.read(*reading.link, directory.promise(shard), mutable_bytes_of(reading.promises[shard]));
      }
    }
    if (co_await round) servers_[address] = std::move(reading);
  }

  Task<> compare_progress() {
    std::vector<ProgressCheck::Server> links;
    links.reserve(servers_.size());
    for (const auto& [address, reading] : servers_) links.push_back({reading.link});
    ProgressCheck check(Directory(status_.geometry), std::move(links));
    co_await check.compare();
    auto seen = check.servers().begin();
    for (auto& [address, reading] : servers_) {
      if (seen->finding == ProgressCheck::Finding::kCurrent) reading.life = seen->progress.life;
      ++seen;
    }
  }

  // Null unless that incarnation has answered.
  const ServerReading* reading_of(const View& view, uint32_t id) const {
    const auto found = readings_[view.shard].find(id);
    return found != readings_[view.shard].end() ? found->second : nullptr;
  }

  void match_members() {
    for (const View& view : views_) {
      auto& readings = readings_.emplace_back();
      for (const Member& member : view.members) {
        const auto found = servers_.find(member.address);
        if (found != servers_.end() && found->second.is(member)) readings[member.id] = &found->second;
      }
    }
  }

  // Whether that member has answered at any address, whatever the view says of it.
  bool has_answered(const View& view, uint32_t id) const {
    const Member* member = view.member(id);
    return member != nullptr && std::ranges::any_of(std::views::values(servers_),
                                                    [&](const auto& server) { return server.is(*member); });
  }

  // Of each server that has answered.
  std::map<std::string, uint64_t> free_extents() const {
    std::map<std::string, uint64_t> free;
    for (const auto& [address, server] : servers_) {
      const uint64_t all = extents_in(status_.geometry, server.link->welcome().region_bytes);
      const uint64_t taken =
          server.extents.size() - std::ranges::count_if(server.extents, &ExtentEntry::free);
      free[address] = all - std::min(all, taken);
    }
    return free;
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

  // Without a keeper the report stands still, while the log goes on filling.
  Task<> measure_log(Link& home, const View& view) {
    const Copy& copy = view.copies.front();
    std::vector<Word> table(CopyLayout(view).log_units());
    Round round;
    const MutableBytes into = mutable_bytes_in(table);
    CopyLayout(view).for_each_part(copy, CopyLayout::chunk_entry(0), into.size(),
                                   [&](RegionOffset address, uint64_t at, uint64_t count) {
                                     round.read(home, address, into.subspan(at, count));
                                   });
    if (!co_await round) co_return;
    const auto is_taken = [&](Word word) { return !ChunkEntry(word ^ copy.mask()).free(); };
    status_.shards[view.shard].report.log_bytes =
        std::ranges::count_if(table, is_taken) * status_.geometry.log_unit_bytes;
  }

  // No record lies in a segment that one copy lacks, so the other copies are read only where the first has
  // one.
  Task<> read_shard(const View& view) {
    std::optional<std::vector<uint32_t>> in_use;
    for (const Copy& copy : view.copies) {
      const ServerReading* server = reading_of(view, copy.member);
      if (server == nullptr) continue;
      Report report;
      PassWords passes;
      Round round;
      if (const Directory directory(status_.geometry); &copy == view.copies.data()) {
        round.read(*server->link, directory.report(view.shard), mutable_bytes_of(report));
        round.read(*server->link, PassWords::at(directory, view.shard), mutable_bytes_of(passes));
      }
      if (co_await round && &copy == view.copies.data()) {
        // Clients go by this word, and a new home has it before it has a report.
        report.full |= server->epochs[view.shard].full;
        status_.shards[view.shard].report = report;
        status_.shards[view.shard].passes = passes;
        if (!status_.is_attended(status_.shards[view.shard])) co_await measure_log(*server->link, view);
      }
      std::vector<uint32_t> entries = in_use ? *in_use : all_segment_entries(status_.geometry);
      const auto table = co_await read_segments(*server->link, view, copy, entries);
      if (table && !in_use) in_use = std::move(entries);
      if (table) merge(*table, segments_[view.shard]);
      if (!table && !TESSERA_MUTANT(whole_unread)) half_read_.insert(view.shard);
      EpochWord latest;
      Round behind;
      behind.read(*server->link, Directory(status_.geometry).signs(view.shard), mutable_bytes_of(latest));
      const bool has_changed = co_await behind && latest.revision > view.revision;
      if (has_changed) overtaken_.insert(view.shard);
      // A copy's memory goes to other uses only in a later epoch.
      if (has_changed && latest.epoch != view.epoch) outdated_.insert(view.shard);
      if (TESSERA_MUTANT(home_table_first) && segments_[view.shard]) break;
    }
  }

  int can_lose(const View& view, const IsAlive& alive) const {
    if (!segments_[view.shard]) return -1;
    int least = std::min(index_can_lose(view, alive), static_cast<int>(status_.geometry.m));
    for (const Segment& segment : layouts_[view.shard])
      least = std::min(least, segment_can_lose(view, segment, alive));
    return least;
  }

  int can_lose_and_serve(const View& view, const IsAlive& alive, const FailoverRoom& room) const {
    const int for_the_data = can_lose(view, alive);
    if (for_the_data <= 0) return for_the_data;
    return std::min({for_the_data, next_segment_can_lose(view, alive),
                     std::max(service_can_lose(view, alive), 0), room.can_lose(view.shard),
                     std::max(quorum_can_lose(view, alive), 0)});
  }

  // Of the segments that could be read, whether those members are enough for each, and for the index.
  bool suffice(const View& view, const IsAlive& members) const {
    const auto is_readable = [&](const Segment& segment) {
      return segment_can_lose(view, segment, members) >= 0;
    };
    return (view.copies.empty() ? view.revision != 0 : index_can_lose(view, members) >= 0) &&
           std::ranges::all_of(layouts_[view.shard], is_readable);
  }

  // Notes whether the shard is unseen, whether it is short, and whether it is unsettled.
  void note_gaps(const View& view, const IsAlive& alive) {
    // Only a quorum is sure to know of the latest view. A group that the shard has left keeps an old one.
    if (view.revision == 0 || (!Tally(view.voters, alive).is_quorum() && !TESSERA_MUTANT(believe_old_view)))
      unseen_.insert(view.shard);
    const auto protects = [&](const Copy& copy) { return copy.complete && alive(copy.member); };
    const auto lacks_a_block = [&](const Segment& segment) {
      return !std::ranges::all_of(segment.columns, alive, &Column::member);
    };
    if (std::cmp_less_equal(std::ranges::count_if(view.copies, protects), status_.geometry.m) ||
        std::ranges::any_of(layouts_[view.shard], lacks_a_block))
      short_.insert(view.shard);
    // Until the view has a loss, even of an empty server, a keeper that takes over counts it as a new one.
    // And the present keeper may have moved a block there, which no table shows yet.
    const auto noted = [&](const Member& member) { return !member.up || alive(member.id); };
    // The view itself must survive too, should etcd not. A keeper sends it only behind its segment table.
    const auto told = [&](const Copy& copy) {
      const ServerReading* server = reading_of(view, copy.member);
      return server != nullptr && server->epochs[view.shard].revision >= view.revision;
    };
    // A view that is announced binds every later keeper, and its voters may not be those that are judged
    // here.
    const bool has_a_successor = std::ranges::any_of(view.members, [&](const Member& member) {
      return alive(member.id) &&
             contradicts(reading_of(view, member.id)->promises[view.shard], view.generation);
    });
    if (has_a_successor) overtaken_.insert(view.shard);
    if (has_a_successor || !std::ranges::all_of(view.members, noted) ||
        !std::ranges::all_of(view.copies, told))
      unsettled_.insert(view.shard);
    const auto can_vote = [&](uint32_t member) { return view.is_up(member); };
    if (!Tally(view.voters, can_vote).is_unanimous() || !Tally(view.former_voters, can_vote).is_unanimous())
      short_of_votes_.insert(view.shard);
  }

  // See keeper/failover/lapse.h.
  void judge_stamps(const View& view, ShardStatus& shard) const {
    bool all_have_lapsed = true;
    std::string missing;
    for (const Copy& copy : view.copies) {
      const ServerReading* server = reading_of(view, copy.member);
      const Member* member = view.member(copy.member);
      if (server == nullptr) {
        if (member != nullptr && !servers_.contains(member->address)) missing = member->address;
        continue;
      }
      const StampWord stamp = server->stamp.decoded();
      const bool has_lapsed = stamp.lapses != server->epochs[view.shard].lapses;
      // A keeper that shares the server's slow clock stamps by that clock.
      const int64_t now_ms = std::min(status_.now_ms, server->stamp.server_ms);
      const bool is_old =
          stamp.time_ms != 0 && (stamp.time_ms < now_ms - (kViewLease / 1ms) ||
                                 (stamp.server_lead_ms != 0 && server->stamp.age() > kViewLease));
      shard.unvouched = shard.unvouched || has_lapsed || is_old;
      all_have_lapsed = all_have_lapsed && has_lapsed;
    }
    if (shard.unvouched && all_have_lapsed) shard.awaited_copy = missing;
    shard.serving = shard.serving && !shard.unvouched;
  }

  void judge_shard(const View& view, const FailoverRoom& room, const FailoverRoom& room_by_server) {
    ShardStatus& shard = status_.shards[view.shard];
    const IsAlive alive = [&](uint32_t member) {
      return view.is_up(member) && reading_of(view, member) != nullptr;
    };
    // Such a server is no loss, but nothing counts on it for protection.
    const IsAlive only_cut_off = [&](uint32_t member) { return is_silent_only_here(view, member); };
    const IsAlive serves = [&](uint32_t member) { return alive(member) || only_cut_off(member); };
    // Nor is one that only the keepers miss, although the shard cannot use it.
    const IsAlive exists = [&](uint32_t member) {
      return serves(member) || (has_answered(view, member) && !TESSERA_MUTANT(list_unheard));
    };
    const auto must_be_left = [&](uint32_t member) {
      return view.is_up(member) && !is_eligible(view, member);
    };
    shard.shard = view.shard;
    shard.group = spec_.shard_groups[view.shard];
    shard.epoch = view.epoch;
    shard.log_capacity_bytes = view.log_bytes();
    shard.keeper = view.keeper;
    shard.lacks_quorum = !view.voters.empty() && quorum_can_lose(view, serves) < 0;
    shard.serving = view.active && !shard.lacks_quorum;
    note_gaps(view, alive);
    shard.moving = view.spec.serial != spec_.serial || view.is_to_split() ||
                   view.copies.size() > status_.geometry.m + 1 || shard.report.to_move_bytes > 0;
    for (const Copy& copy : view.copies) {
      const Member* member = view.member(copy.member);
      (&copy == view.copies.data() ? shard.home : shard.standbys.emplace_back()) =
          member != nullptr ? member->address : "";
      shard.serving =
          shard.serving &&
          (only_cut_off(copy.member) ||
           (alive(copy.member) && reading_of(view, copy.member)->epochs[view.shard].epoch == view.epoch));
      shard.moving = shard.moving || must_be_left(copy.member);
    }
    shard.index_lost = view.copies.empty() ? view.revision == 0 : index_can_lose(view, exists) < 0;
    shard.unproven = view.unproven;
    shard.has_a_copy = std::ranges::any_of(view.copies, exists, &Copy::member);
    shard.awaits_restore = view.awaits_restore();
    shard.doubts_absence = view.doubts_absence();
    shard.loss_under_way = view.loss.number;
    shard.losses_accepted = view.losses_accepted;
    shard.losses_settled = view.losses_settled;
    shard.log_lost = view.stranded && view.unreadable_logs != 0;
    shard.unreadable = {.shard = view.shard,
                        .index = shard.index_lost || shard.log_lost,
                        .last_member = view.revision != 0 ? view.last_member : ~0U};
    for (const Member& member : view.members) {
      if (exists(member.id)) shard.unreadable.present.push_back(member.id);
    }
    std::set<uint32_t> lost;  // A segment is listed twice while the copies' tables differ.
    for (const Segment& segment : segments_[view.shard].value_or(std::vector<Segment>())) {
      shard.stored_bytes += segment.stripes * segment.stripe_bytes(status_.geometry);
      if (segment_can_lose(view, segment, exists) < 0) lost.insert(segment.id);
      if (segment.damaged && !lost.contains(segment.id) && !shard.unreadable.lists_segment(segment.id))
        shard.unreadable.damaged_segments.push_back(segment.id);
      shard.moving = shard.moving || std::ranges::any_of(segment.columns, must_be_left, &Column::member);
    }
    shard.lost_segments = lost.size();
    if (shard.report.counted != 0) shard.stored_bytes = shard.report.stored_bytes;
    shard.can_lose = shard.log_lost ? -1 : can_lose_and_serve(view, alive, room);
    if (!shard.log_lost && std::ranges::any_of(view.members, only_cut_off, &Member::id) &&
        suffice(view, serves))
      shard.can_lose = std::max(shard.can_lose, 0);
    shard.can_lose_servers = shard.can_lose;
    if (shard.can_lose >= 0 && std::cmp_less(shard.can_lose, status_.geometry.m))
      shard.can_lose_servers =
          std::max(shard.can_lose, can_lose_and_serve(without_racks(view), alive, room_by_server));
    judge_stamps(view, shard);
    shard.paused = !shard.serving;
    shard.changing = overtaken_.contains(view.shard) || (!view.active && !view.read_from.empty());
    shard.whole = shard.serving && view.former_voters.empty() && Tally(view.voters, alive).is_unanimous() &&
                  next_group_has_votes(view, alive) && !half_read_.contains(view.shard) &&
                  !outdated_.contains(view.shard) &&
                  std::cmp_greater_equal(shard.can_lose_servers, status_.geometry.m) &&
                  std::cmp_greater_equal(shard.can_lose, racks_to_survive(spec_, shard.group)) &&
                  !unsettled_.contains(view.shard);
  }

  // Why the shard should not have to do without that member, which is `involved` if it holds a part of it.
  std::optional<std::string> find_objection(const View& view, const Member& member, bool involved) const {
    const IsAlive alive = [&](uint32_t id) { return view.is_up(id) && reading_of(view, id) != nullptr; };
    const IsAlive others = [&](uint32_t id) { return id != member.id && alive(id); };
    if (involved && can_lose(view, others) < 0)
      return "some data would be unreadable without " + member.address;
    // A shard serves only with a home and a standby.
    if ((involved && std::ranges::count_if(view.members, others, &Member::id) < 2) ||
        (member.up && votes(view, member.id) && quorum_can_lose(view, others) < 0)) {
      const auto lack = find_lack_of_votes(spec_, spec_.shard_groups[view.shard]);
      return "too few servers of its group would be left without " + member.address +
             (lack ? "; " + *lack : "");
    }
    if (const auto& [down, next] = reelections_[view.shard]; !next.voters.empty() && member.up &&
                                                             quorum_can_lose(next, others) < 0 &&
                                                             !TESSERA_MUTANT(dead_rack_never_votes))
      return "too few votes might be left without " + member.address + ", while " + *down.begin() +
             " is down";
    return std::nullopt;
  }

  // Adds what one shard makes of the server.
  void add_duties(const View& view, const ServerSpec& spec, ServerStatus& server) const {
    const Member* member = view.member_at(spec.address);
    const uint32_t id = member != nullptr ? member->id : ~0U;
    if (spec_.shard_groups[view.shard] == spec.group)
      server.joined = server.joined && view.is_up(id) && reading_of(view, id) != nullptr;
    // A shard that has not let go of the server may use it.
    const ServerSpec* known = view.spec.find(spec.address);
    const bool unaware = is_leaving(spec) && (known == nullptr || !is_leaving(*known) ||
                                              (member != nullptr && !TESSERA_MUTANT(use_drained)));
    if (unaware && (member != nullptr || !TESSERA_MUTANT(drained_unseen))) server.holds_data = true;
    // A server that answers would have shown a later view that lists it.
    const bool unseen = unseen_.contains(view.shard) &&
                        (member != nullptr || (!server.reachable && !TESSERA_MUTANT(drained_unseen)));
    if (unseen || (member != nullptr && outdated_.contains(view.shard))) {
      server.holds_data = true;
      server.objection = "shard " + std::to_string(view.shard) +
                         (unseen ? " has too few servers in reach to show what it needs" : " is changing");
    }
    // Whoever stops what answers here stops it under its other addresses too.
    for (const Member& other : view.members) {
      if (server.reachable && other.up && other.address != spec.address &&
          servers_.at(spec.address).is(other))
        server.objection = "shard " + std::to_string(view.shard) + " knows that server as " + other.address;
    }
    if (member == nullptr) return;
    if (member->up) server.rack = member->rack;
    for (const Copy& copy : view.copies) {
      if (copy.member == id) ++(&copy == view.copies.data() ? server.homes : server.standbys);
    }
    const auto holds = [id](const Segment& segment) {
      return std::ranges::count(segment.columns, id, &Column::member) != 0;
    };
    const bool involved = !segments_[view.shard] || std::ranges::any_of(layouts_[view.shard], holds) ||
                          std::ranges::count(view.copies, id, &Copy::member) != 0 ||
                          std::ranges::count(view.retired, id, &Copy::member) != 0;
    server.holds_data = server.holds_data || involved;
    if (auto objection = find_objection(view, *member, involved)) server.objection = std::move(objection);
    // Restarts would otherwise follow each other until all m losses were spent, with none left for a crash.
    const bool is_alive = member->up && reading_of(view, id) != nullptr;
    // A block may be on its way to a server that has none yet.
    if (server.objection || !is_alive || !(involved || is_eligible(view, id) || votes(view, id)) ||
        TESSERA_MUTANT(stop_while_short))
      return;
    if (short_.contains(view.shard)) {
      server.objection = "what an earlier server held has yet to be rebuilt";
    } else if (unsettled_.contains(view.shard) && !TESSERA_MUTANT(stop_while_unsettled)) {
      server.objection =
          "shard " + std::to_string(view.shard) + " has yet to take up a change of its servers";
    } else if (short_of_votes_.contains(view.shard)) {
      server.objection =
          "a voter of shard " + std::to_string(view.shard) + " is down, or has yet to get its vote";
    }
  }

  void judge_server(const ServerSpec& spec, const FailoverRoom& room) {
    ServerStatus server{.address = spec.address,
                        .rack = spec.rack,
                        .group = spec.group,
                        .voter = only_votes(spec),
                        .draining = is_leaving(spec),
                        .slow = spec.slow};
    if (!room.suffices_without(spec.address))
      server.objection = "the others would have no room to take the place of " + spec.address;
    if (const auto found = servers_.find(spec.address); found != servers_.end()) {
      server.reachable = server.joined = true;
      const auto is_missed = [&](const Member& member) { return !member.up && found->second.is(member); };
      server.unheard = std::ranges::any_of(
          views_, [&](const View& view) { return std::ranges::any_of(view.members, is_missed); });
      server.region_bytes = found->second.link->welcome().region_bytes;
      server.allocated_bytes =
          (found->second.extents.size() - std::ranges::count_if(found->second.extents, &ExtentEntry::free)) *
          status_.geometry.extent_bytes;
    }
    for (const View& view : views_) add_duties(view, spec, server);
    status_.servers.push_back(std::move(server));
  }

  // Takes what the servers said of themselves as the connections were set up.
  void read_welcomes() {
    const SendScheduler& sender = cluster_.peers().sender();
    const ClusterClock& clock = sender.clock();
    status_.own_clock_error = clock.own_error();
    for (ServerStatus& server : status_.servers) {
      if (!server.reachable) {
        server.silent = !has_refused(server.address);
        continue;
      }
      server.round_trip = servers_.at(server.address).round_trip;
      const wire::Welcome& welcome = servers_.at(server.address).link->welcome();
      server.incarnation = welcome.incarnation;
      server.load = welcome.load;
      if (const auto reading = clock.readings().find(server.address); reading != clock.readings().end())
        server.clock_error = clock.error_of(reading->second);
    }
  }

  void add_up() {
    const auto& shards = status_.shards;
    judge_by_shards(status_);
    status_.moving = std::ranges::any_of(shards, &ShardStatus::moving);
    status_.can_lose = std::ranges::min(shards, {}, &ShardStatus::can_lose).can_lose;
    status_.can_lose_servers = std::ranges::min(shards, {}, &ShardStatus::can_lose_servers).can_lose_servers;
    Report& total = status_.total = shards.front().report;
    for (const ShardStatus& shard : std::span(shards).subspan(1)) {
      for (const auto field : {&Report::keys,          &Report::live_bytes,
                               &Report::used_bytes,    &Report::allocated_bytes,
                               &Report::stored_bytes,  &Report::garbage_bytes,
                               &Report::log_bytes,     &Report::index_slots,
                               &Report::to_move_bytes, &Report::damaged_segments,
                               &Report::lost_keys,     &Report::full,
                               &Report::logged_writes, &Report::folded_bytes,
                               &Report::cleaned_bytes, &Report::moved_bytes,
                               &Report::repairs,       &Report::expired_keys,
                               &Report::clients_cut,   &Report::failovers}) {
        total.*field += shard.report.*field;
      }
      for (const auto field :
           {&Report::scrubs_done, &Report::scrub_percent, &Report::counted, &Report::archive_copies}) {
        total.*field = std::min(total.*field, shard.report.*field);
      }
      for (const auto field : {&Report::archive_lacking, &Report::archive_lag_seconds})
        total.*field = std::max(total.*field, shard.report.*field);
      total.written_at_ms = std::min(total.written_at_ms, shard.report.written_at_ms);
    }
    // Keys spread evenly, so the shard with the least room is full first. One that has yet to tell has 0.
    auto usable = shards | std::views::transform([&](const auto& shard) {
                    return shard.report.usable_bytes * views_[shard.shard].slice().count();
                  }) |
                  std::views::filter([](uint64_t bytes) { return bytes != 0; });
    total.usable_bytes = usable.empty() ? 0 : std::ranges::min(usable);
  }

  Env& env_;
  const ClusterStatus& earlier_;  // The reading that this one repeats, or an empty one.
  Cluster cluster_;
  ClusterStatus status_;
  std::set<ShardId> overtaken_;       // Shards whose view changed as they were read.
  std::set<ShardId> outdated_;        // Shards whose epoch ended as their tables were read.
  std::set<ShardId> unseen_;          // Shards that may have a later view than was read, on other servers.
  std::set<ShardId> short_;           // Shards that lack a copy or a block.
  std::set<ShardId> unsettled_;       // Shards whose view lacks a loss, is not on every copy, or is old.
  std::set<ShardId> short_of_votes_;  // Shards that count on a voter which is down.
  std::set<ShardId> half_read_;       // Shards with a copy that went silent before its table was read.
  Spec spec_;
  std::vector<View> views_;
  std::deque<Peer> own_peers_;
  std::map<std::string, ServerReading> servers_;
  // To the servers that did not answer. Nothing waits for these, since a refusal takes only one round trip.
  std::map<std::string, std::unique_ptr<Link>> redials_;
  std::vector<std::optional<std::vector<Segment>>> segments_;
  std::vector<std::vector<Segment>> layouts_;  // See one_of_each_layout().
  std::vector<Reelection> reelections_;
  std::vector<std::map<uint32_t, const ServerReading*>> readings_;  // By shard and member.
  std::vector<Pulse> pulses_;  // Of the keepers that are running. They are read only if a server is missing.
  Scope watcher_;
};

}  // namespace

size_t ClusterStatus::unattended_shards() const {
  return std::ranges::count_if(shards, [&](const ShardStatus& shard) {
    return shard.report.written_at_ms != 0 && !is_attended(shard);
  });
}

const ServerStatus* ClusterStatus::find(const std::string& address) const {
  const auto found = std::ranges::find(servers, address, &ServerStatus::address);
  return found == servers.end() ? nullptr : &*found;
}

void fill_in(ClusterStatus& status, const ClusterStatus& earlier) {
  const auto run = [](const ServerStatus& server) { return std::pair(server.reachable, server.incarnation); };
  if (status.shards.empty() || status.shards.size() != earlier.shards.size() ||
      !std::ranges::equal(status.servers, earlier.servers, {}, run, run))
    return;
  for (ShardStatus& shard : status.shards) {
    const ShardStatus& before = earlier.shards[shard.shard];
    if (!shard.changing || shard.can_lose < before.can_lose) continue;
    shard.serving = shard.serving || before.serving;
    shard.moving = shard.moving || (!shard.whole && before.moving);
    shard.whole = shard.whole || before.whole;
  }
  judge_by_shards(status);
}

Task<ClusterStatus> inspect(Env& env, ClientSettings settings) {
  constexpr Duration kUsualPause = 100ms;
  ClusterStatus earlier;
  for (int tries = 1;; ++tries) {
    Inspection inspection(env, settings, earlier);
    ClusterStatus status = co_await inspection.run();
    // A link must not be destroyed from inside its own event.
    co_await sleep_for(env, 0ns);
    fill_in(status, earlier);
    // Bad news from a reading that a change overtook may be false. One that is outdated has no good news.
    const auto is_open = [](const ShardStatus& shard) { return shard.changing && !shard.whole; };
    if (std::ranges::none_of(status.shards, is_open) || tries == 4) co_return status;
    earlier = std::move(status);
    if (tries > 1) co_await sleep_for(env, kUsualPause);
  }
}

}  // namespace tessera
