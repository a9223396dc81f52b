#include "chaos/recorder.h"

#include <iostream>
#include <mutex>
#include <set>
#include <thread>
#include <unordered_map>

#include "checker/history_file.h"
#include "net/stop_signals.h"
#include "tessera/tessera.hpp"

namespace tessera::chaos {
namespace {

using namespace std::chrono_literals;
using std::chrono::steady_clock;
using std::chrono::system_clock;

constexpr size_t kWindow = 512;
constexpr auto kTick = 2ms;
constexpr auto kScanInterval = 3s;
constexpr uint64_t kScanTag = kMaxTag;

int64_t wall_ms() { return system_clock::now().time_since_epoch() / 1ms; }

// Clients differ, so that one history covers each way of using the library.
ClientOptions options_for(uint64_t client) {
  return {.value_cache_bytes = client % 2 == 0 ? 16 << 20 : -1, .io_thread = client % 3 == 0};
}

class Recorder {
 public:
  explicit Recorder(const Recording& recording)
      : recording_(recording),
        workload_(recording.keys, recording.client, recording.seed),
        history_(recording.history),
        client_(options_for(recording.client)) {
    if (!client_.is_open()) throw std::runtime_error(client_.last_error());
  }

  void sweep(tessera_op op) {
    for (uint64_t key = recording_.part; key < recording_.keys.size() && !net::stop_requested();
         poll(kTick)) {
      for (; key < recording_.keys.size() && flights_.size() < kWindow; key += recording_.parts) {
        queue(workload_.plain(op, key));
      }
    }
  }

  void load() {
    const auto begin = steady_clock::now();
    auto next_scan = begin;
    double owed = 0;
    for (auto now = begin; now - begin < recording_.seconds * 1s && !net::stop_requested();) {
      const auto next_tick = now + kTick;
      while (steady_clock::now() < next_tick) {
        if (flights_.empty() && !scan_) std::this_thread::sleep_until(next_tick);
        poll(std::chrono::ceil<std::chrono::microseconds>(next_tick - steady_clock::now()));
      }
      const auto before = std::exchange(now, steady_clock::now());
      owed = std::min<double>(owed + recording_.rate * ((now - before) / 1.0s), kWindow);
      for (; owed >= 1; --owed) {
        Errand errand = workload_.random();
        if (flights_.size() < kWindow && !workload_.is_crowded(errand)) queue(std::move(errand));
      }
      if (!scan_ && now >= next_scan && recording_.keys.mixed_keys != 0) {
        next_scan = now + kScanInterval;
        ask_for_page(0);
      }
    }
  }

  void drain() {
    while (!flights_.empty()) poll(kTick);
    const std::lock_guard lock(mutex_);
    history_.flush();
  }

 private:
  struct Flight {
    Recorder* recorder;
    uint64_t number;
    Errand errand;
    checker::Operation operation;
    bool held_back = false;
  };

  checker::Time now() const {
    return recording_.one_machine ? steady_clock::now().time_since_epoch() / 1ns
                                  : system_clock::now().time_since_epoch() / 1ns;
  }

  // Runs on the I/O thread, if there is one.
  static tessera_action run_update(void* context, tessera_item* item) noexcept {
    Flight& flight = *static_cast<Flight*>(context);
    const tessera_item before = *item;
    item->value = c_bytes(flight.errand.value);
    const std::lock_guard lock(flight.recorder->mutex_);
    flight.operation.ran_update(before, flight.errand.action, *item);
    try {
      flight.recorder->history_.revise(flight.number, flight.errand.key, flight.operation);
      flight.recorder->history_.flush();
    } catch (const std::exception&) {
      return TESSERA_KEEP;  // The next flush fails too, and reports it.
    }
    return flight.errand.action;
  }

  void queue(Errand errand) {
    workload_.started(errand);
    const auto operation =
        checker::Operation::sent(errand.request(), recording_.client, now(), wall_ms() - 1);
    const std::lock_guard lock(mutex_);
    const uint64_t number = history_.add(errand.key, operation);
    flights_.emplace(number, Flight{this, number, std::move(errand), operation});
    unsent_.push_back(number);
  }

