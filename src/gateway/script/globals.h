// The global variables of scripts. Scripts share one state, so none may change what another sees.
#pragma once

#include "gateway/script/sandbox.h"
#include "gateway/script/settings.h"
#include "words/args.h"

namespace tessera::gateway {

// Takes the gateway's own functions of the library `redis`, in a table on top of the stack.
void build_globals(lua_State* state, ScriptSettings& settings);

// Sets KEYS or ARGV.
void set_global_list(lua_State* state, const char* name, Args words);

}  // namespace tessera::gateway
