#include "sim/client.h"

namespace tessera::sim {
namespace {

// Wall clocks are read in whole milliseconds, and estimates are rounded again.
constexpr int64_t kRoundingMs = 2;
// A client whose own clock is wrong goes by the earliest time that the servers' answers allow.
constexpr int64_t kLongestReadingMs = 1000;

// The history must make sense without marks and syncs.
bool is_recorded(uint32_t op) { return op != TESSERA_MARK && op != TESSERA_SYNC; }

tessera_bytes raw_bytes(const std::string& text) { return {text.data(), text.size()}; }

}  // namespace

// These go by the true time, whatever a wall clock shows, because no single machine may move the cluster's
// time. A client's estimate of it does follow the client's monotonic clock, so it may lag or lead by as much
// as such a clock has lost or gained. What a clock loses from now on cannot take an estimate back.
int64_t Ledger::earliest_clock_ms() const {
  Duration lost{0};
  for (const Machine& machine : network_.machines()) lost = std::max(lost, machine.clock_loss());
  const int64_t slack_ms = std::min<int64_t>(most_wall_error_ms, kLongestReadingMs);
  return network_.machines().front().wall_ms() - (lost / 1ms) - slack_ms - kRoundingMs;
}

int64_t Ledger::latest_clock_ms() const {
  Duration gained{0};
  for (const Machine& machine : network_.machines()) gained = std::max(gained, machine.clock_gain());
  return network_.machines().front().wall_ms() +
         ((gained + (most_wall_error_ms > 0 || clocks_drift ? network_.longest_set_up : 0ns)) / 1ms) +
         kRoundingMs;
}

std::vector<std::string> Ledger::keys() const {
  std::vector<std::string> keys;
  keys.reserve(history.size());
  for (const auto& [key, operations] : history) {
    if (!traded_keys.contains(key)) keys.push_back(key);
  }
  return keys;
}

void ClientProcess::build() {
  id_ = ledger_.new_client();
  if (tick_) thread().turn_cost = *tick_;
  thread().after_turn = [this] { take_results(); };
  store_.emplace(thread(), settings_);
  scope_.emplace().spawn(open());
}

void ClientProcess::destroy() {
  open_ = false;
  scope_.reset();
  store_.reset();
  for (const auto& [tag, flight] : flights_) {
    const bool recorded = !flight.scan && is_recorded(flight.request.op);
    if (recorded && flight.clock_gain != machine.clock_gain()) allow_for_gain(flight, operation_of(flight));
  }
  flights_.clear();
  raw_flights_.clear();
  told_to_wait_.clear();
}

Task<> ClientProcess::open() {
  while ((co_await store_->open()).status != TESSERA_OK) co_await sleep_for(thread(), 50ms);
  open_ = true;
}

void ClientProcess::leave() {
  if (open_ && !machine.paused()) {
    store_->leave();
    thread().run_timers();
  }
  kill();
}

void ClientProcess::reconfigure(std::vector<std::string> servers) {
  settings_.servers = std::move(servers);
  if (!running()) return;
  leave();
  start();
}

tessera_request ClientProcess::raw_request(uint64_t tag, Flight& flight) {
  const Request& request = flight.request;
  const bool updates = request.op == TESSERA_UPDATE;
  return {.size = sizeof(tessera_request),
          .op = request.op,
          .tag = tag,
          .key = raw_bytes(request.key),
          .value = request.op == TESSERA_PUT ? raw_bytes(request.value) : tessera_bytes{},
          .condition = request.condition,
          .expiry = updates ? TESSERA_EXPIRY_DEFAULT : request.expiry,
          .version = request.version,
          .expiry_ms = updates ? 0 : request.expiry_ms,
          .delta = request.delta,
          .request_id = raw_bytes(request.id),
          .update = updates ? &update : nullptr,
          .update_context = &flight,
          .count = request.page_keys,
          .with_values = request.with_values ? 1U : 0U,
          .timeout_ms = static_cast<uint32_t>(request.timeout / 1ms)};
}

void ClientProcess::submit(Request request, Done done) {
  const uint64_t tag = ++last_tag_;
  Flight& flight = flights_.emplace(tag, Flight{this, std::move(request), std::move(done)}).first->second;
  flight.clock_gain = machine.clock_gain();
  tessera_request raw = raw_request(tag, flight);
  if (raw.op == TESSERA_SCAN) {
    flight.scan.emplace(raw, id_, ledger_.tick(), ledger_.earliest_clock_ms());
  } else if (is_recorded(raw.op)) {
    auto& operations = ledger_.history[flight.request.key];
    flight.place = operations.size();
    operations.push_back(checker::Operation::sent(raw, id_, ledger_.tick(), ledger_.earliest_clock_ms()));
    if (machine.world.shows(Detail::kRequests)) {
      machine.world.trace(Detail::kRequests, "  {} sends {}: {}", machine.name, flight.request.key,
                          describe(operations.back()));
    }
  }
  if (raw.op == TESSERA_GET && flight.request.polls)
    flight.polled = ledger_.polls.begin(flight.request.key, raw);
  send(raw);
}

void ClientProcess::submit_raw(tessera_request request, RawDone done) {
  request.tag = ++last_tag_;
  raw_flights_.emplace(request.tag, std::move(done));
  send(request);
}

bool ClientProcess::offer_raw(tessera_request request, RawDone done) {
  request.tag = ++last_tag_;
  const tessera_status status = store_->submit(request);
  if (status != TESSERA_OK && status != TESSERA_BUSY) machine.world.fail(store_->last_error());
  if (status != TESSERA_OK) return false;
  raw_flights_.emplace(request.tag, std::move(done));
  thread().wake();
  return true;
}

void ClientProcess::send(const tessera_request& raw) {
  const bool writes = raw.op != TESSERA_GET && raw.op != TESSERA_SCAN;
  const tessera_status status = writes && !told_to_wait_.empty() ? TESSERA_BUSY : store_->submit(raw);
  if (status == TESSERA_BUSY && (writes || store_->is_throttled())) {
    told_to_wait_.push_back(raw);
  } else if (status != TESSERA_OK && raw_flights_.contains(raw.tag)) {
    finish({.tag = raw.tag, .status = status, .message = std::string(store_->last_error()).c_str()});
  } else if (status != TESSERA_OK) {
    machine.world.fail(fmt::format("{} refused a request: {}", machine.name, store_->last_error()));
  }
  thread().wake();
}

checker::Operation& ClientProcess::operation_of(const Flight& flight) {
  return ledger_.history[flight.request.key][flight.place];
}

// A request goes by the instant at which it began. If the cluster's time is read again while it is under way,
// that instant seems earlier by what the monotonic clock has gained since.
void ClientProcess::allow_for_gain(const Flight& flight, checker::Operation& operation) const {
  operation.clock_from_ms -= (machine.clock_gain() - flight.clock_gain) / 1ms;
}

tessera_action ClientProcess::update(void* context, tessera_item* item) {
  const Flight& flight = *static_cast<Flight*>(context);
  const Request& request = flight.request;
  const tessera_item before = *item;
  if (request.action == TESSERA_WRITE) {
    item->value = raw_bytes(request.value);
    if (request.expiry == TESSERA_EXPIRY_AT) item->expires_at_ms = request.expiry_ms;
    if (request.expiry == TESSERA_EXPIRY_NEVER) item->expires_at_ms = 0;
  }
  flight.client->operation_of(flight).ran_update(before, request.action, *item);
  return request.action;
}

void ClientProcess::take_results() {
  while (store_->has_results()) {
    std::array<tessera_result, 16> results;
    for (const tessera_result& result : std::span(results).first(store_->take(results))) finish(result);
    for (const tessera_request& raw : std::exchange(told_to_wait_, {})) send(raw);
  }
}

bool ClientProcess::scan_goes_on(Flight& flight, const tessera_result& page) {
  if (page.status != TESSERA_OK) return false;
  flight.scan->add_page(page);
  if (page.cursor == 0) {
    std::vector<std::string> keys = ledger_.keys();
    keys.insert(keys.end(), ledger_.traded_keys.begin(), ledger_.traded_keys.end());
    checker::History reads = flight.scan->finish(keys, ledger_.tick(), ledger_.latest_clock_ms());
    for (auto& [key, operations] : reads) {
      for (checker::Operation& read : operations) allow_for_gain(flight, read);
    }
    if (ledger_.on_scan) ledger_.on_scan(reads);
    merge(ledger_.history, std::move(reads));
    return false;
  }
  tessera_request next = raw_request(page.tag, flight);
  next.cursor = page.cursor;
  send(next);
  return true;
}

void ClientProcess::finish(tessera_result result) {
  if (const auto raw = raw_flights_.extract(result.tag)) return raw.mapped()(result);
  World& world = machine.world;
  const auto found = flights_.find(result.tag);
  if (found == flights_.end()) return world.fail(machine.name + " gave a second result for one request");
  Flight& flight = found->second;
  if (const std::string& key = flight.request.key;
      flight.polled && !ledger_.polls.end(key, *flight.polled, operation_of(flight), ledger_.history[key],
                                          ledger_.tick(), result))
    world.fail("broken promise: two polls gave the same absence, and the key was present between them",
               Harm::kBrokenRule);
  if (flight.scan) {
    if (scan_goes_on(flight, result)) return;
    world.trace(Detail::kRequests, "  {} ends a scan with status {} {}", machine.name, result.status,
                result.message);
  } else if (is_recorded(flight.request.op)) {
    checker::Operation& operation = operation_of(flight);
    allow_for_gain(flight, operation);
    operation.answer(result, ledger_.tick(), ledger_.latest_clock_ms());
    if (world.shows(Detail::kRequests)) {
      world.trace(Detail::kRequests, "  {} gets  {}: {} {}", machine.name, flight.request.key,
                  describe(operation), result.message);
    }
  }
  ++ledger_.answers.at(result.status);
  const auto node = flights_.extract(found);
  node.mapped().done(node.mapped().request,
                     {.status = static_cast<tessera_status>(result.status),
                      .repeated = result.repeated != 0,
                      .value = std::string(Bytes(result.value.data, result.value.size)),
                      .version = result.version,
                      .expires_at_ms = result.expires_at_ms,
                      .counter = result.counter,
                      .message = result.message});
}

}  // namespace tessera::sim
