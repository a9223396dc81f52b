#include "backup/take_instant.h"

#include <arpa/inet.h>
#include <fmt/ranges.h>

#include "archive/open_intents.h"
#include "backup/crew.h"
#include "backup/failure.h"
#include "backup/instant_files.h"
#include "backup/page_census.h"
#include "backup/reception.h"
#include "backup/session.h"
#include "client/doorbell.h"
#include "net/resolver.h"

namespace tessera::backup {
namespace {

using archiver::Stride;

net::Endpoint resolve(const std::string& text) {
  const std::optional<net::Address> address = net::parse_address(text);
  const net::Resolved resolved = address ? net::resolve_now(*address) : net::Resolved();
  if (resolved.endpoints.empty()) throw Failure(TESSERA_INVALID, text + " is not a known HOST:PORT");
  return resolved.endpoints.front();
}

// Connecting a datagram socket only picks a route.
net::Endpoint own_end_towards(const net::Endpoint& server) {
  const std::string what = "cannot find this machine's address; give it with --listen";
  const net::Descriptor socket(
      net::or_throw(::socket(server.storage.ss_family, SOCK_DGRAM | SOCK_CLOEXEC, 0), what));
  net::or_throw(::connect(socket.get(), server.address(), server.length), what);
  net::Endpoint own{.length = sizeof own.storage};
  net::or_throw(::getsockname(socket.get(), reinterpret_cast<sockaddr*>(&own.storage), &own.length), what);
  return own;
}

Doorbell bell_at(const net::Endpoint& end) {
  Doorbell bell;
  if (end.storage.ss_family == AF_INET6) {
    const auto address = load<sockaddr_in6>(bytes_of(end.storage).data());
    store(bell.host.data(), address.sin6_addr);
    bell.port = ntohs(address.sin6_port);
    bell.is_ipv6 = 1;
  } else {
    const auto address = load<sockaddr_in>(bytes_of(end.storage).data());
    ::inet_ntop(AF_INET, &address.sin_addr, bell.host.data(), bell.host.size());
    bell.port = ntohs(address.sin_port);
  }
  if (bell.host == Doorbell().host || bell.address().starts_with("0.0.0.0:"))
    throw Failure(TESSERA_INVALID, "--listen needs an address at which the keepers can reach this machine");
  return bell;
}

const View& any_view_of(Cluster& cluster) {
  ShardId number{};
  while (cluster.shard(number) == nullptr) ++number;
  return cluster.shard(number)->view();
}

class Taking {
 public:
  Taking(ClientSettings settings, const Errand& errand, InstantWriter& files, Crew& crew)
      : errand_(errand), files_(files), crew_(crew), cluster_(loop_, std::move(settings)) {}

  Taken run() {
    insist([&] { return loop_.run(cluster_.open()); });
    bell_ =
        bell_at(errand_.listen.empty() ? own_end_towards(resolve(any_server())) : resolve(errand_.listen));
    if (errand_.listen.empty()) bell_.port = 0;
    bell_.id = static_cast<uint32_t>(loop_.random()) | 1;

    const bool leads = errand_.part.index == 0;
    archiver::Conductor conductor(errand_.part.count, loop_.random());
    archiver::Collector collector({cluster_.settings().secret, bell_.id, errand_.part},
                                  std::bind_front(&Taking::write, this), leads ? &conductor : nullptr);
    collector.hear_report = std::bind_front(&PageCensus::hear_report, &census_);
    {
      const Reception reception(loop_, bell_.address(), errand_.threads,
                                std::bind_front(&archiver::Collector::serve, &collector));
      bell_.port = reception.port();
      Scope tasks;
      tasks.spawn(ring(collector));
      if (!leads) tasks.spawn(follow(collector));
      await_instant(collector);
      taken_at_ms_ = cluster_.peers().sender().cluster_ms(loop_.now());
      for (const Time limit = loop_.now() + 1s; loop_.now() < limit; loop_.turn(2ms)) {
        if (!hears_any(collector) && (!leads || conductor.has_told_all())) break;
      }
      if (leads) await_reports();
    }
    refuse_lost_fates();
    census_.close(collector.taken(), taken_at_ms_);
    leads ? refuse_lost_collections(census_.find_broken()) : report();
    files_.commit({collector.order().backup, taken_at_ms_}, collector.taken(), any_view().spec);
    return Taken{collector.keys(), !collector.has_changes(), files_.bytes()};
  }

 private:
  const View& any_view() { return any_view_of(cluster_); }

  std::string any_server() {
    const auto up = std::ranges::find_if(any_view().members, &Member::up);
    return up != any_view().members.end() ? up->address : cluster_.settings().servers.front();
  }

  bool hears_any(archiver::Collector& collector) const {
    for (ShardId number{}; number < cluster_.shards(); ++number) {
      if (collector.hears_from(number)) return true;
    }
    return false;
  }

  void fail(std::exception_ptr failure) {
    const std::scoped_lock held(mutex_);
    if (!failure_) failure_ = std::move(failure);
  }

  void write(ShardId shard, const archiver::BatchHeader& header, Bytes payload) {
    try {
      files_.append(shard, header, payload);
      intents_.note(shard, header, payload);
      census_.note(shard, header, payload);
      crew_.advance(0, payload.size());
    } catch (const std::runtime_error& error) {
      fail(std::current_exception());
      throw archiver::Refusal(error.what());
    }
  }

