// A trade between two players that survives a crash at any step.
//
//   tessera put player:ann "sword 1"; tessera put player:bo "shield 1"
//   example_trade trade-1 ann sword bo shield [MOST_STEPS]
//
// Writes are atomic only within a key, so a third key holds the decision:
//
//   1. Create the trade's record as open.
//   2. In each inventory, move the item into escrow.
//   3. Change the record to committed, or to cancelled if an item was missing.
//   4. In each inventory, exchange the escrow for the other item, or for the player's own.
//
// Each step is one conditional write, chosen from what is stored. So after a crash or an unknown outcome it
// is enough to run the same command again, even while the first run is still going.
#include <array>
#include <cstdlib>
#include <iostream>
#include <tessera/tessera.hpp>

#include "inventory.h"

namespace {

struct Side {
  std::string key;
  std::string gives;
  std::string gets;
};

class Trade {
 public:
  Trade(tessera::Client& client, const std::string& id, std::array<Side, 2> sides)
      : client_(client), key_("trade:" + id), escrow_("escrow:" + id), sides_(std::move(sides)) {
    for (const Side& side : sides_) terms_ += " " + side.key + " " + side.gives;
  }

  // Makes one write, or returns how the trade ended. A write's outcome is learnt from the next step's reads.
  std::optional<std::string> step() {
    // The players are read before the record. If that is still open, no settlement came before these
    // versions, so a write that is conditional on them cannot fill an escrow that was paid out.
    const std::vector<tessera::Answer> players = client_.multi_get({sides_[0].key, sides_[1].key});
    const tessera::Answer record = client_.get(key_);
    for (const tessera::Answer& read : {players[0], players[1], record}) {
      if (!read.found() && !read.absent()) return {};
    }
    if (record.absent()) return wrote(client_.create(key_, "open" + terms_));
    if (record.value == "open" + terms_) return prepare(players, record.version);
    if (record.value == "committed" + terms_) return settle("committed", &Side::gets);
    if (record.value == "cancelled" + terms_) return settle("cancelled", &Side::gives);
    return "another trade has this id";
  }

 private:
  using Step = std::optional<std::string>;

  static Step wrote(const tessera::Answer& /*answer*/) { return {}; }

  Step prepare(const std::vector<tessera::Answer>& players, tessera_version open) {
    for (std::size_t i = 0; i < sides_.size(); ++i) {
      Inventory inventory = parse_inventory(players[i].value).value_or(Inventory{});
      if (inventory[escrow_] > 0) continue;
      if (inventory[sides_[i].gives] < 1)
        return wrote(client_.put_if_version(key_, "cancelled" + terms_, open));
      inventory[sides_[i].gives] -= 1;
      inventory[escrow_] = 1;
      return wrote(client_.put_if_version(sides_[i].key, format_inventory(inventory), players[i].version));
    }
    return wrote(client_.put_if_version(key_, "committed" + terms_, open));
  }

  // Reads the players afresh: the reads of step() may be older than the escrows.
  Step settle(std::string decision, std::string Side::* item) {
    for (const Side& side : sides_) {
      bool readable = true;
      const tessera::Answer answer = client_.update(side.key, [&](tessera::Item& player) {
        std::optional<Inventory> inventory = parse_inventory(player.value);
        readable = inventory.has_value();
        if (!inventory || inventory->erase(escrow_) == 0) return TESSERA_KEEP;
        (*inventory)[side.*item] += 1;
        player.value = format_inventory(*inventory);
        return TESSERA_WRITE;
      });
      if (answer.status != TESSERA_CONFLICT) return wrote(answer);
      if (!readable) decision = side.key + " is no inventory: mend it, and run this again";
    }
    return decision;
  }

  tessera::Client& client_;
  std::string key_;
  std::string escrow_;
  std::array<Side, 2> sides_;
  std::string terms_;
};

}  // namespace

int main(int argc, char** argv) {
  if (argc < 6 || argc > 7 || std::string(argv[2]) == argv[4] || !is_word(argv[1]) || !is_item(argv[3]) ||
      !is_item(argv[5])) {
    std::cerr << "usage: example_trade ID PLAYER ITEM OTHER_PLAYER OTHER_ITEM [MOST_STEPS]\n"
                 "An id has no space, and an item has no space and no colon.\n";
    return 2;
  }
  tessera::Client client;
  if (!client.is_open()) {
    std::cerr << client.last_error() << '\n';
    return 3;
  }
  const std::string player = "player:";
  Trade trade(client, argv[1],
              {{{player + argv[2], argv[3], argv[5]}, {player + argv[4], argv[5], argv[3]}}});
  for (int steps = argc == 7 ? std::atoi(argv[6]) : 100; steps > 0; --steps) {
    if (const std::optional<std::string> end = trade.step()) {
      std::cout << *end << '\n';
      return *end == "committed" ? 0 : 1;
    }
  }
  std::cerr << "unfinished: run it again\n";
  return 3;
}
