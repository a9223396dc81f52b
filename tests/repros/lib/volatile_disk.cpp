// Preloaded into an archiver, it keeps each write in the process until its file is synced, as a disk's cache
// would. A kill then drops it. A tenth of the sectors reach the file early.
#include <sys/syscall.h>
#include <unistd.h>

#include <algorithm>
#include <map>
#include <mutex>
#include <random>
#include <string>
#include <vector>

namespace {

constexpr size_t kSectorBytes = 512;

struct Cache {
  std::mutex mutex;
  std::mt19937 random{std::random_device()()};
  std::map<int, std::vector<std::pair<off_t, std::string>>> unsynced;
};

Cache& cache() {
  static auto* const only = new Cache;
  return *only;
}

void flush(int fd) {
  const std::scoped_lock held(cache().mutex);
  for (const auto& [offset, bytes] : cache().unsynced[fd])
    ::syscall(SYS_pwrite64, fd, bytes.data(), bytes.size(), offset);
  cache().unsynced.erase(fd);
}

}  // namespace

// NOLINTBEGIN(readability-inconsistent-declaration-parameter-name)
extern "C" ssize_t pwrite(int fd, const void* data, size_t size, off_t offset) {
  const std::scoped_lock held(cache().mutex);
  const std::string& bytes =
      cache().unsynced[fd].emplace_back(offset, std::string(static_cast<const char*>(data), size)).second;
  for (size_t at = 0, length = 0; at < size; at += length) {
    length = std::min(size - at, kSectorBytes - ((offset + at) % kSectorBytes));
    if (cache().random() % 10 == 0) ::syscall(SYS_pwrite64, fd, &bytes[at], length, offset + at);
  }
  return static_cast<ssize_t>(size);
}

extern "C" int fdatasync(int fd) {
  ::usleep(1000);
  flush(fd);
  return 0;
}

extern "C" int close(int fd) {
  flush(fd);
  return static_cast<int>(::syscall(SYS_close, fd));
}
// NOLINTEND(readability-inconsistent-declaration-parameter-name)
