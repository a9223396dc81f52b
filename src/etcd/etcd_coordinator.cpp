#include "etcd/etcd_coordinator.h"

namespace tessera::keeper {
namespace {

using etcd::to_base64;
using nlohmann::json;

// In base64 this is more than a jumbo frame.
constexpr size_t kTrialBytes = 7 * kKiB;
// While a process accepts a second secret, it shows that by a seal under this and its announced key.
constexpr const char* kAcceptsPrefix = "accepts/";

int64_t integer(const json& object, const char* name) { return std::stoll(object.value(name, "0")); }

// The first key past all that start with `prefix`. Prefixes are UTF-8, so no byte is 0xff.
std::string end_of(std::string prefix) {
  ++prefix.back();
  return prefix;
}

}  // namespace

EtcdCoordinator::EtcdCoordinator(net::Loop& loop, std::shared_ptr<etcd::Session> session)
    : loop_(loop),
      session_(std::move(session)),
      prefix_(session_->config().etcd_prefix),
      secret_(session_->config().client.secret) {}

Task<bool> EtcdCoordinator::call(std::string path, json request, std::function<void(const json&)> read) {
  etcd::Answer answer = co_await session_->call(loop_, "/v3/" + path, std::move(request));
  try {
    if (answer.error.empty() && read) read(answer.body);
  } catch (const std::exception& problem) {
    answer.error = std::string("etcd's answer makes no sense: ") + problem.what();
  }
  was_denied_ = false;
  if (answer.error.empty()) co_return true;
  ++unanswered_;
  last_error_ = std::move(answer.error);
  co_return false;
}

std::vector<EtcdCoordinator::Stored> EtcdCoordinator::parse_range(const json& range) const {
  std::vector<Stored> found;
  for (const json& pair : range.value("kvs", json::array())) {
    const std::string lease = pair.value("lease", "0");
    found.push_back({{etcd::from_base64(pair.at("key")).substr(prefix_.size()), lease == "0" ? "" : lease},
                     etcd::from_base64(pair.value("value", "")),
                     integer(pair, "mod_revision")});
  }
  return found;
}

Task<std::optional<std::vector<EtcdCoordinator::Stored>>> EtcdCoordinator::list_sealed(std::string prefix) {
  std::optional<std::vector<Stored>> found;
  const json request = {{"key", name_of(prefix)}, {"range_end", to_base64(end_of(prefix_ + prefix))}};
  co_await call("kv/range", request, [&](const json& range) { found = parse_range(range); });
  co_return found;
}

Task<std::optional<std::vector<Coordinator::Entry>>> EtcdCoordinator::list(std::string prefix) {
  const auto found = co_await list_sealed(prefix);
  if (!found) co_return std::nullopt;
  // A lease outlives its key's deletion, and a put that timed out may land after a later one.
  const auto stands = [&](const Stored& stored) { return stored.sealed == announced_.sealed; };
  if (announced_.place.key.starts_with(prefix) && std::ranges::none_of(*found, stands))
    announced_.sealed.clear();

  std::vector<Entry> entries;
  for (const auto& [place, sealed, revision] : *found) {
    if (auto value = etcd::unseal(secret_, place, sealed)) {
      entries.push_back({place.key, std::move(*value), revision});
    } else if (place.key == prefix || place.key == kSpecKey) {
      // Leaving this one out would say that the cluster or the view does not exist.
      was_denied_ = true;
      last_error_ = prefix_ + place.key +
                    " in etcd was not written with this secret; check secret_file and etcd_prefix. If etcd "
                    "is a copy from before a change of secret, add the line `accept OLD` to the secret file. "
                    "For a cluster of release 0.1 or 0.2, see the changelog's upgrade steps";
      co_return std::nullopt;
    }
  }
  co_return entries;
}

// etcd compares bytes, and while the secret is being changed an expected value may have either seal. A record
// of progress that has neither counts as absent, as it does in a list, or it could never be replaced.
Task<bool> EtcdCoordinator::transact(Transaction transaction) {
  std::vector<Pair> sealed = transaction.expects;
  for (auto& [key, value] : sealed) value = value.empty() ? "" : etcd::seal(secret_, {key}, value);
  const auto is_progress = [](const Pair& pair) { return pair.key.starts_with(kProgressPrefix); };
  const bool seal_may_differ = secret_.values().size() > 1 || std::ranges::any_of(sealed, is_progress);
  for (;;) {
    std::vector<Stored> found;
    if (co_await try_to_transact(transaction, sealed, seal_may_differ ? &found : nullptr)) co_return true;
    const std::vector<Pair> tried = sealed;
    for (const Stored& stored : found) {
      for (size_t i = 0; i < sealed.size(); ++i) {
        const Pair& expected = transaction.expects[i];
        if (stored.place.key != expected.key) continue;
        const std::optional<std::string> value = etcd::unseal(secret_, {expected.key}, stored.sealed);
        if (expected.value.empty() ? !value && is_progress(expected) : value == expected.value)
          sealed[i].value = stored.sealed;
      }
    }
    if (sealed == tried) co_return false;
  }
}

Task<bool> EtcdCoordinator::try_to_transact(const Transaction& transaction, std::vector<Pair> sealed_expects,
                                            std::vector<Stored>* found) {
  json request = {{"compare", json::array()}, {"success", json::array()}, {"failure", json::array()}};
  const auto is_put = [&](const std::string& key) {
    return std::ranges::count(transaction.puts, key, &Pair::key) != 0;
  };
  std::string keys;
  for (const Pair& pair : sealed_expects) {
    const std::string& key = pair.key;
    const std::string& expected = pair.value;
    keys += (keys.empty() ? "" : " or ") + key;
    const auto compare = [&](const char* target, const char* result, const char* field,
                             const std::string& with) {
      request["compare"].push_back(
          {{"key", name_of(key)}, {"target", target}, {"result", result}, {field, with}});
    };
    if (expected.empty()) {
      compare("MOD", "EQUAL", "mod_revision", "0");
    } else {
      compare("VALUE", "EQUAL", "value", to_base64(expected));
    }
    if (found != nullptr && !is_put(key))
      request["failure"].push_back({{"request_range", {{"key", name_of(key)}}}});
  }
  for (const auto& [key, value] : transaction.puts) {
    const std::string sealed = to_base64(etcd::seal(secret_, {key}, value));
    request["success"].push_back({{"request_put", {{"key", name_of(key)}, {"value", sealed}}}});
    request["failure"].push_back({{"request_range", {{"key", name_of(key)}}}});
  }
  for (const std::string& key : transaction.erases)
    request["success"].push_back({{"request_delete_range", {{"key", name_of(key)}}}});

  // The session may send the request twice, and the copy that is applied second fails its comparisons. So a
  // failure reads the keys, and counts as success if they already hold all that was to be put.
  const auto holds_its_puts = [&](const json& reply) {
    std::vector<Pair> held;
    for (const json& response : reply.value("responses", json::array())) {
      for (const Stored& stored : parse_range(response.at("response_range"))) {
        if (found != nullptr) found->push_back(stored);
        if (auto value = etcd::unseal(secret_, stored.place, stored.sealed);
            value && is_put(stored.place.key))
          held.push_back({stored.place.key, *value});
      }
    }
    return !held.empty() && held == transaction.puts;
  };
  bool applied = false;
  const auto read = [&](const json& reply) {
    applied = reply.value("succeeded", false) || holds_its_puts(reply);
  };
  if (co_await call("kv/txn", std::move(request), read) && !applied)
    last_error_ = keys + " has changed in etcd";
  co_return applied;
}

// The put is in the branch that is never taken. etcd still checks it against its quota and writes the request
// to its log, but makes no revision that would have to be compacted. The request and the reply are as large
// as a real commit's, because a path may drop only large packets.
Task<bool> EtcdCoordinator::could_commit() {
  const json never = {
      {"key", name_of("trial")}, {"target", "MOD"}, {"result", "LESS"}, {"mod_revision", "0"}};
  const json put = {
      {"request_put", {{"key", name_of("trial")}, {"value", to_base64(std::string(kTrialBytes, ' '))}}}};
  const json a_view = {{"request_range", {{"key", name_of(view_key(ShardId{0}))}}}};
  return call("kv/txn", {{"compare", json::array({never})},
                         {"success", json::array({put})},
                         {"failure", json::array({a_view})}});
}

Task<bool> EtcdCoordinator::compact(int64_t revision) {
  // A zero byte stands for either end of all keys.
  const std::string edge(1, '\0');
  for (const auto& [from, to] : std::array{std::pair(edge, prefix_), std::pair(end_of(prefix_), edge)}) {
    const json others = {{"key", to_base64(from)}, {"range_end", to_base64(to)}, {"count_only", true}};
    bool has_none = false;
    co_await call("kv/range", others, [&](const json& range) { has_none = integer(range, "count") == 0; });
    if (!has_none) co_return false;
  }
  const json request = {{"revision", std::to_string(revision)}};
  co_return co_await call("kv/compaction", request);
}

// Pages that a compaction has freed still count against the quota, but etcd fills them before it grows.
Task<std::optional<Coordinator::Usage>> EtcdCoordinator::usage() {
  std::optional<Usage> found;
  co_await call("maintenance/status", json::object(), [&](const json& status) {
    Usage told{.used_bytes = std::stoull(status.at("dbSizeInUse").get<std::string>())};
    if (const int64_t quota = integer(status, "dbSizeQuota"); quota > 0) told.quota_bytes = quota;
    found = told;
  });
  co_return found;
}

Task<bool> EtcdCoordinator::announce(std::string key, std::string value, Duration ttl) {
  // The lease of another key is left to lapse. One that has lapsed is renewed without a TTL.
  bool alive = false;
  const auto read_ttl = [&](const json& lease) { alive = integer(lease, "TTL") > 0; };
  if (announced_.place.key == key &&
      !co_await call("lease/keepalive", {{"ID", announced_.place.lease}}, read_ttl))
    co_return false;
  const auto read_id = [&](const json& lease) { announced_ = {{key, lease.at("ID")}}; };
  const std::string seconds = std::to_string(std::chrono::ceil<std::chrono::seconds>(ttl).count());
  if (!alive && !co_await call("lease/grant", {{"TTL", seconds}}, read_id)) co_return false;

  const std::string sealed = etcd::seal(secret_, announced_.place, value);
  if (std::exchange(announced_.sealed, "") != sealed) {
    const json put = {{"key", name_of(key)}, {"value", to_base64(sealed)}, {"lease", announced_.place.lease}};
    if (!co_await call("kv/put", put)) co_return false;
  }
  announced_.sealed = sealed;

  const Secret::Values secrets = secret_.values();
  if (secrets.size() == 1 && announced_.accepts.empty()) co_return true;
  const etcd::Place place{kAcceptsPrefix + key, announced_.place.lease};
  const std::string accepts = etcd::seal(secrets.back(), place, "");
  const json put = {{"key", name_of(place.key)}, {"value", to_base64(accepts)}, {"lease", place.lease}};
  if (announced_.accepts != accepts && co_await call("kv/put", put)) announced_.accepts = accepts;
  co_return true;
}

Task<std::vector<std::string>> EtcdCoordinator::reseal() {
  const Secret::Values secrets = secret_.values();
  const auto all = co_await list_sealed("");
  if (!all) co_return std::vector{last_error_};
  const auto has_seal = [&](const std::string& key, const std::string& secret) {
    return std::ranges::any_of(*all, [&](const Stored& stored) {
      return stored.place.key == key && etcd::unseal(secret, stored.place, stored.sealed);
    });
  };
  std::vector<std::string> problems;
  for (const Stored& stored : *all) {
    const std::string& key = stored.place.key;
    if (!key.starts_with(kKeeperPrefix)) continue;
    const std::string keeper = "keeper " + key.substr(std::strlen(kKeeperPrefix));
    if (!has_seal(key, secrets.front())) {
      problems.push_back(keeper + ": it does not use the first secret");
    } else if (secrets.size() > 1 && !has_seal(kAcceptsPrefix + key, secrets.back())) {
      problems.push_back(keeper + ": it does not accept the second secret");
    }
  }
  if (!problems.empty()) co_return problems;
  for (const auto& [place, sealed, revision] : *all) {
    if (!place.lease.empty() || etcd::unseal(secrets.front(), place, sealed)) continue;
    const std::optional<std::string> value = etcd::unseal(secret_, place, sealed);
    if (value) {
      const Transaction again{.puts = {{place.key, *value}}};
      co_await try_to_transact(again, {{place.key, sealed}}, nullptr);
    }
    if (value || place.key == kSpecKey || place.key.starts_with(kViewPrefix))
      problems.push_back(prefix_ + place.key + " in etcd: it is not sealed with the first secret");
  }
  co_return problems;
}

Task<bool> EtcdCoordinator::withdraw() {
  const std::string lease = std::exchange(announced_, {}).place.lease;
  co_return lease.empty() || co_await call("lease/revoke", {{"ID", lease}});
}

}  // namespace tessera::keeper
