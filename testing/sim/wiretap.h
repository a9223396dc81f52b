// Prints the verbs of one connection as its server answers them.
#pragma once

#include <string>

#include "sim/world.h"

namespace tessera::sim {

class Wiretap {
 public:
  Wiretap(const World& world, std::string name) : world_(world), name_(std::move(name)) {}

  void server_received(Bytes bytes) { requests_.append(bytes); }
  void server_sent(Bytes bytes);

 private:
  bool print_one();

  const World& world_;
  std::string name_;
  std::string requests_;
  std::string replies_;
  bool welcomed_ = false;
};

}  // namespace tessera::sim
