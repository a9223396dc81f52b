#include "checker/model.h"

#include <algorithm>
#include <array>
#include <deque>
#include <random>
#include <utility>

namespace tessera::checker {
namespace {

struct Key {
  std::optional<Item> item;
  std::set<uint64_t> request_ids;
};

bool is_write(const Operation& o) { return o.op != TESSERA_GET && o.op != TESSERA_SCAN; }

bool has_expired(const Key& key, int64_t clock_ms) {
  return key.item && key.item->expires_at_ms != 0 && key.item->expires_at_ms <= clock_ms;
}

bool condition_holds(const Key& key, const Operation& o) {
  if (o.condition == TESSERA_IF_VERSION) return key.item && key.item->version == o.if_version;
  return o.condition == TESSERA_ALWAYS || key.item.has_value() == (o.condition == TESSERA_IF_PRESENT);
}

tessera_status status_of(const Key& key, const Operation& o) {
  const bool present = key.item.has_value();
  if (o.op == TESSERA_GET || o.op == TESSERA_SCAN) return present ? TESSERA_OK : TESSERA_ABSENT;
  if (!condition_holds(key, o)) return TESSERA_CONFLICT;
  if (!present && (o.op == TESSERA_DELETE || o.op == TESSERA_EXPIRE)) return TESSERA_ABSENT;
  if (present && o.op == TESSERA_INCREMENT && key.item->value.kind != Value::Kind::kInteger) {
    return TESSERA_INVALID;
  }
  return o.op == TESSERA_UPDATE && o.action == TESSERA_KEEP ? TESSERA_CONFLICT : TESSERA_OK;
}

// Returns the operation with the answer that it gets.
Operation perform(Key& key, Operation o, Version fresh) {
  o.result = {};
  o.repeated = key.request_ids.contains(o.request_id);
  o.status = o.repeated ? TESSERA_OK : status_of(key, o);
  if (o.repeated || o.status != TESSERA_OK) return o;
  if (o.request_id != 0) key.request_ids.insert(o.request_id);
  Item item = key.item.value_or(Item{.value = Value::integer(0)});
  if (o.op == TESSERA_GET || o.op == TESSERA_SCAN) {
    o.result = item;
    if (o.op == TESSERA_SCAN) o.result = {.value = item.value};
    return o;
  }
  if (o.op == TESSERA_DELETE) {
    key.item.reset();
    return o;
  }
  if (o.value.recorded()) item.value = o.value;
  if (o.op == TESSERA_INCREMENT) o.result.value = item.value = Value::integer(item.value.bits + o.delta);
  if (o.expiry == TESSERA_EXPIRY_AT) item.expires_at_ms = o.expiry_ms;
  if (o.expiry == TESSERA_EXPIRY_DEFAULT && o.op == TESSERA_PUT) item.expires_at_ms = 0;
  o.result.version = item.version = fresh;
  o.result.expires_at_ms = item.expires_at_ms;
  key.item = item;
  return o;
}

bool is_plain_put(const Operation& o) {
  return o.op == TESSERA_PUT && o.condition == TESSERA_ALWAYS && o.request_id == 0 &&
         o.expiry != TESSERA_EXPIRY_KEEP;
}

class Generator {
 public:
  Generator(const Mix& mix, uint64_t seed) : mix_(mix), random_(seed), clients_(mix.clients) {}

