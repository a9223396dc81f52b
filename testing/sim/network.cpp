#include "sim/network.h"

#include <algorithm>

#include "base/check.h"
#include "format/hash.h"
#include "sim/wiretap.h"
#include "verbs/wire.h"

namespace tessera::sim {

// One end of a connection, with all that is on its way to that end.
class Endpoint final : public Pollable, Alarm {
 public:
  enum class Kind : uint8_t { kConnect, kConnected, kRefused, kNoDescriptors, kData, kClose };

  Endpoint(Connection& connection, Machine& machine, Endpoint& peer)
      : connection_(connection),
        machine_(machine),
        world_(machine.world),
        network_(machine.network),
        peer_(peer) {}

  std::unique_ptr<Stream> open(Thread& thread, StreamEvents& events);
  Transfer send(std::span<const Bytes> pieces);
  Transfer receive(MutableBytes into);
  void set_reading(bool reading);
  void close();

  // Starts something on its way to this end.
  void expect(Kind kind, size_t bytes = 0, Duration extra_delay = {});
  // Loses a random part, from the end, of what is on its way here, and all that is sent later.
  void cut_short();
  void hold_for(Duration span) { not_before_ = std::max(not_before_, world_.now() + span); }
  void release();
  void abandon_accept() {
    if (std::exchange(accepting_, false)) close();
  }

  const Machine& machine() const { return machine_; }
  const Thread* thread() const { return thread_; }
  const Machine& sender() const { return peer_.machine_; }
  bool is_open() const { return events_ != nullptr; }
  uint32_t resent_packets() const { return resent_packets_; }
  bool awaits_bytes() const { return !parcels_.empty(); }

 private:
  struct Parcel {
    Duration due;
    size_t bytes;
    Kind kind;
  };

  void ring() override;
  void deliver() override;
  void arrive(const Parcel& parcel);
  void answer_connect();
  void schedule(Duration when);
  bool readable() const { return reading_ && (arrived_ > 0 || error_ != StreamError::kNone); }
  size_t room() const;

  Connection& connection_;
  Machine& machine_;
  World& world_;
  Network& network_;
  Endpoint& peer_;
  Thread* thread_ = nullptr;
  StreamEvents* events_ = nullptr;

  std::vector<Parcel> parcels_;
  std::string bytes_;  // From `taken_` on: first those that have arrived, then those on their way.
  size_t taken_ = 0;
  size_t received_ = 0;
  size_t arrived_ = 0;
  uint32_t resent_packets_ = 0;
  Duration not_before_{};
  StreamError error_ = StreamError::kNone;
  bool scheduled_ = false;  // Or held by a block.
  bool connected_ = false;
  bool accepting_ = false;
  bool closed_ = false;
  bool severed_ = false;  // No more bytes may start towards this end.
  bool told_of_close_ = false;
  bool reading_ = true;
  bool wants_room_ = false;
};

class Connection {
 public:
  Connection(Machine& from, Machine& to, size_t number)
      : caller(*this, from, callee), callee(*this, to, caller), fails_sends(from.world.dice.one_in(2)) {
    // Only memory servers are named so. Archivers and backups take no verbs.
    if (from.world.shows(Detail::kVerbs) && to.name.starts_with('s')) {
      tap = std::make_unique<Wiretap>(from.world, fmt::format("{} > {} #{}", from.name, to.name, number));
    }
  }

  Endpoint caller;
  Endpoint callee;
  const Duration dialled_at = caller.machine().world.now();
  const bool fails_sends;  // Once the peer's close has arrived. Otherwise they vanish.
  std::unique_ptr<Wiretap> tap;
};

namespace {

class EndpointStream final : public Stream {
 public:
  explicit EndpointStream(Endpoint& end) : end_(end) {}
  ~EndpointStream() override { end_.close(); }
  Transfer send(std::span<const Bytes> pieces) override { return end_.send(pieces); }
  Transfer receive(MutableBytes into) override { return end_.receive(into); }
  void set_reading(bool reading) override { end_.set_reading(reading); }
  uint32_t resent_packets() const override { return end_.resent_packets(); }
  // The simulated network has no strangers, so every connection counts as direct and on loopback.
  Path path(Side /*side*/) const override { return {.name = "simulated", .loopback = true}; }
  void encrypt(Side /*side*/, Bytes /*key*/) override { TESSERA_CHECK(false, "a simulated stream is plain"); }

