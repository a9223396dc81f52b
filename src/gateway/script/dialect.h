// Makes Lua 5.4 run scripts that were written for Redis, whose Lua is 5.1.
#pragma once

#include "gateway/script/sandbox.h"

namespace tessera::gateway {

// Lua 5.4 joins the result of 10/2 to a string as "5.0", and 5.1 as "5", so a script would build other keys.
// No setting changes that. This turns each `a .. b` into `a .. __glue .. b`, where the glue's metamethod
// prints numbers as 5.1 does. Line numbers stay the same.
std::string with_glue(Bytes source);

// Turns "attempt to call a nil value (field 'f')" into 5.1's "attempt to call field 'f' (a nil value)".
std::string in_old_words(Bytes error);

// Replaces the table of the gateway's functions, on top of the stack, with the read-only globals that scripts
// see. Those take KEYS and ARGV from the table's field `inputs`.
void build_globals(lua_State* state);

}  // namespace tessera::gateway
