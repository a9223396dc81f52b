// Checks the numbered invariants of docs/protocol.md, in release builds too.
#pragma once

#include <string>

#include "base/check.h"

namespace tessera {

template <class... Numbers>
[[noreturn, gnu::cold, gnu::noinline]] void die_of_invariant(const char* file, int line, int number,
                                                             const char* condition, const char* names,
                                                             Numbers... values) {
  std::string why = "invariant " + std::to_string(number) + " is broken, with " + names + " =";
  ((why += " " + std::to_string(values)), ...);
  die(file, line, condition, why.c_str());
}

}  // namespace tessera

// The arguments after the condition are numbers, which are printed with their names if it fails.
#define TESSERA_INVARIANT(number, condition, ...) \
  ((condition)                                    \
       ? void()                                   \
       : ::tessera::die_of_invariant(__FILE__, __LINE__, number, #condition, #__VA_ARGS__, __VA_ARGS__))
