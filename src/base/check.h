// Invariant checks, and the simulator's two hooks into shipping code: probes and mutants.
#pragma once

#include <string_view>

namespace tessera {

[[noreturn]] void die(const char* file, int line, const char* condition, const char* why);

#ifdef TESSERA_SIMULATION
// The simulator sets these. `on_die` may throw or print a replay command.
struct Hooks {
  void (*on_probe)(std::string_view name) = nullptr;
  void (*on_die)() = nullptr;
  std::string_view mutant;
};
inline Hooks hooks;
#endif

}  // namespace tessera

// For our own bugs, and on in release builds. Bad input, torn reads and dead servers are ordinary results.
#define TESSERA_CHECK(condition, why) \
  ((condition) ? void() : ::tessera::die(__FILE__, __LINE__, #condition, why))

#ifdef TESSERA_SIMULATION
// Marks a rare branch, so that the simulator can list those that no run reaches.
#define TESSERA_PROBE(name) (::tessera::hooks.on_probe ? ::tessera::hooks.on_probe(name) : void())
// True when the simulator has taken the named safety rule out, to show that a test then fails.
#define TESSERA_MUTANT(name) (::tessera::hooks.mutant == std::string_view(#name))
#else
#define TESSERA_PROBE(name) void()
#define TESSERA_MUTANT(name) (false)
#endif