  // A client that says it is busy is asked again, as the API prescribes. The wait and the deadline count from
  // the first try, and later requests stay behind, because writes must keep their order.
  void submit_unsent() {
    bool busy = false;
    // Ended only afterwards, because that may queue a retry, which must go behind those that are held back.
    std::vector<std::tuple<uint64_t, tessera_status, std::string>> refused;
    for (const uint64_t number : std::exchange(unsent_, {})) {
      Flight& flight = flights_.at(number);
      tessera_request request = flight.errand.request();
      request.tag = number;
      request.update = run_update;
      request.update_context = &flight;
      const auto waited_ms = flight.held_back ? (now() - flight.operation.start) * 1ns / 1ms : 0;
      if (waited_ms >= request.timeout_ms) {
        refused.emplace_back(number, TESSERA_UNAVAILABLE, "the client was busy until the deadline");
        continue;
      }
      request.timeout_ms -= waited_ms;
      const tessera_status status = busy ? TESSERA_BUSY : client_.submit(request);
      if (status == TESSERA_BUSY) {
        busy = flight.held_back = true;
        unsent_.push_back(number);
      } else if (status != TESSERA_OK) {
        refused.emplace_back(number, status, client_.last_error());
      }
    }
    for (const auto& [number, status, message] : refused)
      finish({.tag = number, .status = status, .message = message.c_str()});
  }

  void poll(std::chrono::microseconds wait) {
    {
      const std::lock_guard lock(mutex_);
      history_.flush();
    }
    submit_unsent();
    for (const tessera_result& result : client_.poll(std::max(wait, 0us))) {
      result.tag == kScanTag ? take_page(result) : finish(result);
    }
  }

  void finish(const tessera_result& result) {
    auto entry = flights_.extract(result.tag);
    Flight& flight = entry.mapped();
    {
      const std::lock_guard lock(mutex_);
      flight.operation.answer(result, now(), wall_ms() + 1);
      history_.revise(flight.number, flight.errand.key, flight.operation);
    }
    if (result.status > TESSERA_INVALID && flight.errand.fields.timeout_ms == kPatientMs &&
        statuses_explained_.insert(result.status).second) {
      std::cerr << "client " << recording_.client << ": " << result.message << '\n';
    }
    if (workload_.ended(flight.errand, result) && !net::stop_requested()) queue(std::move(flight.errand));
  }

  void ask_for_page(uint64_t cursor) {
    const std::string prefix = recording_.keys.mixed_prefix();
    const Request page = Request::scan(prefix, cursor).count(4096).with_values().tag(kScanTag);
    if (!scan_) scan_.emplace(page, recording_.client, now(), wall_ms() - 1);
    if (client_.submit(page) != TESSERA_OK) scan_.reset();
  }

  void take_page(const tessera_result& page) {
    if (page.status != TESSERA_OK) return scan_.reset();
    scan_->add_page(page);
    if (page.cursor != 0) return ask_for_page(page.cursor);
    const std::lock_guard lock(mutex_);
    for (const auto& [key, reads] : scan_->finish(recording_.keys.mixed(), now(), wall_ms() + 1)) {
      for (const checker::Operation& read : reads) history_.add(key, read);
    }
    scan_.reset();
  }

  const Recording& recording_;
  Workload workload_;
  std::mutex mutex_;  // Guards history_, and the operations of updates in flight.
  checker::HistoryWriter history_;
  std::unordered_map<uint64_t, Flight> flights_;
  std::vector<uint64_t> unsent_;
  std::optional<checker::Scan> scan_;
  std::set<uint32_t> statuses_explained_;
  Client client_;  // Last, so that its thread ends first.
};

}  // namespace

void record(const Recording& recording) {
  Recorder recorder(recording);
  recording.sweep ? recorder.sweep(*recording.sweep) : recorder.load();
  recorder.drain();
}

}  // namespace tessera::chaos
