#include "net/service.h"

#include <sys/resource.h>

#include <boost/algorithm/string/trim.hpp>
#include <fstream>
#include <system_error>

#include "base/bytes.h"

namespace tessera::net {

constexpr size_t kLongestSecretFileBytes = 4 * kKiB;

std::string read_secret(const std::string& path) {
  std::ifstream file(path, std::ios::binary);
  std::string secret(kLongestSecretFileBytes + 1, '\0');
  file.read(secret.data(), static_cast<std::streamsize>(secret.size()));
  if (file.good()) throw std::runtime_error("the secret file " + path + " is longer than 4 KiB");
  if (!file.eof())
    throw std::system_error(errno, std::generic_category(), "cannot read the secret file " + path);
  secret.resize(file.gcount());
  boost::algorithm::trim(secret);
  if (secret.empty()) throw std::runtime_error("the secret file " + path + " is empty");
  return secret;
}

std::string read_own_secret(const std::string& path) {
  std::string secret = read_secret(path);
  if (secret.size() < 16)
    throw std::runtime_error("the secret in " + path + " could be guessed: it needs at least 16 bytes");
  return secret;
}

void allow_many_connections() {
  rlimit files{};
  ::getrlimit(RLIMIT_NOFILE, &files);
  files.rlim_cur = files.rlim_max;
  ::setrlimit(RLIMIT_NOFILE, &files);
}

}  // namespace tessera::net
