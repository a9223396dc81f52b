// Converts between replies and Lua values, by Redis's rules.
#pragma once

#include "gateway/resp/reply.h"
#include "gateway/script/sandbox.h"

namespace tessera::gateway {

// Takes one of the gateway's own replies from the start of `encoded`, and pushes it.
void push_reply(lua_State* state, Bytes& encoded);

// Takes the value on top of the stack. `spoken` is the protocol that the script has chosen for its own calls.
void reply_with_value(lua_State* state, Protocol spoken, Reply& reply);

// The argument of a command that the string or number at `index` stands for.
std::string word_at(lua_State* state, int index);

// The string in the field `err` of the value on top of the stack, if it is a table that has one.
std::optional<std::string> error_field(lua_State* state);

}  // namespace tessera::gateway
