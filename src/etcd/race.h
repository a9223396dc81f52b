// One request, under way to several members of etcd. Destroying it cancels the copies that are unanswered.
#pragma once

#include <deque>
#include <nlohmann/json.hpp>

#include "etcd/http_client.h"
#include "net/resolver.h"

namespace tessera::etcd {

struct Answer {
  nlohmann::json body;
  std::string error;  // Empty if etcd has answered.
};

class Race {
 public:
  struct Arrival {
    size_t member = 0;
    Time sent_at;
    Answer answer;
  };

  // `members` are as in Config::etcd.
  Race(net::Loop& loop, HttpClient& http, std::span<const std::string> members, HttpPost post)
      : loop_(loop), http_(http), members_(members), post_(std::move(post)) {}

  void send_to(size_t member);
  // Returns nothing if no reply comes by then.
  Task<std::optional<Arrival>> next(Time deadline);

  const std::string& path() const { return post_.path; }
  Time began() const { return began_; }
  Time last_sent() const { return copies_.back().sent_at; }
  size_t sends() const { return copies_.size(); }
  size_t unanswered() const { return unanswered_; }
  void blame(size_t member, std::string problem) { problems_[member] = std::move(problem); }
  std::string problems() const;

 private:
  struct Copy {
    size_t member = 0;
    Time sent_at;
    net::Resolver::Question name;
    std::deque<net::Endpoint> untried;  // It is on its way to the first.
    HttpClient::Request request;
  };

  void post(Copy& copy);
  void take_reply(Copy& copy, const HttpReply& reply);

  net::Loop& loop_;
  HttpClient& http_;
  const std::span<const std::string> members_;
  const HttpPost post_;
  const Time began_ = loop_.now();
  const std::shared_ptr<void> alive_ = std::make_shared<char>();
  Signal arrived_{loop_};
  std::deque<Arrival> arrivals_;
  std::map<size_t, std::string> problems_;
  size_t unanswered_ = 0;
  std::deque<Copy> copies_;
};

}  // namespace tessera::etcd
