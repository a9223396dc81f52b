// Checks what a caller submits, and copies it.
#pragma once

#include <memory>
#include <string>

#include "store/job.h"

namespace tessera {

inline Bytes bytes(tessera_bytes given) { return {given.data, given.size}; }

// False, with the reason in `error`, if the request is not valid.
bool check_request(const tessera_request& given, const Geometry& geometry, std::string& error);

// Of a checked write or scan. Null, with the reason in `error`, if its expiry is out of range.
std::unique_ptr<Submission> make_request(const tessera_request& given, KeyHash hash, const Geometry& geometry,
                                         Env& env, std::string& error);

}  // namespace tessera
