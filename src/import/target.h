// The cluster that TESSERA_CONFIG names, as one thread of an import uses it.
#pragma once

#include "import/value.h"
#include "tessera/tessera.hpp"

namespace tessera::importer {

class Target {
 public:
  Target();

  Walk scan();
  bool is_empty();
  std::vector<Value> read(std::span<const std::string> keys);
  // Deletes the keys whose values are absent.
  void write(std::span<const std::string> keys, std::span<const Value> values);

 private:
  std::vector<Answer> call_until_definite(const std::vector<Request>& requests);

  Client client_;
};

}  // namespace tessera::importer
