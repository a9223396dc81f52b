// Any text is refused, or gives users who all need a password.
#include "gateway/users.h"

#include <stdexcept>

#include "base/check.h"

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  try {
    const auto users = tessera::gateway::parse_users({reinterpret_cast<const char*>(data), size});
    TESSERA_CHECK(!users.empty(), "with no user, nobody would have to log in");
    for (const auto& [name, user] : users) TESSERA_CHECK(user.password.size() >= 16, "a password is long");
  } catch (const std::runtime_error& refusal) {
    TESSERA_CHECK(*refusal.what() != 0, "a refusal has a reason");
  }
  return 0;
}
