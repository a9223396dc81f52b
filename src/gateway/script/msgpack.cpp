#include "gateway/script/msgpack.h"

namespace tessera::gateway {

const Bytes kMsgpackSource = R"lua(
local pack, unpack = string.pack, string.unpack
local MAX_DEPTH = 16  -- Deeper tables are packed as nil, as in Redis.

local function integer(n)
  if n >= -32 and n < 128 then return pack('b', n) end
  for i, size in ipairs{1, 2, 4} do
    if n >= 0 and n < 1 << 8 * size then return pack('>BI' .. size, 0xcb + i, n) end
    if n < 0 and n >= -(1 << 8 * size - 1) then return pack('>Bi' .. size, 0xcf + i, n) end
  end
  return pack('>Bi8', n < 0 and 0xd3 or 0xcf, n)
end

local function float(n)
  local fits = n == 1 / 0 or n == -1 / 0 or (math.abs(n) < 3e38 and unpack('f', pack('f', n)) == n)
  return fits and pack('>Bf', 0xca, n) or pack('>Bd', 0xcb, n)
end

-- A short length shares its byte with the type. The code of the longest form follows `wide`.
local function header(length, short, short_limit, wide)
  if length < short_limit then return pack('B', short + length) end
  return length < 65536 and pack('>BI2', wide, length) or pack('>BI4', wide + 1, length)
end

local function encode(value, out, depth)
  local kind = type(value)
  if kind == 'number' then
    out[#out + 1] = math.tointeger(value) and integer(math.tointeger(value)) or float(value)
  elseif kind == 'string' then
    out[#out + 1] = #value >= 32 and #value < 256 and pack('BB', 0xd9, #value) or header(#value, 0xa0, 32, 0xda)
    out[#out + 1] = value
  elseif kind == 'boolean' then
    out[#out + 1] = value and '\xc3' or '\xc2'
  elseif kind == 'table' and depth < MAX_DEPTH then
    local count, last = 0, 0
    for key in next, value do
      count = count + 1
      last = math.type(key) == 'integer' and key > 0 and math.max(last, key) or math.huge
    end
    if last == count then
      out[#out + 1] = header(count, 0x90, 16, 0xdc)
      for i = 1, count do encode(value[i], out, depth + 1) end
    else
      out[#out + 1] = header(count, 0x80, 16, 0xde)
      for key, element in next, value do
        encode(key, out, depth + 1)
        encode(element, out, depth + 1)
      end
    end
  else
    out[#out + 1] = '\xc0'
  end
end

local SCALARS = {[0xc4] = 's1', [0xc5] = 's2', [0xc6] = 's4', [0xca] = 'f', [0xcb] = 'd',
                 [0xcc] = 'I1', [0xcd] = 'I2', [0xce] = 'I4', [0xcf] = 'I8',
                 [0xd0] = 'i1', [0xd1] = 'i2', [0xd2] = 'i4', [0xd3] = 'i8',
                 [0xd9] = 's1', [0xda] = 's2', [0xdb] = 's4'}

local function take(form, text, at)
  local whole, value, after = pcall(unpack, '>' .. form, text, at)
  if not whole then error('Missing bytes in input.', 0) end
  return value, after
end

-- Returns the value that starts at `at`, and the position behind it.
local function decode(text, at)
  local code, count
  code, at = take('B', text, at)
  if code < 0x80 or code >= 0xe0 then return code < 0x80 and code or code - 256, at end
  if code >= 0xa0 and code < 0xc0 then return take('c' .. code - 0xa0, text, at) end
  if code == 0xc0 then return nil, at end
  if code == 0xc2 or code == 0xc3 then return code == 0xc3, at end
  if SCALARS[code] then return take(SCALARS[code], text, at) end
  if code < 0xa0 then
    count = code % 16
  elseif code >= 0xdc then
    count, at = take(code % 2 == 0 and 'I2' or 'I4', text, at)
  else
    error('Bad data format in input.', 0)
  end
  local result, is_map = {}, code < 0x90 or code >= 0xde
  for i = 1, count do
    local key = i
    if is_map then key, at = decode(text, at) end
    result[key], at = decode(text, at)
  end
  return result, at
end

-- Returns the offset of the rest, or -1 if there is none, and then the values.
local function unpack_limit(text, limit, offset)
  local values, count, at = {}, 0, (offset or 0) + 1
  if at < 1 or at > #text + 1 then error('Start offset is outside the input.', 0) end
  while at <= #text and count < limit do
    count = count + 1
    values[count], at = decode(text, at)
  end
  return at > #text and -1 or at - 1, table.unpack(values, 1, count)
end

return {
  pack = function(...)
    local values, out = table.pack(...), {}
    if values.n == 0 then error('MessagePack pack needs input.', 2) end
    for i = 1, values.n do encode(values[i], out, 0) end
    return table.concat(out)
  end,
  unpack = function(text) return select(2, unpack_limit(text, math.huge)) end,
  unpack_one = function(text, offset) return unpack_limit(text, 1, offset) end,
  unpack_limit = unpack_limit,
}
)lua";

}  // namespace tessera::gateway
