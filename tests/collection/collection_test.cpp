#include "collection/collection.h"

#include <gtest/gtest.h>

#include <map>

#include "base/random.h"

namespace tessera {
namespace {

using namespace std::string_literals;
using enum ValueType;

TEST(TypedValue, HasTheDocumentedBytes) {
  EXPECT_EQ(stored_form("inv", kHash, "body"), "\xf5typed\xc1\x01\x12\x3c\xbe\xe0\xfa\xcd\xae\xe3"s + "body");
  EXPECT_EQ(stored_form("inv", kSet, "")[7], 2);
  EXPECT_EQ(stored_form("inv", kString, "body"), "body");
}

TEST(TypedValue, EveryStringComesBackAsItself) {
  for (const ValueType type : {kString, kHash, kSet}) {
    const std::string lookalike = stored_form("k", type, stored_form("k", kHash, "body"));
    for (size_t size = 0; size <= lookalike.size(); ++size) {
      const std::string stored = stored_form("k", kString, lookalike.substr(0, size));
      EXPECT_EQ(typed_value("k", stored).type, kString);
      EXPECT_EQ(typed_value("k", stored).body, lookalike.substr(0, size));
    }
    EXPECT_EQ(typed_value("other", lookalike).type, kString);
    EXPECT_EQ(typed_value("other", lookalike).body, lookalike);
  }
}

TEST(Collection, HasTheDocumentedBytes) {
  const Collection hash = Collection::of(kHash, {{"sword", "1"}, {"gold", ""}});
  EXPECT_EQ(hash.encoded(), "\4\0\0\0gold\0\0\0\0\5\0\0\0sword\1\0\0\0"s + "1");
  const Collection set = Collection::of(kSet, {{"\xff", ""}, {"", ""}});
  EXPECT_EQ(set.encoded(), "\0\0\0\0\1\0\0\0\xff"s);
}

TEST(Collection, ReadsAnyOrderAndRefusesACutList) {
  const std::string value = "\1\0\0\0z\1\0\0\0x\1\0\0\0k\1\0\0\0y\1\0\0\0z\1\0\0\0w"s;
  EXPECT_EQ(Collection::decode(kHash, value).value_or(Collection(kHash)).encoded(),
            "\1\0\0\0k\1\0\0\0y\1\0\0\0z\1\0\0\0w"s);
  for (size_t size = 0; size < value.size(); ++size) {
    EXPECT_EQ(Collection::decode(kHash, value.substr(0, size)).has_value(), size % 10 == 0) << size;
  }
  EXPECT_FALSE(Collection::decode(kSet, "\xff\xff\xff\xff"));
}

TEST(Collection, ChangesAsAMapDoesAndKnowsItsSizeBeforehand) {
  Random random(1);
  std::map<std::string, std::string> model;
  Collection hash(kHash);
  std::string stored;
  const auto of = [](const auto& map) { return Collection::of(kHash, {map.begin(), map.end()}); };
  for (int i = 0; i < 5000; ++i) {
    std::map<std::string, std::string> more;
    for (uint64_t count = random.below(4); count > 0; --count)
      more[std::to_string(random.below(20))] = std::string(random.below(9), 'v');
    const size_t before = model.size();
    if (const uint64_t choice = random.below(50); choice < 30) {
      for (const auto& [name, value] : more) model[name] = value;
      const size_t foreseen = hash.encoded_bytes_with(of(more));
      ASSERT_EQ(hash.put_all(of(more)), model.size() - before);
      ASSERT_EQ(hash.encoded().size(), foreseen);
    } else {
      const bool keeps = choice == 30;
      std::erase_if(model, [&](const auto& entry) { return more.contains(entry.first) != keeps; });
      ASSERT_EQ(keeps ? hash.keep_only(of(more)) : hash.erase_all(of(more)), before - model.size());
    }
    ASSERT_EQ(hash.encoded(), of(model).encoded());
    for (const auto& [name, value] : model) ASSERT_EQ(hash.find(name), value);
    if (i % 3 == 0) hash = Collection::decode(kHash, stored = hash.encoded()).value_or(Collection(kHash));
  }
}

}  // namespace
}  // namespace tessera
