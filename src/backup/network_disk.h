// The disk of an archiver that runs elsewhere. Threads may share it.
#pragma once

#include <future>

#include "archive/remote_disk.h"
#include "backup/reception.h"

namespace tessera::backup {

class NetworkDisk final : public archiver::RemoteDisk {
 public:
  NetworkDisk(std::string address, Secret secret)
      : address_(std::move(address)), secret_(std::move(secret)) {}
  ~NetworkDisk() override;

  // Empty if it does not answer.
  std::optional<archiver::Welcome> welcome();

 private:
  using Take = std::function<void(Bytes)>;

  void ask(Bytes message, const Take& take) override;
  Task<> converse(Env& env, Bytes message, const Take& take, std::shared_ptr<std::promise<void>> done);
  Task<> hang_up();

  const std::string address_;
  const Secret secret_;
  std::string greeting_;
  std::vector<std::unique_ptr<archiver::Pipe>> idle_;
  LoopThread thread_;
};

}  // namespace tessera::backup
