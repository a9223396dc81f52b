#include "gateway/execute/pipeline.h"

#include "gateway/session.h"

namespace tessera::gateway {
namespace {

// A transaction takes as long as three writes, and costs each key about two.
constexpr size_t kLeastRunKeys = 8;
// It logs a value twice, and the old value too.
constexpr size_t kMostBytesForEachKey = 4 * kKiB;

bool is_on_one_collection(Call call) {
  return call.command->has(Command::kOnCollection) && call.command->keys == Keys::kFirst;
}

}  // namespace

bool Pipeline::copies_whole(const Command& command, Args args) {
  return keys_of(command, args).size() <= kMaxAtomicKeys;
}

bool Pipeline::start(const Command& command, Args args, size_t behind) {
  const Call call{&command, args};
  const size_t keys = keys_of(command, args).size();
  if (held_.calls.empty()) {
    const Run run = run_led_by(call, keys, behind);
    if (run == Run::kNone && (keys == 1 || keys > kMaxAtomicKeys)) return window_.start(command, args);
    if (!window_.empty()) return false;
    held_.open = run;
    held_.one_collection = is_on_one_collection(call);
  } else {
    const bool same = held_.one_collection && is_on_one_collection(call) && args[0] == held_.calls[0].args[0];
    if (!may_join(call, keys, same)) return false;
    held_.one_collection = same;
  }
  held_.calls.add(command, args);
  held_.sendings.push_back(session_.starting);
  held_.request_id = session_.request_id;
  held_.keys += keys;
  if (held_.open == Run::kNone) {
    advance();
  } else if (command.has(Command::kAccumulates)) {
    held_.open = Run::kOneCollection;
  }
  return true;
}

bool Pipeline::fits_run(Call call, size_t keys) const {
  return call.command->on_keys() && session_.request_id.empty() && held_.keys + keys <= kMaxAtomicKeys &&
         call.args.total_bytes() <= keys * kMostBytesForEachKey;
}

// Counters stay out of transactions, because many clients tend to share them.
Pipeline::Run Pipeline::run_led_by(Call call, size_t keys, size_t behind) const {
  const Command& command = *call.command;
  const bool overlaps = keys == 1 && (session_.shared.settings.unordered || !command.has(Command::kWrites));
  const bool spares_decoding =
      is_on_one_collection(call) && (!overlaps || window_.may_fetch_large_again(call.args[0]));
  if (behind == 0 || (overlaps && !spares_decoding) || !fits_run(call, keys) || session_.memory.is_short())
    return Run::kNone;
  if (!overlaps && behind * keys >= kLeastRunKeys && !command.has(Command::kAccumulates) &&
      session_.channel.runs().allows(session_.channel.env().now()))
    return Run::kManyKeys;
  return spares_decoding ? Run::kOneCollection : Run::kNone;
}

bool Pipeline::may_join(Call call, size_t keys, bool same_collection) const {
  const Command& command = *call.command;
  return held_.open != Run::kNone && fits_run(call, keys) &&
         command.has(Command::kWrites) == held_.calls[0].command->has(Command::kWrites) &&
         (same_collection || (held_.open == Run::kManyKeys && !command.has(Command::kAccumulates)));
}

void Pipeline::end_run() {
  if (std::exchange(held_.open, Run::kNone) == Run::kNone) return;
  if (held_.calls.size() > 1) return transaction_.spawn(transact_run());
  advance();
  wake_.soon();  // The next command may overlap with it.
}

void Pipeline::retire() {
  window_.retire(session_.output);
  advance();
}

// Starts the held commands one by one.
void Pipeline::advance() {
  while (!held_.calls.empty() && transaction_.empty()) {
    const auto [command, args] = held_.calls[held_.next];
    session_.starting = held_.sendings[held_.next];
    session_.request_id = held_.request_id;
    if (!held_.by_key && !may_resume()) return;
    if (held_.by_key || keys_of(*command, args).size() == 1) {
      if (!window_.start(*command, args)) return;
      pass(1);
    } else {
      if (!window_.empty() || session_.output.size() >= kOutputBytes) return;
      transaction_.spawn(transact_next());
    }
  }
}

// The client may have gone, and have sent newer writes on another connection.
bool Pipeline::may_resume() {
  if (session_.ending || (held_.request_id.empty() && session_.guard.refuses_the_rest()))
    session_.channel.shed();
  return held_.next == 0 || session_.channel.shedding() ||
         session_.guard.may_resume(session_.starting, window_.empty());
}

Task<> Pipeline::transact_run() {
  Channel& channel = session_.channel;
  const Time began = channel.env().now();
  Batch batch;
  batch.reset(session_, Batch::Form::kRun);
  batch.add_all(held_.calls);
  co_await batch.execute();
  wake_.soon();
  const Time now = channel.env().now();
  if (!failed(batch.status())) {
    held_.one_collection ? window_.note_value(batch.loaded_bytes())
                         : channel.runs().note_run(held_.keys, now - began, now);
    batch.retire(session_.output);
    co_return pass(held_.calls.size());
  }
  if (!held_.one_collection) channel.runs().note_failure(now);
  if (batch.lacked_memory() || (batch.status() != TESSERA_UNKNOWN && batch.status() != TESSERA_UNAVAILABLE))
    co_return;
  std::string errors;
  for (const Sending& sending : held_.sendings)
    Reply(errors, session_.protocol).error(session_.guard.error_of(sending, batch.error()));
  session_.output.take(errors);
  pass(held_.calls.size());
}

Task<> Pipeline::transact_next() {
  Batch batch;
  batch.reset(session_, Batch::Form::kWhole);
  batch.add(held_.calls[held_.next]);
  co_await batch.execute();
  wake_.soon();
  held_.by_key = batch.may_go_by_key();
  if (held_.by_key) co_return;
  batch.retire(session_.output);
  pass(1);
}

void Pipeline::pass(size_t calls) {
  held_.by_key = false;
  held_.next += calls;
  if (held_.next == held_.calls.size()) std::exchange(held_, {});
}

size_t Pipeline::unanswered_writes() const {
  const auto waiting =
      std::span(held_.sendings).subspan(held_.next + (held_.by_key && window_.in_mid_command() ? 1 : 0));
  return window_.unanswered_writes() +
         std::ranges::count_if(waiting, [](const Sending& sending) { return sending.fingerprint.writes; });
}

}  // namespace tessera::gateway
