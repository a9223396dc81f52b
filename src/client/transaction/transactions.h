// Transactions over several keys, as a layer above the single-key engine. This is all of it that the engine
// calls. docs/protocol-layers.md describes the protocol.
#pragma once

#include <map>

#include "client/transaction/groups.h"

namespace tessera {

class Transactions {
 public:
  explicit Transactions(Host& host) : host_(host), resolver_(host) {}
  Transactions(const Transactions&) = delete;
  Transactions& operator=(const Transactions&) = delete;
  ~Transactions() = default;

  static bool runs(const tessera_request& given) {
    return given.op == TESSERA_TRANSACTION || given.group.size != 0;
  }
  // Starts the transaction or the work on a group that `given` describes, and answers `request` when it has
  // ended. Returns false, with the reason in `error`, if a step is not valid.
  bool submit(const tessera_request& given, std::unique_ptr<Submission> request, std::string& error);

  // Whether a user's get, scan or write has ended on the work of a transaction, and so has no answer yet.
  static bool is_needed_by(const Submission& ended) {
    return ended.result.status == kMetIntent || ended.found_pending() ||
           (ended.page && !ended.page->pending.empty());
  }
  // Sees such a request through. The engine also passes on every later write of a key that is held.
  void take(std::unique_ptr<Submission> request);
  // Whether users' writes of the key wait here.
  bool holds(Bytes key) const { return !parked_.empty() && parked_.contains(key); }

  // Whether nothing is left to tidy up.
  bool idle() const { return resolver_.idle(); }

 private:
  using Parked = std::map<std::string, std::vector<std::unique_ptr<Submission>>, std::less<>>;

  Task<> run(std::unique_ptr<Submission> request, std::unique_ptr<Transaction> transaction);
  Task<> run_on_group(std::unique_ptr<Submission> request, Steps steps, std::string list);
  Task<> finish_get(std::unique_ptr<Submission> request);
  Task<> finish_scan(std::unique_ptr<Submission> request);
  Task<> unpark(Parked::iterator key);

  Host& host_;
  Resolver resolver_;
  Groups groups_{host_, resolver_};
  Parked parked_;
  Scope tasks_;
};

}  // namespace tessera
