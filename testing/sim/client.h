// The shipping client on a simulated machine. It records all that it sends and gets back.
#pragma once

#include <set>

#include "checker/history.h"
#include "client/store.h"
#include "sim/polls.h"
#include "sim/processes.h"

namespace tessera::sim {

// A tessera_request that owns its bytes.
struct Request {
  tessera_op op = TESSERA_GET;
  std::string key;
  std::string value;  // Of a put, or what an update writes.
  tessera_condition condition = TESSERA_ALWAYS;
  tessera_version version{};
  tessera_expiry expiry = TESSERA_EXPIRY_DEFAULT;
  int64_t expiry_ms = 0;
  int64_t delta = 0;
  std::string id;
  tessera_action action = TESSERA_WRITE;  // Of an update.
  uint32_t page_keys = 0;
  bool with_values = false;
  Duration timeout{};
  bool polls = false;  // Of a get.
};

struct Answer {
  tessera_status status = TESSERA_UNKNOWN;
  bool repeated = false;
  std::string value;
  tessera_version version{};
  int64_t expires_at_ms = 0;
  int64_t counter = 0;
  std::string message;
};

// What all the clients of a run have seen.
class Ledger {
 public:
  explicit Ledger(Network& network) : network_(network) {}

  // Events in one instant still have an order, so this counts them and does not read a clock.
  checker::Time tick() { return ++ticks_; }
  uint64_t new_client() { return ++clients_; }
  int64_t earliest_clock_ms() const;
  int64_t latest_clock_ms() const;
  std::vector<std::string> keys() const;

  checker::History history;
  // Transactions and counters use these keys, so whatever `history` has of them is left out of keys() and of
  // its check.
  std::set<std::string> traded_keys;
  std::function<void(const checker::History& reads)> on_scan;
  Polls polls;
  std::array<uint64_t, TESSERA_SPENT + 1> answers{};  // By status.
  int64_t most_wall_error_ms = 0;                     // That any machine may get.
  bool clocks_drift = false;                          // Whether monotonic clocks may run fast or slow.

 private:
  Network& network_;
  checker::Time ticks_ = 0;
  uint64_t clients_ = 0;
};

class ClientProcess final : public Process {
 public:
  using Done = std::function<void(const Request&, const Answer&)>;
  using RawDone = std::function<void(const tessera_result&)>;

  ClientProcess(Machine& its_machine, Ledger& ledger, ClientSettings settings)
      : Process(its_machine), ledger_(ledger), settings_(std::move(settings)) {}

  // It differs after each start.
  uint64_t id() const { return id_; }
  bool is_open() const { return open_; }
  // Only while it is open. A scan goes on to its last page. `done` is not called if the client is killed.
  void submit(Request request, Done done);
  // The same for a request that its caller records, and keeps until it ends. A refusal is a result too.
  void submit_raw(tessera_request request, RawDone done);
  // The same, but one that is refused is dropped. Returns whether it was accepted.
  bool offer_raw(tessera_request request, RawDone done);
  size_t in_flight() const { return flights_.size() + raw_flights_.size(); }
  tessera_stats stats() const { return store_.value().stats(); }
  int64_t time_ms() { return store_.value().latest_time_ms(); }
  bool is_racing() const { return store_.value().is_racing(); }
  size_t told_to_wait() const { return told_to_wait_.size(); }
  // Closes its chunks and exits.
  void leave();
  // Restarts it with a new list of servers.
  void reconfigure(std::vector<std::string> servers);
  // Takes effect at the next start.
  void poll_every(Duration tick) { tick_ = tick; }

 private:
  struct Flight {
    ClientProcess* client;
    Request request;
    Done done;
    size_t place = 0;        // In its key's history.
    Duration clock_gain{0};  // The machine's, when the request was submitted.
    std::optional<checker::Scan> scan;
    std::optional<Polls::Seen> polled;
  };

  void allow_for_gain(const Flight& flight, checker::Operation& operation) const;
  void build() override;
  void destroy() override;
  Task<> open();
  tessera_request raw_request(uint64_t tag, Flight& flight);
  void send(const tessera_request& raw);
  void take_results();
  void finish(tessera_result result);
  bool scan_goes_on(Flight& flight, const tessera_result& page);
  checker::Operation& operation_of(const Flight& flight);
  static tessera_action update(void* context, tessera_item* item);

  Ledger& ledger_;
  ClientSettings settings_;
  std::optional<Duration> tick_;
  uint64_t id_ = 0;
  uint64_t last_tag_ = 0;
  bool open_ = false;
  std::map<uint64_t, Flight> flights_;
  std::map<uint64_t, RawDone> raw_flights_;
  std::vector<tessera_request> told_to_wait_;  // Writes that were refused as busy, and those behind them.
  std::optional<Store> store_;
  std::optional<Scope> scope_;
};

}  // namespace tessera::sim
