// Finds the servers that do not answer, with probes on connections that carry nothing else.
//
// Two things keep it from blaming a server for this keeper's own bad link, or for load. When a probe is late,
// further probes leave on new connections, so a lost packet does not cost TCP's retransmission timeout. And
// when several servers have lately been slow to answer, every server is given longer.
#pragma once

#include <functional>
#include <map>
#include <set>

#include "keeper/membership/awake_clock.h"
#include "keeper/membership/packet_loss.h"
#include "verbs/link.h"

namespace tessera {

class Prober {
 public:
  struct Suspicion {
    bool refused = false;  // Its host says that nothing listens. Otherwise it is only silent.
    bool lasting = false;  // It has been silent for twice as long as makes a suspect.

    friend bool operator==(const Suspicion&, const Suspicion&) = default;
  };

  enum class Size : uint8_t {
    kEmpty,  // A READ of no bytes, which a server answers ahead of its other work.
    // More than a jumbo frame each way, about once a second. It finds a path that drops only large packets.
    kLarge,
  };

  // `changed` is called when suspects(), lossy() or patience() has.
  Prober(Env& env, Secret secret, Size size, std::function<void()> changed);

  // `silence` is how long a server may leave a probe unanswered, while the other servers are quick.
  void watch(const std::vector<std::string>& addresses, Duration silence);
  const std::map<std::string, Suspicion>& suspects() const { return suspects_; }
  // The servers whose links lose many packets. Only empty probes look for that.
  const std::set<std::string>& lossy() const { return loss_.lossy(); }
  // Whether it cannot judge some server, because it can open no connection.
  bool lacks_descriptors() const;
  // That time, as stretched for the present state of the network.
  Duration patience() const { return patience_; }
  // How long the median server has lately taken over a probe. That says more of this keeper's link than of
  // any server.
  Duration lag() const { return lag_; }
  // The servers that take many times as long as that.
  std::set<std::string> laggards() const;

 private:
  struct Watch {
    std::vector<std::shared_ptr<Link>> links;  // The one that last answered, then those dialed since.
    uint64_t incarnation = 0;                  // Of the server that last answered.
    uint32_t resent_packets = 0;               // On that link, as of its answer.
    bool is_on_trial = false;
    bool awaits_answer = false;
    bool refused = false;
    LinkFault fault = LinkFault::kNone;  // Why the last probe failed.
    Duration silent_for{0};
    Duration dialed_at{0};
    Duration longest_delay{0};  // Among recent answers.
    Duration delayed_at{0};
    Duration took{0};  // The last probe that was answered.
  };

  Task<> run();
  Task<> redial_broken_links();
  void tick(const std::string& address, Watch& watch, Duration elapsed, bool is_duplicate);
  Task<> probe(std::string address, std::shared_ptr<Link> link);
  void dial(const std::string& address, Watch& watch);
  void note_answer(Watch& watch, const std::shared_ptr<Link>& link);
  void note_resends(const std::string& address, Watch& watch);
  Task<> hold_trial(std::string address, std::shared_ptr<Link> link);
  void judge();
  void measure_lag();
  Duration interval() const {
    return std::min<Duration>(silence_ / 5, size_ == Size::kEmpty ? 100ms : 500ms);
  }

  Env& env_;
  SendScheduler sender_;
  const Size size_;
  std::function<void()> changed_;
  AwakeClock clock_;
  int64_t ticks_ = 0;  // From the clock, so that the keepers of one machine wake a server together.
  Duration silence_ = 1s;
  Duration patience_ = 1s;
  Duration lag_{0};
  std::map<std::string, Watch> watches_;
  std::map<std::string, Suspicion> suspects_;
  PacketLoss loss_;
  Scope tasks_;
};

}  // namespace tessera