  void await_reports() {
    for (const Time limit = loop_.now() + kPatience; census_.parts_heard() + 1 < errand_.part.count;) {
      loop_.turn(2ms);
      check_interruption();
      if (loop_.now() > limit)
        throw Failure(TESSERA_UNAVAILABLE, "another part has stopped, or is of an earlier release");
    }
  }

  void report() {
    if (!loop_.run(census_.report(loop_, cluster_.settings().secret, errand_.first_part, errand_.part.index)))
      throw Failure(TESSERA_UNAVAILABLE, "the first part has stopped, or is of an earlier release");
  }

  void refuse_lost_fates() {
    const std::vector<std::string> keys = intents_.find_lost([this](Bytes key) {
      const Shard* shard = cluster_.shard(cluster_.shard_of(KeyHash(key, cluster_.geometry().hash_seed)));
      return shard != nullptr ? std::max(shard->view().losses_accepted, shard->view().loss.number)
                              : any_view().spec.losses_accepted;
    });
    if (keys.empty()) return;
    throw Failure(TESSERA_LOST, fmt::format("cannot read {}: a loss has cut off a transaction there. Get "
                                            "each key, and put or delete it if it answers \"lost\"",
                                            keys));
  }

  Task<> ring(archiver::Collector& collector) {
    const auto wanted = [&](HashSlice slice) { return collector.wants_ring(slice, loop_.now()); };
    co_await keep_ringing(cluster_, bell_, wanted, [this](ShardId lost) {
      fail(std::make_exception_ptr(
          Failure(TESSERA_LOST, fmt::format("cannot read shard {}: its keys are lost", uint32_t{lost}))));
    });
  }

  Task<> follow(archiver::Collector& collector) {
    if (const auto trouble = co_await collector.follow(loop_, errand_.first_part))
      fail(std::make_exception_ptr(
          Failure(TESSERA_UNAVAILABLE, "the first part, at " + errand_.first_part + ": " + *trouble)));
  }

  void await_instant(archiver::Collector& collector) {
    uint64_t copied = 0;
    Time heard_all_at = loop_.now();
    for (Time moved_at = loop_.now(); collector.order().all.step != Stride::kTaken; loop_.turn(5ms)) {
      check_interruption();
      if (const std::scoped_lock held(mutex_); failure_) std::rethrow_exception(failure_);
      crew_.advance(collector.keys() - crew_.keys(), 0);
      if (std::exchange(copied, collector.order().copied) != collector.order().copied) moved_at = loop_.now();
      // A split that it has waited for ends its shard's connection for a moment.
      if (!find_unheard(collector)) heard_all_at = loop_.now();
      const Duration overdue = loop_.now() - moved_at - kPatience;
      if (overdue > 0s && (loop_.now() - heard_all_at > kPatience ||
                           overdue > any_view().spec.tuning.silence_ms * 1ms * archiver::kSilencesForAMove))
        throw Failure(TESSERA_UNAVAILABLE, explain(collector));
    }
  }

  std::optional<ShardId> find_unheard(archiver::Collector& collector) const {
    for (ShardId number{}; number < cluster_.shards(); ++number) {
      if (errand_.part.has({cluster_.geometry().shards, 0, number}) && !collector.hears_from(number))
        return number;
    }
    return std::nullopt;
  }

  std::string explain(archiver::Collector& collector) const {
    if (const std::optional<ShardId> number = find_unheard(collector)) {
      return fmt::format(
          "no keeper has sent shard {} to {}. It may be out or await a restore. If the keepers cannot reach "
          "that "
          "address, give another with --listen, or pass --scan for a backup that is not one instant",
          uint32_t{*number}, bell_.address());
    }
    if (collector.order().all.round > 1)
      return "the shards could not be paused together; the keepers' logs say more";
    return "a shard has a key that cannot be read, or changes faster than it can be sent, or another part "
           "has stopped";
  }

  const Errand& errand_;
  InstantWriter& files_;
  Crew& crew_;
  net::Loop loop_;
  Cluster cluster_;
  Doorbell bell_;
  archiver::OpenIntents intents_;
  PageCensus census_;
  int64_t taken_at_ms_ = 0;
  std::mutex mutex_;
  std::exception_ptr failure_;
};

}  // namespace

int64_t announce_scan(ClientSettings settings) {
  // Each call stays until a keeper has heard it, but it can find another in its place.
  constexpr Duration kSeveralRings = 350ms;
  settings.timeout = kRequestTimeout;
  net::Loop loop;
  Cluster cluster(loop, std::move(settings));
  insist([&] { return loop.run(cluster.open()); });
  Scope tasks;
  tasks.spawn(keep_ringing(cluster, {}, [](HashSlice) { return true; }, [](ShardId) {}));
  for (const Time limit = loop.now() + kSeveralRings; loop.now() < limit;) loop.turn(5ms);
  return cluster.peers().sender().cluster_ms(loop.now());
}

Taken take_instant(ClientSettings settings, const Errand& errand) {
  settings.timeout = kRequestTimeout;
  InstantWriter files(errand.target, errand.replace);
  Crew crew("backing up", 0);
  Taken taken;
  crew.run(1, [&] { taken = Taking(settings, errand, files, crew).run(); });
  return taken;
}

}  // namespace tessera::backup
