// Keeps writes out of a collection that has lost a page. A push needs none, so it would be confirmed, and the
// restore of the key would then discard it.
//
// After each accepted loss, the first writers read all of its pages, and note in the head that they are
// there. Before that, each writer does so for itself while a view says that some shard cannot read all its
// keys.
#pragma once

#include <map>

#include "client/pages/host.h"

namespace tessera {

class Checks {
 public:
  explicit Checks(PageHost& host) : host_(host) {}

  // Whether a change of this stored head must wait for pass(). `loss` is the spec's count.
  bool is_due(Bytes name, Bytes head, uint64_t loss) const;
  // A check goes on after the deadline, and later calls wait for the same one.
  Task<Cause> pass(std::string name, uint64_t loss, Time deadline);

 private:
  struct Check {
    Signal ended;
    std::optional<Cause> result;
  };

  // Whether its pages have been found during that trouble, if there is any. See PageHost::trouble().
  bool is_clear(uint64_t trouble, const collection::Level& level) const;
  Task<bool> await_view(Bytes name);
  Task<> run(std::string name, uint64_t loss, std::shared_ptr<Check> check);
  Task<Cause> check_head(Bytes name, uint64_t loss);
  Task<Cause> read_pages(Bytes name, Word level, uint64_t first, uint64_t end);

  PageHost& host_;
  std::map<std::string, std::shared_ptr<Check>> running_;
  std::map<std::pair<uint64_t, uint64_t>, uint64_t> found_in_;  // For each level, that trouble.
  Scope tasks_;
};

}  // namespace tessera
