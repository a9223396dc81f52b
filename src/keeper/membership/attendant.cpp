#include "keeper/membership/attendant.h"

#include "keeper/membership/awake_clock.h"
#include "remote/progress.h"

namespace tessera {
namespace {

constexpr uint64_t kHighestCount = (uint64_t{1} << 48) - 1;

}  // namespace

Attendant::Attendant(Env& env, Secret secret, const Geometry& geometry)
    : env_(env), geometry_(geometry), peers_(env, std::move(secret), kStampingPatience) {}

void Attendant::use_servers(const std::vector<ServerSpec>& servers) {
  for (auto& [address, wanted] : wanted_) wanted = false;
  for (const ServerSpec& server : servers) {
    if (wanted_.insert_or_assign(server.address, true).second) tasks_.spawn(attend(server.address));
  }
}

Task<> Attendant::attend(std::string address) {
  Known known;
  while (wanted_.at(address)) {
    co_await visit(peers_.at(address).shared_link(), known);
    co_await sleep_for(env_, until_next(env_, kBetweenStamps));
  }
  peers_.at(address).hang_up();
  wanted_.erase(address);
}

Task<> Attendant::visit(std::shared_ptr<Link> link, Known& known) {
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
    co_return;
  }
  const auto intact = nearest_intact(stored_progress, passes_word_check);
  if (!intact) co_return;
  const auto progress = std::bit_cast<ProgressWord>(*intact);

  if (known.incarnation != link->welcome().incarnation)
    known = {.incarnation = link->welcome().incarnation, .life = progress.life};
  if (known.life != progress.life) known.counts[std::exchange(known.life, progress.life)] = kHighestCount;
  uint64_t& count = known.counts[progress.life];
  if (progress.count < count) {
    ProgressCheck check(directory, {{link, {.life = progress.life, .count = count}}});
    co_await check.compare();
    co_await check.start_new_lives(env_);
    co_return;
  }
  count = progress.count;

  // If there has been a stamp since this keeper's last visit, another may know of a higher count.
  if (known.attendance.judge(reading, env_.now()) != Attendance::Belief::kAsOfThis &&
      known.believed_stamp != reading.stamp)
    co_return;
  // By CAS, so that a verb which arrives after a restore stamps nothing.
  const Word stamp = stamp_at(peers_.sender().cluster_ms(reading.sent));
  Word found;
  Round stamping;
  stamping.cas(*link, directory.stamp(), reading.stamp, stamp, found);
  known.believed_stamp = co_await stamping && found == reading.stamp ? stamp : reading.stamp;
}

}  // namespace tessera
