// The gateway spells bytes in base64 and 64-bit integers as strings, and leaves out false, zero and empty.
#include "keeper/etcd_client.h"

#include <httplib.h>
#include <sodium.h>

#include <algorithm>
#include <nlohmann/json.hpp>
#include <stdexcept>

namespace tessera::keeper {
namespace {

using nlohmann::json;

constexpr int kBase64 = sodium_base64_VARIANT_ORIGINAL;
constexpr Duration kConnectLimit = 500ms;

std::string encode(const std::string& bytes) {
  std::string text(sodium_base64_encoded_len(bytes.size(), kBase64), '\0');
  sodium_bin2base64(text.data(), text.size(), reinterpret_cast<const unsigned char*>(bytes.data()),
                    bytes.size(), kBase64);
  text.pop_back();
  return text;
}

std::string decode(const std::string& text) {
  std::string bytes(text.size(), '\0');
  size_t length = 0;
  if (sodium_base642bin(reinterpret_cast<unsigned char*>(bytes.data()), bytes.size(), text.data(),
                        text.size(), nullptr, &length, nullptr, kBase64) != 0) {
    throw std::runtime_error("etcd sent bytes that are not base64");
  }
  bytes.resize(length);
  return bytes;
}

int64_t integer(const json& object, const char* name) { return std::stoll(object.value(name, "0")); }

// The first key past all that start with `prefix`. Prefixes are UTF-8, so no byte is 0xff.
std::string end_of(std::string prefix) {
  ++prefix.back();
  return prefix;
}

// A stream has one message a line, and may end with an error after a good answer.
json first_message(const std::string& body) {
  return json::parse(body.substr(0, body.find('\n')), nullptr, false);
}

// Why this is not an answer, if it is not one.
std::optional<std::string> find_problem(const httplib::Result& reply, const json& body) {
  // A streamed reply carries its "error" under status 200. From 3.6 on, other errors have only a "message".
  for (const char* field : {"error", "message"}) {
    if (body.contains(field)) return body.at(field).dump().substr(0, 200);
  }
  if (!reply) return reply.error() == httplib::Error::Connection ? "cannot connect" : "no answer";
  if (reply->status == 404) return "it has no /v3/ gateway; set enable-grpc-gateway: true";
  if (reply->status != 200 || !(body.contains("header") || body.contains("result"))) {
    return "the answer (HTTP " + std::to_string(reply->status) + ") is not etcd's";
  }
  return std::nullopt;
}

}  // namespace

EtcdClient::EtcdClient(const std::vector<std::string>& endpoints, std::string key_prefix)
    : key_prefix_(std::move(key_prefix)) {
  for (const std::string& address : endpoints) {
    auto http = std::make_unique<httplib::Client>("http://" + address);
    http->set_keep_alive(true);
    http->set_tcp_nodelay(true);
    http->set_connection_timeout(kConnectLimit);
    // With one endpoint there is nothing better to do than to wait for it.
    const Duration patience = endpoints.size() == 1 ? kCallLimit : kCallLimit / 2;
    http->set_read_timeout(patience);
    http->set_write_timeout(patience);
    endpoints_.push_back({address, std::move(http)});
  }
}

EtcdClient::~EtcdClient() = default;

// Every request is safe to send again: a commit that had been applied fails its comparison.
json EtcdClient::post(const std::string& path, const json& request) {
  httplib::Request call;
  call.method = "POST";
  call.path = path;
  call.body = request.dump();
  // Without the second, a member that is cut off from its quorum sits on some requests instead of refusing
  // them.
  call.headers = {{"Content-Type", "application/json"}, {"Grpc-Metadata-hasleader", "true"}};
  // etcd ends an error with a trailer, on which httplib fails and drops the body that it has read.
  std::string received;
  call.content_receiver = [&](const char* data, size_t size, uint64_t /*offset*/, uint64_t /*total*/) {
    received.append(data, size);
    return true;
  };
  const auto last_start = std::chrono::steady_clock::now() + kCallLimit * 3 / 4;
  std::string problems;
  for (size_t tried = 0; tried < endpoints_.size() && !aborted_; ++tried) {
    const Endpoint& endpoint = endpoints_[current_];
    received.clear();
    const httplib::Result reply = endpoint.http->send(call);
    json body = first_message(received);
    const std::optional<std::string> problem = find_problem(reply, body);
    if (!problem) return body;
    problems += (problems.empty() ? "etcd at " : "; at ") + endpoint.address + ": " + *problem;
    current_ = (current_ + 1) % endpoints_.size();
    if (std::chrono::steady_clock::now() > last_start) break;
  }
  throw std::runtime_error(problems);
}

std::vector<Coordinator::Entry> EtcdClient::list(const std::string& prefix) {
  const std::string first = key_prefix_ + prefix;
  const json reply = post("/v3/kv/range", {{"key", encode(first)}, {"range_end", encode(end_of(first))}});
  std::vector<Coordinator::Entry> entries;
  for (const json& pair : reply.value("kvs", json::array())) {
    entries.push_back({decode(pair.at("key")).substr(key_prefix_.size()), decode(pair.value("value", "")),
                       integer(pair, "mod_revision")});
  }
  // A lease outlives its key's deletion, and a put that timed out may land after a later one.
  const auto stands = [&](const auto& entry) {
    return entry.key == announced_.key && entry.value == announced_.value;
  };
  if (announced_.key.starts_with(prefix) && std::ranges::none_of(entries, stands)) announced_.value.reset();
  return entries;
}

bool EtcdClient::transact(const Coordinator::Transaction& transaction) {
  json compares = json::array();
  for (const auto& [key, expected] : transaction.expects) {
    const std::string name = encode(key_prefix_ + key);
    compares.push_back(
        expected.empty()
            ? json{{"key", name}, {"target", "MOD"}, {"result", "EQUAL"}, {"mod_revision", "0"}}
            : json{{"key", name}, {"target", "VALUE"}, {"result", "EQUAL"}, {"value", encode(expected)}});
  }
  json changes = json::array();
  for (const auto& [key, value] : transaction.puts)
    changes.push_back({{"request_put", {{"key", encode(key_prefix_ + key)}, {"value", encode(value)}}}});
  for (const std::string& key : transaction.erases)
    changes.push_back({{"request_delete_range", {{"key", encode(key_prefix_ + key)}}}});
  return post("/v3/kv/txn", {{"compare", compares}, {"success", changes}}).value("succeeded", false);
}

void EtcdClient::announce(const std::string& key, const std::string& value, Duration ttl) {
  // A lease that has lapsed is answered without a TTL. The lease of another key is left to lapse.
  if (announced_.lease.empty() || announced_.key != key ||
      integer(post("/v3/lease/keepalive", {{"ID", announced_.lease}}).at("result"), "TTL") <= 0) {
    const int64_t seconds = std::chrono::ceil<std::chrono::seconds>(ttl).count();
    const std::string lease = post("/v3/lease/grant", {{"TTL", std::to_string(seconds)}}).at("ID");
    announced_ = {.lease = lease, .key = key};
  }
  if (announced_.value == value) return;
  announced_.value.reset();
  post("/v3/kv/put",
       {{"key", encode(key_prefix_ + key)}, {"value", encode(value)}, {"lease", announced_.lease}});
  announced_.value = value;
}

void EtcdClient::withdraw() {
  const std::string lease = std::exchange(announced_, {}).lease;
  if (!lease.empty()) post("/v3/lease/revoke", {{"ID", lease}});
}

void EtcdClient::abort() {
  aborted_ = true;
  for (const Endpoint& endpoint : endpoints_) endpoint.http->stop();
}

}  // namespace tessera::keeper
