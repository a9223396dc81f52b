#include "memd/closer.h"

#include <fcntl.h>
#include <gtest/gtest.h>
#include <sys/wait.h>

#include <csignal>
#include <thread>

#include "support/process.h"

namespace tessera::memd {
namespace {

bool is_open(int descriptor) { return ::fcntl(descriptor, F_GETFD) >= 0; }

// A thread that ends stands for a process that has died and is still freeing its memory.
[[noreturn]] void lose_the_owner(int signal_for_the_closer, bool closes) {
  const int descriptor = ::open("/dev/null", O_RDONLY | O_CLOEXEC);
  pid_t closer = 0;
  bool was_open = false;
  std::thread([&] {
    closer = start_closer();
    const std::string name = "/proc/" + std::to_string(closer) + "/stat";
    const bool waits = support::eventually(
        [&] { return support::read_file(name).find("(memd-closer) S") != std::string::npos; });
    ::kill(closer, signal_for_the_closer);
    was_open = waits && is_open(descriptor);
  }).join();
  const bool ended = support::eventually([&] { return ::waitpid(closer, nullptr, WNOHANG) == closer; });
  ::_exit(was_open && ended && is_open(descriptor) != closes ? 0 : 1);
}

TEST(CloserDeathTest, ClosesEverythingOnceItsOwnerHasDiedWhateverElseItWasSent) {
  for (const int signal : {0, SIGTERM, SIGSTOP})
    EXPECT_EXIT(lose_the_owner(signal, true), testing::ExitedWithCode(0), "") << signal;
}

TEST(CloserDeathTest, ClosesNothingIfItIsKilled) {
  EXPECT_EXIT(lose_the_owner(SIGKILL, false), testing::ExitedWithCode(0), "");
}

}  // namespace
}  // namespace tessera::memd
