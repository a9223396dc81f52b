// Takes a batch to the store while its connection has nothing else in flight, as one on several keys must go.
#pragma once

#include <list>

#include "gateway/execute/backend.h"
#include "gateway/execute/batch.h"
#include "gateway/secret_hash.h"

namespace tessera::gateway {

class Solo final : Waiter {
 public:
  // For a job. It ends when the batch has finished.
  static Task<> run(Batch& batch, Session& session);

  Solo(Batch& batch, Session& session, Timer& wake) : batch_(batch), session_(session), wake_(wake) {}

  // Returns whether the batch has finished. Until then, call it again after each wake.
  bool advance();
  // Until it has, it may be destroyed.
  bool has_begun() const { return begun_at_.has_value() || has_finished_; }

 private:
  // A write of several keys gets them first, a few at a time. That tells how large their values are, and a
  // key that does not answer then holds up no transaction on the others.
  struct Weighing final : Waiter {
    Weighing(Solo& of, Bytes name) : owner(of), key(secret_hash(name)) {}
    void on_result(const tessera_result& result) override { owner.on_weighed(*this, result); }

    Solo& owner;
    const WriteTable::Hash key;
  };

  Duration time_left() const;
  bool send(tessera_request request, Waiter& waiter, const Footprint* footprint);
  void weigh();
  void on_weighed(const Weighing& weighing, const tessera_result& result);
  void submit();
  void on_result(const tessera_result& result) override;
  void finish(const tessera_result& result);

  Batch& batch_;
  Session& session_;
  Timer& wake_;
  std::optional<Time> begun_at_;
  std::list<Weighing> weighings_;  // Those in flight.
  size_t asked_keys_ = 0;
  size_t weighed_bytes_ = 0;
  bool in_flight_ = false;
  bool has_finished_ = false;
};

}  // namespace tessera::gateway
