// A trade between two players, which happens whole or not at all.
//
//   tessera put player:ann "sword 1"; tessera put player:bo "shield 1"
//   example_trade trade-1 ann sword bo shield [MOST_TRIES]
//
// The trade's id is its request id. So after a crash or an unknown outcome it is safe to run the same command
// again, even while the first run is still going.
#include <cstdlib>
#include <iostream>
#include <tessera/tessera.hpp>

#include "inventory.h"

int main(int argc, char** argv) {
  if (argc < 6 || argc > 7 || std::string(argv[2]) == argv[4]) {
    std::cerr << "usage: example_trade ID PLAYER ITEM OTHER_PLAYER OTHER_ITEM [MOST_TRIES]\n";
    return 2;
  }
  const auto trade = [&](std::vector<tessera::Item>& players) {
    Inventory one = parse_inventory(players[0].value);
    Inventory other = parse_inventory(players[1].value);
    if (--one[argv[3]] < 0 || --other[argv[5]] < 0) return TESSERA_KEEP;
    ++one[argv[5]];
    ++other[argv[3]];
    players[0].value = format_inventory(one);
    players[1].value = format_inventory(other);
    return TESSERA_WRITE;
  };

  tessera::Client client;
  const std::string player = "player:";
  for (int tries = argc == 7 ? std::atoi(argv[6]) : 10; tries > 0 && client.is_open(); --tries) {
    const tessera::Answer answer = client.transact({player + argv[2], player + argv[4]}, trade, argv[1]);
    if (answer.status != TESSERA_OK && answer.status != TESSERA_CONFLICT) continue;
    std::cout << (answer.status == TESSERA_OK ? "committed\n" : "cancelled\n");
    return answer.status == TESSERA_OK ? 0 : 1;
  }
  std::cerr << (client.is_open() ? "unfinished: run it again" : client.last_error()) << '\n';
  return 3;
}
