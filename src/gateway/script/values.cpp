#include "gateway/script/values.h"

#include <fmt/format.h>

#include <array>
#include <charconv>
#include <cmath>

#include "words/text.h"

namespace tessera::gateway {
namespace {

// Replaces the value on top of the stack with a table that has it in one field.
void wrap(lua_State* state, const char* field) {
  lua_createtable(state, 0, 1);
  lua_insert(state, -2);
  lua_setfield(state, -2, field);
}

// The shortest digits that read back as the number, with an exponent where Redis has one.
std::string digits_of(double number) {
  if (!std::isfinite(number)) return fmt::format("{}", number);
  if (number == std::floor(number) && std::abs(number) <= 0x1p62)
    return std::to_string(static_cast<int64_t>(number));
  std::array<char, 32> buffer{};
  const Bytes text(buffer.data(),
                   std::to_chars(buffer.begin(), buffer.end(), number, std::chars_format::scientific).ptr);
  std::string mantissa(text.substr(0, text.find('e')));
  const int exponent = std::stoi(std::string(text.substr(mantissa.size() + 1)));
  const size_t point = mantissa.find('.');
  const int decimals = (point == Bytes::npos ? 0 : static_cast<int>(mantissa.size() - point - 1)) - exponent;
  if (decimals > 0 && (decimals < 7 || std::abs(exponent) < 4))
    return fmt::format("{:.{}f}", number, decimals);
  if (decimals > 0 || decimals < -7) return fmt::format("{}e{:+}", mantissa, exponent);
  std::erase(mantissa, '.');
  return mantissa + std::string(-decimals, '0');
}

int64_t truncated(lua_State* state) {
  const double number = lua_tonumber(state, -1);
  return std::abs(number) < 0x1p63 ? static_cast<int64_t>(number) : INT64_MIN;
}

class Replier {
 public:
  Replier(lua_State* state, Protocol spoken, Reply& reply) : state_(state), spoken_(spoken), reply_(reply) {}

  void value(int depth) {
    // A table may hold itself, or take long to walk and yield nothing.
    check_whole(reply_);
    Sandbox::of(state_).leave_if_stopped();
    const int type = lua_type(state_, -1);
    if (type == LUA_TSTRING) {
      reply_.bulk(string_at(state_, -1));
    } else if (type == LUA_TNUMBER) {
      reply_.integer(truncated(state_));
    } else if (type == LUA_TBOOLEAN && spoken_ == Protocol::kResp3) {
      reply_.boolean(lua_toboolean(state_, -1) != 0);
    } else if (type == LUA_TBOOLEAN && lua_toboolean(state_, -1) != 0) {
      reply_.integer(1);
    } else if (type == LUA_TTABLE) {
      table(depth + 1);
    } else {
      reply_.null();
    }
    lua_pop(state_, 1);
  }

 private:
  void table(int depth) {
    enter_table(state_, depth);
    const bool is_resp3 = reply_.protocol() == Protocol::kResp3;
    if (push_field(state_, "err", LUA_TSTRING)) {
      const Bytes text = lua_tostring(state_, -1);
      reply_.raw("-" + one_line(text.substr(0, text.find_last_not_of("\r\n") + 1)) + "\r\n");
    } else if (push_field(state_, "ok", LUA_TSTRING)) {
      reply_.raw("+" + one_line(lua_tostring(state_, -1)) + "\r\n");
    } else if (push_field(state_, "double", LUA_TNUMBER)) {
      reply_.real(word_at(state_, -1));
    } else if (push_field(state_, "big_number", LUA_TSTRING)) {
      const std::string digits = one_line(string_at(state_, -1));
      is_resp3 ? reply_.raw("(" + digits + "\r\n") : reply_.bulk(digits);
    } else if (push_field(state_, "verbatim_string", LUA_TTABLE)) {
      throw script_ended("the script returned a verbatim string, which the gateway lacks");
    } else if (push_field(state_, "map", LUA_TTABLE)) {
      entries(true, depth);
    } else if (push_field(state_, "set", LUA_TTABLE)) {
      entries(false, depth);
    } else {
      return array(depth);
    }
    lua_pop(state_, 1);
  }

  // A line break would forge a second reply.
  static std::string one_line(Bytes text) {
    if (text.size() > TESSERA_MAX_VALUE_BYTES)
      throw script_ended("the script returned a line of more than 4 MiB");
    std::string line(text);
    std::ranges::replace_if(line, [](char c) { return c == '\r' || c == '\n'; }, ' ');
    return line;
  }

  void array(int depth) {
    int length = 0;
    for (; lua_rawgeti(state_, -1, length + 1), !lua_isnil(state_, -1); ++length) lua_pop(state_, 1);
    lua_pop(state_, 1);
    reply_.array(length);
    for (int i = 1; i <= length; ++i) {
      lua_rawgeti(state_, -1, i);
      value(depth);
    }
  }

  void entries(bool with_values, int depth) {
    const int count = survey_keys(state_).count;
    with_values ? reply_.map(count) : reply_.set(count);
    for (lua_pushnil(state_); lua_next(state_, -2) != 0;) {
      lua_pushvalue(state_, -2);
      value(depth);
      with_values ? value(depth) : lua_pop(state_, 1);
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
  luaL_checkstack(state, 4, "in a reply");
  const char type = encoded[0];
  const Bytes line = encoded.substr(1, encoded.find('\r') - 1);
  encoded.remove_prefix(line.size() + 3);
  const int64_t number = parse_integer(line).value_or(0);
  if (type == '+' || type == '-') {
    push_string(state, line);
    wrap(state, type == '+' ? "ok" : "err");
  } else if (type == ':') {
    lua_pushinteger(state, number);
  } else if (type == ',') {
    lua_pushnumber(state, std::strtod(std::string(line).c_str(), nullptr));
    wrap(state, "double");
  } else if (type == '_') {
    lua_pushnil(state);
  } else if (Bytes("$*%~").find(type) == Bytes::npos) {
    Sandbox::of(state).stop("a command's reply has a type that scripts lack");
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
  Sandbox::of(state).shield([&] { Replier(state, spoken, reply).value(0); });
}

std::string word_at(lua_State* state, int index) {
  if (lua_type(state, index) != LUA_TNUMBER) return std::string(string_at(state, index));
  return digits_of(lua_tonumber(state, index));
}

bool push_field(lua_State* state, const char* field, int type) {
  lua_pushstring(state, field);
  lua_rawget(state, -2);
  return lua_type(state, -1) == type || (lua_pop(state, 1), false);
}

void enter_table(lua_State* state, int depth) {
  constexpr int kMaxDepth = 1000;
  if (depth > kMaxDepth) Sandbox::of(state).stop("the script's tables are more than 1000 deep");
  luaL_checkstack(state, 6, "in nested tables");
}

KeySurvey survey_keys(lua_State* state) {
  KeySurvey keys;
  for (lua_pushnil(state); lua_next(state, -2) != 0; ++keys.count) {
    lua_pop(state, 1);
    const double key = lua_type(state, -1) == LUA_TNUMBER ? lua_tonumber(state, -1) : 0;
    if (key < 1 || key > INT_MAX || key != std::floor(key)) keys.highest.reset();
    if (keys.highest) keys.highest = std::max(*keys.highest, key);
  }
  return keys;
}

}  // namespace tessera::gateway
