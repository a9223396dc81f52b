// The highest progress that each server is known to have made, as it is kept in etcd. If a whole group goes
// back to a snapshot and every keeper restarts, nothing else knows better. See remote/progress.h.
#pragma once

#include <functional>
#include <optional>
#include <string>
#include <vector>

#include "format/directory.h"

namespace tessera {

class ProgressRecord {
 public:
  // A life that has ended has passed every count.
  static constexpr uint64_t kEnded = (uint64_t{1} << 48) - 1;

  // `server` is as in WitnessWord.
  uint64_t count_of(uint64_t server) const;
  // The one that the address last led to, or 0.
  uint64_t server_at(const std::string& address) const;
  // The address now leads to that server, which has shown that count.
  void note(const std::string& address, uint64_t server, uint64_t count);
  void merge(const ProgressRecord& other);
  // Whether `other` lacks the count of the latest server at some address.
  bool is_ahead_of(const ProgressRecord& other) const;
  void keep_only(const std::function<bool(const std::string& address)>& is_listed);
  bool has_only(const std::function<bool(const std::string& address)>& is_listed) const;
  // Whether `later` has a lower count of some server. It may have forgotten one to make room for others.
  bool falls_to(const ProgressRecord& later) const;

  // A byte for each address, by which the count of its latest server has risen since `base`. Empty if that
  // cannot say all that this record knows.
  std::optional<std::string> rises_since(const ProgressRecord& base) const;
  void add_rises(Bytes rises);

  void fields(auto& io) { io(places_); }

 private:
  // A server that keeps restarting must not crowd out the others, so each address has its own few.
  static constexpr size_t kMostAtAnAddress = 4;

  struct Count {
    uint64_t server = 0;
    uint64_t count = 0;

    void fields(auto& io) { io(server, count); }
  };
  struct Place {
    std::string address;
    std::vector<Count> counts;  // The latest server first.

    void fields(auto& io) { io(address, counts); }
  };

  std::vector<Count>& counts_at(const std::string& address);
  bool has_crowded_out(const std::string& address, uint64_t server) const;

  std::vector<Place> places_;
};

}  // namespace tessera
