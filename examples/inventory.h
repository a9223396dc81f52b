// A player's inventory, kept in one value as words such as "gold 90 sword 1".
#pragma once

#include <cstdint>
#include <map>
#include <sstream>
#include <string>

using Inventory = std::map<std::string, std::int64_t>;

inline Inventory parse_inventory(const std::string& value) {
  Inventory inventory;
  std::istringstream words(value);
  for (std::string name; words >> name;) words >> inventory[name];
  return inventory;
}

inline std::string format_inventory(const Inventory& inventory) {
  std::string value;
  for (const auto& [name, count] : inventory) {
    if (count != 0) value += (value.empty() ? "" : " ") + name + " " + std::to_string(count);
  }
  return value;
}
