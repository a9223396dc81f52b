#include "client/notice/host.h"

#include "client/engine/engine.h"
#include "client/transaction/transactions.h"

namespace tessera {
namespace {

auto lasting(Duration life) {
  return [life](Submission& write) {
    write.expiry_is_relative = true;
    write.expires_at_ms = life / 1ms;
  };
}

}  // namespace

NoticeHost::NoticeHost(Engine& engine, Cluster& its_cluster)
    : cluster(its_cluster), env(its_cluster.env()), engine_(engine) {}

Task<Glance> NoticeHost::read(Bytes key, tessera_version known, std::optional<Time> deadline) {
  Countdown countdown{1, Signal(env)};
  Sight sight{{&countdown}};
  if (known.slot != 0) sight.known = &known;
  const Duration timeout =
      deadline ? std::max<Duration>(*deadline - env.now(), 1ms) : cluster.settings().timeout;
  engine_.gets().start(key, {key, cluster.geometry().hash_seed}, timeout, sight);
  co_await countdown.zero.wait();
  Glance glance{{sight.cause}, sight.is_unchanged};
  if (sight.found) {
    co_await engine_.transactions().resolver().read_past(
        key, std::move(sight), {.deadline = deadline.value_or(usual_deadline()), .only_reads = true}, glance);
    glance.is_unchanged = glance.contents.present && word_of(glance.version) == word_of(known);
  }
  co_return glance;
}

Task<> NoticeHost::read_into(Glance& glance, Bytes key, std::optional<Time> deadline) {
  glance = co_await read(key, {}, deadline);
}

Task<std::vector<Glance>> NoticeHost::read_all(std::span<const std::string> keys,
                                               std::optional<Time> deadline) {
  const RequestBudget::Breadth breadth(engine_.budget(), std::max<size_t>(keys.size(), 1));
  std::vector<Glance> glances(keys.size());
  TaskGroup reads(env);
  for (size_t i = 0; i < keys.size(); ++i) reads.spawn(read_into(glances[i], keys[i], deadline));
  co_await reads.join();
  co_return glances;
}

Task<Cause> NoticeHost::write(tessera_op op, Bytes key, Bytes value, Time deadline, auto adjust) {
  Countdown countdown{1, Signal(env)};
  Errand errand{&countdown};
  auto write = std::make_unique<Submission>(
      op, 0, Record{.expires_at_ms = op == TESSERA_PUT ? 1 : 0, .key = key, .value = value},
      KeyHash(key, cluster.geometry().hash_seed));
  write->errand = &errand;
  write->submitted = write->asked_at = env.now();
  write->deadline = deadline;
  adjust(*write);
  engine_.budget().charge(*write);
  engine_.start(std::move(write));
  co_await countdown.zero.wait();
  co_return errand.cause;
}

Task<Cause> NoticeHost::put(Bytes key, Bytes value, Duration life, Time deadline) {
  return write(TESSERA_PUT, key, value, deadline, lasting(life));
}

Task<Cause> NoticeHost::prolong(Bytes key, Duration life, Time deadline) {
  return write(TESSERA_EXPIRE, key, {}, deadline, lasting(life));
}

Task<Cause> NoticeHost::erase(Bytes key, Time deadline) {
  return write(TESSERA_DELETE, key, {}, deadline, [](Submission& /*write*/) {});
}

Task<Cause> NoticeHost::update(Bytes key, tessera_update_fn function, void* context, Time deadline) {
  return write(TESSERA_UPDATE, key, {}, deadline, [=](Submission& write) {
    write.update = function;
    write.update_context = context;
    write.keeps_expiry = true;
  });
}

Time NoticeHost::usual_deadline() const { return env.now() + cluster.settings().timeout; }

uint64_t NoticeHost::new_id() { return cluster.random().next() | 1; }

void NoticeHost::count(const Submission& request) {
  if (is_wait(request.op)) {
    ++waits_;
  } else {
    engine_.results().count_request(request.bytes_in_flight());
  }
}

void NoticeHost::end_wait(const Submission& request) {
  --waits_;
  engine_.results().count_request(request.bytes_in_flight());
}

void NoticeHost::answer(std::unique_ptr<Submission> request, Cause cause) {
  request->loss_mark = 0;
  if (is_wait(request->op)) {
    end_wait(*request);
    if (cause.status == TESSERA_OK) request->submitted = env.now();  // Its wait is no latency.
  }
  if (request->page) {
    request->result.entries = request->page->entries.data();
    request->result.entry_count = request->page->entries.size();
  }
  // Only a watch names a key, whose servers a cause may blame.
  if (request->op != TESSERA_WATCH) cause.kind = Cause::Kind::kOther;
  engine_.finish(*request.release(), cause, false);
}

void NoticeHost::answer(const Submission& request, const tessera_result& result, const Buffer& owner) {
  end_wait(request);
  tessera_result& added = engine_.results().add(0, env.now(), owner, {result.value.data, result.value.size},
                                                static_cast<uint32_t>(request.bytes_in_flight()));
  added = result;
  added.tag = request.result.tag;
}

}  // namespace tessera
