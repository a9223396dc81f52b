#include "migrate/valkey_side.h"

#include <algorithm>
#include <boost/crc.hpp>
#include <map>
#include <ranges>
#include <regex>

#include "collection/collection.h"
#include "migrate/valkey_feed.h"
#include "net/address.h"

namespace tessera::migrate {
namespace {

constexpr int64_t kHashSlots = 16384;
// No collection of more entries fits a value, so it need not be fetched.
constexpr int64_t kMostEntries = TESSERA_MAX_VALUE_BYTES / 4;
constexpr const char* kTooLarge = "its value is larger than 4 MiB";

size_t hash_slot(Bytes key) {
  const size_t open = key.find('{');
  const size_t close = key.find('}', open);
  if (close != Bytes::npos && close > open + 1) key = key.substr(open + 1, close - open - 1);
  boost::crc_optimal<16, 0x1021> crc;
  crc.process_bytes(key.data(), key.size());
  return crc.checksum() % kHashSlots;
}

// Returns one field of a section of INFO, or nothing if the server does not have it.
std::string read_info(ValkeyLink& link, Bytes section, const std::string& field) {
  const Reply reply = link.call(REDIS_REPLY_STRING, {"INFO", section});
  const Bytes facts = text_of(*reply);
  const size_t line = facts.find("\n" + field + ":");
  if (line == Bytes::npos) return {};
  const Bytes rest = facts.substr(line + field.size() + 2);
  return std::string(rest.substr(0, rest.find('\r')));
}

// `server` is an entry of CLUSTER SLOTS. A server that does not know its own address leaves it empty.
std::string address_of(const ValkeyLink& link, const redisReply& server) {
  link.expect(server.elements >= 3);
  net::Address address = net::parse_address(link.address()).value_or(net::Address{});
  if (const Bytes host = text_of(*server.element[0]); !host.empty()) address.host = host;
  address.port = static_cast<uint16_t>(server.element[1]->integer);
  return address.text();
}

std::vector<std::string> read_slot_owners(ValkeyLink& link) {
  if (read_info(link, "cluster", "cluster_enabled") != "1") return {};
  std::vector<std::string> owners(kHashSlots);
  const Reply ranges = link.call(REDIS_REPLY_ARRAY, {"CLUSTER", "SLOTS"});
  for (const redisReply* range : elements_of(*ranges)) {
    link.expect(range->elements >= 3);
    const int64_t first = range->element[0]->integer;
    const int64_t last = range->element[1]->integer;
    link.expect(0 <= first && first <= last && last < kHashSlots);
    std::fill(owners.begin() + first, owners.begin() + last + 1, address_of(link, *range->element[2]));
  }
  if (std::ranges::count(owners, "") > 0)
    throw Failure(TESSERA_UNAVAILABLE,
                  "some hash slots of the cluster at " + link.address() + " have no server");
  return owners;
}

Value unmovable(std::string why) { return {.obstacle = std::move(why)}; }

Collection::Kind kind_of(uint32_t type) {
  return type == TESSERA_HASH ? Collection::Kind::kHash : Collection::Kind::kSet;
}

// The members of a set, or the fields of a hash with their values.
std::string encode(uint32_t type, std::span<redisReply* const> words) {
  Collection::Entries entries;
  const size_t step = type == TESSERA_HASH ? 2 : 1;
  for (size_t i = 0; i + step <= words.size(); i += step)
    entries.emplace_back(text_of(*words[i]), step == 2 ? text_of(*words[i + 1]) : Bytes());
  return Collection::of(kind_of(type), entries).encode();
}

// Queues the commands that give the key its value, and returns how many.
size_t queue_write(ValkeyLink& link, Bytes key, const Value& value) {
  const std::string expiry = std::to_string(value.expires_at_ms);
  if (!value.present || value.type == TESSERA_STRING) {
    const std::array<Bytes, 5> set = {value.present ? "SET" : "DEL", key, value.bytes, "PXAT", expiry};
    link.queue(std::span(set).first(!value.present ? 2 : value.expires_at_ms == 0 ? 3 : 5));
    return 1;
  }
  const Collection collection =
      Collection::decode(kind_of(value.type), value.bytes).value();  // NOLINT: read() checks
  std::vector<Bytes> words = {value.type == TESSERA_HASH ? "HSET" : "SADD", key};
  for (const auto& [name, field] : collection) {
    words.emplace_back(name);
    if (value.type == TESSERA_HASH) words.emplace_back(field);
  }
  link.queue({"MULTI"});
  link.queue({"DEL", key});
  link.queue(words);
  value.expires_at_ms == 0 ? link.queue({"PERSIST", key}) : link.queue({"PEXPIREAT", key, expiry});
  link.queue({"EXEC"});
  return 5;
}

class ValkeyScan final : public Scan {
 public:
  explicit ValkeyScan(std::deque<ValkeyLink>& links) {
    for (ValkeyLink& link : links) cursors_.emplace_back(&link, "0");
  }

