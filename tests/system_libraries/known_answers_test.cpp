// Programs work with any sound release of the system's libraries, and refuse one that is not.
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <array>
#include <cstdlib>
#include <iostream>

#include "format/known_answers.h"
#include "support/process.h"
#include "tessera/tessera.h"

namespace tessera {
namespace {

using ::testing::HasSubstr;

std::string stand_in(const std::string& name) { return TESSERA_LIB_DIR "/lib" + name + ".so"; }

support::Ran tessera_with(const std::string& library, const std::string& argument) {
  return support::run({"env", "LD_PRELOAD=" + stand_in(library), support::program("tessera"), argument});
}

[[noreturn]] void exit_with_status_of_open() {
  tessera_client* client = nullptr;
  std::array<char, 256> error{};
  const tessera_status status = tessera_open(nullptr, &client, error.data(), error.size());
  std::cerr << error.data() << '\n';
  std::_Exit(status);
}

TEST(KnownAnswers, TheSystemsLibrariesGiveThem) { EXPECT_EQ(find_library_fault(), std::nullopt); }

TEST(KnownAnswers, DecodingAssumesNothingOfTheLayoutOfTables) {
  const support::Ran ran = tessera_with("other_tables", "--version");
  EXPECT_EQ(ran.code, 0) << ran;
}

TEST(KnownAnswers, AKeeperRefusesAWrongLibrary) {
  for (const char* library : {"wrong_parity", "wrong_crc"}) {
    const support::Ran ran = tessera_with(library, "keeper");
    EXPECT_EQ(ran.code, 2) << ran;
    EXPECT_THAT(ran.err, HasSubstr("ISA-L"));
  }
}

TEST(KnownAnswers, AClientRefusesAWrongLibrary) {
  GTEST_FLAG_SET(death_test_style, "threadsafe");  // Which starts this program again.
  setenv("LD_PRELOAD", stand_in("wrong_parity").c_str(),
         1);  // NOLINT(concurrency-mt-unsafe): no thread runs.
  EXPECT_EXIT(exit_with_status_of_open(), testing::ExitedWithCode(TESSERA_INVALID), "ISA-L");
  unsetenv("LD_PRELOAD");  // NOLINT(concurrency-mt-unsafe)
}

}  // namespace
}  // namespace tessera
