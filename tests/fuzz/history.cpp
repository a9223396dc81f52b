// Any bytes are refused as a history file, or checked without harm.
#include <sstream>

#include "checker/checker.h"
#include "checker/history_file.h"

extern "C" int LLVMFuzzerTestOneInput(const char* data, size_t size) {
  std::istringstream input("tessera history 1\n" + std::string(data, size));
  tessera::checker::History history;
  try {
    history = tessera::checker::read_history(input);
  } catch (const std::runtime_error&) {
    return 0;
  }
  tessera::checker::widen(history, 1, 1);
  tessera::checker::describe(tessera::checker::check(history, {.steps = 1000}));
  return 0;
}
