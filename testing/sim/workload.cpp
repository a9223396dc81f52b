#include "sim/workload.h"

#include "client/job.h"

#include "format/hash.h"
#include "format/id_list.h"

namespace tessera::sim {
namespace {

// Checking a key takes time that is exponential in its writes of open outcome. At this much doubt, a new key
// takes its place. It is still checked, and read at the end.
constexpr uint32_t kMostDoubt = 20;
// What a frame holds besides its key and value, with an expiry and a request id or two.
constexpr uint32_t kFrameOverhead = frame_bytes(kRecordHeaderBytes) + 64;

uint32_t doubt_of(const Request& request) {
  if (request.op == TESSERA_GET || request.op == TESSERA_SCAN || request.op == TESSERA_MARK) return 0;
  return request.op == TESSERA_INCREMENT || request.op == TESSERA_EXPIRE ? 4 : 1;
}

// The code's thresholds are powers of two, or nearly. Some apply to a value, and others to its record or
// frame, which are `most_overhead` longer at most. So sizes fall on both sides of each.
uint32_t draw_near_threshold(Dice& dice, uint32_t most, uint32_t most_overhead) {
  const uint32_t power = 1U << dice.between(6, std::bit_width(most) - 1);
  const uint32_t under = dice.one_in(3) ? dice.below(3) : dice.below(std::min(most_overhead, power));
  return std::min<uint32_t>(dice.one_in(4) ? power + dice.below(power) : power + 1 - under, most);
}

// Adds letters to `name` until only its record tells it from `other`.
void make_twin(std::string& name, const std::string& other, const Geometry& geometry) {
  const auto place = [&](const std::string& key) {
    const KeyHash hash(key, geometry.hash_seed);
    return std::pair(hash.shard(geometry.shards), hash.fingerprint());
  };
  const auto wanted = place(other);
  name += "-aaaaaa";
  while (place(name) != wanted) {
    for (auto letter = name.rbegin(); ++*letter > 'z'; ++letter) *letter = 'a';
  }
}

}  // namespace

Workload::Workload(Cluster& cluster, WorkloadPlan plan)
    : cluster_(cluster),
      dice_(cluster.world.dice),
      plan_(std::move(plan)),
      thinking_(plan_.clients.size()),
      watched_(plan_.clients.size()) {
  for (uint32_t index = 0; index < plan_.keys; ++index) {
    const bool counter = plan_.weights[TESSERA_INCREMENT] > 0 && dice_.one_in(3);
    std::string name = fmt::format("{}{}", counter ? 'n' : 'k', index);
    if (dice_.one_in(8)) name.append(dice_.below(30), '.');
    if (plan_.seeks_thresholds && index > plan_.twin_keys && dice_.one_in(2))
      name.resize(std::max<size_t>(name.size(), draw_near_threshold(dice_, kMaxKeyBytes, 32)), '.');
    if (index > plan_.twin_keys && !plan_.seeks_thresholds && dice_.one_in(8))
      name += fmt::format("{{@{}}}", dice_.below(3));
    if (index > 0 && index <= plan_.twin_keys)
      make_twin(name, keys_.front()->name, cluster.views().at(ShardId{0}).geometry());
    keys_.push_back(add_key(std::move(name), counter));
  }
  for (const WorkloadPlan::Client& habits : plan_.clients) {
    ClientProcess& client = cluster.add_client(habits.settings);
    if (habits.tick) client.poll_every(*habits.tick);
    client.start();
  }
}

Workload::Key* Workload::add_key(std::string name, bool counter) {
  cluster_.ledger.history[name];  // So that scans account for it.
  return &all_keys_.emplace_back(std::move(name), counter);
}

void Workload::allow(uint32_t operations) {
  allowed_ += operations;
  for (size_t client = 0; client < plan_.clients.size(); ++client) think(client);
}

bool Workload::idle() const {
  return std::ranges::all_of(cluster_.clients,
                             [](const ClientProcess& client) { return client.in_flight() == 0; });
}

void Workload::think(size_t client) {
  if (allowed_ == 0 || thinking_[client]) return;
  thinking_[client] = true;
  const Duration lull = std::max<Duration>(lull_until_ - cluster_.world.now(), 0s);
  cluster_.world.after(lull + dice_.any_scale(2us, plan_.clients[client].think),
                       [this, client] { act(client); });
}

void Workload::act(size_t client) {
  const WorkloadPlan::Client& habits = plan_.clients[client];
  const ClientProcess& process = cluster_.clients[client];
  const auto has_room = [&] {
    return process.is_open() && !process.machine.paused() && process.in_flight() < habits.depth;
  };
  thinking_[client] = false;
  if (has_room()) {
    const uint32_t count = dice_.one_in(habits.batch_odds) ? dice_.between(10, 60) : 1;
    for (uint32_t sent = 0; sent < count && allowed_ > 0; ++sent) send(client);
  }
  if (has_room()) return think(client);
  // An answer brings the client back sooner. This is for one that is killed, paused or still opening.
  if (allowed_ > 0 && !std::exchange(watched_[client], true)) {
    cluster_.world.after(dice_.any_scale(2ms, 100ms), [this, client] {
      watched_[client] = false;
      think(client);
    });
  }
}

void Workload::send(size_t client) {
  --allowed_;
  Key*& place = keys_[dice_.below(dice_.percent(plan_.hot_percent) ? plan_.hot_keys : plan_.keys)];
  if (place->doubt >= kMostDoubt)
    place = add_key(fmt::format("{}{}", place->name.front(), all_keys_.size()), place->counter);
  Key& key = *place;
  Request request = draw_request(key, plan_.clients[client].reads_only);
  request.timeout = !expects_answers_ && dice_.one_in(plan_.haste_odds) ? dice_.any_scale(1ms, 1s) : 0s;
  request.polls = dice_.one_in(4);
  key.doubt += doubt_of(request);
  ClientProcess& process = cluster_.clients[client];
  process.submit(
      std::move(request), [this, client, &key, strict = expects_answers_, start = cluster_.world.now(),
                           submitted = process.machine.clock()](const Request& sent, const Answer& answer) {
        // A write that was refused as busy is submitted again, which must not extend its deadline.
        if (strict && sent.op != TESSERA_GET && sent.op != TESSERA_SCAN &&
            cluster_.clients[client].machine.clock() - submitted > plan_.clients[client].settings.timeout)
          cluster_.world.fail("no progress: a write of " + sent.key +
                              " outlasted its deadline: " + answer.message);
        learn(key, sent, answer, strict && !hidden_by_a_move(sent, answer, start));
        think(client);
      });
  if (dice_.one_in(plan_.lull_odds)) lull_until_ = cluster_.world.now() + dice_.any_scale(5ms, 1500ms);
  if (on_request) on_request(process);
}

// A change of the key's own home, even a planned one, lets later writes hide the fate of one that is in
// flight. It is no excuse for reaching the deadline.
bool Workload::hidden_by_a_move(const Request& request, const Answer& answer, Duration start) const {
  return answer.status == TESSERA_UNKNOWN && answer.message == kFateHidden.message &&
         cluster_.last_replay(request.key) >= start;
}

Request Workload::draw_request(Key& key, bool reads_only) {
  Request request{.op = reads_only ? TESSERA_GET : static_cast<tessera_op>(dice_.weighted(plan_.weights)),
                  .key = key.name};
  if (request.op == TESSERA_GET) return request;
  if (request.op == TESSERA_SCAN) {
    request.key.resize(dice_.below(3));
    request.page_keys = dice_.pick({0U, 8U, 40U});
    request.with_values = dice_.one_in(2);
    return request;
  }
  if (key.to_repeat && dice_.one_in(2)) return draw_repeat(key);
  if (plan_.weights[TESSERA_DELETE] > 0 && dice_.one_in(30)) {
    return {.op = TESSERA_MARK,
            .key = key.name,
            .expiry = TESSERA_EXPIRY_AFTER,
            .expiry_ms = dice_.any_scale(1ms, 30s) / 1ms};
  }

  if (request.op == TESSERA_INCREMENT && !key.counter && !dice_.one_in(20)) request.op = TESSERA_PUT;
  // Deltas far apart let the checker tell which increments a sum holds.
  if (request.op == TESSERA_INCREMENT) request.delta = static_cast<int32_t>(dice_.next());
  if (request.op == TESSERA_PUT || request.op == TESSERA_UPDATE) request.value = draw_value(key);
  if (request.op == TESSERA_UPDATE) {
    request.action = dice_.pick({TESSERA_WRITE, TESSERA_WRITE, TESSERA_WRITE, TESSERA_REMOVE, TESSERA_KEEP});
  }
  if (request.op == TESSERA_EXPIRE || (request.op != TESSERA_DELETE && dice_.one_in(plan_.expiry_odds))) {
    draw_expiry(request);
  }
  if (dice_.one_in(plan_.condition_odds)) {
    request.condition =
        dice_.pick({TESSERA_IF_ABSENT, TESSERA_IF_PRESENT, TESSERA_IF_VERSION, TESSERA_IF_VERSION});
    if (request.condition == TESSERA_IF_VERSION) request.version = key.versions[dice_.one_in(5) ? 1 : 0];
  }
  // A key remembers only so many ids, and the checker takes it to remember all.
  if (dice_.one_in(plan_.id_odds) &&
      key.ids < cluster_.layout.spec.geometry.max_request_ids / kEntriesOfAnId) {
    request.id = fmt::format("id{}", ++key.ids);
    if (dice_.one_in(2)) key.to_repeat = request;
  }
  return request;
}

// Now and then it is another write with the same id.
Request Workload::draw_repeat(Key& key) {
  Request request = *std::exchange(key.to_repeat, std::nullopt);
  if (!dice_.one_in(4)) return request;
  if (request.op == TESSERA_INCREMENT) request.delta = static_cast<int32_t>(dice_.next());
  if (request.op == TESSERA_PUT) request.value = draw_value(key);
  return request;
}

void Workload::draw_expiry(Request& request) {
  request.expiry =
      dice_.pick({TESSERA_EXPIRY_NEVER, TESSERA_EXPIRY_AFTER, TESSERA_EXPIRY_AT, TESSERA_EXPIRY_KEEP});
  if (request.op == TESSERA_EXPIRE && request.expiry == TESSERA_EXPIRY_KEEP)
    request.expiry = TESSERA_EXPIRY_AT;
  const int64_t span_ms = dice_.any_scale(1ms, 30s) / 1ms;
  if (request.expiry == TESSERA_EXPIRY_AFTER) request.expiry_ms = span_ms;
  if (request.expiry == TESSERA_EXPIRY_AT)
    request.expiry_ms = cluster_.operator_thread.wall_ms() + span_ms - 3;
}

std::string Workload::draw_value(const Key& key) {
  if (key.counter) return std::to_string(static_cast<int64_t>(++serial_ << 40));
  if (dice_.one_in(200)) return {};
  std::string value = fmt::format("v{}", ++serial_);
  const uint32_t size = plan_.seeks_thresholds
                            ? draw_near_threshold(dice_, plan_.value_bytes, key.name.size() + kFrameOverhead)
                            : plan_.value_bytes - dice_.below(dice_.one_in(8) ? 4 : plan_.value_bytes);
  while (value.size() + sizeof(uint64_t) <= size) value.append(bytes_of(dice_.next()));
  value.resize(std::max<size_t>(size, value.size()), '\0');
  return value;
}

void Workload::learn(Key& key, const Request& request, const Answer& answer, bool strict) {
  // The checker knows nothing of marks, and so could not explain a condition that one had met.
  if (request.op != TESSERA_MARK && answer.version.number != 0 &&
      answer.version.number != key.versions[0].number) {
    key.versions = {answer.version, key.versions[0]};
  }
  const tessera_status status = answer.status;
  if (status != TESSERA_UNKNOWN) key.doubt -= doubt_of(request);
  const bool definite = status <= TESSERA_CONFLICT || status == TESSERA_SPENT ||
                        (status == TESSERA_INVALID && request.op == TESSERA_INCREMENT);
  if (definite) return;
  if (!request.id.empty()) key.to_repeat = request;
  const bool by_faults = status == TESSERA_UNAVAILABLE || status == TESSERA_UNKNOWN ||
                         status == TESSERA_LOST || (status == TESSERA_FULL && cluster_.was_crippled());
  if ((status == TESSERA_FULL && plan_.may_fill) || (by_faults && !strict)) return;
  cluster_.world.fail(fmt::format("no progress: operation {} on {} ended with status {}: {}",
                                  static_cast<int>(request.op), request.key, static_cast<int>(status),
                                  answer.message));
}

}  // namespace tessera::sim
