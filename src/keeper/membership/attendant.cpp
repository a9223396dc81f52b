#include "keeper/membership/attendant.h"

#include <ranges>

#include "format/archive.h"
#include "keeper/membership/awake_clock.h"
#include "remote/progress.h"

namespace tessera {
namespace {

// A server that answers within this time has been in view throughout.
constexpr Duration kPatience = kViewLease - kBetweenStamps;
constexpr Duration kWhilePending = 50ms;
// For etcd's answer. Stamps must go on through its outages.
constexpr Duration kMostDelay = 300ms;
// The record leaves most of a slow disk's time to the commits of failovers.
constexpr int kTimesACommit = 4;
// By default etcd keeps every record that it was ever given.
constexpr Duration kHistoryKept = 10min;

}  // namespace

Attendant::Attendant(Env& env, Coordinator& coordinator, Secret secret, const Geometry& geometry,
                     const HealthBoard& board)
    : env_(env),
      coordinator_(coordinator),
      geometry_(geometry),
      board_(board),
      peers_(env, std::move(secret), kPatience) {
  tasks_.spawn(keep_recording());
  tasks_.spawn(keep_compacting());
}

void Attendant::use_servers(const std::vector<ServerSpec>& servers) {
  for (auto& [address, wanted] : wanted_) wanted = false;
  for (const ServerSpec& server : servers) {
    if (wanted_.insert_or_assign(server.address, true).second) tasks_.spawn(attend(server.address));
  }
}

Task<> Attendant::attend(std::string address) {
  Known known;
  while (wanted_.at(address)) {
    const Time next = env_.now() + until_next(env_, kBetweenStamps);
    if (!std::exchange(known.is_pending, false) && known.vouched_at &&
        !TESSERA_MUTANT(stamp_before_the_record))
      co_await await_record();
    const std::optional<uint64_t> expected = board_.standings().take_expected(address);
    Peer& peer = peers_.at(address);
    if (expected && peer.current() != nullptr && expected != peer.current()->welcome().incarnation)
      peer.hang_up();
    co_await visit(address, peer.shared_link(), known);
    co_await sleep_for(env_, known.is_pending ? until_next(env_, kWhilePending)
                                              : std::max<Duration>(next - env_.now(), 1ms));
    // Only a new connection can show that the address has a server of its own again.
    if (is_borrowed(address) && !TESSERA_MUTANT(attend_one_server_twice)) peer.hang_up();
  }
  peers_.at(address).hang_up();
  wanted_.erase(address);
  vouched_at_.erase(address);
}

// Whether it leads to a server that is also in view under its own address.
bool Attendant::is_borrowed(const std::string& address) {
  const Link* link = peers_.at(address).current();
  const auto health = board_.read();
  if (link == nullptr || !link->open() || !health || health->spec.find(address) == nullptr) return false;
  const Link* own = peers_.at(health->spec.entry_of(address, link->welcome().load.host).address).current();
  return own != nullptr && own != link && own->open() &&
         own->welcome().incarnation == link->welcome().incarnation;
}

void Attendant::follow(const std::string& address, const std::shared_ptr<Link>& link, ProgressWord progress,
                       Known& known) {
  const uint64_t incarnation = link->welcome().incarnation;
  if (known.incarnation != incarnation) known = {.incarnation = incarnation, .progress = progress};
  const bool is_reborn = known.progress.life != progress.life;
  if (std::exchange(known.link, link).lock() != link || is_reborn) {
    known.attendance.lose_sight();
    known.vouched_at.reset();
    known.seen_rising = false;
  } else if (progress.count > known.progress.count) {
    known.seen_rising = true;
  }
  board_.standings().with_record([&](ProgressRecord& record) {
    if (is_reborn) record.note(address, incarnation + known.progress.life, ProgressRecord::kEnded);
    record.note(address, incarnation + progress.life, progress.count);
  });
}

Task<> Attendant::visit(std::string address, std::shared_ptr<Link> link, Known& known) {
  const Directory directory(geometry_);
  Round opening;
  if (!link->open()) opening.ping(*link);
  if (!co_await opening) co_return;
  Word header;
  Word stored_progress;
  Attendance::Reading reading;
  Round looking;
  looking.read(*link, kRegionHeaderAt, mutable_bytes_of(header));
  reading.send(env_, looking, *link, directory);
  looking.read(*link, kProgressAt, mutable_bytes_of(stored_progress));
  if (!co_await looking) co_return;
  if (!RegionHeader::of(geometry_).may_be(header)) {
    // The address may soon lead to another server, which only a new connection can show.
    if (header != Word{}) link->close();
    known.is_pending = header == Word{};
    co_return;
  }
  const auto intact = nearest_intact(stored_progress, passes_word_check);
  if (!intact) co_return;
  const auto progress = std::bit_cast<ProgressWord>(*intact);
  follow(address, link, progress, known);
  const bool stands_still = std::exchange(known.progress, progress).count == progress.count;
  const uint64_t server = known.incarnation + progress.life;
  if (const uint64_t count = board_.standings().count_of(server); progress.count < count) {
    ProgressCheck check(directory, {{link, {.life = progress.life, .count = count}}});
    co_await check.compare();
    co_await check.start_new_lives(env_);
    co_return;
  }

  if (known.attendance.shows_a_gap(reading, geometry_)) {
    known.attendance.lose_sight();
    known.vouched_at.reset();
  }
  const Attendance::Belief belief = known.attendance.judge(reading, env_.now());
  // A stamp may fall with the cluster's time. If the server had gone back, its count would have shown it.
  const bool was_in_view = known.vouched_at && env_.now() - *known.vouched_at < kViewLease;
  const bool has_lapsed = belief < Attendance::Belief::kWatched && !was_in_view;
  const auto vouch = [&](uint16_t lapses) {
    known.vouched_at = vouched_at_[address] = reading.sent;
    board_.standings().vouch(server, lapses, count_watched(reading.first, lapses), reading.sent);
  };
  auto lapses = static_cast<uint16_t>(reading.decoded().lapses);
  if (has_lapsed) {
    known.seen_rising = false;
    known.is_pending = true;
    if (!may_end_lapse(reading, known)) co_return;
    TESSERA_PROBE("lapse ended");
    lapses = TESSERA_MUTANT(lapse_not_counted) ? lapses : next_lapse(lapses);
  } else {
    vouch(lapses);
  }

  const Word stamp = reading.next_stamp(peers_.sender().cluster_ms(reading.sent), lapses);
  known.stamps = {reading.stamp(), stamp};
  std::array<Word, 2> found;
  Round stamping;
  // By CAS, so that a verb which arrives after a restore stamps nothing.
  stamping.cas(*link, directory.stamp(), reading.regular, stamp, found[0]);
  // Clients write for as long as there are stamps, so the count must rise even if no worker is left to do it.
  // One that has risen shows that a worker has compared the server with its witnesses.
  if (stands_still && known.seen_rising && sees_witnesses_of(address) &&
      !TESSERA_MUTANT(only_workers_raise)) {
    known.progress.count = progress.count + 1U;
    stamping.cas(*link, kProgressAt, stored_progress, with_word_check(as_word(known.progress)), found[1]);
  }
  if (co_await stamping && found[0] == reading.regular) vouch(lapses);
}

// A keeper may have gone back together with the server, and must not help it to catch up with its witnesses.
// So it needs more of the group's racks in view than may be lost. To get them back in view it reads the
// record.
bool Attendant::sees_witnesses_of(const std::string& address) const {
  const auto health = board_.read();
  const ServerSpec* subject = health ? health->spec.find(address) : nullptr;
  if (subject == nullptr) return false;
  std::map<std::string_view, bool> racks;
  for (const ServerSpec& server : health->spec.servers) {
    if (server.group != subject->group) continue;
    const auto vouched = vouched_at_.find(server.address);
    racks[server.rack.empty() ? server.address : server.rack] |=
        vouched != vouched_at_.end() && env_.now() - vouched->second < kStampLasts;
  }
  const size_t in_view = std::ranges::count(std::views::values(racks), true);
  return in_view > std::min<size_t>(geometry_.m, racks.size() / 2) || TESSERA_MUTANT(raise_without_witnesses);
}

// The server's count is as high as this keeper knows it to be. But others may have known more.
bool Attendant::may_end_lapse(const Attendance::Reading& reading, Known& known) {
  if (std::exchange(known.old_stamp, reading.stamp()) != reading.stamp() || !known.old_since) {
    known.old_since = lapse_seen_at_ = env_.now();
    record_wanted_.notify();
    return false;
  }
  // A stamp also looks old if a clock is wrong, but then the next keeper's visit changes it.
  const bool clocks_agree = reading.server_ms > reading.own_ms - (kBetweenStamps / 1ms) &&
                            reading.server_ms < reading.own_ms + (kBetweenStamps / 1ms);
  if (!clocks_agree && reading.sent - *known.old_since < kStampLasts / 2) return false;
  if (read_at_ >= known.old_since || TESSERA_MUTANT(lapse_ends_without_record)) return true;
  // If this keeper has seen that very stamp while it was new, it needs no record of the time before.
  return read_has_failed_ && std::ranges::count(known.stamps, reading.stamp()) != 0;
}

// This keeper may have gone back since its last turn, together with all that it has in view. Only etcd can
// say.
Task<> Attendant::await_record() {
  const Time turn = env_.now() + until_next(env_, kBetweenStamps) - kBetweenStamps;
  const Time end = env_.now() + kMostDelay;
  while (tried_at_ < turn && env_.now() < end) co_await record_tried_.wait_at_most(end - env_.now());
}

// Any keeper writes the record once it lacks what that keeper knew a turn before. So it is written at most
// once in a turn, however many there are.
Task<> Attendant::keep_recording() {
  for (ProgressRecord before;;) {
    const Time began = env_.now();
    const Time next = began + until_next(env_, kBetweenStamps);
    const auto entries = co_await coordinator_.list(kProgressPrefix);
    read_has_failed_ = !entries;
    if (entries) {
      StoredProgress stored(*entries);
      const bool is_due = before.is_ahead_of(stored.record());
      before = board_.standings().with_record([&](ProgressRecord& record) {
        if (!TESSERA_MUTANT(no_progress_record)) record.merge(stored.record());
        record.keep_only([this](const std::string& address) { return wanted_.contains(address); });
        return record;
      });
      read_at_ = began;
      if (!entries->empty()) record_revision_ = entries->back().revision;
      if (is_due && board_.read()->etcd_has_spec && began >= write_at_)
        tasks_.spawn(write_record(before, std::move(stored)));
    }
    tried_at_ = began;
    record_tried_.notify();
    if (began >= lapse_seen_at_ && env_.now() < next) co_await record_wanted_.wait_at_most(next - env_.now());
  }
}

Task<> Attendant::write_record(ProgressRecord record, StoredProgress stored) {
  const Time asked = env_.now();
  write_at_ = Time::max();
  if (!TESSERA_MUTANT(record_drops_new_servers)) record.merge(stored.record());
  // An address that this keeper lacks may be newer than its spec. Only etcd's can show that it has left.
  std::optional<Coordinator::Pair> proof;
  if (!record.has_only([this](const std::string& address) { return wanted_.contains(address); })) {
    const auto entries = co_await coordinator_.list(kSpecKey);
    if (const auto spec = entries ? archive::decode<Spec>(value_of(*entries)) : std::nullopt) {
      record.keep_only([&](const std::string& address) {
        return wanted_.contains(address) || spec->find(address) != nullptr;
      });
      proof = {kSpecKey, value_of(*entries)};
    }
  }
  Coordinator::Transaction transaction = stored.replace_by(record);
  if (proof) transaction.expects.push_back(std::move(*proof));
  co_await coordinator_.transact(std::move(transaction));
  write_at_ = env_.now() + std::min<Duration>(kTimesACommit * (env_.now() - asked), kViewLease);
}

Task<> Attendant::keep_compacting() {
  for (;;) {
    const int64_t revision = record_revision_;
    co_await sleep_for(env_, revision == 0 ? kViewLease : kHistoryKept);
    if (revision != 0) co_await coordinator_.compact(revision);
  }
}

}  // namespace tessera
