#include "net/secret_file.h"

#include <mutex>

#include "net/service.h"

namespace tessera::net {
namespace {

using Clock = std::chrono::steady_clock;

class SecretFiles {
 public:
  explicit SecretFiles(const std::filesystem::path& path)
      : path_(std::filesystem::absolute(path)), values_{read_secret(path)} {
    reread();
  }

  Secret::Values values() {
    const std::scoped_lock lock(mutex_);
    if (Clock::now() - read_at_ >= kSecretRereadInterval) reread();
    return values_;
  }

 private:
  // Returns nothing for a file that is missing, unreadable or only half written.
  static std::optional<std::string> try_to_read(const std::string& path) {
    std::error_code error;
    if (!std::filesystem::is_regular_file(path, error)) return std::nullopt;
    try {
      return read_own_secret(path);
    } catch (const std::runtime_error&) {
      return std::nullopt;
    }
  }

  void reread() {
    read_at_ = Clock::now();
    // In this order the new secret is seen even if its file is renamed between the two reads.
    const std::optional<std::string> next = try_to_read(path_ + ".next");
    const std::optional<std::string> in_force = try_to_read(path_);
    if (!in_force) return;
    values_ = {*in_force};
    if (next && next != in_force) values_.push_back(*next);
  }

  const std::string path_;
  std::mutex mutex_;
  Secret::Values values_;
  Clock::time_point read_at_;
};

}  // namespace

Secret follow_secret_file(const std::filesystem::path& path) {
  return Secret([files = std::make_shared<SecretFiles>(path)] { return files->values(); });
}

}  // namespace tessera::net
