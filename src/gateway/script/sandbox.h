// A Lua state that is bounded in memory and in time.
//
// A timer on the thread's CPU time sends a signal when a script's time is up. The handler sets a hook, which
// raises an error at the next instruction. One call of Lua's own library can run for hours without reaching
// one, as a pattern that backtracks does. If the timer fires a second time, the handler therefore jumps out
// of the call. That is safe because nothing has been allocated or freed since the first signal, and because
// it never jumps out of the gateway's own code. The state is then unusable, and its memory is freed
// wholesale.
#pragma once

#include <atomic>
#include <chrono>
#include <csetjmp>
#include <csignal>
#include <functional>
#include <lua.hpp>

#include "base/bytes.h"
#include "base/task.h"
#include "gateway/memory.h"

namespace tessera::gateway {

// The thread that makes it must be the one that uses it.
class Sandbox {
 public:
  static constexpr size_t kMaxBytes = 64 * kMiB;

  // Marks a function of the gateway that a script has called. It must run no Lua code, and end by itself
  // soon after stopped() is true.
  class HostCode {
   public:
    explicit HostCode(lua_State* state)
        : sandbox_(of(state)), was_in_lua_(sandbox_.in_lua_.exchange(false)) {}
    HostCode(const HostCode&) = delete;
    HostCode& operator=(const HostCode&) = delete;
    ~HostCode() { sandbox_.in_lua_ = was_in_lua_; }

   private:
    Sandbox& sandbox_;
    bool was_in_lua_;
  };

  explicit Sandbox(Account& account);
  Sandbox(const Sandbox&) = delete;
  Sandbox& operator=(const Sandbox&) = delete;
  ~Sandbox();

  static Sandbox& of(lua_State* state);
  lua_State* state() const { return state_; }
  size_t used_bytes() const { return used_.bytes(); }
  Account& account() const { return account_; }
  // Whether the account, and not the sandbox's own limit, refused the latest allocation that failed.
  bool lacked_memory() const { return lacked_memory_; }

  // Runs a function that uses Lua's interface. It is given the whole stack, and leaves one value or an error.
  // Returns as lua_pcall does.
  int protect(const std::function<void(lua_State*)>& function);
  // The same, against a budget as in call(). The function must end by itself soon after stopped() is true.
  int protect(const std::function<void(lua_State*)>& function, std::chrono::nanoseconds& budget);
  // Calls the function on top of the stack, as lua_pcall does, for one result. Lowers `budget` by the CPU
  // time that it took.
  int call(std::chrono::nanoseconds& budget);

  // Ends the running script, in a way that it cannot catch.
  void stop();
  // Whether stop() or the timer has done so. The sandbox can then only be destroyed.
  bool stopped() const { return stopped_; }

 private:
  struct alignas(std::max_align_t) Block : ListHook {};

  static void* allocate(void* self, void* old, size_t old_bytes, size_t new_bytes);
  static void on_signal(int signal, siginfo_t* info, void* context);
  static void release(Block* block);
  void start_timer(std::chrono::nanoseconds budget);
  // Returns what is left of the budget.
  std::chrono::nanoseconds stop_timer();
  static void raise_error(lua_State* state, lua_Debug* where);
  // An error is about to be thrown, which calls malloc. A long call may have used up nearly all the time
  // until the next signal, so that one must not jump.
  void put_off_jump() { signals_ = 0; }

  List<Block> blocks_;
  Account& account_;
  Charge used_{account_};
  bool lacked_memory_ = false;
  lua_State* state_ = nullptr;
  timer_t timer_{};
  std::atomic<bool> stopped_ = false;
  std::atomic<bool> in_lua_ = false;
  std::atomic<unsigned> signals_ = 0;
  sigjmp_buf way_out_{};
};

// The string at `index`, which may hold any bytes. Raises an error if it is neither a string nor a number.
inline Bytes string_at(lua_State* state, int index) {
  size_t size = 0;
  const char* data = luaL_checklstring(state, index, &size);
  return {data, size};
}

inline void push_string(lua_State* state, Bytes bytes) { lua_pushlstring(state, bytes.data(), bytes.size()); }

}  // namespace tessera::gateway