 private:
  Endpoint& end_;
};

}  // namespace

std::unique_ptr<Stream> Endpoint::open(Thread& thread, StreamEvents& events) {
  thread_ = &thread;
  events_ = &events;
  return std::make_unique<EndpointStream>(*this);
}

size_t Endpoint::room() const {
  const size_t window = network_.weather.window_bytes;
  return connected_ ? window - std::min(window, peer_.bytes_.size() - peer_.taken_) : 0;
}

Transfer Endpoint::send(std::span<const Bytes> pieces) {
  if (error_ != StreamError::kNone && (connection_.fails_sends || !connected_)) return {0, error_};
  const size_t limit = room();
  const size_t start = peer_.bytes_.size();
  size_t size = 0;
  for (const Bytes piece : pieces) {
    const Bytes part = piece.substr(0, limit - size);
    peer_.bytes_.append(part);
    size += part.size();
    wants_room_ |= part.size() < piece.size();
  }
  if (size == 0) return {};

  const Bytes sent = Bytes(peer_.bytes_).substr(start);
  world_.absorb(checksum(sent));
  if (network_.on_send) network_.on_send(machine_, peer_.machine_, sent);
  if (connection_.tap && this == &connection_.callee) connection_.tap->server_sent(sent);
  if (peer_.severed_) {
    peer_.bytes_.resize(start);
    if (wants_room_) thread_->notify(*this);
    return {size};
  }
  size_t left = size;
  while (left > 1 && world_.dice.one_in(network_.weather.split_odds)) {
    const size_t part = 1 + world_.dice.below(left - 1);
    peer_.expect(Kind::kData, part);
    left -= part;
  }
  peer_.expect(Kind::kData, left);
  return {size};
}

Transfer Endpoint::receive(MutableBytes into) {
  if (arrived_ == 0) return {0, error_};
  const size_t size = std::min(arrived_, into.size());
  std::memcpy(into.data(), bytes_.data() + taken_, size);
  if (connection_.tap && this == &connection_.callee) connection_.tap->server_received({into.data(), size});
  if (this == &connection_.callee && received_ < sizeof(wire::Proof))
    network_.longest_set_up = std::max(network_.longest_set_up, world_.now() - connection_.dialled_at);
  received_ += size;
  arrived_ -= size;
  taken_ += size;
  if (2 * taken_ >= bytes_.size()) bytes_.erase(0, std::exchange(taken_, 0));
  if (peer_.wants_room_ && peer_.is_open()) peer_.thread_->notify(peer_);
  return {size};
}

void Endpoint::set_reading(bool reading) {
  reading_ = reading;
  if (readable()) thread_->notify(*this);
}

void Endpoint::close() {
  events_ = nullptr;
  closed_ = true;
  if (!network_.off_[machine_.index]) peer_.expect(Kind::kClose);
}

void Endpoint::expect(Kind kind, size_t bytes, Duration extra_delay) {
  if (told_of_close_) return;
  if (kind == Kind::kClose || kind == Kind::kRefused) told_of_close_ = severed_ = true;
  const Weather& weather = network_.weather;
  Duration delay = extra_delay + world_.dice.between(weather.latency, 2 * weather.latency);
  delay += machine().link_delay + sender().link_delay;
  const auto queue = [&](const Machine& end, Duration& busy_until) {
    if (end.link_bytes_per_ms == 0) return Duration{};
    busy_until = std::max(busy_until, world_.now()) + Duration(bytes * 1'000'000 / end.link_bytes_per_ms);
    return busy_until - world_.now();
  };
  delay += std::max(queue(sender(), peer_.machine_.sends_until), queue(machine_, machine_.receives_until));
  if (world_.dice.one_in(weather.lag_odds)) delay += world_.dice.any_scale(weather.latency, weather.lag);
  const uint32_t loss_percent = machine().loss_percent + sender().loss_percent;
  for (Duration wait = 50ms; loss_percent > 0 && world_.dice.below(100) < loss_percent; wait *= 2) {
    delay += wait;
    // A reply also acknowledges its request, so both ends send again.
    ++resent_packets_;
    ++peer_.resent_packets_;
  }
  parcels_.push_back({world_.now() + delay, bytes, kind});
  if (!scheduled_) schedule(parcels_.front().due);
}

void Endpoint::cut_short() {
  severed_ = true;
  while (!parcels_.empty() && parcels_.back().kind == Kind::kData && world_.dice.one_in(2)) {
    Parcel& last = parcels_.back();
    const size_t lost = world_.dice.one_in(2) ? last.bytes : world_.dice.below(last.bytes + 1);
    bytes_.resize(bytes_.size() - lost);
    last.bytes -= lost;
    if (last.bytes > 0) return;
    parcels_.pop_back();
  }
}

void Endpoint::schedule(Duration when) {
  scheduled_ = true;
  world_.at(std::max(when, not_before_), *this);
}

void Endpoint::release() {
  // TCP backs off while it is unanswered, so the connections of a healed link come back one by one.
  schedule(world_.now() + world_.dice.any_scale(network_.weather.latency, 20ms));
}

void Endpoint::ring() {
  scheduled_ = false;
  if (parcels_.empty()) return;
  if (world_.now() < not_before_) return schedule(not_before_);
  if (parcels_.front().kind != Kind::kNoDescriptors &&
      !network_.passes(peer_.machine_, machine_, parcels_.front().bytes)) {
    scheduled_ = true;
    network_.held_.push_back(this);
    return;
  }
  if (parcels_.front().due <= world_.now()) {
    const Parcel parcel = parcels_.front();
    parcels_.erase(parcels_.begin());
    arrive(parcel);
  }
  if (!parcels_.empty() && !scheduled_) schedule(parcels_.front().due);
  if (is_open() || accepting_) thread_->interrupt(*this);
}

void Endpoint::arrive(const Parcel& parcel) {
  switch (parcel.kind) {
    case Kind::kConnect:
      return answer_connect();
    case Kind::kConnected:
      connected_ = true;
      return;
    case Kind::kRefused:
      error_ = StreamError::kRefused;
      return;
    case Kind::kNoDescriptors:
      error_ = StreamError::kNoDescriptors;
      return;
    case Kind::kClose:
      error_ = StreamError::kBroken;
      return;
    case Kind::kData:
      arrived_ += parcel.bytes;
      // This is how a peer learns of a machine that lost power and came back.
      if (closed_) peer_.expect(Kind::kClose);
  }
}

void Endpoint::answer_connect() {
  const bool rejected = network_.rejected_.contains({sender().index, machine_.index});
  thread_ = rejected ? nullptr : network_.listeners_[machine_.index].thread;
  connected_ = accepting_ = thread_ != nullptr;
  peer_.expect(connected_ ? Kind::kConnected : Kind::kRefused);
}

void Endpoint::deliver() {
  if (std::exchange(accepting_, false)) {
    network_.listeners_[machine_.index].accept(
        [this](StreamEvents& events) { return open(*thread_, events); });
    if (!is_open() && !closed_) close();
  }
  if (is_open() && wants_room_ && room() > 0) {
    wants_room_ = false;
    events_->on_writable();
  }
  if (is_open() && readable()) events_->on_readable();
  if (is_open() && readable()) thread_->notify(*this);
}

Network::Network(World& world, Weather its_weather) : weather(its_weather), world_(world) {}
Network::~Network() = default;

Machine& Network::add_machine(std::string name) {
  TESSERA_CHECK(machines_.size() < kMaxMachines, "too many simulated machines");
  return machines_.emplace_back(world_, *this, machines_.size(), std::move(name));
}

void Network::listen(Thread& thread, Accept accept) {
  listeners_[thread.machine().index] = {&thread, std::move(accept)};
}

void Network::stop_listening(const Machine& machine) {
  listeners_[machine.index] = {};
  for (const auto& connection : connections_) {
    if (&connection->callee.machine() == &machine) connection->callee.abandon_accept();
  }
}

std::unique_ptr<Stream> Network::connect(Thread& thread, const std::string& address, StreamEvents& events) {
  const auto to = std::ranges::find(machines_, address, &Machine::name);
  TESSERA_CHECK(to != machines_.end(), "connecting to an address that was never given out");
  Machine& callee = redirects_[address] != nullptr ? *redirects_[address] : *to;
  Connection& connection =
      *connections_.emplace_back(std::make_unique<Connection>(thread.machine(), callee, connections_.size()));
  const auto is_its_own = [&](const auto& each) {
    return &each->caller.machine() == &thread.machine() && each->caller.is_open();
  };
  const std::optional<int> most = most_descriptors_[thread.machine().index];
  if (most && std::ranges::count_if(connections_, is_its_own) >= *most) {
    connection.caller.expect(Endpoint::Kind::kNoDescriptors);
  } else {
    connection.callee.expect(Endpoint::Kind::kConnect);
  }
  return connection.caller.open(thread, events);
}

void Network::block(const Machine& from, const Machine& to) { ++blocks_[from.index][to.index]; }

void Network::unblock(const Machine& from, const Machine& to) {
  if (--blocks_[from.index][to.index] == 0) release_held();
}

bool Network::blocked(const Machine& from, const Machine& to) const {
  return blocks_[from.index][to.index] > 0 || off_[to.index];
}

void Network::reject(const Machine& from, const Machine& to, bool rejects) {
  if (!rejects) {
    rejected_.erase({from.index, to.index});
    return;
  }
  rejected_.emplace(from.index, to.index);
  for (const auto& connection : connections_) {
    if (&connection->caller.machine() == &from && &connection->callee.machine() == &to)
      connection->caller.expect(Endpoint::Kind::kClose);
  }
}

void Network::limit_packets(const Machine& machine, size_t bytes) {
  largest_packet_[machine.index] = bytes;
  release_held();
}

bool Network::passes(const Machine& from, const Machine& to, size_t bytes) const {
  const auto fits = [&](const Machine& end) {
    return largest_packet_[end.index] == 0 || bytes <= largest_packet_[end.index];
  };
  return !blocked(from, to) && fits(from) && fits(to);
}

void Network::release_held() {
  std::erase_if(held_, [this](Endpoint* end) {
    if (blocked(end->sender(), end->machine())) return false;
    end->release();
    return true;
  });
}

void Network::power_off(const Machine& machine) {
  off_[machine.index] = true;
  for (const auto& connection : connections_) {
    if (&connection->caller.machine() == &machine && connection->caller.is_open())
      connection->callee.cut_short();
    if (&connection->callee.machine() == &machine && connection->callee.is_open())
      connection->caller.cut_short();
  }
}

void Network::power_on(const Machine& machine) {
  off_[machine.index] = false;
  release_held();
}

void Network::reset_connections(const Machine& machine, const Thread* from) {
  for (const auto& connection : connections_) {
    if (&connection->callee.machine() != &machine || !connection->caller.is_open()) continue;
    if (from != nullptr && connection->caller.thread() != from) continue;
    for (Endpoint* end : {&connection->caller, &connection->callee}) {
      end->cut_short();
      end->expect(Endpoint::Kind::kClose);
    }
  }
}

void Network::break_connection(const Machine& machine, Duration lateness) {
  std::vector<Connection*> idle;
  std::vector<Connection*> busy;
  for (const auto& connection : connections_) {
    const Endpoint& caller = connection->caller;
    const Endpoint& callee = connection->callee;
    if (!caller.is_open() || (&caller.machine() != &machine && &callee.machine() != &machine)) continue;
    (caller.awaits_bytes() || callee.awaits_bytes() ? busy : idle).push_back(connection.get());
  }
  if (busy.empty() && idle.empty()) return;
  Connection& victim = *world_.dice.among(busy.empty() ? idle : busy);
  world_.trace(Detail::kEvents, "break {} > {}, {:.4f} s late", victim.caller.machine().name,
               victim.callee.machine().name, seconds(lateness));
  victim.caller.cut_short();
  victim.caller.expect(Endpoint::Kind::kClose);
  victim.callee.cut_short();
  victim.callee.hold_for(lateness);
  // The other end may not learn of it for a long time.
  victim.callee.expect(Endpoint::Kind::kClose, 0, world_.dice.any_scale(10us, 10s));
}

}  // namespace tessera::sim
