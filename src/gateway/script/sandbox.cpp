#include "gateway/script/sandbox.h"

#include <unistd.h>

#include <algorithm>
#include <cstdlib>
#include <ctime>

#include "base/check.h"
#include "net/descriptor.h"

namespace tessera::gateway {
namespace {

using namespace std::chrono_literals;

// What a block takes beyond its bytes, with the header of malloc.
constexpr size_t kOverheadBytes = 32;
constexpr int kSignal = SIGVTALRM;
// Far longer than an error needs to unwind, so that the jump never leaves the unwinder.
constexpr std::chrono::nanoseconds kBetweenSignals = 100ms;

timespec timespec_of(std::chrono::nanoseconds time) { return {time / 1s, (time % 1s).count()}; }

}  // namespace

Sandbox::Sandbox(Account& account) : account_(account) {
  struct sigaction action{};
  action.sa_sigaction = on_signal;
  action.sa_flags = SA_SIGINFO | SA_RESTART | SA_NODEFER;  // A jump would leave a deferred signal blocked.
  net::or_throw(::sigaction(kSignal, &action, nullptr), "sigaction");
  sigevent event{};
  event.sigev_notify = SIGEV_THREAD_ID;
  event.sigev_signo = kSignal;
  event.sigev_value.sival_ptr = this;
  event._sigev_un._tid = ::gettid();
  net::or_throw(::timer_create(CLOCK_THREAD_CPUTIME_ID, &event, &timer_), "timer_create");
  state_ = lua_newstate(allocate, this);
  TESSERA_CHECK(state_ != nullptr, "there is no memory for an empty Lua state");
#if __has_feature(thread_sanitizer)
  // The sanitizer holds a signal back until the thread reaches code that it has instrumented.
  lua_sethook(state_, [](lua_State* state, lua_Debug*) { (void)of(state).stopped(); }, LUA_MASKCOUNT, 1000);
#endif
}

Sandbox::~Sandbox() {
  ::timer_delete(timer_);
  while (!blocks_.empty()) release(&blocks_.front());
}

Sandbox& Sandbox::of(lua_State* state) {
  void* self = nullptr;
  lua_getallocf(state, &self);
  return *static_cast<Sandbox*>(self);
}

void Sandbox::release(Block* block) {
  block->~Block();
  std::free(block);
}

void* Sandbox::allocate(void* self, void* old, size_t old_bytes, size_t new_bytes) {
  auto& sandbox = *static_cast<Sandbox*>(self);
  if (sandbox.stopped_.load(std::memory_order_relaxed)) {
    if (new_bytes > 0) sandbox.put_off_jump();
    return nullptr;
  }
  if (old == nullptr) old_bytes = 0;  // Lua passes the kind of object in its place.
  Block* fresh = nullptr;
  if (new_bytes > 0) {
    Charge& used = sandbox.used_;
    const bool too_much =
        new_bytes > kMaxBytes || (new_bytes > old_bytes && used.bytes() + new_bytes - old_bytes > kMaxBytes);
    if (too_much || !used.ask(used.bytes() + kOverheadBytes + new_bytes)) {
      sandbox.lacked_memory_ = !too_much;
      return nullptr;
    }
    void* memory = std::malloc(sizeof(Block) + new_bytes);
    if (memory == nullptr) return nullptr;
    fresh = new (memory) Block;
    sandbox.blocks_.push_back(*fresh);
  }
  if (old != nullptr) {
    if (fresh != nullptr) std::memcpy(static_cast<void*>(fresh + 1), old, std::min(old_bytes, new_bytes));
    release(static_cast<Block*>(old) - 1);
    sandbox.used_.set(sandbox.used_.bytes() - kOverheadBytes - old_bytes);
  }
  return fresh == nullptr ? nullptr : fresh + 1;
}

void Sandbox::on_signal(int /*signal*/, siginfo_t* info, void* /*context*/) {
  if (info->si_code != SI_TIMER) return;
  auto& sandbox = *static_cast<Sandbox*>(info->si_value.sival_ptr);
  if (sandbox.signals_++ > 0 && sandbox.in_lua_) siglongjmp(sandbox.way_out_, 1);
  sandbox.stop();
}

void Sandbox::raise_error(lua_State* state, lua_Debug* /*where*/) {
  of(state).put_off_jump();
  lua_pushnil(state);
  lua_error(state);
}

void Sandbox::stop() {
  stopped_ = true;
  lua_sethook(state_, raise_error, LUA_MASKCALL | LUA_MASKRET | LUA_MASKCOUNT,
              1);  // Lua allows it in a handler.
}

int Sandbox::protect(const std::function<void(lua_State*)>& function) {
  const int arguments = lua_gettop(state_);
  lua_pushcfunction(state_, [](lua_State* state) {
    const auto* wrapped = static_cast<const std::function<void(lua_State*)>**>(lua_touserdata(state, -1))[0];
    lua_pop(state, 1);
    (*wrapped)(state);
    if (lua_gettop(state) == 0) lua_pushnil(state);
    return 1;
  });
  lua_insert(state_, 1);
  const auto* pointer = &function;
  lua_pushlightuserdata(state_, static_cast<void*>(&pointer));
  return lua_pcall(state_, arguments + 1, 1, 0);
}

int Sandbox::protect(const std::function<void(lua_State*)>& function, std::chrono::nanoseconds& budget) {
  start_timer(budget);
  const int status = protect(function);
  budget = stop_timer();
  return status;
}

int Sandbox::call(std::chrono::nanoseconds& budget) {
  start_timer(budget);
  volatile int status = LUA_ERRRUN;
  if (sigsetjmp(way_out_, 0) == 0) {
    in_lua_ = true;
    status = lua_pcall(state_, 0, 1, 0);
  }
  in_lua_ = false;
  budget = stop_timer();
  return status;
}

void Sandbox::start_timer(std::chrono::nanoseconds budget) {
  const itimerspec running{timespec_of(kBetweenSignals),
                           timespec_of(std::max<std::chrono::nanoseconds>(budget, 1ns))};
  ::timer_settime(timer_, 0, &running, nullptr);
}

std::chrono::nanoseconds Sandbox::stop_timer() {
  const itimerspec off{};
  itimerspec left{};
  ::timer_settime(timer_, 0, &off, &left);
  return left.it_value.tv_sec * 1s + left.it_value.tv_nsec * 1ns;
}

}  // namespace tessera::gateway
