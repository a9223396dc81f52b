#include "gateway/execute/run.h"

#include "gateway/session.h"

namespace tessera::gateway {
namespace {

constexpr size_t kMaxBytes = kMiB;

// A transaction saves round trips, but logs each value twice and its old value once. So large values go one
// at a time, if the connections together then still have enough in flight to keep the store busy.
bool goes_alone(Args args, uint64_t runs) {
  constexpr size_t kLargeBytes = 2 * kKiB;
  constexpr size_t kBusyBytes = 160 * kKiB;
  const size_t bytes = args.total_bytes();
  return bytes >= kLargeBytes && bytes * (runs + 1) >= kBusyBytes;
}

}  // namespace

bool Run::add(const Command& command, Args args) {
  if (closed_ || commands_.size() >= limit_.commands()) return false;
  if (!empty() && (commands_.bytes() >= kMaxBytes || session_.memory.is_short())) return false;
  const bool alone = goes_alone(args, session_.shared.runs.load(std::memory_order_relaxed));
  if (alone && !empty()) return false;
  commands_.add(command, args);
  closed_ = alone;
  return true;
}

void Run::advance() {
  if (next_ == commands_.size() || !task_.empty() || !batch_.replies().empty()) return;
  closed_ = true;
  task_.spawn(execute_next());
}

Task<> Run::execute_next() {
  const size_t wanted = std::min(limit_.commands(), commands_.size() - next_);
  batch_.reset(session_, wanted == 1 ? Batch::Form::kLone : Batch::Form::kRun);
  while (batch_.size() < wanted && batch_.add(commands_[next_ + batch_.size()])) continue;
  if (batch_.size() == 0) {
    batch_.reset(session_, Batch::Form::kLone);
    batch_.finish({.status = TESSERA_INVALID, .message = kTooManyKeys});
    ++next_;
  } else {
    ++session_.shared.runs;
    co_await batch_.execute();
    --session_.shared.runs;
    if (batch_.should_split()) {
      limit_.on_conflict(batch_.size());
    } else {
      limit_.on_success(batch_.size());
      next_ += batch_.size();
    }
  }
  wake_.soon();
}

void Run::retire(Output& out) {
  if (!task_.empty() || empty()) return;
  batch_.retire(out);
  if (next_ < commands_.size()) return;
  const bool large = commands_.bytes() > kScantBytes;
  commands_.clear();
  closed_ = false;
  next_ = 0;
  if (large) trim();
}

void Run::trim() {
  if (!empty()) return;
  // An assignment would leave the strings their memory.
  std::exchange(commands_, {});
  std::exchange(batch_, {});
}

}  // namespace tessera::gateway
