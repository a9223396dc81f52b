// Everything that pure code may ask of the world: connections, time, timers and random numbers.
// net/ implements it with sockets, and sim/ with a seed. One thread owns an Env and all that uses it.
#pragma once

#include <boost/intrusive/set.hpp>
#include <chrono>
#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "base/bytes.h"
#include "base/task.h"

namespace tessera {

using namespace std::chrono_literals;
using Duration = std::chrono::nanoseconds;
// On a clock that never steps and that counts suspension (CLOCK_BOOTTIME).
using Time = std::chrono::time_point<std::chrono::steady_clock, Duration>;

enum class StreamError : uint8_t {
  kNone,
  kRefused,        // The peer's host answered the connection request: nothing listens there.
  kBroken,         // Closed, reset or unreachable.
  kUnknownName,    // The host's name has never been resolved.
  kNoDescriptors,  // This process or machine could not open another socket. That says nothing of the peer.
};

// No bytes and no error means "not now".
struct Transfer {
  size_t bytes = 0;
  StreamError error = StreamError::kNone;
};

// Which end of a connection this is.
enum class Side : uint8_t { kCaller, kCallee };

// A connection as one of its ends sees it.
struct Path {
  // It is the same at both ends if they are joined directly, and differs if a relay or address translation
  // lies between them. It is empty if this end cannot tell.
  std::string name;
  bool loopback = false;
};

// The two directions of a connection. No call blocks.
class Channel {
 public:
  virtual ~Channel() = default;
  virtual Transfer send(std::span<const Bytes> pieces) = 0;
  virtual Transfer receive(MutableBytes into) = 0;
  // Call it once the connection is established.
  virtual Path path(Side side) const = 0;
  // Encrypts and authenticates all further bytes under a key of 32 bytes that both ends know. Nothing is
  // taken or given until the other end has proved the key, and the channel breaks if it cannot.
  virtual void encrypt(Side side, Bytes key) = 0;
  // Whether it is still waiting for that proof.
  virtual bool shaking_hands() const { return false; }
};

// A channel that tells its owner when to call it. Destroying it closes it, which is allowed inside its own
// events. Bytes that were sent may still arrive after that.
class Stream : public Channel {
 public:
  // Stops or resumes on_readable, to push back on a peer.
  virtual void set_reading(bool reading) = 0;
  // The network's round trip as the kernel has measured it, which leaves out any queue in the peer's process.
  virtual std::optional<Duration> network_round_trip() const { return std::nullopt; }
  // How many packets the kernel has had to send again.
  virtual uint32_t resent_packets() const { return 0; }
};

// Never called from inside a call on the Env or the Stream.
class StreamEvents {
 public:
  // In every turn in which receive() has bytes or an error to give. A failed connect shows this way.
  virtual void on_readable() = 0;
  // Once after a send() that took less than it was given, as one does until the stream has connected.
  virtual void on_writable() = 0;

 protected:
  ~StreamEvents() = default;
};

class Env;

// Calls a function once each time that it is armed. Arming again replaces the earlier request, and
// destroying it cancels. The function may destroy the timer only as its last act.
class Timer
    : public ListHook,
      public boost::intrusive::set_base_hook<boost::intrusive::link_mode<boost::intrusive::auto_unlink>> {
 public:
  Timer(Env& env, std::function<void()> action) : env_(env), action_(std::move(action)) {}
  Timer(const Timer&) = delete;
  Timer& operator=(const Timer&) = delete;

  void at(Time when);
  void after(Duration delay);
  // Later in this turn.
  void soon();
  // Last in this turn, when nothing else can run. That is when a batch of verbs is complete.
  void at_turn_end();
  void cancel();
  bool armed() const { return ListHook::is_linked() || set_base_hook::is_linked(); }

  friend bool operator<(const Timer& a, const Timer& b) { return a.when_ < b.when_; }

 private:
  friend class Env;
  Env& env_;
  std::function<void()> action_;
  Time when_;
};

class Env {
 public:
  virtual ~Env() = default;

  virtual Time now() = 0;
  // Unix time. It may jump, and differs between machines.
  virtual int64_t wall_ms() = 0;
  // The same, as finely as it can be read.
  virtual Duration wall_time() { return wall_ms() * 1ms; }
  // The same for all processes that share a wall clock, or 0 if that is unknown.
  virtual uint64_t machine_id() { return 0; }
  // Unpredictable in a real Env, because handshakes use it.
  virtual uint64_t random() = 0;
  // `address` is "host:port". Never blocks.
  virtual std::unique_ptr<Stream> connect(const std::string& address, StreamEvents& events) = 0;

  // How far the wall clock is ahead of now(). A reading is repeated if the thread lost its
  // processor in between, since the pause would pass for a difference of the clocks.
  Duration wall_offset() {
    Duration offset{};
    Duration least_doubt = Duration::max();
    for (int tries = 0; tries < 8 && least_doubt > 100us; ++tries) {
      const Time before = now();
      const Duration shown = wall_time();
      if (const Duration doubt = now() - before; doubt < least_doubt) {
        least_doubt = doubt;
        offset = shown - before.time_since_epoch();
      }
    }
    return offset;
  }

  // This thread's open connections to memory servers. See remote/headcount.h.
  struct Connection {
    uint64_t incarnation = 0;
    uint64_t number = 0;
    uint64_t counted_for = 0;
  };
  std::vector<Connection> connections;

  // An implementation's turn delivers stream events, then calls run_timers(), and then may sleep until
  // next_timer(). Time{} means that one is due already.
  void run_timers();
  std::optional<Time> next_timer() const;

 private:
  friend class Timer;
  boost::intrusive::multiset<Timer, boost::intrusive::constant_time_size<false>> timed_;
  List<Timer> soon_;
  List<Timer> last_;
};

// Wakes the coroutines that wait on it, later in the same turn.
class Signal {
 public:
  class [[nodiscard]] Wait : public ListHook {
   public:
    Wait(Env& env, Signal* signal, std::optional<Duration> limit);
    bool await_ready() const noexcept { return false; }
    void await_suspend(std::coroutine_handle<> waiter) { waiter_ = waiter; }
    void await_resume() const noexcept {}

   private:
    friend class Signal;
    std::coroutine_handle<> waiter_;
    Timer timer_;
  };

  explicit Signal(Env& env) : env_(env) {}
  Wait wait() { return {env_, this, std::nullopt}; }
  Wait wait_at_most(Duration limit) { return {env_, this, limit}; }
  void notify();

 private:
  Env& env_;
  List<Wait> waiting_;
};

// A delay of zero resumes later in this turn.
inline Signal::Wait sleep_for(Env& env, Duration delay) { return {env, nullptr, delay}; }

// Runs tasks side by side and waits for them all.
class TaskGroup {
 public:
  explicit TaskGroup(Env& env) : finished_(env) {}
  void spawn(Task<> task) { scope_.spawn(run(std::move(task))); }
  // Clears `good` if the task yields false.
  void spawn(Task<bool> task, bool& good) { spawn(note_failure(std::move(task), good)); }
  Task<> join();

 private:
  Task<> run(Task<> task);
  static Task<> note_failure(Task<bool> task, bool& good);

  Signal finished_;
  Scope scope_;
};

}  // namespace tessera