  std::vector<Operation> run() && {
    for (; std::ssize(history_) < mix_.operations || open_ != 0; ++now_) {
      if (mix_.stalls && below(20'000) == 0)
        stalled_until_ = now_ + int64_t{20} * mix_.clients * mix_.in_flight;
      const size_t client = below(clients_.size());
      const uint64_t event = below(3);
      if (event == 0) send(client);
      if (event == 1 && now_ >= stalled_until_) apply(clients_[client]);
      if (event == 2) answer(clients_[client]);
      if (std::optional<size_t>& late = clients_[client].late; late && below(10) == 0) {
        take_effect(history_[*late]);
        late.reset();
      }
    }
    return std::move(history_);
  }

 private:
  struct Client {
    std::deque<size_t> sent;
    std::deque<size_t> applied;
    std::optional<size_t> late;  // An unknown write that may take effect until the next write does.
  };

  uint64_t below(uint64_t bound) { return random_() % bound; }

  void send(size_t client) {
    Client& c = clients_[client];
    if (std::ssize(history_) >= mix_.operations ||
        std::ssize(c.sent) + std::ssize(c.applied) >= mix_.in_flight) {
      return;
    }
    Operation o = choose();
    o.client = client + 1;
    o.start = now_;
    c.sent.push_back(history_.size());
    history_.push_back(o);
    ++open_;
  }

  Operation choose() {
    if (below(3) == 0) return {};
    Operation o{.op = TESSERA_PUT, .value = {Value::Kind::kDigest, now_}};
    if (mix_.only_gets_and_puts) return o;
    if (retry_ && below(3) == 0) return *std::exchange(retry_, {});
    constexpr std::array kOps{TESSERA_PUT,    TESSERA_PUT,       TESSERA_PUT,
                              TESSERA_DELETE, TESSERA_INCREMENT, TESSERA_INCREMENT,
                              TESSERA_EXPIRE, TESSERA_UPDATE,    TESSERA_SCAN};
    o.op = kOps[below(kOps.size())];
    if (o.op == TESSERA_SCAN) return {.op = TESSERA_SCAN};
    if (below(2) == 0) o.value = Value::integer(now_ * 1000);
    if (o.op != TESSERA_PUT) o.value = {};
    o.delta = 1 + static_cast<int64_t>(below(2));
    if (below(2) == 0) {
      o.condition = static_cast<tessera_condition>(1 + below(3));
      o.if_version = last_seen_;
    }
    if (o.op != TESSERA_UPDATE && (o.op == TESSERA_EXPIRE || below(6) == 0)) {
      o.expiry = below(3) == 0 ? TESSERA_EXPIRY_KEEP : TESSERA_EXPIRY_AT;
      o.expiry_ms = now_ + static_cast<int64_t>(below(30));
    }
    if (below(5) == 0) {
      o.request_id = now_;
      retry_ = o;
    }
    return o;
  }

  Operation take_effect(const Operation& o) {
    return perform(key_, o, {1, static_cast<uint64_t>(++versions_)});
  }

  bool has_a_rival(size_t index) const {
    const auto is_rival = [&](size_t other) { return other != index && is_write(history_[other]); };
    return std::ranges::any_of(clients_,
                               [&](const Client& each) { return std::ranges::any_of(each.sent, is_rival); });
  }

  // A plain put that somebody sees must have been answered with its version.
  void name_if_seen(Value value) {
    const auto put = unnamed_.find(value);
    if (put != unnamed_.end() && value.kind == Value::Kind::kDigest)
      history_[put->second.first].result.version = put->second.second;
  }

  void apply(Client& client) {
    if (client.sent.empty()) return;
    const size_t index = client.sent.front();
    client.sent.pop_front();
    client.applied.push_back(index);
    Operation& o = history_[index];
    if (is_write(o)) client.late.reset();
    if (has_expired(key_, now_)) key_.item.reset();
    const bool unknown = std::cmp_less(below(100), mix_.unknown_percent);
    if (o.op == TESSERA_UPDATE && condition_holds(key_, o)) {
      o.update_ran = true;
      o.shown_present = key_.item.has_value();
      o.shown = key_.item.value_or(Item{});
      o.chosen_expiry_ms = o.shown.expires_at_ms;
      o.action = below(4) == 0 ? TESSERA_KEEP : TESSERA_WRITE;
      o.value = {Value::Kind::kDigest, -now_};
      name_if_seen(o.shown.value);
    }
    if (!unknown) {
      o = take_effect(o);
      if (o.op == TESSERA_PUT && below(8) == 0 && has_a_rival(index)) {
        const Version version = std::exchange(o.result.version, {});
        if (is_plain_put(o)) unnamed_[o.value] = {index, version};
      }
      name_if_seen(o.result.value);
    } else if (const uint64_t fate = below(3); fate == 0) {
      take_effect(o);
    } else if (fate == 1 && is_write(o) && o.op != TESSERA_UPDATE) {
      client.late = index;
    }
  }

  void answer(Client& client) {
    if (client.applied.empty()) return;
    Operation& o = history_[client.applied.front()];
    client.applied.pop_front();
    o.end = o.clock_to_ms = now_;
    if (!o.result.version.none()) last_seen_ = o.result.version;
    --open_;
  }

  Mix mix_;
  std::mt19937_64 random_;
  std::vector<Client> clients_;
  std::vector<Operation> history_;
  std::optional<Operation> retry_;
  Key key_;
  Version last_seen_;
  std::map<Value, std::pair<size_t, Version>> unnamed_;
  Time now_ = 1;
  Time stalled_until_ = 0;
  int versions_ = 0;
  int open_ = 0;
};

class BruteForce {
 public:
  explicit BruteForce(const std::vector<Operation>& history) : history_(history) {
    for (const Operation& o : history) {
      for (const Version& version : {o.result.version, o.shown.version}) {
        if (!version.none()) unclaimed_.insert(version);
      }
      if (o.condition == TESSERA_IF_VERSION && !o.if_version.none()) unclaimed_.insert(o.if_version);
    }
  }

  // NOLINTNEXTLINE(misc-no-recursion)
  bool extend(const Key& key, uint32_t placed) {
    Time horizon = kNever;
    for (size_t i = 0; i < history_.size(); ++i) {
      if ((placed >> i & 1) == 0 && is_certain(history_[i])) horizon = std::min(horizon, history_[i].end);
    }
    if (horizon == kNever) return true;
    if (has_expired(key, horizon) && extend({{}, key.request_ids}, placed)) return true;
    for (size_t i = 0; i < history_.size(); ++i) {
      const Operation& o = history_[i];
      if ((placed >> i & 1) != 0 || o.start > horizon || !keeps_client_order(i, placed, earliest(i, placed)))
        continue;
      if (!is_certain(o) && (o.status != TESSERA_UNKNOWN || o.op == TESSERA_GET || o.op == TESSERA_SCAN))
        continue;
      std::vector<Version> names(unclaimed_.begin(), unclaimed_.end());
      names.push_back({2, i});
      for (const Version& name : names) {
        Key next = key;
        if (!agrees(key, o, perform(next, o, name))) continue;
        const bool claims = next.item && next.item->version == name && unclaimed_.erase(name) != 0;
        const bool found = (claims || name.slot == 2) && extend(next, placed | 1U << i);
        if (claims) unclaimed_.insert(name);
        if (found) return true;
      }
    }
    return false;
  }

 private:
  static bool is_certain(const Operation& o) { return o.status <= TESSERA_CONFLICT; }

  // Whether the write would take effect as itself, and not as one of several attempts at a request.
  bool is_ordered(const Operation& o) const {
    if (!is_write(o) || o.client == 0) return false;
    if (o.status == TESSERA_OK && !o.repeated) return true;
    return (o.status == TESSERA_OK || o.status == TESSERA_UNKNOWN) &&
           (o.request_id == 0 || std::ranges::count(history_, o.request_id, &Operation::request_id) == 1);
  }

  static bool agrees(const Key& key, const Operation& recorded, const Operation& model) {
    // A function that ran in an earlier attempt tells nothing of the one whose condition failed.
    const bool runs = recorded.op == TESSERA_UPDATE && !model.repeated && condition_holds(key, recorded);
    if (runs && !recorded.update_ran) return false;
    if (runs) {
      const Item item = key.item.value_or(Item{});
      const Item& shown = recorded.shown;
      if (item.version != shown.version || item.value != shown.value) return false;
      if (item.expires_at_ms != shown.expires_at_ms) return false;
    }
    if (recorded.status == TESSERA_UNKNOWN) return true;
    if (recorded.repeated || model.repeated) return recorded.repeated == model.repeated;
    if (recorded.status != model.status) return false;
    const Item& result = recorded.result;
    if (result.value != model.result.value) return false;
    return result.version.none() ||
           (result.version == model.result.version && result.expires_at_ms == model.result.expires_at_ms);
  }

  bool keeps_client_order(size_t index, uint32_t placed, Time now) const {
    for (size_t i = 0; i < history_.size() && is_ordered(history_[index]); ++i) {
      const Operation& other = history_[i];
      if (i == index || other.client != history_[index].client || !is_write(other)) continue;
      const bool is_placed = (placed >> i & 1) != 0;
      if (i < index && !is_placed && is_ordered(other) && is_certain(other)) return false;
      if (i > index && ((is_placed && is_ordered(other)) || (is_certain(other) && other.end < now)))
        return false;
    }
    return true;
  }

  // The earliest time at which this operation can follow those that are placed.
  Time earliest(size_t index, uint32_t placed) const {
    Time time = history_[index].start;
    for (size_t i = 0; i < history_.size(); ++i) {
      if ((placed >> i & 1) != 0) time = std::max(time, history_[i].start);
    }
    return time;
  }

  const std::vector<Operation>& history_;
  std::set<Version> unclaimed_;
};

}  // namespace

std::vector<Operation> generate(const Mix& mix, uint64_t seed) { return Generator(mix, seed).run(); }

void disturb(std::vector<Operation>& history, uint64_t seed) {
  std::mt19937_64 random(seed);
  Operation& victim = history[random() % history.size()];
  const Operation& other = history[random() % history.size()];
  switch (random() % 4) {
    case 0:
      victim.end = victim.clock_to_ms = victim.start;
      break;
    case 1:
      victim.status = TESSERA_UNAVAILABLE;
      victim.repeated = false;
      victim.result = {};
      break;
    case 2:
      victim = {
          .start = victim.start, .end = victim.end, .clock_to_ms = victim.end, .status = TESSERA_ABSENT};
      break;
    default:
      if (other.result.version.none() || !(other.value.recorded() || other.result.value.recorded())) break;
      const Item seen{other.value.recorded() ? other.value : other.result.value, other.result.version,
                      other.result.expires_at_ms};
      victim = {.start = victim.start,
                .end = victim.end,
                .clock_to_ms = victim.end,
                .status = TESSERA_OK,
                .result = seen};
  }
}

bool is_linearizable_by_brute_force(const std::vector<Operation>& history) {
  const auto is_replaced_by_nothing = [&](const Operation& put) {
    const auto overlaps = [&](const Operation& other) {
      return &other != &put && is_write(other) && other.start <= put.end &&
             (other.end >= put.start || other.status == TESSERA_UNKNOWN);
    };
    return put.op == TESSERA_PUT && put.status == TESSERA_OK && !put.repeated && put.result.version.none() &&
           put.expiry == TESSERA_EXPIRY_DEFAULT && std::ranges::none_of(history, overlaps);
  };
  const auto is_unnamed_and_seen = [&](const Operation& put) {
    const auto sees = [&](const Operation& o) {
      return o.update_ran ? o.shown.value == put.value
                          : o.status == TESSERA_OK && o.result.value == put.value;
    };
    const auto keeps_it = [&](const Operation& o) {
      return &o > &put && o.op == TESSERA_EXPIRE && o.client == put.client && o.start <= put.end;
    };
    return is_plain_put(put) && put.status == TESSERA_OK && put.result.version.none() &&
           std::ranges::none_of(history, keeps_it) && put.value.kind == Value::Kind::kDigest &&
           std::ranges::any_of(history, sees);
  };
  return std::ranges::none_of(history, is_replaced_by_nothing) &&
         std::ranges::none_of(history, is_unnamed_and_seen) && BruteForce(history).extend({}, 0);
}

}  // namespace tessera::checker
