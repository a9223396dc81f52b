#include "gateway/script/dialect.h"

#include <fmt/format.h>

#include <algorithm>

#include "gateway/script/msgpack.h"

namespace tessera::gateway {
namespace {

constexpr Bytes kPrelude = R"lua(
local host, cmsgpack = ...
local globals = host.inputs

-- Lua 5.1 has one kind of number, and prints whole ones without a fraction.
local function plain(value)
  if math.type(value) == 'float' then return string.format('%.14g', value) end
  return value
end

local function copy(from, into)
  for name, value in pairs(from) do into[name] = value end
  return into
end

-- Scripts share one state, so none may change what another sees.
local sealed = {}
local function refuse() error('Attempt to modify a readonly table', 2) end
-- What getmetatable gives in place of a real one.
local no_metatable = setmetatable({}, {__newindex = refuse, __metatable = false})
sealed[no_metatable] = true
local function seal(contents)
  local function step(_, name) return next(contents, name) end
  local proxy = setmetatable({}, {__index = contents, __newindex = refuse, __metatable = no_metatable,
                                  __pairs = function() return step end})
  sealed[proxy] = true
  return proxy
end

for _, name in ipairs{'assert', 'error', 'getmetatable', 'ipairs', 'next', 'pairs', 'rawequal', 'rawget',
                      'select', 'tonumber', 'type'} do
  globals[name] = _G[name]
end
globals.unpack = table.unpack
function globals.tostring(value) return tostring(plain(value)) end
function globals.rawset(into, name, value)
  if sealed[into] then refuse() end
  return rawset(into, name, value)
end
-- A finalizer could run during another client's script, and the time limit could not stop it.
function globals.setmetatable(object, metatable)
  if sealed[object] then refuse() end
  if type(metatable) == 'table' and rawget(metatable, '__gc') ~= nil then error('__gc is not allowed', 2) end
  return setmetatable(object, metatable)
end

local function caught(handler, ok, ...)
  if ok then return true, ... end
  return false, handler((...))
end
local function as_text(problem)
  return type(problem) == 'table' and rawget(problem, 'err') or problem
end
function globals.pcall(...) return caught(as_text, pcall(...)) end
-- Lua's own would run the handler where the time limit cannot stop it.
function globals.xpcall(action, handler, ...) return caught(handler, pcall(action, ...)) end

-- `a .. glue .. b` is evaluated from the right, so the glue meets b and then a.
local right
local glue = {}
sealed[glue] = true
globals.__glue = setmetatable(glue, {__metatable = false, __newindex = refuse, __concat = function(a, b)
  if rawequal(a, glue) then
    right = b
    return glue
  end
  b, right = right, nil
  return plain(a) .. plain(b)
end})

local strings = copy(string, {})
function strings.format(form, ...)
  local values, index = table.pack(...), 0
  for letter in string.gmatch(form, '%%[-+ #%d.]*(.)') do
    if letter ~= '%' then
      index = index + 1
      local number = string.find('cdiouxX', letter, 1, true) and tonumber(values[index])
      if number then
        values[index] = math.modf(number)
      elseif letter == 's' then
        values[index] = plain(values[index])
      end
    end
  end
  return string.format(form, table.unpack(values, 1, values.n))
end
function strings.len(text) return string.len(plain(text)) end
globals.string = seal(strings)
getmetatable('').__index = strings
getmetatable('').__metatable = no_metatable

local tables = copy(table, {getn = function(list) return #list end})
function tables.concat(list, separator, first, last)
  local texts = {}
  first, last = first or 1, last or #list
  for index = first, last do
    texts[index] = plain(list[index])
    if texts[index] == nil then break end
  end
  return table.concat(texts, separator, first, last)
end
globals.table = seal(tables)

globals.math = seal(copy(math, {pow = function(a, b) return a ^ b end, mod = math.fmod,
                                log10 = function(a) return math.log(a, 10) end}))

local function tobit(number) return ((math.floor(tonumber(number) + 0.5) + 0x80000000) & 0xffffffff) - 0x80000000 end
local function folding(operation)
  return function(first, ...)
    local result = tobit(first)
    for _, other in ipairs{...} do result = operation(result, tobit(other)) end
    return result
  end
end
globals.bit = seal{
  tobit = tobit,
  band = folding(function(a, b) return a & b end),
  bor = folding(function(a, b) return a | b end),
  bxor = folding(function(a, b) return a ~ b end),
  tohex = function(a, digits)
    digits = digits and tobit(digits) or 8
    local text = string.format(digits < 0 and '%08X' or '%08x', tobit(a) & 0xffffffff)
    return string.sub(text, 9 - math.min(math.abs(digits), 8))
  end,
  bnot = function(a) return ~tobit(a) end,
  lshift = function(a, n) return tobit((tobit(a) << (tobit(n) & 31)) & 0xffffffff) end,
  rshift = function(a, n) return tobit((tobit(a) & 0xffffffff) >> (tobit(n) & 31)) end,
  arshift = function(a, n) return tobit(a) // (1 << (tobit(n) & 31)) end,
}

globals.os = seal{clock = os.clock}
globals.cmsgpack = seal(cmsgpack)

-- The settings of cjson last for one script. KEYS is a new table for each.
local settings_of = setmetatable({}, {__mode = 'k'})
local DEFAULTS = {encode_max_depth = 1000, decode_max_depth = 1000, encode_invalid_numbers = false,
                  encode_keep_buffer = true}
local function settings() return settings_of[globals.KEYS] or DEFAULTS end
local cjson = {null = host.null}
for name in pairs(DEFAULTS) do
  cjson[name] = function(value)
    if value ~= nil then settings_of[globals.KEYS] = copy({[name] = value}, copy(settings(), {})) end
    return settings()[name]
  end
end
function cjson.encode(value)
  return host.encode(value, settings().encode_max_depth, settings().encode_invalid_numbers)
end
function cjson.decode(text) return host.decode(text, settings().decode_max_depth) end
globals.cjson = seal(cjson)

-- It takes only text, because Lua trusts what has been compiled.
function globals.loadstring(text, name) return load(host.with_glue(text), name or text, 't', globals._G) end

local function single(field)
  return function(text)
    if type(text) ~= 'string' then return {err = 'ERR wrong number or type of arguments'} end
    if field == 'err' then
      text = string.gsub(text, '^%-', '')
      if not string.find(text, ' ') then text = text == '' and 'ERR' or 'ERR ' .. text end
    end
    return {[field] = text}
  end
end
globals.redis = seal{
  call = host.call, pcall = host.pcall, sha1hex = host.sha1hex, setresp = host.setresp,
  error_reply = single('err'), status_reply = single('ok'),
  log = function() end, LOG_DEBUG = 0, LOG_VERBOSE = 1, LOG_NOTICE = 2, LOG_WARNING = 3,
  replicate_commands = function() return true end,
  REDIS_VERSION = '7.2.4', REDIS_VERSION_NUM = 0x070204,
}
globals.server = globals.redis

globals._G = seal(globals)
setmetatable(globals, {__index = function(_, name)
  error("Script attempted to access nonexistent global variable '" .. tostring(name) .. "'", 2)
end})
return globals._G
)lua";

// The size of the long string, such as [==[text]==], at the start of `rest`, or 0 if there is none.
size_t long_string_bytes(Bytes rest) {
  const size_t second = rest.find_first_not_of('=', 1);
  if (!rest.starts_with('[') || second == Bytes::npos || rest[second] != '[') return 0;
  const std::string closing = "]" + std::string(second - 1, '=') + "]";
  const void* end = ::memmem(rest.data() + second, rest.size() - second, closing.data(), closing.size());
  return end == nullptr ? rest.size() : static_cast<const char*>(end) - rest.data() + closing.size();
}

// The size of the comment, string or row of dots at the start of `rest`, or 1 for anything else.
size_t token_bytes(Bytes rest) {
  if (rest.starts_with("--")) {
    const size_t long_bytes = long_string_bytes(rest.substr(2));
    return long_bytes > 0 ? 2 + long_bytes : std::min(rest.find_first_of("\r\n"), rest.size());
  }
  if (rest[0] == '"' || rest[0] == '\'') {
    size_t end = 1;
    while (end < rest.size() && rest[end] != rest[0]) end += rest[end] == '\\' ? 2 : 1;
    return std::min(end + 1, rest.size());
  }
  if (rest.starts_with("..")) return rest.starts_with("...") ? 3 : 2;
  return rest[0] == '[' ? std::max<size_t>(long_string_bytes(rest), 1) : 1;
}

void load(lua_State* state, Bytes source) {
  if (luaL_loadbufferx(state, source.data(), source.size(), "=gateway", "t") != LUA_OK) lua_error(state);
}

}  // namespace

std::string in_old_words(Bytes error) {
  const size_t start = error.find("attempt to ");
  const size_t value = error.find(" value (", start);
  const size_t kind = error.rfind(" a ", value);
  if (value == Bytes::npos || kind == Bytes::npos || kind < start || !error.ends_with(')'))
    return std::string(error);
  const Bytes variable = error.substr(value + Bytes(" value (").size());
  return fmt::format("{} {} ({} value)", error.substr(0, kind), variable.substr(0, variable.size() - 1),
                     error.substr(kind + 1, value - kind - 1));
}

std::string with_glue(Bytes source) {
  std::string glued;
  while (!source.empty()) {
    const Bytes token = source.substr(0, token_bytes(source));
    glued += token == ".." ? ".. __glue .." : token;
    source.remove_prefix(token.size());
  }
  return glued;
}

void build_globals(lua_State* state) {
  for (const luaL_Reg& library :
       {luaL_Reg{LUA_GNAME, luaopen_base}, luaL_Reg{LUA_STRLIBNAME, luaopen_string},
        luaL_Reg{LUA_TABLIBNAME, luaopen_table}, luaL_Reg{LUA_MATHLIBNAME, luaopen_math},
        luaL_Reg{LUA_OSLIBNAME, luaopen_os}}) {
    luaL_requiref(state, library.name, library.func, 1);
    lua_pop(state, 1);
  }
  load(state, kPrelude);
  lua_insert(state, -2);
  load(state, kMsgpackSource);
  lua_call(state, 0, 1);
  lua_call(state, 2, 1);
}

}  // namespace tessera::gateway
