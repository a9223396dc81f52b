// tessera-memd as a process, on real sockets.
#include <gmock/gmock.h>

#include <fstream>

#include "memd/vmclock.h"
#include "memserver/fake_wire.h"
#include "net/loop.h"
#include "support/process.h"

namespace tessera::memserver {
namespace {

using testing::HasSubstr;

class Connection final : StreamEvents {
 public:
  Connection(net::Loop& loop, const std::string& address)
      : loop_(loop), stream_(loop.connect(address, *this)) {
    const std::string greeting = exchange("", sizeof(wire::Greeting));
    const wire::Proof proof = proof_for(greeting, kSecret, stream_->path(Side::kCaller));
    welcome = load<wire::Welcome>(exchange(bytes_of(proof), sizeof welcome).data());
  }

  std::string exchange(Bytes request, size_t reply_bytes) {
    unsent_ = request;
    if (!unsent_.empty()) on_writable();
    while (received_.size() < reply_bytes) loop_.turn();
    return std::exchange(received_, {});
  }

  wire::Welcome welcome;

 private:
  void on_writable() override { unsent_.remove_prefix(stream_->send({&unsent_, 1}).bytes); }
  void on_readable() override {
    std::array<char, 64 * kKiB> buffer;
    const Transfer got = stream_->receive(buffer);
    if (got.error != StreamError::kNone) throw std::runtime_error("the connection broke");
    received_.append(buffer.data(), got.bytes);
  }

  net::Loop& loop_;
  std::unique_ptr<Stream> stream_;
  Bytes unsent_;
  std::string received_;
};

class MemoryServerProgram : public testing::Test {
 protected:
  support::Arguments command(const std::string& secret, const std::string& listen = "127.0.0.1:0",
                             const std::string& memory = "32MiB") {
    // A file of its own, since an earlier server may not have read its secret yet.
    const std::string file = dir.path() / ("secret-" + std::to_string(++secrets));
    support::write_file(file, secret);
    return {support::program("tessera-memd"), "--listen", listen, "--memory", memory, "--secret-file", file};
  }

  static std::string address_of(const support::Process& server) {
    constexpr Bytes kPrefix = "listening on ";
    EXPECT_TRUE(support::eventually([&] { return server.out().ends_with('\n'); })) << server.err();
    const std::string line = server.out();
    EXPECT_THAT(line, testing::MatchesRegex("listening on 127.0.0.1:[0-9]+\n"));
    return line.substr(kPrefix.size(), line.size() - kPrefix.size() - 1);
  }

  support::TempDir dir;
  int secrets = 0;
  net::Loop loop;
};

TEST_F(MemoryServerProgram, MovesItsWholeRegionEachWay) {
  const support::Process server(command(" " + std::string(kSecret) + "\n"));
  Connection connection(loop, address_of(server));
  ASSERT_EQ(connection.welcome.region_bytes, 32 * kMiB);
  std::vector<uint64_t> words(4 * kMiB);
  std::ranges::generate(words, [random = Random(1)]() mutable { return random.next(); });
  const Bytes data = bytes_in(words);
  EXPECT_TRUE(connection.exchange(write_verb(0, data) + read_verb(0, data.size()), data.size() + 2) ==
              ok() + ok(data));
}

TEST_F(MemoryServerProgram, ComesBackEmptyAsANewIncarnationOnTheSamePort) {
  std::optional<support::Process> server(command(std::string(kSecret)));
  const std::string address = address_of(*server);
  std::optional<Connection> connection(std::in_place, loop, address);
  const uint64_t first = connection->welcome.incarnation;
  connection->exchange(write_verb(0, "x"), 1);
  server.emplace(command(std::string(kSecret), address));
  connection.emplace(loop, address_of(*server));
  EXPECT_NE(connection->welcome.incarnation, first);
  EXPECT_EQ(connection->exchange(read_verb(0, 1), 2), ok(Bytes("\0", 1)));
}

// A file stands in for the device. It has the layout of struct vmclock_abi in Linux 7.0.
class VirtualMachine : public MemoryServerProgram {
 protected:
  static constexpr size_t kMigrationsAt = 16;
  static constexpr size_t kFlagsAt = 24;
  static constexpr size_t kGenerationAt = 104;

  VirtualMachine() {
    support::write_file(device, std::string("VCLK").append(4092, '\0'));
    set(kFlagsAt, 1 << 8);
    set(kGenerationAt, 7);
  }

  void set(size_t offset, uint64_t value) const {
    std::fstream file(device, std::ios::in | std::ios::out | std::ios::binary);
    file.seekp(static_cast<std::streamoff>(offset)) << bytes_of(value);
  }

  support::Arguments watching() {
    support::Arguments arguments = command(std::string(kSecret));
    arguments.insert(arguments.end(), {"--vmclock", device});
    return arguments;
  }

