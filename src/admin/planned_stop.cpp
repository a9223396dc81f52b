#include "admin/planned_stop.h"

#include <fmt/format.h>

#include <sstream>

#include "admin/ok_to_stop.h"
#include "remote/peers.h"

namespace tessera {
namespace {

using Awaited = std::optional<std::string>;

// A turn that is not granted yet can be taken from a command that has shown no life for this long. That is
// safe at any time, since the grant and the taking both replace the same note.
constexpr Duration kLease = 15s;

std::string turns_key(uint64_t cluster_id) { return fmt::format("restart/{}/", cluster_id); }

struct Turn {
  std::string address;
  uint64_t incarnation = 0;  // Zero once the turn has been taken away.
  bool drains = false;
  bool granted = false;  // Its command may have said that the server can be stopped.

  std::string encode() const { return fmt::format("{} {} {:d} {:d}", address, incarnation, drains, granted); }
  static Turn decode(const std::string& note) {
    Turn turn;
    std::istringstream(note) >> turn.address >> turn.incarnation >> turn.drains >> turn.granted;
    return turn;
  }

  // Without a drain, `ok-to-stop` holds the next one up until this server's loss has been rebuilt.
  bool is_over(const ClusterStatus& status) const {
    const ServerStatus* server = status.find(address);
    return server == nullptr || (server->reachable ? server->incarnation != incarnation : !drains);
  }
};

class Restart {
 public:
  Restart(Operator& admin, NamedServer named)
      : admin_(admin), address_(std::move(named.address)), host_(named.host) {}

  Task<Verdict> repeat(Task<Awaited> (Restart::*step)(), Patience patience) {
    for (const Time began = admin_.env().now();; co_await sleep_for(admin_.env(), 250ms)) {
      const Awaited awaited = co_await (this->*step)();
      if (!awaited) co_return Verdict{};
      if (patience.progress) patience.progress(status_, *awaited);
      if (patience.limit != 0s && admin_.env().now() - began >= patience.limit)
        co_return Verdict{TESSERA_UNAVAILABLE, "stopped waiting: " + *awaited};
    }
  }

  Task<Awaited> before_stop() {
    if (co_await greet() == LinkFault::kRefused) co_return std::nullopt;
    if (Awaited awaited = co_await look(); awaited || server_ == nullptr) co_return awaited;
    Turn turn = Turn::decode(note_);
    if (!co_await admin_.coordinator().announce(key() + server_->address, "waits", kLease))
      co_return admin_.coordinator().last_error();
    // The one whose turn it is may be waiting for just this server's restart.
    const bool goes_first = !server_->reachable && !turn.granted;
    if (goes_first && !turn.drains) {
      turn = {server_->address};
    } else if (note_.empty()) {
      co_return co_await store({server_->address, server_->incarnation});
    } else if (turn.address != server_->address || (server_->reachable && turn.is_over(status_))) {
      if (turn.is_over(status_)) co_return (co_await end(turn)).value_or("it takes its turn");
      const bool is_abandoned = !turn.granted && !is_attended_;
      if ((goes_first || is_abandoned) && std::exchange(turn.incarnation, 0) != 0)
        co_return co_await store(turn);
      co_return "it waits until " + turn.address +
          " has restarted or been removed, or has had `tessera after-start`";
    }
    const ControlStatus control = co_await inspect_control(admin_.coordinator(), status_);
    if (Awaited objection = find_objection(status_, control, *server_)) co_return objection;
    // A spare that has just restarted is about to make a drain possible.
    for (const ServerStatus& other : status_.servers) {
      if (other.group == server_->group && other.reachable && !other.joined && !other.draining &&
          !other.unheard)
        co_return other.address + " is joining";
    }
    if (!needs_drain(status_, *server_)) {
      turn.granted = true;
      const bool is_stored = co_await admin_.coordinator().commit(key(), turn.encode(), note_);
      co_return is_stored ? std::nullopt : Awaited("etcd has yet to grant its turn");
    }
    if (server_->draining) co_return "draining " + server_->address;
    if (!std::exchange(turn.drains, true)) co_return co_await store(turn);
    const Verdict verdict = co_await drain_servers(admin_, {server_->address}, {.waits = false});
    co_return verdict.status == TESSERA_OK ? "draining " + server_->address : verdict.message;
  }

  Task<Awaited> after_start() {
    if (const LinkFault fault = co_await greet(); fault != LinkFault::kNone)
      co_return address_ + ": " + describe(fault);
    if (Awaited awaited = co_await look(); awaited || server_ == nullptr) co_return awaited;
    const Turn turn = Turn::decode(note_);
    co_return turn.address == server_->address ? co_await end(turn) : std::nullopt;
  }

