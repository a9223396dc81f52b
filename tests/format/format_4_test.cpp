// format-4.hex holds what format 4 adds to format 3. A field that is unset changes none of these bytes, so a
// new one gets a sample of its own. Once format 4 is released, never edit the file to make a test pass.
#include "format/extensions.h"
#include "format/record.h"
#include "format/stored_samples.h"

namespace tessera {
namespace {

std::string expect_sample(const std::string& name, Bytes written) {
  return expect_sample_in("format-4.hex", name, written);
}

Record expect_record(const std::string& name, const Record& record, std::string& sample) {
  const RecordCodec codec(0x1112131415161718, ShardId{5});
  sample = expect_sample(name, record_of_frame(codec.encode_frame(record).bytes()));
  return codec.decode(sample, RecordCodec::Place::kLog).value_or(Record{});
}

TEST(Format4, Records) {
  std::string sample;
  Record record{
      .version = SlotVersion{1234}, .replaced = SlotVersion{1230}, .tombstone = true, .key = "gone"};
  EXPECT_EQ(expect_record("tombstone", record, sample).key, "gone");

  const std::string extensions = extension(1, "a") + extension(200, "bcd");
  const RequestId id{.low = 1, .high = 2, .forget_at_s = 3};
  record.tombstone = false;
  record.value = "gold=7";
  record.expires_at_ms = 1'800'000'000'000;
  record.request_ids = bytes_of(id);
  record.kept_version = {8, 9};
  record.extensions = extensions;
  const Record read = expect_record("extended-record", record, sample);
  EXPECT_EQ(std::pair(read.value, read.extensions), std::pair(record.value, record.extensions));
}

TEST(Format4, Views) {
  const View view{.shard = ShardId{5},
                  .revision = 20,
                  .keeper = "keeper#1",
                  .epoch = Epoch{9},
                  .members = {{5, "a:7100", 55, 500, true}},
                  .voters = {{5}},
                  .copies = {{5, 99, true, {1, 2}}},
                  .endings = {{Epoch{8}, 5}},
                  .spec = {.level = 4,
                           .serial = 12,
                           .geometry = {.cluster_id = 7, .k = 3, .m = 2, .shards = 2},
                           .servers = {{"a:7100", "rack", 1, true}},
                           .shard_groups = {1, 0}}};
  const std::string bytes = expect_sample("view", publishable(view));
  EXPECT_EQ(publishable(parse_published(bytes).value_or(View{})), bytes);
  expect_sample("spec", archive::encode(view.spec));
}

}  // namespace
}  // namespace tessera
