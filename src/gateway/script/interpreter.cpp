#include "gateway/script/interpreter.h"

#include <sstream>

#include "base/check.h"
#include "gateway/resp/text.h"
#include "gateway/script/cache.h"
#include "gateway/script/dialect.h"
#include "gateway/script/json.h"
#include "gateway/script/values.h"

namespace tessera::gateway {
namespace {

// Fields of Lua's registry. It also holds each compiled script, under its SHA-1.
constexpr const char* kGlobals = "globals";
constexpr const char* kInputs = "inputs";

// A state that holds more than this between scripts is replaced, so that the next script has its room.
constexpr size_t kMaxIdleBytes = Sandbox::kMaxBytes / 8;
// Enough for the libraries and for a small script, however short memory is.
constexpr size_t kGrantedBytes = kMiB;

// A first line such as "#!lua flags=no-writes".
Bytes header_of(Bytes source) {
  return source.starts_with("#!") ? source.substr(0, source.find('\n')) : Bytes();
}

void check_header(Bytes header) {
  std::istringstream words{std::string(header)};
  std::string word;
  if (words >> word && word != "#!lua")
    throw Refusal("ERR Unexpected engine in script shebang: " + excerpt(word));
  while (words >> word) {
    if (!word.starts_with("flags=")) throw Refusal("ERR Unknown lua shebang option: " + excerpt(word));
    std::istringstream flags(word.substr(word.find('=') + 1));
    constexpr auto kFlags = std::to_array<Bytes>(
        {"no-writes", "allow-oom", "allow-stale", "no-cluster", "allow-cross-slot-keys"});
    for (std::string flag; std::getline(flags, flag, ',');) {
      if (std::ranges::count(kFlags, flag) == 0)
        throw Refusal("ERR Unexpected flag in script shebang: " + excerpt(flag));
    }
  }
}

void set_list(lua_State* state, const char* name, Args words) {
  lua_createtable(state, static_cast<int>(words.size()), 0);
  for (size_t i = 0; i < words.size(); ++i) {
    push_string(state, words[i]);
    lua_rawseti(state, -2, static_cast<lua_Integer>(i) + 1);
  }
  lua_setfield(state, -2, name);
}

int sha1hex(lua_State* state) {
  const Sandbox::HostCode host(state);
  if (lua_gettop(state) != 1) luaL_error(state, "wrong number of arguments");
  push_string(state, sha1_of(word_at(state, 1)));
  return 1;
}

int glue(lua_State* state) {
  const Sandbox::HostCode host(state);
  const Bytes source = string_at(state, 1);
  luaL_argcheck(state, source.size() <= kMiB, 1, "over 1 MiB");
  push_string(state, with_glue(source));
  return 1;
}

// Of the error on top of the stack.
std::string error_text(lua_State* state) {
  constexpr size_t kMaxBytes = 4 * kKiB;
  std::string text = "ERR unknown error";
  if (lua_isstring(state, -1) != 0) text = "ERR " + in_old_words(string_at(state, -1).substr(0, kMaxBytes));
  return error_field(state).value_or(text).substr(0, kMaxBytes);
}

}  // namespace

Interpreter::Interpreter(Budget& memory) : memory_(memory, kGrantedBytes) {}
Interpreter::~Interpreter() = default;

Interpreter& Interpreter::of(lua_State* state) {
  return *static_cast<Interpreter*>(lua_touserdata(state, lua_upvalueindex(1)));
}

void Interpreter::trim() {
  if (sandbox_ && sandbox_->used_bytes() > (memory_.is_short() ? kGrantedBytes / 2 : kMaxIdleBytes))
    sandbox_.reset();
}

void Interpreter::open() {
  sandbox_ = std::make_unique<Sandbox>(memory_);
  const int status = sandbox_->protect([this](lua_State* state) {
    constexpr auto kFunctions = std::to_array<luaL_Reg>({{"call", call<true>},
                                                         {"pcall", call<false>},
                                                         {"setresp", choose_protocol},
                                                         {"sha1hex", sha1hex},
                                                         {"with_glue", glue},
                                                         {"encode", encode_json},
                                                         {"decode", decode_json},
                                                         {}});
    lua_newtable(state);
    lua_pushlightuserdata(state, this);
    luaL_setfuncs(state, kFunctions.data(), 1);
    lua_pushlightuserdata(state, nullptr);
    lua_setfield(state, -2, "null");
    luaL_getsubtable(state, LUA_REGISTRYINDEX, kInputs);
    lua_setfield(state, -2, kInputs);
    build_globals(state);
    lua_setfield(state, LUA_REGISTRYINDEX, kGlobals);
  });
  TESSERA_CHECK(status == LUA_OK, "the prelude of scripts failed");
}

// Leaves the script's function on the stack, alone.
void Interpreter::compile(Bytes sha1, Bytes source) {
  trim();
  if (!sandbox_) open();
  const Bytes header = header_of(source);
  if (!header.empty()) check_header(header);
  lua_settop(sandbox_->state(), 0);
  const std::string name(sha1);
  const int status = sandbox_->protect([&](lua_State* state) {
    if (lua_getfield(state, LUA_REGISTRYINDEX, name.c_str()) == LUA_TFUNCTION) return;
    const std::string glued = with_glue(source.substr(header.size()));
    if (luaL_loadbufferx(state, glued.data(), glued.size(), "@user_script", "t") != LUA_OK) lua_error(state);
    lua_pushvalue(state, -1);
    lua_setfield(state, LUA_REGISTRYINDEX, name.c_str());
  });
  if (status != LUA_OK) {
    if (status == LUA_ERRMEM && sandbox_->lacked_memory()) throw Refusal(Shortage().what());
    throw Refusal("ERR Error compiling script (new function): " +
                  std::string(string_at(sandbox_->state(), -1).substr(0, kKiB)));
  }
}

void Interpreter::run(const Invocation& invocation, Reply& reply) {
  compile(invocation.sha1, invocation.source);
  invocation_ = &invocation;
  read_only_ = invocation.read_only || header_of(invocation.source).find("no-writes") != Bytes::npos;
  protocol_ = Protocol::kResp2;
  overrun_ = nullptr;
  check_limits(sandbox_->protect([&](lua_State* state) {
    lua_getfield(state, LUA_REGISTRYINDEX, kInputs);
    set_list(state, "KEYS", invocation.keys);
    set_list(state, "ARGV", invocation.arguments);
    lua_pop(state, 1);
    // Its only upvalue is _ENV, which an earlier run may have assigned.
    lua_getfield(state, LUA_REGISTRYINDEX, kGlobals);
    lua_setupvalue(state, -2, 1);
  }));
  const int status = sandbox_->call(budget_);
  check_limits(status);
  const auto answer = [&](lua_State* state) {
    if (status == LUA_OK) return reply_with_value(state, protocol_, reply);
    reply.error(error_text(state) + " script: " + std::string(invocation.sha1));
  };
  check_limits(sandbox_->protect(answer, budget_));
  trim();
}

void Interpreter::check_limits(int status) {
  if (!sandbox_->stopped() && status != LUA_ERRMEM) return;
  const std::unique_ptr<Sandbox> spent = std::move(sandbox_);
  if (overrun_) std::rethrow_exception(std::exchange(overrun_, nullptr));
  if (spent->stopped()) throw Overrun("ERR the script ran for more than 1.5 s, and nothing was applied");
  if (spent->lacked_memory()) throw Shortage();
  throw Overrun("ERR the script needed more than 64 MiB, and nothing was applied");
}

template <bool Raise>
int Interpreter::call(lua_State* state) {
  const Sandbox::HostCode host(state);
  Interpreter& self = of(state);
  std::string encoded;
  Charge charge(self.memory_);
  Reply reply(encoded, self.protocol_, Sandbox::kMaxBytes, &charge);
  try {
    self.run_command(state, reply);
    check_whole(reply);
  } catch (const Refusal& refusal) {
    reply.error(refusal.what());
  } catch (const Overrun&) {
    self.overrun_ = std::current_exception();
    self.sandbox_->stop();
    return 0;
  }
  Bytes rest = encoded;
  push_reply(state, rest);
  return Raise && encoded[0] == '-' ? lua_error(state) : 1;
}

void Interpreter::run_command(lua_State* state, Reply& reply) {
  OwnedArgs words;
  Charge charge(memory_);
  for (int i = 1; i <= lua_gettop(state); ++i) {
    if (lua_isstring(state, i) == 0) throw Refusal("ERR Command arguments must be strings or integers");
    const std::string word = word_at(state, i);
    if (word.size() > TESSERA_MAX_VALUE_BYTES || words.bytes() > Sandbox::kMaxBytes) {
      throw Refusal("ERR string exceeds maximum allowed size");
    }
    if (!charge.ask(2 * (words.bytes() + word.size()))) throw Shortage();
    words.add(word);
  }
  if (words.view().empty()) throw Refusal("ERR Please specify at least one argument for this call");
  const Command* named = find_command(words.view()[0]);
  if (named == nullptr) throw Refusal("ERR Unknown command called from script");
  if (!named->takes(words.view().size()))
    throw Refusal("ERR Wrong number of args calling command from script");
  const Command& command = resolve(words.view());
  if (command.has(Command::kNoScript) || (!command.on_keys() && !command.has(Command::kQueueable))) {
    throw Refusal("ERR This command is not allowed from script");
  }
  if (read_only_ && command.has(Command::kWrites)) {
    throw Refusal("ERR Write commands are not allowed from read-only scripts.");
  }
  const Args args = words.view().from(1);
  const Args keys = invocation_->keys;
  // No Refusal, because a script that caught it would go on as if the other key were not there.
  if (command.on_keys() && (keys.empty() || args[0] != keys[0] || command.stride(args) != args.size()))
    throw Overrun("ERR a script may use only the one key that it is given in KEYS, and nothing was applied");
  apply_whole(command, args, invocation_->cell, invocation_->session, reply);
  invocation_->cell.own_value();
}

int Interpreter::choose_protocol(lua_State* state) {
  const lua_Integer version = luaL_checkinteger(state, 1);
  if (version != 2 && version != 3) luaL_error(state, "RESP version must be 2 or 3.");
  of(state).protocol_ = static_cast<Protocol>(version);
  return 0;
}

}  // namespace tessera::gateway
