#include "gateway/execute/run.h"

#include "format/own_request.h"
#include "gateway/blocking/commands.h"
#include "gateway/session.h"

namespace tessera::gateway {
namespace {

constexpr size_t kMostCommands = 256;
// A transaction logs each value twice, which soon costs more than its round trips save.
constexpr Limits kSmall{.word_bytes = 4 * kKiB, .command_bytes = 5 * kKiB, .words = 256};
// A transaction takes as long as three writes, and more processor time.
constexpr size_t kFewestSteps = 6;
constexpr size_t kStepsOfSeveralKeys = 3;
// More reads in a row than this, or writes of one key, are quick enough by themselves.
constexpr size_t kLongestStep = 8;
// A run has half of a client's shortest timeout to prepare, or on a slow link so many round trips.
constexpr int kRoundTripsToPrepare = 32;

// Many pipelines of single writes share their round trips as a run does, at half its cost. So a command joins
// a run only if its size, with that of a write's fixed work, times the pipelines of its thread is within
// this.
constexpr size_t kMostCrowdBytes = 28 * kKiB;
constexpr size_t kFixedBytes = 800;

// A thread's pipelines that are writing. Many pause together for their clients, so it goes by the recent
// peak.
class Crowd {
 public:
  void change(bool was_writing, bool is_writing) {
    count_ = count_ + (is_writing ? 1 : 0) - (was_writing ? 1 : 0);
  }
  size_t size(Time now) {
    if (count_ < peak_ && now < peak_at_ + kMemory) return peak_;
    peak_at_ = now;
    return peak_ = count_;
  }

 private:
  static constexpr Duration kMemory = 100ms;

  size_t count_ = 0;
  size_t peak_ = 0;
  Time peak_at_;
};

thread_local Crowd crowd;

// Null unless the words are a command that does in an EXEC just what it does alone.
const Command* command_for_run(const Envelope& envelope) {
  if (envelope.id) return nullptr;
  try {
    const Command& command = resolve(envelope, false);
    return command.on_keys() && !blocks(command) ? &command : nullptr;
  } catch (const CommandError&) {
    return nullptr;
  }
}

// Follows what would overlap without a run. See redis_order.cpp.
class Steps {
 public:
  // Returns false if the command would make its step too long.
  bool add(bool writes, const KeyList& keys) {
    const std::optional<size_t> key =
        writes && keys.size() == 1 ? std::optional(std::hash<Bytes>()(keys[0])) : std::nullopt;
    const bool overlaps = writes ? key && key == written_ : only_reads_;
    length_ = overlaps ? length_ + 1 : 1;
    if (!overlaps) count_ += writes && !key ? kStepsOfSeveralKeys : 1;
    written_ = key;
    only_reads_ = !writes;
    return length_ <= kLongestStep;
  }
  size_t count() const { return count_; }

