#include <array>
#include <charconv>
#include <cmath>

#include "gateway/script/json.h"
#include "gateway/script/values.h"

namespace tessera::gateway {
namespace {

class Encoder {
 public:
  explicit Encoder(lua_State* state)
      : state_(state), settings_(context_of<ScriptSettings>(state)), text_(state) {}

  // Takes the value on top of the stack.
  void value(int depth) {
    const int type = lua_type(state_, -1);
    if (type == LUA_TNIL || type == LUA_TLIGHTUSERDATA) {
      text_.add("null");
    } else if (type == LUA_TBOOLEAN) {
      text_.add(lua_toboolean(state_, -1) != 0 ? "true" : "false");
    } else if (type == LUA_TNUMBER) {
      number(-1);
    } else if (type == LUA_TSTRING) {
      quote(string_at(state_, -1));
    } else if (type == LUA_TTABLE) {
      table(depth + 1);
    } else {
      fail(-1, "type not supported");
    }
    lua_pop(state_, 1);
  }

  Bytes text() const { return text_.bytes(); }

 private:
  void fail(int index, const char* why) {
    luaL_error(state_, "Cannot serialise %s: %s", luaL_typename(state_, index), why);
  }

  void number(int index) {
    using enum ScriptSettings::InvalidNumbers;
    const double number = lua_tonumber(state_, index);
    if (!std::isfinite(number)) {
      if (settings_.encode_invalid_numbers == kOff) fail(index, "must not be NaN or Inf");
      if (settings_.encode_invalid_numbers == kNull) return text_.add("null");
      if (std::isnan(number)) return text_.add("nan");
    }
    std::array<char, 32> digits{};
    text_.add({digits.data(), std::to_chars(digits.begin(), digits.end(), number, std::chars_format::general,
                                            settings_.encode_number_precision)
                                  .ptr});
  }

  void quote(Bytes string) {
    const auto is_special = [](unsigned char c) {
      return c < ' ' || c == 0x7f || c == '"' || c == '\\' || c == '/';
    };
    text_.add('"');
    while (!string.empty()) {
      const size_t plain = std::ranges::find_if(string, is_special) - string.begin();
      plain > 0 ? text_.add(string.substr(0, plain)) : escape(string[0]);
      string.remove_prefix(std::max<size_t>(plain, 1));
    }
    text_.add('"');
  }

  void escape(char c) {
    text_.add('\\');
    if (const size_t index = kJsonEscaped.find(c); index != Bytes::npos)
      return text_.add(kJsonEscapes[index]);
    text_.add("u00");
    for (const int digit : {c / 16, c % 16}) text_.add("0123456789abcdef"[digit]);
  }

  void table(int depth) {
    if (depth > settings_.encode_max_depth)
      luaL_error(state_, "Cannot serialise, excessive nesting (%d)", depth);
    enter_table(state_, depth);
    const auto [count, highest] = survey_keys(state_);
    if (count == 0 || !highest) return object(depth);
    const double ratio = settings_.sparse_ratio;
    if (ratio > 0 && *highest > settings_.sparse_safe && *highest > ratio * count)
      return settings_.sparse_convert ? object(depth) : fail(-1, "excessively sparse array");
    for (int i = 1; i <= *highest; ++i) {
      text_.add(i == 1 ? '[' : ',');
      lua_rawgeti(state_, -1, i);
      value(depth);
    }
    text_.add(']');
  }

  void object(int depth) {
    text_.add('{');
    for (lua_pushnil(state_); lua_next(state_, -2) != 0; value(depth)) {
      if (text().back() != '{') text_.add(',');
      if (lua_type(state_, -2) == LUA_TSTRING) {
        quote(string_at(state_, -2));
      } else if (lua_type(state_, -2) == LUA_TNUMBER) {
        text_.add('"');
        number(-2);
        text_.add('"');
      } else {
        fail(-2, "table key must be a number or string");
      }
      text_.add(':');
    }
    text_.add('}');
  }

  lua_State* state_;
  const ScriptSettings& settings_;
  LuaText text_;
};

}  // namespace

int encode_json(lua_State* state) {
  luaL_argcheck(state, lua_gettop(state) == 1, 1, "expected 1 argument");
  Encoder encoder(state);
  lua_pushvalue(state, 1);
  encoder.value(0);
  push_string(state, encoder.text());
  return 1;
}

}  // namespace tessera::gateway
