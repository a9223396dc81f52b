#pragma once

#include <tessera/tessera.hpp>

#include "bench/driver.h"

namespace tessera::bench {

// Throws if the client does not open.
Client open_client(const ClientOptions& options);

Connect tessera_driver(const ClientOptions& options);

}  // namespace tessera::bench