 private:
  size_t count_ = 0;
  size_t length_ = 0;
  std::optional<size_t> written_;
  bool only_reads_ = false;
};

}  // namespace

void Run::note_pipeline(bool is_writing) { crowd.change(std::exchange(is_writing_, is_writing), is_writing); }

bool Run::begin(Bytes input) {
  if (refused_commands_ > 0 || session_.shared.settings.unordered || !session_.rivalry.allows_run() ||
      session_.memory.is_short() || !session_.shared.runs.allows(session_.channel.env().now()) ||
      !session_.ledger.may_share_turn())
    return false;
  attempt_ = std::make_unique<Attempt>();
  gather(input);
  if (attempt_->steps >= kFewestSteps && !session_.guard.refuses_the_rest() && submit()) return true;
  take_back();
  return false;
}

void Run::gather(Bytes input) {
  Attempt& run = *attempt_;
  Parser parser;
  Steps steps;
  const size_t pipelines = crowd.size(session_.channel.env().now());
  boost::container::small_vector<size_t, TESSERA_MAX_TRANSACTION_KEYS> hashes;
  for (size_t at = 0; run.commands.size() < kMostCommands; parser.next()) {
    const Parser::Step step = parser.parse(input.substr(at), kSmall);
    if (step.kind != Parser::Kind::kCommand || step.bytes > kSmall.command_bytes ||
        (step.bytes + kFixedBytes) * pipelines > kMostCrowdBytes)
      return;
    const Envelope envelope(parser.args(input.substr(at)));
    const Command* command = command_for_run(envelope);
    if (command == nullptr || session_.rights.refusal(*command, envelope) != nullptr) return;
    const Args args = envelope.words.from(1);
    const KeyList keys = command->keys_in(args);
    for (size_t i = 0; i < keys.size(); ++i) {
      const size_t hash = std::hash<Bytes>()(keys[i]);
      if (std::ranges::find(hashes, hash) != hashes.end()) continue;
      if (hashes.size() == TESSERA_MAX_TRANSACTION_KEYS ||
          !session_.rivalry.take_for_run(hash, i >= keys.first_written()))
        return;
      hashes.push_back(hash);
    }
    const bool writes = command->has(Command::kWrites);
    if (!steps.add(writes, keys)) return;
    if (writes) run.bytes = at;  // The guard looks at the input from this command on.
    if (writes && !pass_guard(*command, envelope)) {
      run.bytes = run.ends_at;
      return;
    }
    run.commands.add(*command, args);
    at += step.bytes;
    if (!writes) continue;
    run.count = run.commands.size();
    run.bytes = run.ends_at = at;
    run.steps = steps.count();
  }
}

bool Run::pass_guard(const Command& command, const Envelope& envelope) {
  Guard& guard = session_.guard;
  const bool is_first = attempt_->commands.empty();
  const Sending sending = is_first ? session_.starting : guard.sending_of(&command, envelope);
  if (!is_first && guard.judge(sending, true) != Guard::Verdict::kRun) return false;
  guard.note_taken(sending, Guard::Verdict::kRun);
  attempt_->guarded_writes += sending.fingerprint.writes ? 1 : 0;
  return true;
}

bool Run::submit() {
  Attempt& run = *attempt_;
  Footprint footprint;
  for (size_t i = 0; i < run.count; ++i) footprint.add(run.commands[i]);
  footprint.note_independent();
  run.batch.reset(session_, footprint, Batch::Form::kRun);
  // Keys with equal hashes were counted as one.
  if (run.batch.key_count() == 1 || run.batch.key_count() > TESSERA_MAX_TRANSACTION_KEYS) return false;
  // It gives up before its client could have done so, and leaves the first command time to go by itself.
  const Duration patience =
      std::max(kShortestTimeout / 2, kRoundTripsToPrepare * session_.channel.backend().best_round_trip());
  const Duration to_prepare = std::min(patience, session_.channel.slow_failure() / 2);
  tessera_request request = make_brief(run.batch.request(), std::max<int64_t>(to_prepare / 1ms, 1));
  run.began = session_.channel.env().now();
  return session_.channel.offer(request, *this, run.batch.footprint(), run.flight);
}

void Run::on_result(const tessera_result& result) {
  Attempt& run = *attempt_;
  run.batch.finish(result);
  run.flight.reset();
  run.message = result.message;
  run.result = {.status = run.batch.status(), .message = run.message.c_str()};
  const Time now = session_.channel.env().now();
  session_.shared.runs.note_run(!failed(run.batch.status()), run.steps, now - run.began, now);
  wake_.soon();
}

std::optional<Run::Answered> Run::end() {
  Attempt& run = *attempt_;
  if (!run.result) return std::nullopt;
  if (run.result->status == TESSERA_UNKNOWN) {
    answer_as_unknown();
  } else if (failed(run.result->status) || run.batch.repeated()) {
    session_.channel.shed_if_slow(run.began);
    take_back();
    return Answered{};
  } else {
    run.batch.retire(session_.output);
  }
  const Answered answered{run.count, run.ends_at};
  attempt_.reset();
  return answered;
}

void Run::answer_as_unknown() {
  const Attempt& run = *attempt_;
  std::string replies;
  Reply reply(replies, session_.protocol);
  for (size_t i = 0; i < run.count; ++i) {
    tessera_result result = *run.result;
    if (!run.commands[i].command->has(Command::kWrites)) result.status = TESSERA_UNAVAILABLE;
    session_.channel.observe(result, run.began);
    reply.error(error_for(result));
  }
  session_.output.take(replies);
}

void Run::take_back() {
  session_.guard.take_back(attempt_->guarded_writes);
  refused_commands_ = attempt_->count;
  attempt_.reset();
}

}  // namespace tessera::gateway
