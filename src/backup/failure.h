#pragma once

#include <cerrno>
#include <stdexcept>
#include <string>
#include <system_error>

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

// For the call that has just failed. A disk that fails or is full is no fault of the command line.
inline Failure file_failure(const std::string& what) {
  const int error = errno;
  const bool of_disk = error == EIO || error == ENOSPC || error == EDQUOT;
  return {of_disk ? TESSERA_UNAVAILABLE : TESSERA_INVALID,
          what + ": " + std::generic_category().message(error)};
}

}  // namespace tessera::backup
