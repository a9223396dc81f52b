#include "backup/fixture.h"

namespace tessera::backup {
namespace {

std::string relay_key(int runner, int64_t write) {
  return "relay:" + std::to_string(runner) + ":" + std::to_string(write % Relay::kKeys);
}

// Empty for a delete.
std::string relay_value(int64_t write) {
  const int64_t lap = write / Relay::kKeys;
  return lap % 3 == 2 && write % 2 == 1 ? "" : std::to_string(lap);
}

}  // namespace

int64_t unix_ms() {
  return std::chrono::system_clock::now().time_since_epoch() / std::chrono::milliseconds(1);
}

Contents sample(int keys, size_t value_bytes) {
  Contents contents;
  for (int i = 0; i < keys; ++i) {
    contents["key:" + std::to_string(i)] = {
        std::to_string(i) + std::string(i % value_bytes, static_cast<char>(i)),
        i % 3 == 0 ? unix_ms() + 3'600'000 + i : 0};
  }
  return contents;
}

void load(const LocalCluster& cluster, const Contents& contents) {
  std::vector<Request> puts;
  for (const auto& [key, item] : contents) {
    puts.push_back(Request::put(key, item.first));
    if (item.second != 0) puts.back().expire_at(item.second);
  }
  for (const Answer& answer : Client({cluster.config()}).call_all(puts))
    ASSERT_EQ(answer.status, TESSERA_OK) << answer.message;
}

Contents contents_of(const LocalCluster& cluster) {
  Contents contents;
  const auto keep = [&](const ScanEntry& entry) { contents[entry.key] = {entry.value, entry.expires_at_ms}; };
  const Answer end = Client({cluster.config()}).scan("", keep, true);
  EXPECT_EQ(end.status, TESSERA_OK) << end.message;
  return contents;
}

Contents contents_of(Image& image) {
  Contents contents;
  image.verify(2, false);
  for (Block block; image.next(block);) {
    for (const Entry& entry : block.entries) {
      const Item& item = image.item_of(entry);
      if (item.state != State::kPresent) continue;
      EXPECT_TRUE(contents.try_emplace(std::string(entry.key), item.value, item.expires_at_ms).second)
          << entry.key << " is there twice";
    }
  }
  return contents;
}

std::set<std::string> keys_that_differ(const Contents& one, const Contents& other) {
  Contents differences;
  std::ranges::set_symmetric_difference(one, other, std::inserter(differences, differences.end()));
  std::set<std::string> keys;
  for (const auto& [key, item] : differences) keys.insert(key);
  return keys;
}

void write_backup(const std::string& path, const Contents& contents) {
  Writer writer(path, {});
  BlockBuilder block;
  uint32_t slot = 0;
  for (const auto& [key, item] : contents) {
    block.add({key, {.expires_at_ms = item.second, .value = item.first}, slot++, 1});
    if (block.full()) writer.append(block);
  }
  writer.append(block);
  writer.mark({.time_ms = unix_ms()});
  writer.finish();
}

Relay::Relay(const LocalCluster& cluster) {
  for (int runner = 0; runner < kRunners; ++runner) {
    runners_.emplace_back([this, &cluster, runner](const std::stop_token& stop) {
      Client client({.config_path = cluster.config(), .timeout = std::chrono::seconds(2)});
      for (int64_t write = 0; !stop.stop_requested();) {
        const std::string key = relay_key(runner, write);
        const std::string value = relay_value(write);
        const auto status = (value.empty() ? client.erase(key) : client.put(key, value)).status;
        if (status == TESSERA_OK || status == TESSERA_ABSENT) acknowledged_[runner] = ++write;
      }
    });
  }
  EXPECT_TRUE(support::eventually([&] { return std::ranges::min(acknowledged()) >= kKeys; }));
}

Relay::Laps Relay::acknowledged() const {
  Laps laps;
  std::ranges::copy(acknowledged_, laps.begin());
  return laps;
}

Relay::Laps Relay::expect_an_instant(const Contents& contents, const Laps& at_least) {
  Laps writes{};
  for (int runner = 0; runner < kRunners; ++runner) {
    const auto value_of = [&](int64_t write) {
      const auto found = contents.find(relay_key(runner, write));
      return found == contents.end() ? "" : found->second.first;
    };
    int64_t& end = writes[runner] = std::stoll(value_of(0)) * kKeys;
    while (value_of(end) == relay_value(end)) ++end;
    for (int64_t write = end - kKeys; write < end; ++write)
      EXPECT_EQ(value_of(write), relay_value(write))
          << relay_key(runner, write) << " after " << end << " writes";
    EXPECT_GE(end, at_least[runner]);
  }
  return writes;
}

}  // namespace tessera::backup
