// A player's inventory, kept in one value as words such as "gold 90 sword 1".
#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <sstream>
#include <string>

using Inventory = std::map<std::string, std::int64_t>;

// Only such a name can be read back from an inventory.
inline bool is_word(const std::string& name) {
  return !name.empty() && name.find_first_of(" \t\n\v\f\r") == std::string::npos;
}

// Empty if the value is no inventory. Writing back only the part that could be read would destroy the rest.
inline std::optional<Inventory> parse_inventory(const std::string& value) {
  Inventory inventory;
  std::istringstream words(value);
  for (std::string name; words >> name;) {
    std::int64_t count = 0;
    if (!(words >> count) || !inventory.emplace(name, count).second) return std::nullopt;
  }
  return inventory;
}

inline std::string format_inventory(const Inventory& inventory) {
  std::string value;
  for (const auto& [name, count] : inventory) {
    if (count != 0) value += (value.empty() ? "" : " ") + name + " " + std::to_string(count);
  }
  return value;
}
