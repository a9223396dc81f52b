// Loads keys PREFIX0, PREFIX1, ... faster than Python can. Prints one JSON object.
//
//   load put PREFIX COUNT SIZE [EXPIRE_AT_MS]   Stops early once puts have failed for 2 s.
//                                               All keys below `stored` are there.
//   load fill PREFIX COUNT SIZE                 The same, for a set-up: it waits for 10 s, as promised.
//   load get PREFIX COUNT SIZE                  Reads 2,000, evenly spread, with a deadline of 10 s.
#include <atomic>
#include <cstdio>
#include <cstring>
#include <mutex>
#include <tessera/tessera.hpp>
#include <thread>

using namespace std::chrono;

std::string value_of(uint64_t number, size_t size) {
  std::string bytes(size + 8, 0);
  for (size_t at = 0; at < size; at += 8) {
    number = number * 6364136223846793005 + 1442695040888963407;
    std::memcpy(&bytes[at], &number, 8);
  }
  bytes.resize(size);
  return bytes;
}

void put(const std::string& prefix, size_t count, size_t size, int64_t expire_at_ms, seconds patience) {
  const size_t batch = std::clamp<size_t>((8 << 20) / size, 1, 512);
  std::atomic<size_t> next = 0;
  std::atomic<bool> stopped = false;
  std::mutex lock;
  size_t stored = count;
  const char* failure = "";
  const auto work = [&] {
    tessera::Client client;
    for (size_t first; !stopped && (first = next.fetch_add(batch)) < count;) {
      std::vector<size_t> left;
      for (size_t n = first; n < std::min(count, first + batch); ++n) left.push_back(n);
      for (const auto began = steady_clock::now(); !left.empty();) {
        std::vector<std::string> keys, values;
        for (size_t n : left) keys.push_back(prefix + std::to_string(n)), values.push_back(value_of(n, size));
        std::vector<tessera::Request> puts;
        for (size_t i = 0; i < left.size(); ++i) {
          puts.push_back(tessera::Request::put(keys[i], values[i]).timeout(patience));
          if (expire_at_ms) puts.back().expire_at(expire_at_ms);
        }
        const auto answers = client.call_all(puts);
        std::vector<size_t> again;
        tessera_status status = TESSERA_OK;
        for (size_t i = 0; i < left.size(); ++i) {
          if (!answers[i].found()) again.push_back(left[i]), status = answers[i].status;
        }
        left = again;
        if (left.empty()) break;
        if (steady_clock::now() > began + patience) {
          std::scoped_lock held(lock);
          stopped = true, stored = std::min(stored, left[0]), failure = tessera_status_name(status);
          return;
        }
        std::this_thread::sleep_for(50ms);
      }
    }
  };
  std::thread threads[] = {std::thread(work), std::thread(work), std::thread(work)};
  for (std::thread& thread : threads) thread.join();
  std::printf("{\"stored\": %zu, \"failure\": \"%s\"}\n", stored, failure);
}

void get(const std::string& prefix, size_t count, size_t size) {
  const size_t asked = std::min<size_t>(count, 2000);
  std::vector<std::string> keys;
  for (size_t i = 0; i < asked; ++i) keys.push_back(prefix + std::to_string(i * count / asked));
  const auto answers = tessera::Client({.timeout = 10s}).multi_get(keys);
  size_t right = 0, absent = 0;
  const char* failure = "";
  for (size_t i = 0; i < asked; ++i) {
    absent += answers[i].absent();
    right += answers[i].found() && answers[i].value == value_of(i * count / asked, size);
    if (!answers[i].found() && !answers[i].absent()) failure = tessera_status_name(answers[i].status);
  }
  std::printf("{\"asked\": %zu, \"not_right\": %zu, \"absent\": %zu, \"failure\": \"%s\"}\n", asked,
              asked - right, absent, failure);
}

int main(int argc, char** argv) {
  const size_t count = std::stoull(argv[3]), size = std::stoull(argv[4]);
  const std::string verb = argv[1];
  if (verb == "get") {
    get(argv[2], count, size);
  } else {
    put(argv[2], count, size, argc > 5 ? std::stoll(argv[5]) : 0, verb == "fill" ? 10s : 2s);
  }
}
