// A script's cjson must take any text without harm, and must read back whatever it has written.
#include "base/check.h"
#include "gateway/script/json.h"

using namespace tessera;  // NOLINT(google-build-using-namespace)

namespace {

// Replaces the value on top of the stack with what the function makes of it.
bool convert(lua_State* state, lua_CFunction function) {
  lua_pushcfunction(state, function);
  lua_insert(state, -2);
  return lua_pcall(state, 1, 1, 0) == LUA_OK;
}

}  // namespace

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  gateway::Budget budget(2 * gateway::Sandbox::kMaxBytes);
  gateway::Account account(budget);
  const gateway::Sandbox sandbox(account);
  lua_State* state = sandbox.state();
  gateway::push_string(state, {reinterpret_cast<const char*>(data), size});
  if (!convert(state, gateway::decode_json)) return 0;
  TESSERA_CHECK(convert(state, gateway::encode_json), "what was decoded cannot be encoded");
  TESSERA_CHECK(convert(state, gateway::decode_json), "what was encoded cannot be decoded");
  return 0;
}
