#include "sim/transaction/market.h"

#include "client/step_report.h"

namespace tessera::sim {

tessera_request step(tessera_op op, Bytes key, Bytes value, tessera_version version) {
  return {.size = sizeof(tessera_request),
          .op = op,
          .key = {key.data(), key.size()},
          .value = {value.data(), value.size()},
          .condition = version.slot != 0 ? TESSERA_IF_VERSION : TESSERA_ALWAYS,
          .version = version,
          .delta = op == TESSERA_INCREMENT ? 1 : 0};
}

tessera_request refused_put(Bytes key) {
  tessera_request put = step(TESSERA_PUT, key, "never");
  put.condition = TESSERA_IF_ABSENT;
  return put;
}

Steps count_both(Bytes anchor, Bytes other) {
  return {step(TESSERA_INCREMENT, anchor), step(TESSERA_INCREMENT, other)};
}

Trader::Trader(Stage& stage, ClientSettings settings)
    : Process(stage.network.add_machine(fmt::format("t{}", stage.network.machines().size()))),
      stage_(stage),
      settings_(stage.with_addresses(std::move(settings))) {
  reopen();
}

void Trader::reopen() {
  start();
  stage_.await("a trader has opened", [&] { return open_; });
  call(step(TESSERA_PUT, machine.name, "here"));
}

void Trader::build() {
  thread().after_turn = [this] { take_results(); };
  store_.emplace(thread(), settings_);
  scope_.emplace().spawn(open());
}

void Trader::destroy() {
  open_ = false;
  scope_.reset();
  store_.reset();
  pending_.clear();
}

Task<> Trader::open() {
  while ((co_await store().open()).status != TESSERA_OK) co_await sleep_for(thread(), 50ms);
  open_ = true;
}

Stage::Pending Trader::submit(tessera_request request) {
  request.tag = ++last_tag_;
  const tessera_status status = store().submit(request);
  if (status == TESSERA_BUSY && may_be_busy)
    return std::make_shared<std::optional<Answer>>(Answer{.status = status});
  if (status != TESSERA_OK) stage_.world.fail(store().last_error());
  thread().wake();
  return pending_[request.tag] = std::make_shared<std::optional<Answer>>();
}

Stage::Pending Trader::submit(const Steps& steps, tessera_request options) {
  options.size = sizeof options;
  options.op = TESSERA_TRANSACTION;
  options.steps = steps.data();
  options.step_count = steps.size();
  return submit(options);
}

void Trader::take_results() {
  for (tessera_result result; store().take({&result, 1}) == 1;) {
    Answer answer{.status = static_cast<tessera_status>(result.status),
                  .repeated = result.repeated != 0,
                  .version = result.version,
                  .counter = result.counter,
                  .message = result.message};
    if (result.entry_count == 0) answer.value = Bytes(result.value.data, result.value.size);
    for (const tessera_entry& entry : std::span(result.entries, result.entry_count))
      answer.value += Bytes(entry.value.data, entry.value.size);
    if (step_count(result) > 0 && step_of(result, 0).counter != 0)
      answer.value = std::to_string(step_of(result, 0).counter);
    if (result.value.size == 0 && result.entries == nullptr && result.cursor == 0 && result.counter != 0)
      answer.value = std::to_string(result.counter);
    last_cursor_ = result.cursor;
    *pending_.extract(result.tag).mapped() = answer;
    if (on_answer) on_answer(answer);
  }
}

std::string Trader::scan(Bytes prefix) {
  tessera_request page = step(TESSERA_SCAN, prefix);
  page.with_values = 1;
  std::string values;
  do {
    values += call(page).value;
    page.cursor = last_cursor_;
  } while (page.cursor != 0);
  return values;
}

Steps Trader::prepare(std::initializer_list<Bytes> keys) {
  Steps steps;
  for (const Bytes key : keys)
    steps.push_back(step(TESSERA_PUT, key, "new", call(step(TESSERA_PUT, key, "old")).version));
  return steps;
}

bool Trader::until_messages(int count) {
  stage_.network.on_send = [&](const Machine& from, const Machine&, Bytes) {
    count -= &from == &machine ? 1 : 0;
  };
  stage_.world.run_until([&] { return count <= 0; }, 20ms);
  stage_.network.on_send = nullptr;
  return count <= 0;
}

void Trader::freeze() {
  for (const ServerProcess& server : stage_.servers) stage_.hold(*this, server);
}

void Trader::thaw() {
  for (const ServerProcess& server : stage_.servers) stage_.release(*this, server);
}

void Trader::commit_and_die(const Steps& steps) {
  expect(call(steps).status == TESSERA_OK, "the transaction commits");
  kill();
  reopen();
}

void Trader::set_dozing(bool dozing) {
  store().set_dozing(dozing);
  thread().wake();
}

std::string key_in(const Stage& stage, uint32_t shard, std::string_view name) {
  const Geometry& geometry = stage.view().geometry();
  for (int number = 0;; ++number) {
    std::string key = fmt::format("{}{}", name, number);
    if (KeyHash(key, geometry.hash_seed).shard(geometry.shards) == shard) return key;
  }
}

ServerProcess& copy_of(Stage& stage, uint32_t shard, size_t copy) {
  return stage.server(stage.copy_servers(ShardId{shard}).at(copy));
}

std::array<KeeperProcess*, 2> give_each_shard_a_keeper(Stage& stage) {
  std::array keepers{&stage.keeper(), &stage.add_keeper()};
  const auto has_moved = [&](uint32_t shard) {
    return stage.views().at(ShardId{shard}).keeper.starts_with(keepers[1]->machine.name);
  };
  stage.await("each keeper has a shard", [&] { return has_moved(0) != has_moved(1); });
  stage.await_whole();
  if (has_moved(0)) std::swap(keepers[0], keepers[1]);
  return keepers;
}

void let_clock_run_ahead(Stage& stage, Trader& trader) {
  int quick_bystanders = 1;
  for (const ServerProcess& server : stage.servers) {
    const bool has_a_copy = &server == &stage.home() || &server == &stage.standby();
    if (server.role.group != stage.home().role.group || (!has_a_copy && quick_bystanders-- <= 0))
      stage.hold(trader, server);
  }
  trader.machine.set_clock_rate(1.05);
}

bool has_guard(Stage& stage, uint32_t shard, const std::function<bool(const Guard&)>& test) {
  const ShardImage image(stage, stage.views().at(ShardId{shard}));
  const Copy& home = image.view.copies.front();
  return std::ranges::any_of(image.slots(home), [&](Slot slot) {
    const auto bytes = slot.full() && slot.annotated() ? image.target(home, slot) : std::nullopt;
    const auto record = bytes ? image.decode(*bytes, slot.address()) : std::nullopt;
    return record && test(guard_of(*record));
  });
}

}  // namespace tessera::sim
