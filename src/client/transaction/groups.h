// Groups of keys, such as one player's. A key joins its group in the same transaction that writes it, and is
// erased in the same transaction that takes it off the list. So the list never lacks a member that has a
// value.
#pragma once

#include "client/transaction/transaction.h"

namespace tessera {

class Groups {
 public:
  Groups(Host& host, Resolver& resolver) : host_(host), resolver_(resolver) {}

  // Each of these leaves its result in the request. `list` is the key of the group's list.
  Task<> write(Submission& request, Steps steps, std::string list);
  Task<> scan(Submission& request, std::string list);
  Task<> erase(Submission& request, std::string list);

 private:
  Task<Reading> read_key(Bytes key, Time deadline);
  Task<> take_off_list(Submission& outcome, Bytes list, const Reading& read, std::span<const Bytes> leaving,
                       tessera_op op);
  Task<> prune(std::string list);

  Host& host_;
  Resolver& resolver_;
  Scope pruning_;
};

}  // namespace tessera
