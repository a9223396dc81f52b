#include "etcd/session.h"

#include <sodium.h>

#include <charconv>
#include <cmath>
#include <deque>
#include <ranges>

#include "format/hash.h"

namespace tessera::etcd {
namespace {

using nlohmann::json;

constexpr int kBase64 = sodium_base64_VARIANT_ORIGINAL;
// A request that was forwarded to a leader who has just died is never answered, so sending it again soon is
// what lets a failover commit right after an election.
constexpr Duration kBetweenSends = 250ms;
// How long a census waits for the remaining members once one has answered.
constexpr Duration kCensusGrace = 500ms;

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

// Returns what a member's metrics show of it. Nothing in its API would do for the start time: a restore can
// leave the ids of the cluster and the member, the raft term and the leases as they were.
Answer parse_metrics(const HttpReply& reply) {
  double started_s = 0;
  size_t peers = 0;
  for (const auto part : std::views::split(reply.body, '\n')) {
    constexpr std::string_view kStart = "process_start_time_seconds ";
    const std::string_view line(part.begin(), part.end());
    if (line.starts_with(kStart))
      std::from_chars(line.data() + kStart.size(), line.data() + line.size(), started_s);
    peers += line.starts_with("etcd_network_active_peers{") && line.ends_with("} 1") ? 1 : 0;
  }
  if (reply.status != 200 || started_s <= 0 || reply.date_s < 0)
    return {.error = "it shows no start time or date"};
  return {
      .body = {{"started_ms", std::llround(started_s * 1000)}, {"date_s", reply.date_s}, {"peers", peers}}};
}

std::string member_id_in(const json& object, const char* field) {
  return object.contains(field) ? object.at(field).dump() : "";
}

std::string cluster_id_of(const json& body) {
  const json& header = body.at("header");
  return header.contains("cluster_id") ? header.at("cluster_id").dump() : "none";
}

}  // namespace

std::string to_base64(Bytes bytes) {
  std::string text(sodium_base64_encoded_len(bytes.size(), kBase64), '\0');
  sodium_bin2base64(text.data(), text.size(), reinterpret_cast<const unsigned char*>(bytes.data()),
                    bytes.size(), kBase64);
  text.pop_back();
  return text;
}

std::string from_base64(const std::string& text) {
  std::string bytes(text.size(), '\0');
  size_t length = 0;
  if (sodium_base642bin(reinterpret_cast<unsigned char*>(bytes.data()), bytes.size(), text.data(),
                        text.size(), nullptr, &length, nullptr, kBase64) != 0) {
    throw std::runtime_error("it is not base64");
  }
  bytes.resize(length);
  return bytes;
}

// One request, under way to several members. Destroying it cancels those that are unanswered.
class Session::Race {
 public:
  struct Arrival {
    size_t member = 0;
    Answer answer;
  };
  using Parser = Answer (*)(const HttpReply&);

  Race(Session& session, net::Loop& loop, std::string path, std::string request, Parser parser = parse)
      : session_(session),
        loop_(loop),
        path_(std::move(path)),
        request_(std::move(request)),
        parser_(parser) {}

  void send_to(size_t member) { send_to(session_.config_.etcd[member], member); }
  void send_to(const std::string& address, size_t member = 0) {
    problems_.try_emplace(member, "no answer");
    ++unanswered_;
    const auto deliver = [&loop = loop_, inbox = std::weak_ptr(inbox_), member,
                          parser = parser_](HttpReply reply) {
      loop.post([inbox, member, parser, reply = std::move(reply)] {
        if (const auto open = inbox.lock()) {
          open->arrivals.push_back({member, parser(reply)});
          open->arrived.notify();
        }
      });
    };
    requests_.push_back(session_.http_.send(address, path_, request_, deliver));
  }

  // Returns nothing if no reply comes by then.
  Task<std::optional<Arrival>> next(Time deadline) {
    if (inbox_->arrivals.empty() && loop_.now() < deadline)
      co_await inbox_->arrived.wait_at_most(deadline - loop_.now());
    if (inbox_->arrivals.empty()) co_return std::nullopt;
    Arrival arrival = std::move(inbox_->arrivals.front());
    inbox_->arrivals.pop_front();
    --unanswered_;
    if (!arrival.answer.error.empty()) problems_[arrival.member] = arrival.answer.error;
    co_return arrival;
  }

