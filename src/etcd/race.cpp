#include "etcd/race.h"

namespace tessera::etcd {
namespace {

using nlohmann::json;

// Returns the message of a reply. A streamed reply has one message a line, and wraps each in "result".
Answer parse(const HttpReply& reply) {
  if (reply.status == 0) return {.error = reply.body};
  json body = json::parse(reply.body.substr(0, reply.body.find('\n')), nullptr, false);
  // A streamed reply carries its "error" under status 200. From 3.6 on, other errors have only a "message".
  for (const char* field : {"error", "message"}) {
    if (body.contains(field)) return {.error = body.at(field).dump().substr(0, 200)};
  }
  if (reply.status == 404) return {.error = "it has no /v3/ gateway; set enable-grpc-gateway: true"};
  if (body.contains("result")) body = json(body.at("result"));
  if (reply.status == 200 && body.contains("header")) return {.body = std::move(body)};
  const std::string text =
      json(reply.body.substr(0, 120)).dump(-1, ' ', true, json::error_handler_t::replace);
  return {.error = "the answer (HTTP " + std::to_string(reply.status) + ") is not etcd's: " + text};
}

}  // namespace

// Names are resolved as the servers' are. libcurl would forget an address while the name service is down, and
// would keep its connections to one that the name has left.
void Race::send_to(size_t member) {
  problems_.try_emplace(member, "no answer");
  ++unanswered_;
  Copy& copy = copies_.emplace_back();
  copy.member = member;
  copy.sent_at = loop_.now();
  std::string_view address = members_[member];
  if (address.starts_with(kUnixScheme)) return post(copy);
  if (address.starts_with(kTlsScheme)) address.remove_prefix(kTlsScheme.size());
  copy.name.address = net::parse_address(address).value_or(net::Address{});
  copy.name.answer = [this, &copy](const net::Resolved& resolved) {
    copy.untried.assign(resolved.endpoints.begin(), resolved.endpoints.end());
    if (copy.untried.empty()) return take_reply(copy, {.body = "its name cannot be resolved"});
    post(copy);
  };
  loop_.resolver().ask(copy.name);
}

void Race::post(Copy& copy) {
  const auto deliver = [this, &copy, &loop = loop_, alive = std::weak_ptr(alive_)](HttpReply reply) {
    loop.post([this, &copy, alive, reply = std::move(reply)] {
      if (!alive.expired()) take_reply(copy, reply);
    });
  };
  const net::Endpoint* endpoint = copy.untried.empty() ? nullptr : &copy.untried.front();
  copy.request = http_.send(members_[copy.member], endpoint, post_, deliver);
}

void Race::take_reply(Copy& copy, const HttpReply& reply) {
  if (reply.status == 0 && copy.untried.size() > 1) {
    net::try_last(copy.name.address, copy.untried.front());
    copy.untried.pop_front();
    return post(copy);
  }
  copy.untried.clear();
  arrivals_.push_back({copy.member, copy.sent_at, parse(reply)});
  arrived_.notify();
}

Task<std::optional<Race::Arrival>> Race::next(Time deadline) {
  if (arrivals_.empty() && loop_.now() < deadline) co_await arrived_.wait_at_most(deadline - loop_.now());
  if (arrivals_.empty()) {
    for (const Copy& late : copies_) {
      if (!late.untried.empty()) net::try_last(late.name.address, late.untried.front());
    }
    co_return std::nullopt;
  }
  Arrival arrival = std::move(arrivals_.front());
  arrivals_.pop_front();
  --unanswered_;
  if (!arrival.answer.error.empty()) problems_[arrival.member] = arrival.answer.error;
  co_return arrival;
}

std::string Race::problems() const {
  std::string text;
  for (const auto& [member, problem] : problems_)
    text += (text.empty() ? "etcd at " : "; at ") + members_[member] + ": " + problem;
  return text;
}

}  // namespace tessera::etcd
