#include "net/service.h"

#include <fcntl.h>
#include <sys/resource.h>

#include <boost/algorithm/string/trim.hpp>
#include <fstream>
#include <system_error>

#include "base/bytes.h"
#include "net/descriptor.h"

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

void check_length(const std::string& secret, const std::string& path) {
  if (secret.size() < kLeastSecretBytes)
    throw std::runtime_error("the secret in " + path + " could be guessed: it needs at least 16 bytes");
}

std::string read_own_secret(const std::string& path) {
  std::string secret = read_secret(path);
  check_length(secret, path);
  return secret;
}

void hold_standard_descriptors() {
  for (const int number : {STDIN_FILENO, STDOUT_FILENO, STDERR_FILENO}) {
    // open() takes the lowest free number, which is this one.
    if (::fcntl(number, F_GETFD) < 0)
      or_throw(::open("/dev/null", number == STDIN_FILENO ? O_WRONLY : O_RDONLY), "cannot open /dev/null");
  }
}

void allow_many_connections() {
  rlimit files{};
  ::getrlimit(RLIMIT_NOFILE, &files);
  files.rlim_cur = files.rlim_max;
  ::setrlimit(RLIMIT_NOFILE, &files);

  // Once a process has threads, each doubling of its table of descriptors stalls for an RCU grace period,
  // which is tens of milliseconds on a busy machine. A storm of connections would meet several, so the table
  // grows now.
  constexpr rlim_t kExpected = 8192;
  const Descriptor any(::open("/", O_PATH | O_CLOEXEC));
  const Descriptor high(::fcntl(any.get(), F_DUPFD_CLOEXEC, std::min(kExpected, files.rlim_max) - 1));
}

}  // namespace tessera::net
