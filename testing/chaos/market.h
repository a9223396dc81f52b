// What traders and their examiner agree on: the players, a trade, and the lines of a trader's file.
#pragma once

#include <fmt/format.h>

#include <sstream>

#include "chaos/workload.h"
#include "tessera/tessera.hpp"

namespace tessera::chaos {

constexpr uint32_t kVillagePlayers = 8;

// Each line of a file starts with one of these.
constexpr char kTradeSent = 'T';   // The trade's fields.
constexpr char kTradeEnded = 'E';  // Its id, its status and its wait in nanoseconds.
constexpr char kTransaction =
    'X';  // A group, a number and a checker::Transaction. The last with a number counts.
constexpr char kWrongVillage = 'V';  // A snapshot did not add up.

// Both start at zero, and may go below it, so that no trade is ever refused.
struct Purse {
  static Purse of(std::string_view value) {
    Purse purse;
    std::istringstream(std::string(value)) >> purse.coins >> purse.items;
    return purse;
  }
  std::string text() const { return fmt::format("{} {}", coins, items); }
  void add(Purse more) { *this = {coins + more.coins, items + more.items}; }
  friend bool operator==(Purse, Purse) = default;

  int64_t coins = 0;
  int64_t items = 0;
};

inline uint32_t count_villages(const KeySpace& keys) {
  return std::max(keys.cold_keys / kVillagePlayers, 1U);
}
inline std::string player_key(const KeySpace& keys, uint32_t player) {
  return fmt::format("{}player:{}", keys.prefix, player);
}

inline std::vector<std::string> village_keys(const KeySpace& keys, uint32_t village) {
  std::vector<std::string> names;
  names.reserve(kVillagePlayers);
  for (uint32_t i = 0; i < kVillagePlayers; ++i)
    names.push_back(player_key(keys, (village * kVillagePlayers) + i));
  return names;
}

inline bool adds_up(const Answer& village) {
  Purse sum;
  for (const Answer& player : village.steps) sum.add(Purse::of(player.value));
  return sum == Purse{};
}

struct Trade {
  Purse buyers_gain() const { return {-price, 1}; }
  Purse sellers_gain() const { return {price, -1}; }

  uint64_t id = 0;
  uint32_t buyer = 0;
  uint32_t seller = 0;
  int64_t price = 0;
};

}  // namespace tessera::chaos
