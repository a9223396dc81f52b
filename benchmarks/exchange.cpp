// What a tick's messages cost over bare TCP, with no store behind them: 64 clients, 20 ticks a second, 8 servers.
//   exchange epoll|uring PATTERN      PATTERN lists the servers of each round, as in 0,0123456,7,0
#include <arpa/inet.h>
#include <liburing.h>
#include <netinet/tcp.h>
#include <sys/epoll.h>
#include <sys/wait.h>
#include <unistd.h>

#include <csignal>
#include <cstdio>
#include <cstring>
#include <ctime>
#include <string>
#include <vector>

namespace {

constexpr int kBytes = 64;
bool uring = false;
char buffer[8][kBytes];

void no_delay(int fd) {
  const int on = 1;
  setsockopt(fd, IPPROTO_TCP, TCP_NODELAY, &on, sizeof on);
}

void watch(int epoll, int fd) {
  epoll_event event{.events = EPOLLIN, .data = {.fd = fd}};
  epoll_ctl(epoll, EPOLL_CTL_ADD, fd, &event);
}

io_uring open_ring() {
  io_uring ring;
  if (io_uring_queue_init(256, &ring, IORING_SETUP_SINGLE_ISSUER | IORING_SETUP_DEFER_TASKRUN) < 0) _exit(1);
  return ring;
}

void queue(io_uring& ring, int fd, bool sends, char* bytes) {
  io_uring_sqe* entry = io_uring_get_sqe(&ring);
  sends ? io_uring_prep_send(entry, fd, bytes, kBytes, 0) : io_uring_prep_recv(entry, fd, bytes, kBytes, 0);
  if (sends) entry->flags |= IOSQE_CQE_SKIP_SUCCESS;
  if (!sends) entry->ioprio |= IORING_RECVSEND_POLL_FIRST;
  io_uring_sqe_set_data64(entry, fd);
}

void serve(int listener) {
  std::vector<int> fds;
  for (int i = 0; i < 64; ++i) no_delay(fds.emplace_back(accept(listener, nullptr, nullptr)));
  if (uring) {
    io_uring ring = open_ring();
    for (const int fd : fds) queue(ring, fd, false, buffer[0]);
    for (io_uring_cqe* done = nullptr;;) {
      io_uring_submit_and_wait(&ring, 1);
      for (; io_uring_peek_cqe(&ring, &done) == 0; io_uring_cqe_seen(&ring, done)) {
        for (const bool sends : {true, false}) queue(ring, static_cast<int>(done->user_data), sends, buffer[0]);
      }
    }
  }
  const int epoll = epoll_create1(0);
  for (const int fd : fds) watch(epoll, fd);
  for (epoll_event events[64];;) {
    for (int i = epoll_wait(epoll, events, 64, -1); i-- > 0;) {
      send(events[i].data.fd, buffer[0], recv(events[i].data.fd, buffer[0], kBytes, 0), 0);
    }
  }
}

void tick_for_ever(int index, const std::vector<sockaddr_in>& servers, const std::string& pattern) {
  std::vector<int> fds;
  const int epoll = epoll_create1(0);
  for (const sockaddr_in& server : servers) {
    no_delay(fds.emplace_back(socket(AF_INET, SOCK_STREAM, 0)));
    if (connect(fds.back(), reinterpret_cast<const sockaddr*>(&server), sizeof server) != 0) _exit(1);
    if (!uring) watch(epoll, fds.back());
  }
  io_uring ring = uring ? open_ring() : io_uring{};
  timespec next{};
  clock_gettime(CLOCK_MONOTONIC, &next);
  srand(index + 1);
  for (next.tv_nsec = rand() % 50'000'000, ++next.tv_sec;; next.tv_nsec += 50'000'000) {
    next = {next.tv_sec + next.tv_nsec / 1'000'000'000, next.tv_nsec % 1'000'000'000};
    clock_nanosleep(CLOCK_MONOTONIC, TIMER_ABSTIME, &next, nullptr);
    int owed = 0;
    for (const char step : pattern + ",") {
      if (step != ',' && uring) {
        for (const bool sends : {true, false}) queue(ring, fds[step - '0'], sends, buffer[owed]);
      } else if (step != ',') {
        send(fds[step - '0'], buffer[0], kBytes, 0);
      }
      owed += step != ',';
      if (step == ',' && uring) {
        io_uring_submit_and_wait(&ring, owed);
        io_uring_cq_advance(&ring, owed);
        owed = 0;
      }
      for (epoll_event events[8]; step == ',' && owed > 0;) {
        for (int i = epoll_wait(epoll, events, 8, -1); i-- > 0; --owed) recv(events[i].data.fd, buffer[0], kBytes, 0);
      }
    }
  }
}

double cpu_seconds(const std::vector<pid_t>& processes) {
  double total = 0;
  for (const pid_t process : processes) {
    clockid_t clock = 0;
    timespec time{};
    clock_getcpuclockid(process, &clock);
    clock_gettime(clock, &time);
    total += static_cast<double>(time.tv_sec) + static_cast<double>(time.tv_nsec) / 1e9;
  }
  return total;
}

}  // namespace

int main(int /*count*/, char** arguments) {
  uring = std::strcmp(arguments[1], "uring") == 0;
  std::vector<sockaddr_in> servers(8, {.sin_family = AF_INET, .sin_addr = {htonl(INADDR_LOOPBACK)}});
  std::vector<pid_t> processes;
  for (sockaddr_in& server : servers) {
    const int listener = socket(AF_INET, SOCK_STREAM, 0);
    socklen_t size = sizeof server;
    if (bind(listener, reinterpret_cast<sockaddr*>(&server), size) != 0 || listen(listener, 128) != 0) return 1;
    getsockname(listener, reinterpret_cast<sockaddr*>(&server), &size);
    if (processes.emplace_back(fork()) == 0) serve(listener);
  }
  for (int index = 0; index < 64; ++index) {
    if (processes.emplace_back(fork()) == 0) tick_for_ever(index, servers, arguments[2]);
  }
  sleep(2);
  const double before = cpu_seconds(processes);
  sleep(3);
  std::printf("%s %s: %.0f us a tick\n", arguments[1], arguments[2], (cpu_seconds(processes) - before) * 1e6 / (3 * 1280));
  for (const pid_t process : processes) kill(process, SIGKILL);
  while (wait(nullptr) > 0) {
  }
}
