// The Coordinator that ships. It turns each call into requests on an etcd session, and seals every value.
#pragma once

#include "etcd/seal.h"
#include "etcd/session.h"
#include "keeper/coordinator.h"

namespace tessera::keeper {

class EtcdCoordinator final : public Coordinator {
 public:
  EtcdCoordinator(net::Loop& loop, std::shared_ptr<etcd::Session> session);
  // With a session of its own.
  EtcdCoordinator(net::Loop& loop, const Config& config)
      : EtcdCoordinator(loop, std::make_shared<etcd::Session>(config)) {}

  Task<std::optional<std::vector<Entry>>> list(std::string prefix) override;
  Task<bool> transact(Transaction transaction) override;
  Task<bool> could_commit() override;
  Task<bool> compact(int64_t revision) override;
  Task<std::optional<Usage>> usage() override;
  Task<bool> announce(std::string key, std::string value, Duration ttl) override;
  std::string last_error() const override { return last_error_; }
  bool was_denied() const override { return was_denied_; }

  // Ends the announcement now, so that others need not wait for it to lapse.
  Task<bool> withdraw();
  // Seals every value with the secret that this process proves, once all live keepers prove and accept the
  // same secrets. Returns what was in the way, or had to be sealed again, so call it until nothing was.
  Task<std::vector<std::string>> reseal();
  // How many calls etcd has not answered.
  uint64_t unanswered() const { return unanswered_; }
  const std::shared_ptr<etcd::Session>& session() const { return session_; }

 private:
  struct Stored {
    etcd::Place place;
    std::string sealed;
    int64_t revision = 0;
  };
  struct Announcement {
    etcd::Place place;
    std::string sealed;   // Empty unless it is known to be stored.
    std::string accepts;  // What was last stored under kAcceptsPrefix.
  };

  // Calls etcd, and hands the answer to `read`, which may throw if it makes no sense.
  Task<bool> call(std::string path, nlohmann::json request,
                  std::function<void(const nlohmann::json&)> read = {});
  Task<std::optional<std::vector<Stored>>> list_sealed(std::string prefix);
  // The values that were found where `expects` did not hold go to `found`, if that is not null.
  Task<bool> try_to_transact(const Transaction& transaction, std::vector<Pair> sealed_expects,
                             std::vector<Stored>* found);
  std::vector<Stored> parse_range(const nlohmann::json& range) const;
  std::string name_of(const std::string& key) const { return etcd::to_base64(prefix_ + key); }

  net::Loop& loop_;
  const std::shared_ptr<etcd::Session> session_;
  const std::string prefix_;
  const Secret secret_;
  Announcement announced_;
  std::string last_error_;
  bool was_denied_ = false;
  uint64_t unanswered_ = 0;
};

}  // namespace tessera::keeper