 private:
  Task<LinkFault> greet() {
    Peers peers(admin_.env(), admin_.settings().secret, admin_.settings().silence);
    const std::shared_ptr<Link> link = peers.at(address_).shared_link();
    Round round;
    round.ping(*link);
    welcome_ = co_await round ? std::optional(link->welcome()) : std::nullopt;
    co_await sleep_for(admin_.env(), 0ns);  // A link must not be destroyed from inside its own event.
    co_return welcome_ ? LinkFault::kNone : link->fault();
  }

  // It leaves `server_` null if the cluster does not have this one, or there is no cluster yet.
  Task<Awaited> look() {
    server_ = nullptr;
    Coordinator& etcd = admin_.coordinator();
    Spec spec;
    const Verdict read = co_await admin_.read(spec);
    status_ = co_await admin_.look();
    if (status_.verdict.status != TESSERA_OK) {
      const auto stored = co_await etcd.list(kSpecKey);
      co_return stored && stored->empty() ? std::nullopt : Awaited(status_.verdict.message);
    }
    const auto host_of = [&](const ServerStatus& each) -> uint64_t {
      if (each.reachable) return each.load.host;
      const ServerSpec* listed = status_.spec.find(each.address);
      return listed != nullptr ? listed->host : 0;
    };
    server_ = status_.find(address_);
    if (server_ == nullptr && !welcome_) {
      // Machines with one name can have the same host.
      if (std::ranges::count(status_.servers, host_, host_of) != 1) co_return address_ + " does not answer";
      server_ = &*std::ranges::find(status_.servers, host_, host_of);
    }
    for (const ServerStatus& each : status_.servers) {
      if (server_ == nullptr && each.reachable && each.incarnation == welcome_->incarnation) server_ = &each;
    }
    const auto may_be_it = [&](const ServerStatus& each) {
      return !each.reachable && host_of(each) == welcome_->load.host;
    };
    if (server_ == nullptr)
      co_return std::ranges::any_of(status_.servers, may_be_it) ? Awaited("it is not reached at its address")
                                                                : std::nullopt;
    if (read.status != TESSERA_OK) co_return read.message;
    const auto notes = co_await etcd.list(key());
    if (!notes) co_return etcd.last_error();
    note_ = value_at(*notes, key());
    is_attended_ = !value_at(*notes, key() + Turn::decode(note_).address).empty();
    co_return std::nullopt;
  }

  std::string key() const {
    return fmt::format("{}{}/", turns_key(status_.geometry.cluster_id), server_->group);
  }

  // The next look shows whether it has.
  Task<Awaited> store(Turn turn) {
    co_await admin_.coordinator().commit(key(), turn.encode(), note_);
    co_return "it takes its turn";
  }

  Task<Awaited> end(Turn turn) {
    if (turn.drains && status_.find(turn.address) != nullptr) {
      const Verdict verdict = co_await undo_drain(admin_, {turn.address}, {.waits = false});
      if (verdict.status != TESSERA_OK) co_return verdict.message;
    }
    const bool ended =
        co_await admin_.coordinator().transact({.expects = {{key(), note_}}, .erases = {key()}});
    co_return ended ? std::nullopt : Awaited("etcd has yet to end the turn of " + turn.address);
  }

  Operator& admin_;
  const std::string address_;
  const uint64_t host_;
  std::optional<wire::Welcome> welcome_;
  ClusterStatus status_;
  const ServerStatus* server_ = nullptr;
  std::string note_;
  bool is_attended_ = false;  // A command still waits for the server whose turn it is.
};

}  // namespace

Task<Verdict> prepare_to_stop(Operator& admin, NamedServer server, Patience patience) {
  Restart restart(admin, std::move(server));
  co_return co_await restart.repeat(&Restart::before_stop, std::move(patience));
}

Task<Verdict> finish_restart(Operator& admin, NamedServer server, Patience patience) {
  Restart restart(admin, std::move(server));
  co_return co_await restart.repeat(&Restart::after_start, std::move(patience));
}

Task<Verdict> take_over_drains(Operator& admin, Addresses addresses) {
  Spec spec;
  if (Verdict verdict = co_await admin.read(spec); verdict.status != TESSERA_OK) co_return verdict;
  Coordinator& etcd = admin.coordinator();
  const auto notes = co_await etcd.list(turns_key(spec.geometry.cluster_id));
  if (!notes) co_return Verdict{TESSERA_UNAVAILABLE, etcd.last_error()};
  for (const Coordinator::Entry& note : *notes) {
    Turn turn = Turn::decode(note.value);
    if (!std::exchange(turn.drains, false) || std::ranges::count(addresses, turn.address) == 0) continue;
    if (!co_await etcd.commit(note.key, turn.encode(), note.value))
      co_return Verdict{TESSERA_UNAVAILABLE,
                        "etcd has yet to note the drain of " + turn.address + "; run this again"};
  }
  co_return Verdict{};
}

}  // namespace tessera
