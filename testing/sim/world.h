// True time, the queue of future events, and the trace of one run.
#pragma once

#include <fmt/format.h>

#include <functional>
#include <optional>
#include <stdexcept>
#include <vector>

#include "sim/dice.h"

namespace tessera::sim {

enum class Harm : uint8_t {
  kUnproven,     // The store made no progress, or the test could not go on.
  kBrokenRule,   // A promise or an invariant is broken, or a key is lost.
  kWrongAnswer,  // The history is not linearizable.
};

// Why a run has failed.
struct Violation : std::runtime_error {
  explicit Violation(const std::string& why, Harm its_harm = Harm::kUnproven)
      : runtime_error(why), harm(its_harm) {}

  Harm harm;
};

enum class Detail : uint8_t { kNothing, kEvents, kRequests, kVerbs };

// What the frequent events call. It must outlive them.
class Alarm {
 public:
  virtual void ring() = 0;

 protected:
  ~Alarm() = default;
};

class World {
 public:
  World(uint64_t seed, Detail detail) : dice(seed), detail_(detail) {}

  // Since the run began. No simulated process can see it.
  Duration now() const { return now_; }
  void at(Duration when, Alarm& alarm);
  void after(Duration delay, std::function<void()> action);

  // False if `limit` passed first. Both throw the Violation that fail() was given.
  bool run_until(const std::function<bool()>& done, Duration limit);
  void run_for(Duration span);

  // Ends the run after the current event: an exception cannot cross the coroutines of the code under test.
  void fail(const std::string& why, Harm harm = Harm::kUnproven);

  bool shows(Detail detail) const { return detail_ >= detail; }
  template <class... Args>
  void trace(Detail detail, fmt::format_string<Args...> format, Args&&... args) const {
    if (shows(detail)) print(fmt::format(format, std::forward<Args>(args)...));
  }

  // Two runs that differ in any event or any byte sent end with different fingerprints.
  void absorb(uint64_t fact) { fingerprint_ = mix(fingerprint_ + fact); }
  uint64_t fingerprint() const { return fingerprint_; }

  Dice dice;

 private:
  struct Event {
    Duration when;
    uint64_t order;
    Alarm* alarm;

    friend bool operator<(const Event& a, const Event& b) {
      return a.when != b.when ? a.when > b.when : a.order > b.order;
    }
  };

  struct Action final : Alarm {
    explicit Action(World& owner) : world(owner) {}
    void ring() override;

    World& world;
    std::function<void()> function;
  };

  bool step(Duration end);
  void print(const std::string& line) const;

  Detail detail_;
  Duration now_{};
  uint64_t order_ = 0;
  uint64_t fingerprint_ = 0;
  std::vector<Event> events_;
  std::vector<std::unique_ptr<Action>> actions_;
  std::vector<Action*> idle_actions_;
  std::optional<Violation> failure_;
};

inline double seconds(Duration duration) { return std::chrono::duration<double>(duration).count(); }

}  // namespace tessera::sim
