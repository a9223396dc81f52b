// Which keys of a backup a command works on.
#pragma once

#include <filesystem>
#include <set>
#include <string>

#include "base/bytes.h"

namespace tessera::backup {

// A set of prefixes. A look-up takes logarithmic time, however many there are.
class Prefixes {
 public:
  void add(const std::string& prefix);
  bool empty() const { return shortest_.empty(); }
  bool match(Bytes key) const;

 private:
  std::set<std::string, std::less<>> shortest_;  // None starts with another.
};

class Image;

// The keys of players who have been erased.
class Erased {
 public:
  // Each line is the key of a group's list, or else a prefix.
  void add_lines_of(const std::filesystem::path& path);
  // Adds the members that those groups have in a verified image, and rewinds it.
  void add_members_from(Image& image);
  bool match(Bytes key) const {
    return prefixes_.match(key) || lists_.contains(key) || members_.contains(key);
  }

 private:
  Prefixes prefixes_;
  std::set<std::string, std::less<>> lists_;
  std::set<std::string, std::less<>> members_;
};

struct Selection {
  std::set<std::string, std::less<>> keys;
  Prefixes prefixes;
  Erased erased;  // These are left out, whatever else names them.

  bool is_partial() const { return !keys.empty() || !prefixes.empty(); }
  bool has(Bytes key) const {
    return (!is_partial() || keys.contains(key) || prefixes.match(key)) && !erased.match(key);
  }
};

}  // namespace tessera::backup
