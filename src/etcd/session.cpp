#include "etcd/session.h"

#include <sodium.h>

#include <numeric>

#include "net/service.h"

namespace tessera::etcd {
namespace {

using nlohmann::json;

constexpr int kBase64 = sodium_base64_VARIANT_ORIGINAL;
// How often a late call asks whether it should be sent again.
constexpr Duration kBetweenLooks = 50ms;
// How long a census waits for the remaining members once one has answered.
constexpr Duration kCensusGrace = 500ms;
constexpr Duration kAfterFailedLogin = 1s;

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

Session::Session(const Config& config) : config_(config), http_(config), cluster_ids_(config.etcd.size()) {}

Task<Answer> Session::call(net::Loop& loop, std::string path, json request) {
  if (config_.etcd.empty()) co_return Answer{.error = "the configuration file names no etcd"};
  HttpPost post{std::move(path), request.dump(), token()};
  const Time began = loop.now();
  Answer answer = co_await send(loop, post);
  // A token names a revision, for which etcd waits before it judges the token. One that has lost data is
  // silent.
  if (!answer.error.empty() && loop.now() >= began + kCallLimit) {
    const std::scoped_lock lock(mutex_);
    if (token_ == post.token) token_.clear();
  }
  if (!asks_for_a_login(answer.error)) co_return answer;
  answer.error = co_await replace_token(loop, post.token);
  if (!answer.error.empty()) co_return answer;
  post.token = token();
  co_return co_await send(loop, std::move(post));
}

bool Session::asks_for_a_login(const std::string& error) const {
  return !config_.etcd_access.user.empty() &&
         std::ranges::any_of(
             std::array{"invalid auth token", "user name is empty", "revision of auth store is old"},
             [&](const char* words) { return error.find(words) != std::string::npos; });
}

std::string Session::token() {
  const std::scoped_lock lock(mutex_);
  return token_;
}

// etcd hashes the password slowly, so one call logs in for all.
Task<std::string> Session::replace_token(net::Loop& loop, std::string refused) {
  const auto turn = std::make_shared<char>();
  for (const Time deadline = loop.now() + kCallLimit;; co_await sleep_for(loop, kBetweenLooks)) {
    const std::scoped_lock lock(mutex_);
    if (token_ != refused) co_return "";
    if (loop.now() < next_login_) co_return login_problem_;
    if (loop.now() >= deadline) co_return "etcd has yet to answer a login";
    if (!logging_in_.expired()) continue;
    logging_in_ = turn;
    break;
  }
  const Answer answer = co_await log_in(loop);
  const std::scoped_lock lock(mutex_);
  login_problem_ = answer.error;
  if (answer.error.empty()) {
    token_ = answer.body.at("token");
  } else {
    next_login_ = loop.now() + kAfterFailedLogin;
  }
  co_return answer.error;
}

// It needs no census, which may itself need a login. etcd would refuse it if it came with an expired token.
Task<Answer> Session::log_in(net::Loop& loop) {
  json login = {{"name", config_.etcd_access.user}};
  try {
    login["password"] = net::read_secret(config_.etcd_access.password_file);
  } catch (const std::runtime_error& problem) {
    co_return Answer{.error = std::string("etcd_password_file: ") + problem.what()};
  }
  Race race(loop, http_, config_.etcd,
            {"/v3/auth/authenticate", login.dump(-1, ' ', false, json::error_handler_t::replace)});
  std::vector<size_t> members = members_to_try();
  if (members.empty()) {
    members.resize(config_.etcd.size());
    std::iota(members.begin(), members.end(), 0);
  }
  co_return co_await first_answer(loop, race, members, [](size_t /*member*/, const json& body) {
    return body.contains("token") && body.at("token").is_string();
  });
}

Task<Answer> Session::send(net::Loop& loop, HttpPost post) {
  if (members_to_try().empty()) {
    if (std::string problem = co_await take_census(loop); !problem.empty())
      co_return Answer{.error = problem};
  }
  const std::vector<size_t> members = members_to_try();
  Race race(loop, http_, config_.etcd, std::move(post));
  const Answer answer = co_await first_answer(loop, race, members, std::bind_front(&Session::accept, this));
  // A member that was left out may have been joined to the others since.
  const std::scoped_lock lock(mutex_);
  if (!answer.error.empty() && members.size() < config_.etcd.size()) cluster_id_.clear();
  co_return answer;
}

Task<Answer> Session::first_answer(net::Loop& loop, Race& race, std::vector<size_t> members,
                                   Accepts accepts) {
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
      if (accepts(arrival->member, arrival->answer.body)) {
        const std::scoped_lock lock(mutex_);
        resends_[race.path()].note_answer(arrival->sent_at, loop.now());
        co_return std::move(arrival->answer);
      }
      race.blame(arrival->member, "it answers for another etcd");
    }
    if (asks_for_a_login(arrival->answer.error)) break;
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
  Race race(loop, http_, config_.etcd, {"/v3/kv/range", request.dump(), token()});
  for (size_t member = 0; member < config_.etcd.size(); ++member) race.send_to(member);
  std::vector<std::string> ids(config_.etcd.size());
  std::map<std::string, size_t> votes;
  std::string winner;
  size_t quickest = 0;
  for (Time deadline = loop.now() + kCallLimit; winner.empty() && race.unanswered() > 0;) {
    const auto arrival = co_await race.next(deadline);
    if (!arrival) break;
    if (asks_for_a_login(arrival->answer.error)) co_return race.problems();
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
