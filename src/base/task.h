// Coroutines. A Task starts when it is awaited, and destroying it destroys whatever it is waiting in.
// Write named coroutines that take values: a lambda coroutine can outlive its captures.
#pragma once

#include <boost/intrusive/list.hpp>
#include <coroutine>
#include <exception>
#include <memory>
#include <optional>
#include <utility>

#include "base/pool.h"

namespace tessera {

namespace detail {

// Holds an exception between the end of the task that it left and the return of the call that resumed that
// task. unhandled_exception() could simply throw it on, but clang 19 then destroys the task's frame wrongly.
class Escaped {
 public:
  void hold() {
    new (room_.data()) std::exception_ptr(std::current_exception());
    held_ = true;
  }
  void throw_if_held() {
    if (held_) [[unlikely]] {
      held_ = false;
      auto* const held = std::launder(reinterpret_cast<std::exception_ptr*>(room_.data()));
      const std::exception_ptr exception = std::move(*held);
      std::destroy_at(held);
      std::rethrow_exception(exception);
    }
  }

 private:
  alignas(std::exception_ptr) std::array<char, sizeof(std::exception_ptr)> room_{};
  bool held_ = false;
};
[[gnu::tls_model("initial-exec")]] inline thread_local constinit Escaped escaped;

template <class T>
struct Returned {
  std::optional<T> value;
  void return_value(T result) { value.emplace(std::move(result)); }
  T take() { return std::move(*value); }  // NOLINT(bugprone-unchecked-optional-access): set by co_return
};

template <>
struct Returned<void> {
  void return_void() {}
  void take() {}
};

}  // namespace detail

// An exception that leaves a task comes out of this call or of Scope::spawn, and so out of the event loop.
// The tasks that await that one never resume. Whoever catches the exception must destroy them all.
inline void resume_task(std::coroutine_handle<> task) {
  task.resume();
  detail::escaped.throw_if_held();
}

template <class T = void>
class [[nodiscard]] Task {
 public:
  struct promise_type : Pooled, detail::Returned<T> {
    struct ResumeCaller : std::suspend_always {
      std::coroutine_handle<> await_suspend(std::coroutine_handle<promise_type> self) noexcept {
        return self.promise().caller;
      }
    };

    std::coroutine_handle<> caller;

    // An aggregate would be initialised from the coroutine's arguments.
    promise_type() = default;

    Task get_return_object() { return Task(std::coroutine_handle<promise_type>::from_promise(*this)); }
    std::suspend_always initial_suspend() noexcept { return {}; }
    ResumeCaller final_suspend() noexcept { return {}; }
    void unhandled_exception() {
      detail::escaped.hold();
      caller = std::noop_coroutine();
    }
  };

  Task(Task&& other) noexcept : handle_(std::exchange(other.handle_, {})) {}
  Task& operator=(Task&&) = delete;
  ~Task() {
    if (handle_) handle_.destroy();
  }

  bool await_ready() const noexcept { return false; }
  std::coroutine_handle<> await_suspend(std::coroutine_handle<> caller) noexcept {
    handle_.promise().caller = caller;
    return handle_;
  }
  T await_resume() { return handle_.promise().take(); }

 private:
  explicit Task(std::coroutine_handle<promise_type> handle) : handle_(handle) {}

  std::coroutine_handle<promise_type> handle_;
};

// A list node that leaves its list when it is destroyed.
using ListHook = boost::intrusive::list_base_hook<boost::intrusive::link_mode<boost::intrusive::auto_unlink>>;
template <class T>
using List = boost::intrusive::list<T, boost::intrusive::base_hook<ListHook>,
                                    boost::intrusive::constant_time_size<false>>;

// Owns tasks that nobody awaits, and destroys the unfinished ones with itself. Declare it after whatever
// those tasks use.
class Scope {
 public:
  Scope() = default;
  Scope(const Scope&) = delete;
  Scope& operator=(const Scope&) = delete;
  ~Scope() {
    while (!running_.empty())
      std::coroutine_handle<Root::promise_type>::from_promise(running_.back()).destroy();
  }

  // Runs the task up to its first wait.
  void spawn(Task<> task) {
    run(*this, std::move(task));
    detail::escaped.throw_if_held();
  }
  bool empty() const { return running_.empty(); }

 private:
  struct Root {
    struct promise_type : Pooled, ListHook {
      promise_type(Scope& scope, Task<>& /*task*/) { scope.running_.push_back(*this); }
      Root get_return_object() { return {}; }
      std::suspend_never initial_suspend() noexcept { return {}; }
      std::suspend_never final_suspend() noexcept { return {}; }
      void return_void() {}
      static void unhandled_exception() { std::terminate(); }
    };
  };

  static Root run(Scope& /*scope*/, Task<> task) { co_await task; }

  List<Root::promise_type> running_;
};

}  // namespace tessera
