// Checks what a caller submits, and copies it.
#pragma once

#include <memory>
#include <string>

#include "store/job.h"

namespace tessera {

// Null, with the reason in `error`, if the request is not valid.
std::unique_ptr<Submission> make_request(const tessera_request& given, const Geometry& geometry, Env& env,
                                         std::string& error);

}  // namespace tessera
