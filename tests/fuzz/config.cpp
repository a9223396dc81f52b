// Any text is either refused with a reason, or survives being written and read again.
#include "config/config.h"

#include "base/check.h"

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  std::string error;
  const auto config = tessera::parse_config({reinterpret_cast<const char*>(data), size}, "fuzz", error);
  TESSERA_CHECK(config.has_value() == error.empty(), "a refusal has a reason, and nothing else has");
  if (!config) return 0;
  const std::string text = tessera::format_config(*config);
  const auto again = tessera::parse_config(text, "written", error);
  TESSERA_CHECK(again && tessera::format_config(*again) == text, "what is written reads back the same");
  return 0;
}
