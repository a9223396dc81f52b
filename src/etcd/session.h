// A process's way to etcd: calls on its JSON gateway, which any one of its members may answer.
#pragma once

#include "etcd/race.h"
#include "etcd/resends.h"
#include "net/loop.h"

namespace tessera::etcd {

// The gateway spells bytes in base64 and 64-bit integers as strings, and leaves out false, zero and empty.
std::string to_base64(Bytes bytes);
// Throws if the text is not base64.
std::string from_base64(const std::string& text);

// The threads of a process share one session. Each call runs on its caller's loop.
class Session {
 public:
  // An etcd on a slow disk needs about this long, and still works.
  static constexpr Duration kCallLimit = 4s;

  explicit Session(const Config& config);

  // Sends the request to the member that answered last. If that one fails or is late, others get the
  // request too (see Resends). The first answer counts, so no member can hold up a call by
  // misbehaving. The request must therefore be safe to apply twice.
  Task<Answer> call(net::Loop& loop, std::string path, nlohmann::json request);

  const Config& config() const { return config_; }

 private:
  using Accepts = std::function<bool(size_t member, const nlohmann::json& body)>;

  bool asks_for_a_login(const std::string& error) const;
  std::string token();
  // Returns why it could not, if so.
  Task<std::string> replace_token(net::Loop& loop, std::string refused);
  Task<Answer> log_in(net::Loop& loop);
  Task<Answer> send(net::Loop& loop, HttpPost post);
  Task<Answer> first_answer(net::Loop& loop, Race& race, std::vector<size_t> members, Accepts accepts);
  Task<std::string> take_census(net::Loop& loop);
  std::vector<size_t> members_to_try();
  // Which of these members should get another copy of the request now, if any.
  std::optional<size_t> pick_for_resend(const Race& race, std::span<const size_t> members, Time now);
  bool accept(size_t member, const nlohmann::json& body);

  const Config config_;
  HttpClient http_;

  std::mutex mutex_;  // Guards what follows.
  size_t preferred_ = 0;
  std::map<std::string, Resends> resends_;  // By path.
  std::string cluster_id_;                  // Of the etcd in use. Empty while a census is due.
  std::vector<std::string> cluster_ids_;    // As each member last gave it.
  std::string token_;
  std::weak_ptr<void> logging_in_;  // It lasts while a call does that.
  std::string login_problem_;
  Time next_login_;
};

}  // namespace tessera::etcd
