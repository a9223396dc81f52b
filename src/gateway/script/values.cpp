#include "gateway/script/values.h"

#include <fmt/format.h>

#include <cmath>

#include "gateway/resp/text.h"

namespace tessera::gateway {
namespace {

constexpr int kMaxDepth = 1000;

// Replaces the value on top of the stack with a table that has it in one field.
void wrap(lua_State* state, const char* field) {
  lua_createtable(state, 0, 1);
  lua_insert(state, -2);
  lua_setfield(state, -2, field);
}

// Pushes a field of the table on top of the stack, if it has this type. It runs no metamethod.
bool push_field(lua_State* state, const char* field, int type) {
  lua_pushstring(state, field);
  if (lua_rawget(state, -2) == type) return true;
  lua_pop(state, 1);
  return false;
}

int64_t truncated(lua_State* state) {
  if (lua_isinteger(state, -1) != 0) return lua_tointeger(state, -1);
  const double number = lua_tonumber(state, -1);
  return std::abs(number) < 0x1p63 ? static_cast<int64_t>(number) : INT64_MIN;
}

class Replier {
 public:
  Replier(lua_State* state, Protocol spoken, Reply& reply) : state_(state), spoken_(spoken), reply_(reply) {}

  void value(int depth) {
    luaL_checkstack(state_, 4, nullptr);
    const int type = lua_type(state_, -1);
    if (depth > kMaxDepth) {
      reply_.error("ERR reached lua stack limit");
    } else if (type == LUA_TSTRING) {
      reply_.bulk(string_at(state_, -1));
    } else if (type == LUA_TNUMBER) {
      reply_.integer(truncated(state_));
    } else if (type == LUA_TBOOLEAN && spoken_ == Protocol::kResp3) {
      reply_.boolean(lua_toboolean(state_, -1) != 0);
    } else if (type == LUA_TBOOLEAN && lua_toboolean(state_, -1) != 0) {
      reply_.integer(1);
    } else if (type == LUA_TTABLE) {
      table(depth);
    } else {
      reply_.null();
    }
    lua_pop(state_, 1);
  }

 private:
  void table(int depth) {
    if (push_field(state_, "err", LUA_TSTRING)) {
      reply_.error(string_at(state_, -1));
    } else if (push_field(state_, "ok", LUA_TSTRING)) {
      reply_.status(string_at(state_, -1));
    } else if (push_field(state_, "double", LUA_TNUMBER)) {
      reply_.real(word_at(state_, -1));
    } else if (push_field(state_, "map", LUA_TTABLE)) {
      entries(true, depth);
    } else if (push_field(state_, "set", LUA_TTABLE)) {
      entries(false, depth);
    } else {
      return array(depth);
    }
    lua_pop(state_, 1);
  }

  // A table may hold itself, or take long to walk and yield nothing.
  bool must_stop() const { return reply_.overflowed() || Sandbox::of(state_).stopped(); }

  void array(int depth) {
    lua_Integer length = 0;
    for (; lua_rawgeti(state_, -1, length + 1) != LUA_TNIL; ++length) lua_pop(state_, 1);
    lua_pop(state_, 1);
    reply_.array(length);
    for (lua_Integer i = 1; i <= length && !must_stop(); ++i) {
      lua_rawgeti(state_, -1, i);
      value(depth + 1);
    }
  }

  void entries(bool with_values, int depth) {
    size_t count = 0;
    for (lua_pushnil(state_); lua_next(state_, -2) != 0; ++count) lua_pop(state_, 1);
    with_values ? reply_.map(count) : reply_.set(count);
    for (lua_pushnil(state_); lua_next(state_, -2) != 0;) {
      if (must_stop()) return lua_pop(state_, 2);
      lua_pushvalue(state_, -2);
      value(depth + 1);
      with_values ? value(depth + 1) : lua_pop(state_, 1);
    }
  }

  lua_State* state_;
  Protocol spoken_;
  Reply& reply_;
};

void push_aggregate(lua_State* state, char type, int64_t count, Bytes& encoded) {
  lua_newtable(state);
  for (int64_t i = 1; i <= count; ++i) {
    if (type == '*') lua_pushinteger(state, i);
    push_reply(state, encoded);
    if (type == '%') push_reply(state, encoded);
    if (type == '~') lua_pushboolean(state, 1);
    lua_rawset(state, -3);
  }
  if (type != '*') wrap(state, type == '%' ? "map" : "set");
}

}  // namespace

void push_reply(lua_State* state, Bytes& encoded) {
  luaL_checkstack(state, 4, nullptr);
  const char type = encoded[0];
  const Bytes line = encoded.substr(1, encoded.find('\r') - 1);
  encoded.remove_prefix(line.size() + 3);
  const int64_t number = parse_integer(line).value_or(0);
  if (type == '+' || type == '-') {
    push_string(state, line);
    wrap(state, type == '+' ? "ok" : "err");
  } else if (type == ':') {
    lua_pushinteger(state, number);
  } else if (type == '_') {
    lua_pushnil(state);
  } else if (number < 0) {
    lua_pushboolean(state, 0);
  } else if (type == '$') {
    push_string(state, encoded.substr(0, number));
    encoded.remove_prefix(number + 2);
  } else {
    push_aggregate(state, type, number, encoded);
  }
}

void reply_with_value(lua_State* state, Protocol spoken, Reply& reply) {
  Replier(state, spoken, reply).value(0);
}

std::string word_at(lua_State* state, int index) {
  if (lua_type(state, index) != LUA_TNUMBER) return std::string(string_at(state, index));
  int whole = 0;
  const lua_Integer integer = lua_tointegerx(state, index, &whole);
  return whole != 0 ? std::to_string(integer) : fmt::format("{}", lua_tonumber(state, index));
}

std::optional<std::string> error_field(lua_State* state) {
  if (lua_type(state, -1) != LUA_TTABLE || !push_field(state, "err", LUA_TSTRING)) return std::nullopt;
  std::string error(string_at(state, -1));
  lua_pop(state, 1);
  return error;
}

}  // namespace tessera::gateway
