// A purchase that is never lost or doubled.
//
//   tessera put player:ann "gold 100"
//   example_purchase ann sword 10 order-1
//
// The gold and the item are in one key, so one write moves both. The order's id is the request id, so for
// ten minutes any process may repeat the purchase, and it is applied once.
#include <cstdlib>
#include <iostream>
#include <tessera/tessera.hpp>

#include "inventory.h"

int main(int argc, char** argv) {
  const std::int64_t price = argc == 5 ? std::atoll(argv[3]) : 0;
  if (price <= 0 || std::to_string(price) != argv[3] || !is_word(argv[2]) || *argv[4] == 0) {
    std::cerr << "usage: example_purchase PLAYER ITEM PRICE ORDER_ID\nAn item has no space.\n";
    return 2;
  }
  const std::string key = std::string("player:") + argv[1];
  const char* refusal = "";
  const auto buy = [&](tessera::Item& player) {
    std::optional<Inventory> inventory = parse_inventory(player.value);
    refusal = inventory ? "not enough gold\n" : "the player's value is no inventory\n";
    if (!inventory || (*inventory)["gold"] < price) return TESSERA_KEEP;
    (*inventory)["gold"] -= price;
    (*inventory)[argv[2]] += 1;
    player.value = format_inventory(*inventory);
    return TESSERA_WRITE;
  };

  tessera::Client client;
  tessera::Answer answer;
  for (int attempt = 0; attempt < 5; ++attempt) {
    answer = client.update(key, buy, argv[4]);
    if (answer.outcome() == tessera::Outcome::kApplied) {
      std::cout << "bought\n";
      return 0;
    }
    if (answer.status == TESSERA_CONFLICT) {
      std::cout << refusal;
      return 1;
    }
  }
  // An earlier attempt may have been applied, so this is no refusal.
  std::cerr << answer.message << "\nrepeat the order with the same id\n";
  return 3;
}
