#pragma once

#include <stdexcept>
#include <string>

#include "tessera/tessera.h"

namespace tessera::backup {

// Ends a backup or a restore. The status decides the exit code.
class Failure : public std::runtime_error {
 public:
  Failure(uint32_t status, const std::string& message)
      : runtime_error(message), status_(static_cast<tessera_status>(status)) {}

  tessera_status status() const { return status_; }

 private:
  tessera_status status_;
};

}  // namespace tessera::backup
