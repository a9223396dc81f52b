// Transactions over several keys, as a layer above the single-key engine. This is all of it that the rest of
// the client calls. See "Transactions" in docs/protocol.md.
#pragma once

#include <map>

#include "client/transaction/transaction.h"

namespace tessera {

class Transactions {
 public:
  Transactions(Engine& engine, Cluster& cluster) : host_{engine, cluster} {}
  Transactions(const Transactions&) = delete;

  // Starts the transaction that `given` describes, and answers `request` when it has ended. Returns false,
  // with the reason in `error`, if a step is not valid.
  bool submit(const tessera_request& given, std::unique_ptr<Submission> request, std::string& error);

  // For gets and scans that meet pending records.
  Resolver& resolver() { return resolver_; }

  // Keeps a user's write that a guard or a missing page has held up, until it can go on. The engine also
  // passes on every later write of a key that is held.
  void hold(std::unique_ptr<Submission> write);
  bool holds(Bytes key) const { return !held_.empty() && held_.contains(key); }
  // Whether a request here may yet write the key.
  bool will_write(KeyHash hash, Bytes key) { return holds(key) || queue_.has(hash); }

  // See the functions of Store that have these names.
  bool is_tidy() const { return tidying_ == 0; }
  bool is_racing() const { return host_.pace.is_racing(); }
  bool set_dozing(bool dozing) {
    if (host_.pace.set_dozing(dozing)) resolver_.wait_list().show_all();
    return host_.pace.is_dozing();
  }

 private:
  using Held = std::map<std::string, std::vector<std::unique_ptr<Submission>>, std::less<>>;

  Task<> run(std::unique_ptr<Transaction> transaction);
  Task<> release_when_free(Held::iterator key);
  Task<> release_with_pages(Held::iterator key);
  void end_late_writes();

  Host host_;
  Resolver resolver_{host_};
  TransactionQueue queue_;
  Held held_;
  Time next_deadline_ = Time::max();  // No held write's is earlier.
  Timer deadline_timer_{host_.env, [this] { end_late_writes(); }};
  int tidying_ = 0;
  Scope tasks_;
};

}  // namespace tessera