  size_t unanswered() const { return unanswered_; }
  void blame(size_t member, std::string problem) { problems_[member] = std::move(problem); }
  std::string problems() const {
    std::string text;
    for (const auto& [member, problem] : problems_)
      text += (text.empty() ? "etcd at " : "; at ") + session_.config_.etcd[member] + ": " + problem;
    return text;
  }

 private:
  struct Inbox {
    Signal arrived;
    std::deque<Arrival> arrivals;
  };

  Session& session_;
  net::Loop& loop_;
  const std::string path_;
  const std::string request_;
  const Parser parser_;
  std::shared_ptr<Inbox> inbox_ = std::make_shared<Inbox>(Signal(loop_));
  std::map<size_t, std::string> problems_;
  size_t unanswered_ = 0;
  std::vector<HttpClient::Request> requests_;
};

Session::Session(const Config& config) : config_(config), http_(config), cluster_ids_(config.etcd.size()) {}

Task<Answer> Session::call(net::Loop& loop, std::string path, json request) {
  if (config_.etcd.empty()) co_return Answer{.error = "the configuration file names no etcd"};
  if (members_to_try().empty()) {
    if (std::string problem = co_await take_census(loop); !problem.empty())
      co_return Answer{.error = problem};
  }
  const std::vector<size_t> members = members_to_try();
  Race race(*this, loop, std::move(path), request.dump());
  const Answer answer = co_await first_answer(loop, race, members);
  // A member that was left out may have been joined to the others since.
  const std::scoped_lock lock(mutex_);
  if (!answer.error.empty() && members.size() < config_.etcd.size()) cluster_id_.clear();
  co_return answer;
}

Task<Answer> Session::first_answer(net::Loop& loop, Race& race, std::vector<size_t> members) {
  std::deque<size_t> circle(members.begin(), members.end());  // Without those that have failed.
  const Time deadline = loop.now() + kCallLimit;
  for (Time next_send; loop.now() < deadline && (!circle.empty() || race.unanswered() > 0);) {
    if (!circle.empty() && loop.now() >= next_send) {
      race.send_to(circle.front());
      std::ranges::rotate(circle, std::next(circle.begin()));
      next_send = loop.now() + kBetweenSends;
    }
    auto arrival = co_await race.next(circle.empty() ? deadline : std::min(deadline, next_send));
    if (!arrival) continue;
    if (arrival->answer.error.empty()) {
      if (accept(arrival->member, arrival->answer.body)) co_return std::move(arrival->answer);
      race.blame(arrival->member, "it answers for another etcd");
    }
    std::erase(circle, arrival->member);
    next_send = Time();
  }
  co_return Answer{.error = members.empty() ? "etcd has just been replaced" : race.problems()};
}

Task<Session::Answers> Session::call_each(net::Loop& loop, std::string path, json request,
                                          std::vector<EtcdRun> enough, bool patient) {
  Poll poll{.ended = Signal(loop), .began = loop.now()};
  if (!advertised()) co_await list_members(loop);
  if (members_to_try().empty()) std::ignore = co_await take_census(loop);
  std::vector<Contact> members = advertised().value_or(std::vector<Contact>());
  for (const size_t member : members_to_try()) {
    if (std::ranges::count(members, config_.etcd[member], &Contact::address) == 0)
      members.push_back({config_.etcd[member]});
  }
  poll.asking = members.size();
  Scope asks;
  for (const Contact& member : members) asks.spawn(call_member(loop, member, path, request.dump(), poll));
  const auto are_enough = [&] {
    std::vector<EtcdRun> runs;
    runs.reserve(poll.answers.size());
    for (const auto& [id, answer] : poll.answers) runs.push_back(answer.first.run);
    return are_most_of(runs, enough);
  };
  for (Time deadline = loop.now() + kCallLimit; poll.asking > 0 && loop.now() < deadline && !are_enough();) {
    co_await poll.ended.wait_at_most(deadline - loop.now());
    if (!patient && !poll.answers.empty()) deadline = std::min(deadline, loop.now() + kCensusGrace);
  }
  const auto answers = std::views::values(poll.answers);
  co_return Answers(answers.begin(), answers.end());
}

Task<> Session::call_member(net::Loop& loop, Contact member, std::string path, std::string request,
                            Poll& poll) {
  const Time deadline = loop.now() + kCallLimit;
  Race asking(*this, loop, std::move(path), std::move(request));
  asking.send_to(member.address);
  auto answered = co_await asking.next(deadline);
  if (answered && answered->answer.error.empty()) {
    const std::string id = member_id_in(answered->answer.body.at("header"), "member_id");
    const int64_t asked_after_ms = (loop.now() - poll.began) / 1ms;
    Race identifying(*this, loop, "/metrics", "", parse_metrics);
    identifying.send_to(member.address);
    const auto shown = co_await identifying.next(deadline);
    // An address in the file may lead to another member each time, so an advertised one counts first.
    const bool counts = member.id.empty() ? !poll.answers.contains(id) : member.id == id;
    if (shown && shown->answer.error.empty() && counts) {
      const json& metrics = shown->answer.body;
      poll.answers[id] = {{.run = checksum(id) + metrics.at("started_ms").get<EtcdRun>(),
                           .latest_ms = ((metrics.at("date_s").get<int64_t>() + 1) * 1000) - asked_after_ms,
                           .members_up = metrics.at("peers").get<size_t>() + 1},
                          answered->answer.body};
    }
  }
  --poll.asking;
  poll.ended.notify();
}

Task<size_t> Session::list_members(net::Loop& loop) {
  constexpr std::string_view kScheme = "http://";
  const Answer answer = co_await call(loop, "/v3/cluster/member/list", json::object());
  if (!answer.error.empty()) co_return 0;
  const json members = answer.body.value("members", json::array());
  std::vector<Contact> contacts;
  // A file that names each member may do so through tunnels, which must not be bypassed.
  for (const json& member : members.size() > config_.etcd.size() ? members : json::array()) {
    for (const json& url : member.contains("clientURLs") ? member.at("clientURLs") : json::array()) {
      if (const std::string text = url.is_string() ? url.get<std::string>() : ""; text.starts_with(kScheme))
        contacts.push_back({text.substr(kScheme.size()), member_id_in(member, "ID")});
    }
  }
  const std::scoped_lock lock(mutex_);
  advertised_ = std::move(contacts);
  co_return members.size();
}

std::optional<std::vector<Session::Contact>> Session::advertised() {
  const std::scoped_lock lock(mutex_);
  return advertised_;
}

// Returns nothing while a census is due.
std::vector<size_t> Session::members_to_try() {
  const std::scoped_lock lock(mutex_);
  std::vector<size_t> members;
  for (size_t step = 0; step < cluster_ids_.size() && !cluster_id_.empty(); ++step) {
    const size_t member = (preferred_ + step) % cluster_ids_.size();
    if (cluster_ids_[member].empty() || cluster_ids_[member] == cluster_id_) members.push_back(member);
  }
  return members;
}

bool Session::accept(size_t member, const json& body) {
  const std::scoped_lock lock(mutex_);
  cluster_ids_[member] = cluster_id_of(body);
  // An etcd that is restored from a snapshot gets a new id, so this member may be the first to say so.
  if (cluster_ids_[member] != cluster_id_) cluster_id_.clear();
  if (!cluster_id_.empty()) preferred_ = member;
  return !cluster_id_.empty();
}

// Several etcds that were never joined each work, and would pass for one until the first stops answering. So
// an etcd is used only if most of the addresses belong to it, or all of those that answer.
Task<std::string> Session::take_census(net::Loop& loop) {
  // A member answers this by itself, even without a leader.
  const json request = {{"key", to_base64(config_.etcd_prefix)}, {"serializable", true}};
  Race race(*this, loop, "/v3/kv/range", request.dump());
  for (size_t member = 0; member < config_.etcd.size(); ++member) race.send_to(member);
  std::vector<std::string> ids(config_.etcd.size());
  std::map<std::string, size_t> votes;
  std::string winner;
  size_t quickest = 0;
  for (Time deadline = loop.now() + kCallLimit; winner.empty() && race.unanswered() > 0;) {
    const auto arrival = co_await race.next(deadline);
    if (!arrival) break;
    if (!arrival->answer.error.empty()) continue;
    const std::string& id = ids[quickest = arrival->member] = cluster_id_of(arrival->answer.body);
    race.blame(arrival->member, "cluster id " + id);
    if (2 * ++votes[id] > ids.size()) winner = id;
    deadline = std::min(deadline, loop.now() + kCensusGrace);
  }
  if (votes.size() == 1) winner = votes.begin()->first;
  if (votes.empty()) co_return race.problems();
  if (winner.empty())
    co_return "the etcd addresses belong to separate etcds, which were never joined: " + race.problems();

  const std::scoped_lock lock(mutex_);
  cluster_id_ = winner;
  cluster_ids_ = ids;
  preferred_ = quickest;
  co_return "";
}

}  // namespace tessera::etcd
