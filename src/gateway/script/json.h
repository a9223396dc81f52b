// cjson.encode and cjson.decode. The library of that name allocates outside the sandbox, with no bound.
#pragma once

#include "gateway/script/sandbox.h"

namespace tessera::gateway {

// The second argument is the greatest depth. A third lets encode_json take NaN and infinity.
// JSON's null is a light userdata that holds a null pointer.
int encode_json(lua_State* state);
int decode_json(lua_State* state);

}  // namespace tessera::gateway
