// A Lua state that is bounded in memory and in time.
//
// A script that passes a limit is left by a jump, and not by an error of Lua's, which it could catch. The
// state is then unusable, and its memory is freed wholesale. So a function that calls into Lua must hold
// nothing that has a destructor. It keeps its text in a LuaText, and does other work inside shield().
//
// A timer on the thread's CPU time sends a signal when the time is up. The next instruction, allocation or
// freeing then jumps. One call of Lua's own code can run for hours without any of those, as a pattern that
// backtracks does. So if the timer fires a second time, the handler itself jumps.
#pragma once

#include <atomic>
#include <chrono>
#include <csetjmp>
#include <csignal>
#include <functional>
#include <lua.hpp>

#include "base/bytes.h"
#include "base/task.h"
#include "gateway/command/refusal.h"

namespace tessera::gateway {

// The thread that makes it must be the one that uses it.
class Sandbox {
 public:
  static constexpr size_t kMaxBytes = 64 * kMiB;

  // The account must be granted the few KiB of an empty state.
  explicit Sandbox(Account& account);
  Sandbox(const Sandbox&) = delete;
  Sandbox& operator=(const Sandbox&) = delete;
  ~Sandbox();

  static Sandbox& of(lua_State* state);
  size_t used_bytes() const { return used_.bytes(); }

  // Gives the function an empty stack, and lowers `budget` by the CPU time that it takes. Throws an Overrun
  // if it passes a limit, or lets an error of Lua's escape.
  void run(const std::function<void(lua_State*)>& function, std::chrono::nanoseconds& budget);
  // Whether run() has thrown. The sandbox can then only be destroyed.
  bool stopped() const { return stopped_; }

  // Runs code that the signal's handler must not jump out of, such as any that allocates. It must end, or
  // call leave_if_stopped(), soon. A CommandError that it throws ends the script.
  template <typename Function>
  void shield(const Function& function) {
    const bool was_shielded = shielded_.exchange(true);
    try {
      function();
    } catch (const CommandError&) {
      overrun_ = std::current_exception();
      stopped_ = true;
    }
    leave_if_stopped();
    shielded_ = was_shielded;
  }
  void leave_if_stopped();
  // Ends the script with an error that it cannot catch.
  void stop(Bytes reason);

 private:
  struct alignas(std::max_align_t) Block : ListHook {};

  static void* allocate(void* self, void* old, size_t old_bytes, size_t new_bytes);
  void* resize(void* old, size_t old_bytes, size_t new_bytes);
  static void release(Block* block);
  static void on_signal(int signal, siginfo_t* info, void* context);
  void start_timer(std::chrono::nanoseconds budget);
  // Returns what is left of the budget.
  std::chrono::nanoseconds stop_timer();

  List<Block> blocks_;
  Charge used_;
  lua_State* state_ = nullptr;
  timer_t timer_{};
  std::exception_ptr overrun_;  // Why it has stopped, unless the time ran out.
  std::atomic<bool> stopped_ = false;
  std::atomic<bool> shielded_ = true;
  sigjmp_buf way_out_{};
};

// The error of a script that was ended for this reason.
Overrun script_ended(Bytes reason);

// The string at `index`, which may hold any bytes. Raises an error if it is neither a string nor a number.
inline Bytes string_at(lua_State* state, int index) {
  size_t size = 0;
  const char* data = luaL_checklstring(state, index, &size);
  return {data, size};
}

inline void push_string(lua_State* state, Bytes bytes) { lua_pushlstring(state, bytes.data(), bytes.size()); }

// What the running C function was given as its first upvalue, a light userdata.
template <typename T>
T& context_of(lua_State* state) {
  return *static_cast<T*>(lua_touserdata(state, lua_upvalueindex(1)));
}

// Adds functions to the table on top of the stack.
void add_functions(lua_State* state, std::initializer_list<luaL_Reg> functions, void* context = nullptr);

// A growing text in the sandbox's memory. It takes one slot of the stack, and, unlike a luaL_Buffer, lets its
// user work above that.
class LuaText {
 public:
  explicit LuaText(lua_State* state) : state_(state), slot_(lua_gettop(state) + 1) { lua_pushnil(state); }

  void add(Bytes bytes);
  void add(char byte) { add(Bytes(&byte, 1)); }
  void clear() { size_ = 0; }
  Bytes bytes() const { return size_ == 0 ? "" : Bytes(data_, size_); }

 private:
  lua_State* state_;
  int slot_;
  char* data_ = nullptr;
  size_t size_ = 0;
  size_t capacity_ = 0;
};

}  // namespace tessera::gateway
