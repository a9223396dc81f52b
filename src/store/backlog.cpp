#include "store/backlog.h"

#include "base/check.h"

namespace tessera {
namespace {

// Enough to share the cost of their messages.
constexpr size_t kPortionRequests = 64;

}  // namespace

class Backlog::Portion {
 public:
  explicit Portion(Backlog& backlog) : backlog_(backlog), number_(++backlog.portions_) {}
  Portion(const Portion&) = delete;
  ~Portion() {
    if (number_ == backlog_.portions_ && !backlog_.waiting_.empty()) backlog_.timer_.soon();
  }

 private:
  Backlog& backlog_;
  uint64_t number_;
};

Task<Backlog::Turn> Backlog::await_turn(Time begin, size_t requests) {
  Waiter waiter{.begin = begin, .requests = requests, .called = Signal(env_)};
  // Behind all the others that the same view has woken.
  if (waiting_.empty()) timer_.soon();
  waiting_.insert(waiter);
  co_await waiter.called.wait();
  co_return std::move(waiter.turn);
}

void Backlog::call_portion() {
  if (waiting_.empty()) return;
  const Turn turn = std::make_shared<Portion>(*this);
  const Time oldest = waiting_.begin()->begin;
  Time youngest = oldest;
  for (size_t requests = 0; !waiting_.empty();) {
    Waiter& waiter = *waiting_.begin();
    if (requests >= kPortionRequests && waiter.begin > youngest) {
      TESSERA_PROBE("backlog held back");
      // Whatever holds this portion up, the rest leave twice as fast as they came, and so wait less than it.
      return timer_.after((waiter.begin - oldest) / 2);
    }
    requests += waiter.requests;
    youngest = waiter.begin;
    waiter.unlink();
    waiter.turn = turn;
    waiter.called.notify();
  }
}

}  // namespace tessera