  const std::filesystem::path device = dir.path() / "vmclock";
};

TEST_F(VirtualMachine, AServerOutlastsAMigrationAndAnswersNobodyAfterARestore) {
  support::Process server(watching());
  Connection connection(loop, address_of(server));
  EXPECT_EQ(connection.welcome.load.restores, wire::Restores::kReported);
  set(kMigrationsAt, 1);
  EXPECT_EQ(connection.exchange(write_verb(0, "x"), 1), ok());
  set(kGenerationAt, 8);
  EXPECT_THROW(connection.exchange(read_verb(0, 1), 2), std::runtime_error);
  ASSERT_TRUE(support::eventually(
      [&] { return server.err().find("restored from a snapshot") != std::string::npos; }));
  EXPECT_THROW(Connection(loop, address_of(server)), std::runtime_error);
}

TEST_F(VirtualMachine, AResumedServerKeepsItsMemoryForItsOperatorsWord) {
  const support::Process server(watching());
  const auto read = [&]() -> std::string {
    try {
      return Connection(loop, address_of(server)).exchange(read_verb(0, 1), 2);
    } catch (const std::runtime_error&) {
      return "";
    }
  };
  EXPECT_EQ(Connection(loop, address_of(server)).exchange(write_verb(0, "x"), 1), ok());
  for (const uint64_t generation : {8, 9}) {
    set(kGenerationAt, generation);
    EXPECT_EQ(read(), "");
    ::kill(server.pid(), SIGURG);
    EXPECT_TRUE(support::eventually([&] { return read() == ok() + "x"; }));
  }
}

TEST_F(VirtualMachine, AServerRefusesADeviceThatCountsNoRestores) {
  const auto complaint = [&] {
    const support::Ran ran = support::run(watching());
    EXPECT_EQ(ran.code, 2) << ran;
    return ran.err;
  };
  set(kFlagsAt, 1 << 7);
  EXPECT_THAT(complaint(), HasSubstr("does not count"));
  support::write_file(device, "");
  EXPECT_THAT(complaint(), HasSubstr("does not count"));
  std::filesystem::remove(device);
  EXPECT_THAT(complaint(), HasSubstr("No such file"));
}

TEST_F(VirtualMachine, AServerThatWatchesNothingSaysSo) {
  support::Arguments arguments = command(std::string(kSecret));
  arguments.emplace_back("--no-vmclock");
  const support::Process server(arguments);
  EXPECT_EQ(Connection(loop, address_of(server)).welcome.load.restores,
            memd::may_be_virtual() ? wire::Restores::kUnreported : wire::Restores::kNoHypervisor);
}

TEST_F(MemoryServerProgram, SpinsForAsLongAsItIsTold) {
  const auto is_asleep = [](const support::Process& server) {
    const std::filesystem::directory_iterator threads("/proc/" + std::to_string(server.pid()) + "/task");
    return std::ranges::all_of(threads, [](const auto& thread) {
      return support::read_file(thread.path() / "stat").find(") S ") != std::string::npos;
    });
  };
  const auto spinning_for = [&](const std::string& microseconds) {
    support::Arguments arguments = command(std::string(kSecret));
    arguments.insert(arguments.end(), {"--spin-us", microseconds});
    return arguments;
  };
  const support::Process patient(spinning_for("600000000"));
  const support::Process brief(spinning_for("1000"));
  for (const support::Process* server : {&patient, &brief})
    EXPECT_EQ(Connection(loop, address_of(*server)).exchange(write_verb(0, "x"), 1), ok());
  EXPECT_TRUE(support::eventually([&] { return is_asleep(brief); }));
  // The threads are not looked at in one instant, so one look may miss a change of which is awake.
  int looks_asleep = 0;
  for (int look = 0; look < 20; ++look) looks_asleep += is_asleep(patient) ? 1 : 0;
  EXPECT_LT(looks_asleep, 10);
}

TEST_F(MemoryServerProgram, NamesWhatIsWrongWithItsFlags) {
  const auto complaint = [](const support::Arguments& arguments) {
    const support::Ran ran = support::run(arguments);
    EXPECT_EQ(ran.code, 2) << ran;
    return ran.err;
  };
  const std::string program = support::program("tessera-memd");
  EXPECT_THAT(complaint({program}), HasSubstr("--secret-file"));
  EXPECT_THAT(complaint({program, "--secret-file", dir.path() / "none"}), HasSubstr("No such file"));
  EXPECT_THAT(complaint(command(" \n")), HasSubstr("is empty"));
  EXPECT_THAT(complaint(command("sesame")), HasSubstr("at least 16 bytes"));
  EXPECT_THAT(complaint(command(std::string(5000, 's'))), HasSubstr("longer than"));
  EXPECT_THAT(complaint(command(std::string(kSecret), "127.0.0.1")), HasSubstr("HOST:PORT"));
  EXPECT_THAT(complaint(command(std::string(kSecret), "127.0.0.1:0", "lots")), HasSubstr("--memory"));
  EXPECT_THAT(complaint(command(std::string(kSecret), "127.0.0.1:0", "0")), HasSubstr("--memory"));
  const support::Process first(command(std::string(kSecret)));
  const std::string taken = address_of(first);
  EXPECT_THAT(complaint(command(std::string(kSecret), taken)), HasSubstr("already in use"));
}

}  // namespace
}  // namespace tessera::memserver
