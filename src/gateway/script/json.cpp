#include "gateway/script/json.h"

#include <fmt/format.h>

#include <cmath>
#include <nlohmann/json.hpp>

namespace tessera::gateway {
namespace {

constexpr int kMaxDepth = 1000;
constexpr size_t kMaxTextBytes = Sandbox::kMaxBytes / 4;

class Encoder {
 public:
  Encoder(lua_State* state, int max_depth, bool allows_nan)
      : state_(state),
        max_depth_(max_depth),
        allows_nan_(allows_nan),
        charge_(Sandbox::of(state).account()) {}

  // Takes the value on top of the stack.
  void value(int depth) {
    check_limits();
    luaL_checkstack(state_, 4, nullptr);
    const int type = lua_type(state_, -1);
    if (type == LUA_TNIL || type == LUA_TLIGHTUSERDATA) {
      text_ += "null";
    } else if (type == LUA_TBOOLEAN) {
      text_ += lua_toboolean(state_, -1) != 0 ? "true" : "false";
    } else if (type == LUA_TNUMBER) {
      text_ += number();
    } else if (type == LUA_TSTRING) {
      quote(string_at(state_, -1));
    } else if (type == LUA_TTABLE) {
      if (depth >= max_depth_) fail("a value that is so deep");
      const lua_Integer length = array_length();
      length > 0 ? array(length, depth) : object(depth);
    } else {
      fail("a function");
    }
    lua_pop(state_, 1);
  }

  const std::string& text() const { return text_; }

 private:
  void fail(const char* what) { luaL_error(state_, "Cannot serialise %s", what); }

  // The charge allows for the text's next growth.
  void check_limits() {
    if (Sandbox::of(state_).stopped()) fail("this value in time");
    if (text_.size() > kMaxTextBytes) fail("a value that is so large");
    if (!charge_.ask(3 * text_.capacity())) fail("this value while the gateway is short of memory");
  }

  std::string number() {
    if (lua_isinteger(state_, -1) != 0) return std::to_string(lua_tointeger(state_, -1));
    if (!allows_nan_ && !std::isfinite(lua_tonumber(state_, -1))) fail("NaN or Inf");
    return fmt::format("{:.14g}", lua_tonumber(state_, -1));
  }

  void quote(Bytes string) {
    constexpr Bytes kSpecial = "\"\\/\b\f\n\r\t";
    text_ += '"';
    for (const char c : string) {
      check_limits();
      if (const size_t special = kSpecial.find(c); special != Bytes::npos) {
        text_ += {'\\', R"("\/bfnrt)"[special]};
      } else if (static_cast<unsigned char>(c) < ' ' || c == '\x7f') {
        text_ += fmt::format("\\u{:04x}", static_cast<int>(c));
      } else {
        text_ += c;
      }
    }
    text_ += '"';
  }

  // 0 unless every key is a positive integer.
  lua_Integer array_length() {
    lua_Integer length = 0;
    lua_Integer count = 0;
    for (lua_pushnil(state_); lua_next(state_, -2) != 0; ++count) {
      lua_pop(state_, 1);
      if (lua_isinteger(state_, -1) == 0 || lua_tointeger(state_, -1) < 1) {
        lua_pop(state_, 1);
        return 0;
      }
      length = std::max(length, lua_tointeger(state_, -1));
    }
    if (length > 10 && length > 2 * count) fail("an excessively sparse array");
    return length;
  }

  void array(lua_Integer length, int depth) {
    for (lua_Integer i = 1; i <= length; ++i) {
      text_ += i == 1 ? '[' : ',';
      lua_rawgeti(state_, -1, i);
      value(depth + 1);
    }
    text_ += ']';
  }

  void object(int depth) {
    text_ += '{';
    for (lua_pushnil(state_); lua_next(state_, -2) != 0;) {
      if (text_.back() != '{') text_ += ',';
      lua_pushvalue(state_, -2);
      if (lua_isstring(state_, -1) == 0) fail("a key that is neither a number nor a string");
      lua_type(state_, -1) == LUA_TNUMBER ? quote(number()) : quote(string_at(state_, -1));
      lua_pop(state_, 1);
      text_ += ':';
      value(depth + 1);
    }
    text_ += '}';
  }

  lua_State* state_;
  int max_depth_;
  bool allows_nan_;
  Charge charge_;
  std::string text_;
};

// Builds the value on Lua's stack, where its memory is counted. Below each open table lies its key.
class Decoder final : public nlohmann::json::json_sax_t {
 public:
  Decoder(lua_State* state, int max_depth) : state_(state), max_depth_(max_depth) {}

  bool null() override { return lua_pushlightuserdata(state_, nullptr), place(); }
  bool boolean(bool value) override { return lua_pushboolean(state_, value ? 1 : 0), place(); }
  bool number_integer(int64_t value) override { return lua_pushinteger(state_, value), place(); }
  bool number_unsigned(uint64_t value) override {
    return value > INT64_MAX ? number_float(static_cast<double>(value), {})
                             : number_integer(static_cast<int64_t>(value));
  }
  bool number_float(double value, const std::string& /*text*/) override {
    return lua_pushnumber(state_, value), place();
  }
  bool string(std::string& value) override { return push_string(state_, value), place(); }
  bool binary(binary_t& /*value*/) override { return false; }
  bool key(std::string& name) override { return push_string(state_, name), true; }
  bool start_object(size_t /*size*/) override { return open(kObject); }
  bool start_array(size_t /*size*/) override { return open(0); }
  bool end_object() override { return lengths_.pop_back(), place(); }
  bool end_array() override { return end_object(); }
  bool parse_error(size_t /*position*/, const std::string& /*token*/,
                   const nlohmann::json::exception& /*error*/) override {
    return false;
  }

 private:
  static constexpr lua_Integer kObject = -1;

  bool open(lua_Integer length) {
    luaL_checkstack(state_, 4, nullptr);
    lua_newtable(state_);
    lengths_.push_back(length);
    return std::ssize(lengths_) <= max_depth_;
  }

  // Moves the value on top of the stack into the open table.
  bool place() {
    if (lengths_.empty()) return true;
    lengths_.back() == kObject ? lua_rawset(state_, -3) : lua_rawseti(state_, -2, ++lengths_.back());
    return true;
  }

  lua_State* state_;
  int max_depth_;
  std::vector<lua_Integer> lengths_;
};

int depth_argument(lua_State* state) {
  return static_cast<int>(std::clamp<lua_Integer>(luaL_checkinteger(state, 2), 0, kMaxDepth));
}

}  // namespace

int encode_json(lua_State* state) {
  const Sandbox::HostCode host(state);
  Encoder encoder(state, depth_argument(state), lua_toboolean(state, 3) != 0);
  lua_settop(state, 1);
  encoder.value(0);
  push_string(state, encoder.text());
  return 1;
}

int decode_json(lua_State* state) {
  const Sandbox::HostCode host(state);
  const Bytes text = string_at(state, 1);
  Decoder decoder(state, depth_argument(state));
  if (!nlohmann::json::sax_parse(text, &decoder)) luaL_error(state, "Expected valid JSON in UTF-8");
  return 1;
}

}  // namespace tessera::gateway
