#include "keeper/etcd_coordinator.h"

namespace tessera::keeper {

EtcdCoordinator::EtcdCoordinator(net::Loop& loop, const Config& config)
    : loop_(loop), client_(config.etcd, config.etcd_prefix), thread_([this] { serve(); }) {}

EtcdCoordinator::~EtcdCoordinator() {
  {
    const std::scoped_lock lock(mutex_);
    stopping_ = true;
  }
  queued_.notify_one();
  client_.abort();
  thread_.join();
}

void EtcdCoordinator::serve() {
  for (;;) {
    std::unique_lock lock(mutex_);
    queued_.wait(lock, [this] { return stopping_ || !queue_.empty(); });
    if (stopping_) return;
    std::shared_ptr<Call> next = std::move(queue_.front());
    queue_.pop_front();
    lock.unlock();

    // Otherwise a long outage would leave a backlog of calls that nobody wants.
    if (next->abandoned) continue;
    try {
      next->work();
    } catch (const std::exception& problem) {
      next->error = problem.what();
    }
    loop_.post([done = std::move(next)] {
      done->finished = true;
      if (!done->abandoned) done->ended->notify();
    });
  }
}

// `work` may outlive this task, so it must own all that it uses but the client.
template <class T>
Task<std::optional<T>> EtcdCoordinator::call(std::function<T()> work) {
  Signal ended(loop_);
  const auto result = std::make_shared<T>();
  const auto state = std::make_shared<Call>();
  state->work = [result, work = std::move(work)] { *result = work(); };
  state->ended = &ended;
  const auto abandon = [](Call* left) { left->abandoned = true; };
  const std::unique_ptr<Call, decltype(abandon)> on_exit(state.get());
  {
    const std::scoped_lock lock(mutex_);
    queue_.push_back(state);
  }
  queued_.notify_one();

  // A little past the client's own limit, whose error says more.
  co_await ended.wait_at_most(EtcdClient::kCallLimit + 200ms);
  if (state->finished && !state->error) co_return std::move(*result);
  ++unanswered_;
  last_error_ = state->finished ? state->error.value_or("") : "etcd did not answer in time";
  co_return std::nullopt;
}

Task<std::optional<std::vector<Coordinator::Entry>>> EtcdCoordinator::list(std::string prefix) {
  return call<std::vector<Entry>>([this, prefix = std::move(prefix)] { return client_.list(prefix); });
}

Task<bool> EtcdCoordinator::transact(Transaction transaction) {
  std::string keys;
  for (const Pair& expected : transaction.expects) keys += (keys.empty() ? "" : " or ") + expected.key;
  const auto answer = co_await call<bool>(
      [this, transaction = std::move(transaction)] { return client_.transact(transaction); });
  if (answer && !*answer) last_error_ = keys + " has changed in etcd";
  co_return answer.value_or(false);
}

Task<bool> EtcdCoordinator::announce(std::string key, std::string value, Duration ttl) {
  const auto answer = co_await call<bool>([this, key = std::move(key), value = std::move(value), ttl] {
    client_.announce(key, value, ttl);
    return true;
  });
  co_return answer.has_value();
}

Task<bool> EtcdCoordinator::withdraw() {
  const auto answer = co_await call<bool>([this] {
    client_.withdraw();
    return true;
  });
  co_return answer.has_value();
}

}  // namespace tessera::keeper
