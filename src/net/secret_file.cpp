#include "net/secret_file.h"

#include <boost/algorithm/string/trim.hpp>
#include <condition_variable>
#include <filesystem>
#include <mutex>

#include "net/guest.h"
#include "net/service.h"
#include "verbs/env.h"

namespace tessera::net {
namespace {

using Clock = std::chrono::steady_clock;

constexpr Duration kBetweenReads = 500ms;
// Servers and keepers ask more often than this, so their thread stays. A client asks only when it dials.
constexpr Duration kThreadLingers = 3s;
constexpr Duration kLongestWait = 20ms;

// Handshakes ask amid requests, and a file system may hang. So another thread reads.
class SecretFile : public std::enable_shared_from_this<SecretFile> {
 public:
  SecretFile(const std::string& path, Secret::Values values)
      : path_(std::filesystem::absolute(path)), values_(std::move(values)) {}

  Secret::Values values() {
    std::unique_lock lock(mutex_);
    const Time now = asked_at_ = Clock::now();
    if (has_thread_ || now < read_at_ + kBetweenReads) return values_;
    try {
      start_guest_thread("tessera-secret", [file = weak_from_this()] {
        while (read_again(file.lock())) std::this_thread::sleep_for(kBetweenReads);
      }).detach();
    } catch (const std::system_error&) {
      return values_;
    }
    has_thread_ = true;
    was_read_.wait_for(lock, kLongestWait, [&] { return read_at_ >= now; });
    return values_;
  }

 private:
  std::optional<Secret::Values> try_to_read() const {
    try {
      if (!std::filesystem::is_regular_file(path_)) return std::nullopt;
      Secret::Values values = parse_secrets(read_secret(path_));
      check_length(values.front(), path_);
      return values;
    } catch (const std::exception&) {
      return std::nullopt;
    }
  }

  // Returns whether the thread should go on.
  static bool read_again(const std::shared_ptr<SecretFile>& file) {
    if (!file) return false;
    std::optional<Secret::Values> values = file->try_to_read();
    const std::scoped_lock lock(file->mutex_);
    if (values) file->values_ = std::move(*values);
    file->read_at_ = Clock::now();
    file->was_read_.notify_all();
    file->has_thread_ = file->read_at_ < file->asked_at_ + kThreadLingers;
    return file->has_thread_;
  }

  const std::string path_;
  std::mutex mutex_;  // Guards the rest.
  std::condition_variable was_read_;
  Secret::Values values_;
  Time read_at_ = Clock::now();
  Time asked_at_;
  bool has_thread_ = false;
};

}  // namespace

Secret::Values parse_secrets(const std::string& text) {
  constexpr Bytes kStart = "\naccept ";
  const size_t at = ("\n" + text + " ").find(kStart);
  if (at == std::string::npos) return {text};
  Secret::Values values{text.substr(0, at), (text + " ").substr(at + kStart.size() - 1)};
  for (std::string& value : values) boost::algorithm::trim(value);
  if (values[0].empty() || values[1].size() < kLeastSecretBytes ||
      values[1].find('\n') != std::string::npos) {
    throw std::runtime_error(
        "a secret file's line 'accept SECRET' comes last, behind the first secret, and needs at least 16 "
        "bytes");
  }
  return values;
}

Secret follow_secret(const std::string& path) {
  const auto file = std::make_shared<SecretFile>(path, parse_secrets(read_secret(path)));
  Secret secret;
  secret.values = [file] { return file->values(); };
  return secret;
}

Secret follow_own_secret(const std::string& path) {
  Secret secret = follow_secret(path);
  check_length(secret.values().front(), path);
  return secret;
}

}  // namespace tessera::net
