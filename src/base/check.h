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
namespace tessera { unsigned long* x_probe(const char* name); long x_env(const char* name, long usual); }
#define XV(name, usual) ([] { static const long x_v = ::tessera::x_env("X_" #name, usual); return x_v; }())
#define TESSERA_PROBE(name) ([] { static unsigned long* const x_c = ::tessera::x_probe(name); ++*x_c; }())
#define TESSERA_MUTANT(name) (false)
#endif
