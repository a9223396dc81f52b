// Runs scripts for one thread, and keeps them compiled.
#pragma once

#include <chrono>
#include <memory>

#include "gateway/command/command.h"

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
    Args keys;  // They are all the same.
    Args arguments;
    bool read_only = false;
    Cell& cell;  // Of the key, if there is one.
    Session& session;
  };

  explicit Interpreter(Budget& memory);
  ~Interpreter();

  void renew_budget() { budget_ = kBudget; }
  // Frees the compiled scripts and their garbage, if those are large.
  void trim();
  // Throws a Refusal if the script does not compile.
  void compile(Bytes sha1, Bytes source);
  // The same, and then runs it. Throws an Overrun if it passes a limit, or uses another key.
  void run(const Invocation& invocation, Reply& reply);

 private:
  static Interpreter& of(lua_State* state);
  template <bool Raise>
  static int call(lua_State* state);
  static int choose_protocol(lua_State* state);

  void open();
  void run_command(lua_State* state, Reply& reply);
  void check_limits(int status);

  Account memory_;
  std::unique_ptr<Sandbox> sandbox_;
  std::chrono::nanoseconds budget_{kBudget};

  // Of the running script.
  const Invocation* invocation_ = nullptr;
  bool read_only_ = false;
  Protocol protocol_ = Protocol::kResp2;
  std::exception_ptr overrun_;
};

}  // namespace tessera::gateway
