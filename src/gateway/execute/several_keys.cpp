#include "gateway/execute/several_keys.h"

#include "gateway/session.h"

namespace tessera::gateway {
namespace {

// A transaction writes each key's old and new values again, all within one timeout.
constexpr size_t kMaxWrittenBytes = 8 * kMiB;
constexpr size_t kFirstKeysToWeigh = 8;

}  // namespace

bool SeveralKeys::takes(const Command& command, Args args) {
  const size_t keys = args.size() / command.stride(args);
  return keys > 1 && keys <= TESSERA_MAX_TRANSACTION_KEYS;
}

SeveralKeys::SeveralKeys(const Command& command, Session& session, Timer& wake)
    : command_(command),
      session_(session),
      wake_(wake),
      sending_(session.starting),
      reply_charge_(session.memory) {}

SeveralKeys::Progress SeveralKeys::advance(Args args) {
  if (!has_begun() && may_repeat_in_vain(args)) {
    Reply(reply_, session_.protocol).error(Unsynced::kNoRepeat);
    progress_ = Progress::kAnswered;
  }
  if (command_.has(Command::kWrites)) session_.channel.turn().take();
  if (!weighings_.empty()) return Progress::kRunning;
  if (progress_ == Progress::kRunning && !in_flight_)
    command_.has(Command::kWrites) ? weigh(args) : submit(args);
  if (!weighings_.empty()) return Progress::kRunning;
  if (progress_ == Progress::kAnswered) session_.output.take(reply_);
  return progress_;
}

bool SeveralKeys::may_repeat_in_vain(Args args) const {
  if (!command_.has(Command::kClaims) || !session_.unsynced.has_told()) return false;
  for (size_t i = 0; i < args.size(); i += command_.stride(args)) {
    if (session_.unsynced.may_be_repeated(Unsynced::Write::accumulating(args[i]).name)) return true;
  }
  return false;
}

Duration SeveralKeys::time_left() const {
  return session_.shared.settings.timeout() - (begun_at_ ? session_.channel.env().now() - *begun_at_ : 0ns);
}

tessera_status SeveralKeys::send(tessera_request request, Waiter& waiter) {
  request.timeout_ms = std::max<int64_t>(time_left() / 1ms, 1);
  const tessera_status status = session_.channel.submit(request, waiter);
  if (status == TESSERA_BUSY) {
    session_.channel.await_room(wake_);
    return status;
  }
  begun_at_ = begun_at_.value_or(session_.channel.env().now());
  if (status != TESSERA_OK) finish(session_.channel.refusal());
  return status;
}

void SeveralKeys::weigh(Args args) {
  const size_t stride = command_.stride(args);
  const size_t until = std::min(args.size() / stride, 2 * asked_keys_ + kFirstKeysToWeigh);
  if (args.total_bytes() + weighed_bytes_ > kMaxWrittenBytes) {
    begun_at_ = session_.channel.env().now();
    progress_ = Progress::kUnfit;
    return;
  }
  if (asked_keys_ == until) return submit(args);
  for (; asked_keys_ < until; ++asked_keys_) {
    const Bytes key = args[asked_keys_ * stride];
    if (send(Request::get(key), weighings_.emplace_back(*this, key)) != TESSERA_OK)
      return weighings_.pop_back();
  }
}

void SeveralKeys::on_weighed(const Weighing& weighing, const tessera_result& result) {
  weighings_.erase(std::ranges::find(weighings_, &weighing, [](const Weighing& each) { return &each; }));
  weighed_bytes_ += result.value.size;
  if (is_temporary(result.status) && progress_ == Progress::kRunning) {
    finish(result);
    session_.channel.observe(result, *begun_at_);
  }
  if (weighings_.empty()) wake_.soon();
}

UnsettledKeys::Keys SeveralKeys::awaited_keys() const {
  UnsettledKeys::Keys keys;
  for (const Weighing& weighing : weighings_) keys.push_back(weighing.key);
  return keys;
}

void SeveralKeys::submit(Args args) {
  steps_of_keys_.clear();
  written_keys_.clear();
  std::vector<tessera_request> steps;
  const size_t stride = command_.stride(args);
  for (size_t i = 0; i < args.size(); i += stride) {
    const auto is_same = [&](const tessera_request& step) { return view_of(step.key) == args[i]; };
    const size_t index = steps_of_keys_.emplace_back(std::ranges::find_if(steps, is_same) - steps.begin());
    if (index == steps.size()) steps.push_back(Request::get(args[i]));
    if (command_.blind != nullptr) command_.blind(args.from(i, stride), 0, steps[index]);
  }
  for (const tessera_request& step : steps) {
    if (step.op != TESSERA_GET) written_keys_.emplace_back(view_of(step.key));
  }
  in_flight_ = send({.op = TESSERA_TRANSACTION, .steps = steps.data(), .step_count = steps.size()}, *this) ==
               TESSERA_OK;
}

void SeveralKeys::on_result(const tessera_result& result) {
  // The values of other transactions have left no room for its own, and it cannot wait in the library.
  if (result.status == TESSERA_BUSY && time_left() > 0ns) {
    in_flight_ = false;
    return wake_.after(Channel::kRetryAfter);
  }
  finish(result);
  if (progress_ == Progress::kAnswered) session_.channel.observe(result, *begun_at_);
  wake_.soon();
}

void SeveralKeys::finish(tessera_result result) {
  // A transaction takes room even to delete or to hold a key, and a full cluster must serve deletes and
  // reads.
  const bool is_unfit =
      result.status == TESSERA_INVALID || (result.status == TESSERA_FULL && command_.join != Join::kOk);
  progress_ = is_unfit ? Progress::kUnfit : Progress::kAnswered;
  if (is_unfit) return;
  if (result.status == TESSERA_UNKNOWN && !command_.has(Command::kWrites))
    result.status = TESSERA_UNAVAILABLE;
  for (const std::string& key : written_keys_) {
    if (result.status == TESSERA_UNKNOWN) session_.channel.observe_unknown(key);
    if (result.status != TESSERA_OK || result.cursor == 0) continue;
    session_.unsynced.add(command_.has(Command::kClaims) ? Unsynced::Write::accumulating(key, result.cursor)
                                                         : Unsynced::Write::of(key, {}, result.cursor));
  }
  Reply plain(reply_, session_.protocol);
  if (result.status != TESSERA_OK) return session_.guard.reply_with_error(sending_, error_for(result), plain);
  if (command_.join != Join::kArray) return answer(result, plain);
  Reply reply(reply_, session_.protocol, kMaxReplyBytes, &reply_charge_);
  answer(result, reply);
  if (!reply.overflowed()) return;
  if (reply.lacked_memory()) session_.channel.observe_shortage();
  std::exchange(reply_, {});
  plain.error(reply.lacked_memory() ? Shortage().what() : kReplyTooLarge);
}

void SeveralKeys::answer(const tessera_result& result, Reply& reply) const {
  if (command_.join == Join::kOk) return reply.ok();
  if (command_.join == Join::kArray) reply.array(steps_of_keys_.size());
  int64_t present = 0;
  size_t next_step = 0;
  for (const size_t index : steps_of_keys_) {
    const tessera_result step = tessera_step_result(&result, index);
    const bool is_gone = command_.has(Command::kWrites) && index < next_step;
    next_step = std::max(next_step, index + 1);
    present += step.status == TESSERA_OK && !is_gone ? 1 : 0;
    if (command_.join == Join::kArray)
      step.status == TESSERA_OK ? reply.bulk(view_of(step.value)) : reply.null();
  }
  if (command_.join == Join::kCount) reply.integer(present);
}

}  // namespace tessera::gateway
