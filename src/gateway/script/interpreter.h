// Runs scripts for one thread, and keeps them compiled.
#pragma once

#include <chrono>
#include <functional>
#include <memory>

#include "base/random.h"
#include "gateway/command/command.h"
#include "gateway/script/settings.h"

struct lua_State;

namespace tessera::gateway {

class Sandbox;

class Interpreter {
 public:
  // The CPU time that the scripts of one batch may take together. Its thread serves nobody else meanwhile,
  // so it is less than the default timeout.
  static constexpr std::chrono::milliseconds kBudget{1500};

  struct Invocation {
    Bytes sha1;
    Bytes source;
    Args keys;
    Args arguments;
    bool read_only = false;
    Cells& cells;  // They have those keys.
    Session& session;
  };

  explicit Interpreter(Budget& memory);
  ~Interpreter();

  void renew_budget() { budget_ = kBudget; }
  // Frees the compiled scripts and their garbage, if those are large.
  void trim();
  // Throws a Refusal if the script does not compile, and an Overrun if that passes a limit.
  void compile(Bytes sha1, Bytes source);
  // The same, and then runs it. It must have compiled before, in any thread. If it raises an error, that is
  // the reply, and the cells are as they were.
  void run(const Invocation& invocation, Reply& reply);

 private:
  template <bool Raise>
  static int call(lua_State* state);
  static int choose_protocol(lua_State* state);

  void in_sandbox(const std::function<void(lua_State*)>& function);
  void open(lua_State* state);
  void answer_call(lua_State* state);
  void run_command(lua_State* state, Reply& reply);

  Account memory_;
  std::unique_ptr<Sandbox> sandbox_;
  std::chrono::nanoseconds budget_{kBudget};
  Random seeds_;

  // Of the running script.
  const Invocation* invocation_ = nullptr;
  bool read_only_ = false;
  Protocol protocol_ = Protocol::kResp2;
  ScriptSettings settings_;
  std::string answer_;  // To its latest call.
  Charge answer_charge_{memory_};
};

}  // namespace tessera::gateway
