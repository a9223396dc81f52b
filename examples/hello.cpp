#include <iostream>
#include <tessera/tessera.hpp>

int main() {
  tessera::Client client;  // Reads the file that TESSERA_CONFIG names.
  const tessera::Answer put = client.put("player:ann", "sword");
  if (put.outcome() != tessera::Outcome::kApplied) {
    std::cerr << put.message << '\n';
    return 1;
  }
  std::cout << client.get("player:ann").value << '\n';
}
