// The library survives the failure of any allocation: its host lives, every request gets one true result, and
// the client works again afterwards.
#include <atomic>
#include <cstdlib>

#include "library/fixture.h"
#include "local/ports.h"

namespace {

// Allocations fail while this is between -failing_run and 0. Each one lowers it.
std::atomic<int64_t> countdown = INT64_MAX;
std::atomic<int64_t> failing_run = 1;
thread_local bool spared = false;  // This thread's allocations neither fail nor count.

void* allocate(size_t bytes, size_t alignment) {
  const int64_t left = spared ? 1 : countdown--;
  void* block = nullptr;
  if ((left <= 0 && left > -failing_run) || posix_memalign(&block, alignment, bytes) != 0)
    throw std::bad_alloc();
  return block;
}

}  // namespace

// The library finds these only if the program exports them.
#pragma GCC visibility push(default)
void* operator new(size_t bytes) { return allocate(bytes, alignof(std::max_align_t)); }
void* operator new(size_t bytes, std::align_val_t to) { return allocate(bytes, static_cast<size_t>(to)); }
void* operator new(size_t bytes, const std::nothrow_t& /*tag*/) noexcept { return std::malloc(bytes); }
void operator delete(void* block) noexcept { std::free(block); }
void operator delete(void* block, size_t /*bytes*/) noexcept { std::free(block); }
void operator delete(void* block, std::align_val_t /*to*/) noexcept { std::free(block); }
void operator delete(void* block, size_t /*bytes*/, std::align_val_t /*to*/) noexcept { std::free(block); }
#pragma GCC visibility pop

namespace tessera {
namespace {

class NoMemory : public ApiTest, public testing::WithParamInterface<std::tuple<bool, int64_t>> {
 protected:
  struct Counts {
    int64_t applied = 0;
    int64_t unknown = 0;
  };

  // Opens a client and uses it, through the C interface so that only the library allocates.
  void use_a_new_client(Counts& increments) {
    const tessera_options options{.size = sizeof options,
                                  .timeout_ms = 2000,
                                  .config_path = path.c_str(),
                                  .io_thread = std::get<0>(GetParam())};
    tessera_client* opened = nullptr;
    if (tessera_open(&options, &opened, nullptr, 0) != TESSERA_OK) return;
    const std::array<tessera_request, 7> requests{
        Request::increment("count").tag(0),   Request::get("large").tag(1),
        Request::put("large", large).tag(2),  Request::scan("c").tag(3),
        Request::erase("absent").tag(4),      Request::transaction(trade).tag(5),
        Request::add_to_counter("sum").tag(6)};
    size_t in_flight = 0;
    for (const tessera_request& request : requests)
      in_flight += tessera_submit(opened, &request) == TESSERA_OK;
    for (tessera_result result; tessera_poll(opened, &result, 1, -1) == 1; --in_flight) {
      wrong += result.tag == 1 && result.status <= TESSERA_CONFLICT && view_of(result.value) != large;
      increments.applied += result.tag == 0 && result.status == TESSERA_OK;
      increments.unknown += result.tag == 0 && result.status == TESSERA_UNKNOWN;
    }
    wrong += in_flight != 0;
    failures_met = countdown.exchange(INT64_MAX) < 0;
    const tessera_request get = Request::get("large");
    tessera_result result{.status = TESSERA_BUSY};
    for (int attempt = 0; attempt < 2 && result.status != TESSERA_OK; ++attempt) {
      if (tessera_submit(opened, &get) == TESSERA_OK) tessera_poll(opened, &result, 1, -1);
    }
    wrong += result.status != TESSERA_OK;
    tessera_close(opened);
  }

  const std::string path = cluster.config();
  const std::string large = random_bytes(1'100'000, 1);
  const std::vector<Request> trade{Request::increment("ann", -1), Request::increment("bo")};
  int wrong = 0;
  bool failures_met = false;
};
INSTANTIATE_TEST_SUITE_P(IoThreadAndRunLength, NoMemory,
                         testing::Combine(testing::Bool(), testing::Values(1, 20)));

// A process remembers a name once it has looked it up, so each try has a name of its own: the case of its
// letters differs.
TEST(NoMemoryForNames, AnyAllocationOfALookUpMayFail) {
  const support::TempDir dir;
  support::write_file(dir.path() / "secret", "open sesame, open barley\n");
  const std::string path = dir.path() / "c.toml";
  const tessera_options options{.size = sizeof options, .config_path = path.c_str()};
  local::PortPicker ports;
  const std::string address = ports.pick();
  const std::string unused_port = address.substr(address.rfind(':'));
  failing_run = 1;
  bool failures_met = true;
  int64_t first_failure = 0;
  for (; failures_met; ++first_failure) {
    std::string name = "localhost";
    ASSERT_LT(first_failure, 1 << name.size());
    for (size_t i = 0; i < name.size(); ++i)
      name[i] = static_cast<char>(name[i] - ((first_failure >> i & 1) * 32));
    name += unused_port;
    support::write_file(path, "secret_file = \"secret\"\n[[server]]\naddress = \"" + name + "\"\n");
    tessera_client* opened = nullptr;
    spared = true;
    countdown = first_failure;
    const tessera_status status = tessera_open(&options, &opened, nullptr, 0);
    failures_met = countdown.exchange(INT64_MAX) < 0;
    spared = false;
    ASSERT_EQ(status, TESSERA_UNAVAILABLE);
  }
  EXPECT_GT(first_failure, 3) << "no other thread allocated";
}

TEST_P(NoMemory, AnyAllocationMayFail) {
  ASSERT_THAT(client.put("large", large), is_ok());
  ASSERT_THAT(client.put("count", "0"), is_ok());
  failing_run = std::get<1>(GetParam());
  Counts increments;
  int64_t first_failure = 0;
  for (failures_met = true; failures_met; first_failure += 1 + (first_failure / 64)) {
    countdown = first_failure;
    use_a_new_client(increments);
    countdown = INT64_MAX;
    ASSERT_EQ(wrong, 0) << "when allocation " << first_failure << " failed";
  }
  EXPECT_GT(first_failure, 50) << "the library does not use this program's operator new";
  const int64_t count = std::stoll(client.get("count").value);
  const Answer purses = client.snapshot({"ann", "bo"});
  EXPECT_EQ(purses.steps.at(0).value, "-" + purses.steps.at(1).value);
  EXPECT_GE(count, increments.applied);
  EXPECT_LE(count, increments.applied + increments.unknown);
}

}  // namespace
}  // namespace tessera
