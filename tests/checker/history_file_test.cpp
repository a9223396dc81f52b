#include "checker/history_file.h"

#include <gmock/gmock.h>

#include <sstream>

#include "checker/model.h"
#include "rig/process.h"

namespace tessera::checker {
namespace {

class HistoryFile : public testing::Test {
 protected:
  rig::TempDir dir_;
  std::filesystem::path path_ = dir_.path() / "history";
};

TEST_F(HistoryFile, KeepsEveryOperation) {
  const std::vector<Operation> written =
      generate({.operations = 500, .clients = 3, .unknown_percent = 10}, 1);
  HistoryWriter writer(path_);
  for (const Operation& operation : written) writer.revise(writer.add("key", {}), "key", operation);
  writer.flush();

  const std::vector<Operation> read = read_history(path_).at("key");
  ASSERT_EQ(read.size(), written.size());
  for (size_t i = 0; i < read.size(); ++i) EXPECT_EQ(describe(read[i]), describe(written[i]));
}

TEST_F(HistoryFile, AnAnswerThatIsCutShortLeavesTheWriteUnknown) {
  HistoryWriter writer(path_);
  Operation put{.start = 1, .op = TESSERA_PUT, .value = Value::of("v")};
  const uint64_t number = writer.add("key", put);
  put.answer({.status = TESSERA_OK}, 2, 2);
  writer.revise(number, "key", put);
  writer.flush();
  ASSERT_EQ(read_history(path_).at("key").at(0).status, TESSERA_OK);

  std::filesystem::resize_file(path_, std::filesystem::file_size(path_) - 1);
  EXPECT_EQ(read_history(path_).at("key").at(0).status, TESSERA_UNKNOWN);
}

TEST_F(HistoryFile, RefusesWhatIsNotAHistory) {
  EXPECT_THROW(read_history(path_), std::runtime_error);
  for (const std::string& bytes : {std::string("key = 1\n"), "tessera history 1\n" + std::string(200, '\xff'),
                                   "tessera history 1\n\x05" + std::string(200, '\0')}) {
    std::istringstream input(bytes);
    EXPECT_THROW(read_history(input), std::runtime_error);
  }
}

}  // namespace
}  // namespace tessera::checker
