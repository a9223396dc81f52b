#include "support/process.h"

namespace tessera::support {

std::string program(const std::string& name) { return TESSERA_BIN_DIR "/" + name; }

}  // namespace tessera::support
