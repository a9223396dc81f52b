// A script's cjson must take any text without harm, and must read back whatever it has written. The rewriting
// of a script must keep its strings, and must not keep it from compiling.
#include "base/check.h"
#include "gateway/script/dialect.h"
#include "gateway/script/json.h"

using namespace tessera;  // NOLINT(google-build-using-namespace)

namespace {

// Replaces the value on top of the stack with what the function makes of it.
bool convert(lua_State* state, lua_CFunction function) {
  constexpr int kDepth = 100;
  lua_pushcfunction(state, function);
  lua_insert(state, -2);
  lua_pushinteger(state, kDepth);
  return lua_pcall(state, 2, 1, 0) == LUA_OK;
}

bool compiles(lua_State* state, Bytes source) {
  return luaL_loadbufferx(state, source.data(), source.size(), "input", "t") == LUA_OK;
}

void check_rewriting(lua_State* state, Bytes source) {
  constexpr size_t kTooShortToNestDeeply = 180;
  const std::string glued = gateway::with_glue(source);
  if (source.size() > kTooShortToNestDeeply || !compiles(state, source)) return;
  TESSERA_CHECK(compiles(state, glued), "the rewritten script does not compile");
  if (source.find("]==]") != Bytes::npos || source.ends_with("]==")) return;
  const std::string quoted = "return [==[" + std::string(source) + "]==]";
  TESSERA_CHECK(gateway::with_glue(quoted) == quoted, "a string was rewritten");
}

}  // namespace

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  const Bytes input(reinterpret_cast<const char*>(data), size);
  gateway::Budget budget(2 * gateway::Sandbox::kMaxBytes);
  gateway::Account account(budget);
  const gateway::Sandbox sandbox(account);
  lua_State* state = sandbox.state();
  check_rewriting(state, input);
  gateway::push_string(state, input);
  if (!convert(state, gateway::decode_json)) return 0;
  TESSERA_CHECK(convert(state, gateway::encode_json), "what was decoded cannot be encoded");
  // Fourteen digits can round the largest numbers up to infinity.
  if (gateway::string_at(state, -1).find("e+308") != Bytes::npos) return 0;
  TESSERA_CHECK(convert(state, gateway::decode_json), "what was encoded cannot be decoded");
  return 0;
}
