#include "gateway/execute/put_writer.h"

#include "gateway/key_index.h"

namespace tessera::gateway {
namespace {

// Tells a run where its connection waits, for as long as it does.
class Waiting {
 public:
  Waiting(PutRun& run, net::Loop& loop) : run_(run), ended_(loop) {
    run.loop = &loop;
    run.ended = &ended_;
  }
  Waiting(const Waiting&) = delete;
  Waiting& operator=(const Waiting&) = delete;
  ~Waiting() {
    const std::scoped_lock lock(run_.mutex);
    run_.loop = nullptr;
    run_.ended = nullptr;
  }

  Signal::Wait end() { return ended_.wait(); }

 private:
  PutRun& run_;
  Signal ended_;
};

}  // namespace

PutWriter::PutWriter(net::Loop& loop, Backend& backend, Shared& shared)
    : loop_(loop),
      queue_(shared.puts),
      uncounted_{shared.settings},
      channel_(backend, uncounted_),
      start_(loop, [this] {
        if (idle()) writing_.spawn(write_groups());
      }) {}

Task<tessera_result> PutWriter::commit(std::span<const tessera_request> steps) {
  const auto run = std::make_shared<PutRun>(steps, loop_.now());
  Waiting waiting(*run, loop_);
  queue_.add(run);
  start_.at_turn_end();  // The thread's other connections may add theirs first.
  co_await waiting.end();
  reported_ = run;
  co_return tessera_result{.status = run->status, .message = run->message.c_str()};
}

Task<> PutWriter::write_groups() {
  for (PutGroup group = queue_.take(); !group.empty(); group = queue_.take()) {
    const tessera_result result = co_await write(group);
    queue_.release(group);
    for (const std::shared_ptr<PutRun>& run : group) report(run, result);
  }
}

Task<tessera_result> PutWriter::write(const PutGroup& group) {
  KeyIndex keys;
  std::vector<tessera_request> steps;
  for (const std::shared_ptr<PutRun>& run : group) {
    const Args words = run->words.view();
    for (size_t i = 0; i < run->puts.size(); ++i) {
      const size_t number = keys.add(words[2 * i]);
      steps.resize(keys.size());
      steps[number] = Request::put(words[2 * i], words[2 * i + 1]);
      if (run->puts[i].expires_at_ms == 0) continue;
      steps[number].expiry = TESSERA_EXPIRY_AT;
      steps[number].expiry_ms = run->puts[i].expires_at_ms;
    }
  }
  channel_.caught_up();
  co_return co_await channel_.ask(
      {.op = TESSERA_TRANSACTION, .one_try = 1, .steps = steps.data(), .step_count = steps.size()},
      group.front()->since);
}

void PutWriter::report(const std::shared_ptr<PutRun>& run, const tessera_result& result) {
  run->status = static_cast<tessera_status>(result.status);
  if (result.message != nullptr) run->message = result.message;
  const std::scoped_lock lock(run->mutex);
  if (run->loop == &loop_) return run->ended->notify();
  if (run->loop == nullptr) return;
  run->loop->post([run] {
    if (run->ended != nullptr) run->ended->notify();
  });
}

}  // namespace tessera::gateway
