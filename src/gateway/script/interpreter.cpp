#include "gateway/script/interpreter.h"

#include <random>
#include <sstream>

#include "gateway/pubsub/commands.h"
#include "gateway/script/cache.h"
#include "gateway/script/globals.h"
#include "gateway/script/standard.h"
#include "gateway/script/values.h"
#include "gateway/session.h"
#include "words/text.h"

namespace tessera::gateway {
namespace {

// A state that holds more than this between scripts is replaced, so that the next script has its room.
constexpr size_t kMaxIdleBytes = Sandbox::kMaxBytes / 8;
// Enough for the libraries and for a small script, however short memory is.
constexpr size_t kGrantedBytes = kMiB;

// A first line such as "#!lua flags=no-writes".
Bytes header_of(Bytes source) {
  return source.starts_with("#!") ? source.substr(0, source.find('\n')) : Bytes();
}

void check_header(Bytes header) {
  if (header.empty()) return;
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

int sha1hex(lua_State* state) {
  if (lua_gettop(state) != 1) {
    Bytes error = "-ERR wrong number of arguments\r\n";
    push_reply(state, error);
    lua_error(state);
  }
  const Bytes text = lua_isstring(state, 1) != 0 ? string_at(state, 1) : "";
  std::array<char, 40> digest{};
  Sandbox::of(state).shield([&] { std::ranges::copy(sha1_of(text), digest.begin()); });
  lua_pushlstring(state, digest.data(), digest.size());
  return 1;
}

// Pushes the script's function, which Lua's registry keeps under its SHA-1. Otherwise it sets `error`.
bool push_script(lua_State* state, Bytes sha1, Bytes source, std::string& error) {
  push_string(state, sha1);
  lua_rawget(state, LUA_REGISTRYINDEX);
  if (lua_isfunction(state, -1)) return true;
  if (!load_text(state, source.substr(header_of(source).size()), "@user_script")) {
    const Bytes cause = string_at(state, -1).substr(0, kKiB);
    Sandbox::of(state).shield(
        [&] { error = "ERR Error compiling script (new function): " + std::string(cause); });
    return false;
  }
  push_string(state, sha1);
  lua_pushvalue(state, -2);
  lua_rawset(state, LUA_REGISTRYINDEX);
  return true;
}

// The error is on top of the stack.
void reply_with_error(lua_State* state, Bytes sha1, Reply& reply) {
  const bool has_code = lua_istable(state, -1) && push_field(state, "err", LUA_TSTRING);
  const Bytes text =
      lua_isstring(state, -1) != 0 ? string_at(state, -1).substr(0, 4 * kKiB) : "unknown error";
  Sandbox::of(state).shield(
      [&] { reply.error((has_code ? "" : "ERR ") + std::string(text) + " script: " + std::string(sha1)); });
}

}  // namespace

Interpreter::Interpreter(Budget& memory)
    : memory_(memory, kGrantedBytes),
      seeds_(uint64_t{std::random_device()()} << 32 | std::random_device()()) {}
Interpreter::~Interpreter() = default;

void Interpreter::trim() {
  const size_t most_bytes = memory_.is_short() ? kGrantedBytes / 2 : kMaxIdleBytes;
  if (sandbox_ && (sandbox_->stopped() || sandbox_->used_bytes() > most_bytes)) sandbox_.reset();
  std::exchange(answer_, {});
  answer_charge_.set(0);
}

void Interpreter::in_sandbox(const std::function<void(lua_State*)>& function) {
  trim();
  const bool is_new = !sandbox_;
  if (is_new) sandbox_ = std::make_unique<Sandbox>(memory_);
  try {
    if (is_new) sandbox_->run([this](lua_State* state) { open(state); }, budget_);
    sandbox_->run(function, budget_);
  } catch (const CommandError&) {
    trim();
    throw;
  }
}

void Interpreter::open(lua_State* state) {
  lua_newtable(state);
  add_functions(
      state,
      {{"call", call<true>}, {"pcall", call<false>}, {"setresp", choose_protocol}, {"sha1hex", sha1hex}},
      this);
  build_globals(state, settings_);
}

void Interpreter::compile(Bytes sha1, Bytes source) {
  check_header(header_of(source));
  std::string error;
  in_sandbox([&](lua_State* state) { push_script(state, sha1, source, error); });
  if (!error.empty()) throw Refusal(error);
}

void Interpreter::run(const Invocation& invocation, Reply& reply) {
  invocation_ = &invocation;
  read_only_ = invocation.read_only || header_of(invocation.source).find("no-writes") != Bytes::npos;
  protocol_ = Protocol::kResp2;
  settings_ = {.dice = seeds_.next()};
  Cells::Contents before = invocation.cells.contents();
  const size_t earlier_posts = invocation.session.batch_posts->size();
  bool raised = false;
  std::string error;
  in_sandbox([&](lua_State* state) {
    if (!push_script(state, invocation.sha1, invocation.source, error)) return;
    set_global_list(state, "KEYS", invocation.keys);
    set_global_list(state, "ARGV", invocation.arguments);
    raised = lua_pcall(state, 0, 1, 0) != 0;
    raised ? reply_with_error(state, invocation.sha1, reply) : reply_with_value(state, protocol_, reply);
  });
  if (!error.empty()) throw Refusal(error);
  // Every error of the gateway's says that its command was not applied.
  if (raised) {
    invocation.cells.restore(std::move(before));
    invocation.session.batch_posts->keep_first(earlier_posts);
  }
  trim();
}

template <bool Raise>
int Interpreter::call(lua_State* state) {
  auto& self = context_of<Interpreter>(state);
  self.sandbox_->shield([&] { self.answer_call(state); });
  lua_settop(state, 0);  // The arguments may have left no room for the reply.
  Bytes rest = self.answer_;
  push_reply(state, rest);
  return Raise && self.answer_[0] == '-' ? lua_error(state) : 1;
}

// What Redis would refuse too is an answer. What only the gateway refuses ends the script, which could
// otherwise catch the error, and store what it never stores on Redis.
void Interpreter::answer_call(lua_State* state) {
  answer_.clear();
  Reply reply(answer_, protocol_, Sandbox::kMaxBytes, &answer_charge_);
  try {
    run_command(state, reply);
  } catch (const Refusal& refusal) {
    reply.error(refusal.what());
  }
  check_whole(reply);
}

void Interpreter::run_command(lua_State* state, Reply& reply) {
  OwnedArgs words;
  Charge charge(memory_);
  for (int i = 1; i <= lua_gettop(state); ++i) {
    if (lua_isstring(state, i) == 0) throw Refusal("ERR Command arguments must be strings or integers");
    if ((lua_type(state, i) == LUA_TSTRING && lua_objlen(state, i) > TESSERA_MAX_VALUE_BYTES) ||
        words.bytes() > Sandbox::kMaxBytes) {
      throw Overrun(kValueTooLarge);
    }
    const std::string word = word_at(state, i);
    if (!charge.ask(2 * (words.bytes() + word.size()))) throw Shortage();
    words.add(word);
  }
  if (words.view().empty()) throw Refusal("ERR Please specify at least one argument for this call");
  const Command* named = find_command(words.view()[0]);
  if (named == nullptr)
    throw script_ended("Unknown command called from script: '" + excerpt(words.view()[0]) + "'");
  if (!named->takes(words.view().size()))
    throw Refusal("ERR Wrong number of args calling command from script");
  const Command& command = resolve(words.view());
  if (command.has(Command::kNoScript) || (!command.on_keys() && !command.has(Command::kQueueable))) {
    throw script_ended("This command is not allowed from script");
  }
  if (read_only_ && (command.has(Command::kWrites) || publishes(command))) {
    throw Refusal("ERR Write commands are not allowed from read-only scripts.");
  }
  const Args args = words.view().from(1);
  const KeyList keys = command.keys_in(args);
  for (size_t i = 0; i < keys.size(); ++i) {
    if (!invocation_->keys.contains(keys[i]))
      throw Overrun("ERR a script may use only the keys that it is given in KEYS, and nothing was applied");
  }
  Cells& cells = invocation_->cells;
  run_whole({&command, args}, cells, invocation_->session, reply);
  for (size_t i = 0; i < keys.size(); ++i) cells[keys[i]].own_value();
  cells.check_memory();
}

int Interpreter::choose_protocol(lua_State* state) {
  const lua_Integer version = luaL_checkinteger(state, 1);
  if (version != 2 && version != 3) luaL_error(state, "RESP version must be 2 or 3.");
  context_of<Interpreter>(state).protocol_ = static_cast<Protocol>(version);
  return 0;
}

}  // namespace tessera::gateway
