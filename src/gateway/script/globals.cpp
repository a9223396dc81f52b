#include "gateway/script/globals.h"

#include "gateway/script/json.h"
#include "gateway/script/msgpack.h"
#include "gateway/script/standard.h"

namespace tessera::gateway {
namespace {

// A sealed table is empty. Its metatable has its contents, under a key that no script can make: this address.
char contents_key = 0;

constexpr Bytes kPrelude = R"lua(
local redis, cjson, cmsgpack, contents_key, refuse, stop = ...

local function seal(contents)
  return setmetatable({}, {__index = contents, __newindex = refuse, __metatable = false,
                           [contents_key] = contents})
end

-- What Redis has and the gateway lacks is a function that ends the script. A script that missed it, or caught
-- its error, would go on as it never does on Redis.
local function lacking(library, prefix, names)
  for name in string.gmatch(names, '%S+') do
    library[name] = function() stop("the script used '" .. prefix .. name .. "', which the gateway lacks") end
  end
  return library
end

local function single(field)
  return function(...)
    local text = ...
    if type(text) ~= 'string' or select('#', ...) > 1 then
      return {err = 'ERR wrong number or type of arguments'}
    end
    if field == 'err' then
      text = string.gsub(text, '^%-', '')
      if not string.find(text, ' ') then text = 'ERR ' .. text end
    end
    return {[field] = text}
  end
end
-- Every write is replicated, whatever a script asks for.
local function set_repl(...)
  local flags = tonumber((...)) or 0
  if select('#', ...) ~= 1 or flags <= -1 or flags >= 4 then
    error{err = 'ERR redis.set_repl() takes one of the REPL_ flags'}
  end
end
for name, value in pairs{
  error_reply = single('err'), status_reply = single('ok'),
  log = function() end, LOG_DEBUG = 0, LOG_VERBOSE = 1, LOG_NOTICE = 2, LOG_WARNING = 3,
  replicate_commands = function() return true end, set_repl = set_repl,
  REPL_NONE = 0, REPL_AOF = 1, REPL_SLAVE = 2, REPL_REPLICA = 2, REPL_ALL = 3,
  debug = function() end, breakpoint = function() return false end,
  REDIS_VERSION = '7.2.4', REDIS_VERSION_NUM = 0x070204,
} do
  redis[name] = value
end
lacking(redis, 'redis.', 'acl_check_cmd')
lacking(cjson, 'cjson.', 'new decode_invalid_numbers decode_array_with_array_mt')
cjson._NAME, cjson._VERSION = 'cjson', '2.1.0'
cmsgpack._NAME, cmsgpack._VERSION = 'cmsgpack', 'lua-cmsgpack 0.4.0'
cmsgpack._DESCRIPTION, cmsgpack._COPYRIGHT = 'MessagePack for the scripts of Tessera', ''

local globals = {redis = seal(redis), cjson = seal(cjson), cmsgpack = seal(cmsgpack), bit = seal(bit),
                 math = seal(math), string = seal(string), table = seal(table), os = seal{clock = os.clock}}
globals.server = globals.redis
for _, name in ipairs{'assert', 'error', 'getmetatable', 'ipairs', 'loadstring', 'next', 'pairs', 'pcall',
                      'rawequal', 'rawget', 'rawset', 'select', 'setmetatable', 'tonumber', 'tostring', 'type',
                      'unpack', 'xpcall', '_VERSION'} do
  globals[name] = _G[name]
end
getmetatable('').__metatable = seal{__index = globals.string}

lacking(globals, '', 'collectgarbage gcinfo load __redis__err__handler __server__err__handler')
globals.coroutine = seal(lacking({}, 'coroutine.', 'create resume running status wrap yield'))
globals.struct = seal(lacking({}, 'struct.', 'pack size unpack'))
globals._G = seal(globals)
setmetatable(globals, {__index = function(_, name)
  error("Script attempted to access nonexistent global variable '" .. tostring(name) .. "'", 2)
end})
return globals._G
)lua";

// Pushes the contents of the table at `index`, if it is sealed.
bool push_contents(lua_State* state, int index) {
  if (lua_getmetatable(state, index) == 0) return false;
  lua_pushlightuserdata(state, &contents_key);
  lua_rawget(state, -2);
  lua_remove(state, -2);
  return lua_istable(state, -1) || (lua_pop(state, 1), false);
}

int refuse(lua_State* state) { return luaL_error(state, "Attempt to modify a readonly table"); }

int stop(lua_State* state) { return Sandbox::of(state).stop(string_at(state, 1)), 0; }

// These stand before the functions that pay no heed to a metatable.
int change_table(lua_State* state) { return push_contents(state, 1) ? refuse(state) : call_original(state); }

int read_table(lua_State* state) {
  if (push_contents(state, 1)) lua_replace(state, 1);
  return call_original(state);
}

void respect_seals(lua_State* state) {
  for (const char* name : {"rawset", "setmetatable"}) interpose(state, "_G", name, change_table);
  interpose(state, "table", "insert", change_table);
  for (const char* name : {"next", "rawget"}) interpose(state, "_G", name, read_table);
  interpose(state, "table", "foreach", read_table);
  // pairs returns its upvalue.
  lua_getglobal(state, "pairs");
  lua_getglobal(state, "next");
  lua_setupvalue(state, -2, 1);
  lua_pop(state, 1);
}

}  // namespace

void build_globals(lua_State* state, ScriptSettings& settings) {
  open_standard_libraries(state, settings);
  respect_seals(state);
  if (!load_text(state, kPrelude, "=gateway")) lua_error(state);
  lua_insert(state, -2);
  push_json_library(state, settings);
  push_msgpack_library(state);
  lua_pushlightuserdata(state, &contents_key);
  lua_pushcfunction(state, refuse);
  lua_pushcfunction(state, stop);
  lua_call(state, 6, 1);
  lua_replace(state, LUA_GLOBALSINDEX);
}

void set_global_list(lua_State* state, const char* name, Args words) {
  push_contents(state, LUA_GLOBALSINDEX);
  lua_newtable(state);
  for (size_t i = 0; i < words.size(); ++i) {
    push_string(state, words[i]);
    lua_rawseti(state, -2, static_cast<int>(i) + 1);
  }
  lua_setfield(state, -2, name);
  lua_pop(state, 1);
}

}  // namespace tessera::gateway
