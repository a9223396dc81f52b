#include "etcd/session.h"

#include <sodium.h>

#include <deque>

namespace tessera::etcd {
namespace {

using nlohmann::json;

constexpr int kBase64 = sodium_base64_VARIANT_ORIGINAL;
// How often a late call asks whether it should be sent again.
constexpr Duration kBetweenLooks = 50ms;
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
    Time sent_at;
    Answer answer;
  };

  Race(Session& session, net::Loop& loop, std::string path, std::string request)
      : session_(session), loop_(loop), path_(std::move(path)), request_(std::move(request)) {}

  void send_to(size_t member) {
    problems_.try_emplace(member, "no answer");
    ++unanswered_;
    last_sent_ = loop_.now();
    const auto deliver = [&loop = loop_, inbox = std::weak_ptr(inbox_), member,
                          sent_at = last_sent_](HttpReply reply) {
      loop.post([inbox, member, sent_at, reply = std::move(reply)] {
        if (const auto open = inbox.lock()) {
          open->arrivals.push_back({member, sent_at, parse(reply)});
          open->arrived.notify();
        }
      });
    };
    requests_.push_back(session_.http_.send(session_.config_.etcd[member], path_, request_, deliver));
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

  const std::string& path() const { return path_; }
  Time began() const { return began_; }
  Time last_sent() const { return last_sent_; }
  size_t sends() const { return requests_.size(); }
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
  const Time began_ = loop_.now();
  Time last_sent_;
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
  if (members.empty()) co_return Answer{.error = "etcd has just been replaced"};
  race.send_to(members.front());
  for (const Time deadline = race.began() + kCallLimit; loop.now() < deadline && race.unanswered() > 0;) {
    const Time next_look = std::max(race.last_sent() + Resends::kBetweenScouts, loop.now() + kBetweenLooks);
    auto arrival = co_await race.next(std::min(deadline, next_look));
    if (!arrival) {
      if (const auto member = pick_for_resend(race, members, loop.now())) race.send_to(*member);
      continue;
    }
    if (arrival->answer.error.empty()) {
      if (accept(arrival->member, arrival->answer.body)) {
        const std::scoped_lock lock(mutex_);
        resends_[race.path()].note_answer(arrival->sent_at, loop.now());
        co_return std::move(arrival->answer);
      }
      race.blame(arrival->member, "it answers for another etcd");
    }
    const auto failed = std::ranges::find(members, arrival->member);
    if (failed == members.end()) continue;
    const auto next = members.erase(failed);
    std::ranges::rotate(members, next);
    if (!members.empty()) race.send_to(members.front());
  }
  co_return Answer{.error = race.problems()};
}

std::optional<size_t> Session::pick_for_resend(const Race& race, std::span<const size_t> members, Time now) {
  if (members.empty() || now >= race.began() + kCallLimit) return std::nullopt;
  const std::scoped_lock lock(mutex_);
  Resends& resends = resends_[race.path()];
  const Resends::Step step = resends.next_step(race.began(), race.last_sent(), now);
  if (step == Resends::Step::kWait) return std::nullopt;
  if (step == Resends::Step::kScout) return members[resends.scouts() % members.size()];
  return std::ranges::count(members, preferred_) != 0 ? preferred_ : members[race.sends() % members.size()];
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
