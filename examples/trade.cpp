// A trade between two players, which happens whole or not at all.
//
//   tessera put player:ann "sword 1"; tessera put player:bo "shield 1"
//   example_trade trade-1 ann sword bo shield
//
// The trade's id is its request id. So after a crash or an unknown outcome it is safe, for ten minutes, to
// run the same command again, even while the first run is still going.
#include <iostream>
#include <tessera/tessera.hpp>

#include "inventory.h"

int main(int argc, char** argv) {
  if (argc != 6 || !is_word(argv[1]) || !is_word(argv[3]) || !is_word(argv[5])) {
    std::cerr
        << "usage: example_trade ID PLAYER ITEM OTHER_PLAYER OTHER_ITEM\nAn id or an item has no space.\n";
    return 2;
  }
  const auto trade = [&](std::vector<tessera::Item>& players) {
    std::optional<Inventory> one = parse_inventory(players[0].value);
    std::optional<Inventory> other = parse_inventory(players[1].value);
    if (!one || !other || --(*one)[argv[3]] < 0 || --(*other)[argv[5]] < 0) return TESSERA_DECLINE;
    ++(*one)[argv[5]];
    ++(*other)[argv[3]];
    players[0].value = format_inventory(*one);
    players[1].value = format_inventory(*other);
    return TESSERA_WRITE;
  };

  tessera::Client client;
  const std::string player = "player:";
  const tessera::Answer answer = client.transact({player + argv[2], player + argv[4]}, trade, argv[1]);
  if (answer.status != TESSERA_OK && answer.status != TESSERA_CONFLICT) {
    std::cerr << "unfinished: " << answer.message << '\n';
    return 3;
  }
  std::cout << (answer.status == TESSERA_OK ? "committed\n" : "cancelled\n");
  return answer.status == TESSERA_OK ? 0 : 1;
}
