#include "gateway/script/json.h"

#include <array>
#include <climits>

namespace tessera::gateway {
namespace {

// Each of these pushes a setting, after changing it if the argument at `index` has a value.

template <int ScriptSettings::* Number, int Least, int Most = INT_MAX>
void number(lua_State* state, int index) {
  int& setting = context_of<ScriptSettings>(state).*Number;
  const int wanted = luaL_optint(state, index, setting);
  if (wanted < Least || wanted > Most)
    luaL_argerror(state, 1, lua_pushfstring(state, "expected integer between %d and %d", Least, Most));
  lua_pushinteger(state, setting = wanted);
}

template <auto Choice>
void choice(lua_State* state, int index) {
  auto& setting = context_of<ScriptSettings>(state).*Choice;
  using Type = std::remove_reference_t<decltype(setting)>;
  constexpr auto kNames =
      std::to_array<const char*>({"off", "on", std::is_enum_v<Type> ? "null" : nullptr, nullptr});
  setting = static_cast<Type>(
      lua_isboolean(state, index)
          ? lua_toboolean(state, index)
          : luaL_checkoption(state, index, kNames[static_cast<int>(setting)], kNames.data()));
  const int chosen = static_cast<int>(setting);
  chosen > 1 ? lua_pushstring(state, kNames[chosen]) : lua_pushboolean(state, chosen);
}

// A function of cjson that takes and returns these settings.
template <auto... Settings>
int configure(lua_State* state) {
  constexpr int kCount = sizeof...(Settings);
  luaL_argcheck(state, lua_gettop(state) <= kCount, kCount + 1, "found too many arguments");
  lua_settop(state, kCount);
  int index = 0;
  (Settings(state, ++index), ...);
  return kCount;
}

}  // namespace

void push_json_library(lua_State* state, ScriptSettings& settings) {
  lua_newtable(state);
  using S = ScriptSettings;
  add_functions(
      state,
      {{"encode", encode_json},
       {"decode", decode_json},
       {"encode_max_depth", configure<number<&S::encode_max_depth, 1>>},
       {"decode_max_depth", configure<number<&S::decode_max_depth, 1>>},
       {"encode_number_precision", configure<number<&S::encode_number_precision, 1, S::kMaxJsonDigits>>},
       {"encode_sparse_array",
        configure<choice<&S::sparse_convert>, number<&S::sparse_ratio, 0>, number<&S::sparse_safe, 0>>},
       {"encode_invalid_numbers", configure<choice<&S::encode_invalid_numbers>>},
       {"encode_keep_buffer", configure<choice<&S::encode_keep_buffer>>}},
      &settings);
  lua_pushlightuserdata(state, nullptr);
  lua_setfield(state, -2, "null");
}

}  // namespace tessera::gateway