  std::optional<Keys> next() override {
    if (cursors_.empty()) return std::nullopt;
    Keys keys;
    while (!cursors_.empty() && keys.size() < kKeysInPage) scan_more(keys);
    return keys;
  }

 private:
  // A page keeps every lane busy for several portions, while each SCAN holds its server up only briefly.
  static constexpr size_t kKeysInPage = 16'000;

  void scan_more(Keys& keys) {
    for (const auto& [link, cursor] : cursors_) {
      link->queue({"SCAN", cursor, "COUNT", "2000"});
      link->flush();
    }
    for (auto& [link, cursor] : cursors_) {
      const Reply page = link->take(REDIS_REPLY_ARRAY);
      link->expect(page->elements == 2);
      cursor = text_of(*page->element[0]);
      for (const redisReply* key : elements_of(*page->element[1])) keys.emplace_back(text_of(*key));
    }
    std::erase_if(cursors_, [](const auto& each) { return each.second == "0"; });
  }

  std::vector<std::pair<ValkeyLink*, std::string>> cursors_;
};

}  // namespace

ValkeySide::ValkeySide(const std::string& address, Login login) : login_(std::move(login)) {
  slot_owners_ = read_slot_owners(primaries_.emplace_back(address, login_));
  if (slot_owners_.empty()) return;
  primaries_.clear();
  std::map<std::string, ValkeyLink*> links;
  for (const std::string& owner : slot_owners_) {
    if (!links.contains(owner)) links[owner] = &primaries_.emplace_back(owner, login_);
    slot_links_.push_back(links[owner]);
  }
}

void ValkeySide::check_shape() {
  ValkeyLink& link = primaries_.front();
  if (!slot_owners_.empty() && read_slot_owners(link) != slot_owners_)
    throw Failure(TESSERA_UNAVAILABLE, "the Valkey cluster has moved hash slots, or failed over");
  // A replica may lack any number of its primary's writes, and would not say so at the cutover.
  if (slot_owners_.empty() && read_info(link, "replication", "role") != "master")
    throw Failure(TESSERA_CONFLICT, link.address() + " is a replica. Run the command with its primary");
}

ValkeySide::Identity ValkeySide::identity() {
  ValkeyLink& link = primaries_.front();
  Identity identity;
  if (slot_owners_.empty()) {
    // A replica that is promoted keeps its primary's id as its second.
    for (const char* field : {"master_replid", "master_replid2"}) {
      const std::string id = read_info(link, "replication", field);
      if (id.find_first_not_of('0') != std::string::npos) identity.ids.insert(id);
    }
    return identity;
  }
  const Reply ranges = link.call(REDIS_REPLY_ARRAY, {"CLUSTER", "SLOTS"});
  for (const redisReply* range : elements_of(*ranges)) {
    for (const redisReply* server : elements_of(*range) | std::views::drop(2)) {
      identity.cluster_addresses.insert(address_of(link, *server));
      identity.ids.emplace(text_of(*server->element[2]));
    }
  }
  return identity;
}

ValkeyLink& ValkeySide::link_of(Bytes key) {
  return slot_links_.empty() ? primaries_.front() : *slot_links_[hash_slot(key)];
}

void ValkeySide::flush() {
  for (ValkeyLink& link : primaries_) link.flush();
}

std::unique_ptr<Scan> ValkeySide::scan() { return std::make_unique<ValkeyScan>(primaries_); }
std::unique_ptr<Feed> ValkeySide::follow() { return std::make_unique<ValkeyFeed>(*this); }

// A key that changes between the commands may give a mixture. Its feed then names it again.
std::vector<Value> ValkeySide::read(std::span<const std::string> keys) {
  for (const std::string& key : keys) {
    ValkeyLink& link = link_of(key);
    link.queue({"GET", key});
    link.queue({"PEXPIRETIME", key});
  }
  flush();
  std::vector<Value> values(keys.size());
  std::vector<size_t> others;
  for (size_t i = 0; i < keys.size(); ++i) {
    ValkeyLink& link = link_of(keys[i]);
    const Reply string = link.take();
    const int64_t expiry = link.take(REDIS_REPLY_INTEGER)->integer;
    if (string->type == REDIS_REPLY_NIL || expiry < -1) continue;
    values[i] = {.present = true, .expires_at_ms = std::max<int64_t>(expiry, 0)};
    if (keys[i].size() > TESSERA_MAX_KEY_BYTES) {
      values[i] = unmovable("the key is longer than 1024 bytes");
    } else if (string->type == REDIS_REPLY_ERROR) {
      others.push_back(i);
    } else {
      values[i].bytes = text_of(*string);
    }
  }
  read_collections(keys, others, values);
  for (Value& value : values) {
    if (value.bytes.size() > TESSERA_MAX_VALUE_BYTES) value = unmovable(kTooLarge);
  }
  return values;
}

void ValkeySide::read_collections(std::span<const std::string> keys, std::span<const size_t> others,
                                  std::vector<Value>& values) {
  for (const size_t i : others) {
    for (const Bytes command : {"TYPE", "HLEN", "SCARD"}) link_of(keys[i]).queue({command, keys[i]});
  }
  flush();
  std::vector<size_t> collections;
  for (const size_t i : others) {
    ValkeyLink& link = link_of(keys[i]);
    const std::string type(text_of(*link.take(REDIS_REPLY_STATUS)));
    const int64_t fields = link.take()->integer;
    const int64_t members = link.take()->integer;
    if (type == "none" || type == "string") {  // It has just changed.
      values[i] = {};
    } else if (type != "hash" && type != "set") {
      values[i] = unmovable("it is a " + type);
    } else if (fields + members > kMostEntries) {
      values[i] = unmovable(kTooLarge);
    } else {
      values[i].type = type == "hash" ? TESSERA_HASH : TESSERA_SET;
      collections.push_back(i);
    }
  }
  for (const size_t i : collections)
    link_of(keys[i]).queue({values[i].type == TESSERA_HASH ? "HGETALL" : "SMEMBERS", keys[i]});
  flush();
  for (const size_t i : collections) {
    const Reply words = link_of(keys[i]).take();
    values[i].bytes = encode(values[i].type, elements_of(*words));
    if (values[i].bytes.empty()) values[i] = {};
  }
}

void ValkeySide::write(std::span<const std::string> keys, std::span<const Value> values) {
  std::map<ValkeyLink*, size_t> owed;
  for (size_t i = 0; i < keys.size(); ++i) {
    ValkeyLink& link = link_of(keys[i]);
    owed[&link] += queue_write(link, keys[i], values[i]);
  }
  flush();
  for (const auto& [link, replies] : owed) {
    for (size_t i = 0; i < replies; ++i) {
      const Reply reply = link->take();
      for (const redisReply* step : elements_of(*reply)) link->expect(step->type != REDIS_REPLY_ERROR);
    }
  }
}

Keys ValkeySide::lacking(std::span<const std::string> keys) {
  for (const std::string& key : keys) link_of(key).queue({"EXISTS", key});
  flush();
  Keys absent;
  for (const std::string& key : keys) {
    if (link_of(key).take(REDIS_REPLY_INTEGER)->integer == 0) absent.push_back(key);
  }
  return absent;
}

std::optional<uint64_t> ValkeySide::count() {
  uint64_t keys = 0;
  for (ValkeyLink& link : primaries_) keys += link.call(REDIS_REPLY_INTEGER, {"DBSIZE"})->integer;
  return keys;
}

Keys ValkeySide::doubtful(std::span<const std::string> keys) {
  for (const std::string& key : keys) link_of(key).queue({"STRLEN", key});
  flush();
  Keys found;
  for (const std::string& key : keys) {
    const Reply length = link_of(key).take();
    if (length->type != REDIS_REPLY_INTEGER || length->integer > TESSERA_MAX_VALUE_BYTES ||
        key.size() > TESSERA_MAX_KEY_BYTES)
      found.push_back(key);
  }
  return found;
}

std::vector<std::string> ValkeySide::hidden_obstacles() {
  const std::regex other_database(R"(db([1-9]\d*):keys=(\d+))");
  const std::regex expiring_fields(R"((subexpiry|keys_with_volatile_items)=([1-9]\d*))");
  std::vector<std::string> found;
  for (ValkeyLink& link : primaries_) {
    const std::string facts(text_of(*link.call(REDIS_REPLY_STRING, {"INFO", "keyspace"})));
    for (std::sregex_iterator each(facts.begin(), facts.end(), other_database), end; each != end; ++each)
      found.push_back(each->format("$2 keys in database $1 of ") + link.address());
    if (std::smatch match; std::regex_search(facts, match, expiring_fields))
      found.push_back(match.format("the expiry times of fields in $2 hashes of ") + link.address());
  }
  return found;
}

}  // namespace tessera::migrate
