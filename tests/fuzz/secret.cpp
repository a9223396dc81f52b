// A secret file is refused, or gives one or two secrets that it holds.
#include <stdexcept>

#include "base/check.h"
#include "net/secret_file.h"

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  const std::string text(reinterpret_cast<const char*>(data), size);
  try {
    const tessera::Secret::Values values = tessera::net::parse_secrets(text);
    TESSERA_CHECK(values.size() == 2 || values == std::vector{text}, "a lone secret is the whole text");
    for (const std::string& value : values)
      TESSERA_CHECK(value.empty() == text.empty() && text.find(value) != std::string::npos,
                    "none is made up");
  } catch (const std::runtime_error&) {
    TESSERA_CHECK(text.find("accept") != std::string::npos, "only that word can be at fault");
  }
  return 0;
}
