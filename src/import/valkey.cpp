#include "import/valkey.h"

#include <algorithm>
#include <boost/crc.hpp>
#include <map>
#include <ranges>
#include <regex>

#include "collection/collection.h"
#include "import/valkey_feed.h"
#include "net/address.h"

namespace tessera::importer {
namespace {

constexpr int64_t kHashSlots = 16384;
// No collection of more entries fits a value, so it need not be fetched.
constexpr int64_t kMostEntries = TESSERA_MAX_VALUE_BYTES / 4;
// One more than fits is enough to refuse a string.
constexpr const char* kLastByte = "4194304";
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

// The members of a set, or the fields of a hash with their values.
std::string encode(Bytes key, ValueType type, std::span<redisReply* const> words) {
  Collection::Entries entries;
  const size_t step = type == ValueType::kHash ? 2 : 1;
  for (size_t i = 0; i + step <= words.size(); i += step)
    entries.emplace_back(text_of(*words[i]), step == 2 ? text_of(*words[i + 1]) : Bytes());
  return stored_form(key, type, Collection::of(type, entries).encoded());
}

class ValkeyScan {
 public:
  explicit ValkeyScan(std::deque<ValkeyLink>& links) {
    for (ValkeyLink& link : links) cursors_.emplace_back(&link, "0");
  }

  std::optional<Keys> operator()() {
    if (cursors_.empty()) return std::nullopt;
    Keys keys;
    while (!cursors_.empty() && keys.size() < kKeysInPage) scan_more(keys);
    return keys;
  }

 private:
  // A page keeps every worker busy for several portions, while each SCAN holds its server up only briefly.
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

Valkey::Valkey(const ValkeyAccess& access) : login_(access.login) {
  slot_owners_ = read_slot_owners(primaries_.emplace_back(access.address, login_));
  if (slot_owners_.empty()) return;
  primaries_.clear();
  std::map<std::string, ValkeyLink*> links;
  for (const std::string& owner : slot_owners_) {
    if (!links.contains(owner)) links[owner] = &primaries_.emplace_back(owner, login_);
    slot_links_.push_back(links[owner]);
  }
}

void Valkey::check_shape() {
  ValkeyLink& link = primaries_.front();
  if (!slot_owners_.empty() && read_slot_owners(link) != slot_owners_)
    throw Failure(TESSERA_UNAVAILABLE, "the Valkey cluster has moved hash slots, or failed over");
  // A replica may lack any number of its primary's writes, and would not say so at the cutover.
  if (slot_owners_.empty() && read_info(link, "replication", "role") != "master")
    throw Failure(TESSERA_CONFLICT, link.address() + " is a replica. Run the command with its primary");
}

Valkey::Identity Valkey::identity() {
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

ValkeyLink& Valkey::link_of(Bytes key) {
  return slot_links_.empty() ? primaries_.front() : *slot_links_[hash_slot(key)];
}

void Valkey::flush() {
  for (ValkeyLink& link : primaries_) link.flush();
}

Walk Valkey::scan() { return ValkeyScan(primaries_); }

// A key that changes between the commands may give a mixture. Its feed then names it again.
std::vector<Value> Valkey::read(std::span<const std::string> keys) {
  for (const std::string& key : keys) {
    ValkeyLink& link = link_of(key);
    link.queue({"GETRANGE", key, "0", kLastByte});
    link.queue({"PEXPIRETIME", key});
  }
  flush();
  std::vector<Value> values(keys.size());
  std::vector<size_t> others;
  for (size_t i = 0; i < keys.size(); ++i) {
    ValkeyLink& link = link_of(keys[i]);
    const Reply string = link.take();
    const int64_t expiry = link.take(REDIS_REPLY_INTEGER)->integer;
    if (expiry < -1) continue;
    values[i] = {.present = true, .expires_at_ms = std::max<int64_t>(expiry, 0)};
    if (keys[i].size() > TESSERA_MAX_KEY_BYTES) {
      values[i] = unmovable("the key is longer than 1024 bytes");
    } else if (string->type == REDIS_REPLY_ERROR) {
      others.push_back(i);
    } else {
      values[i].bytes = stored_form(keys[i], ValueType::kString, text_of(*string));
    }
  }
  read_collections(keys, others, values);
  for (Value& value : values) {
    if (value.bytes.size() > TESSERA_MAX_VALUE_BYTES) value = unmovable(kTooLarge);
  }
  return values;
}

void Valkey::read_collections(std::span<const std::string> keys, std::span<const size_t> others,
                              std::vector<Value>& values) {
  for (const size_t i : others) {
    for (const Bytes command : {"TYPE", "HLEN", "SCARD"}) link_of(keys[i]).queue({command, keys[i]});
  }
  flush();
  std::vector<std::pair<size_t, ValueType>> collections;
  for (const size_t i : others) {
    ValkeyLink& link = link_of(keys[i]);
    const std::string type(text_of(*link.take(REDIS_REPLY_STATUS)));
    const int64_t fields = link.take()->integer;
    const int64_t members = link.take()->integer;
    if (type == "none" || type == "string") {  // It has just changed.
      values[i] = {};
    } else if (type != "hash" && type != "set") {
      values[i] = unmovable("it is a " + type + ", and Tessera has only strings, hashes and sets");
    } else if (fields + members > kMostEntries) {
      values[i] = unmovable(kTooLarge);
    } else {
      collections.emplace_back(i, type == "hash" ? ValueType::kHash : ValueType::kSet);
    }
  }
  for (const auto& [i, type] : collections)
    link_of(keys[i]).queue({type == ValueType::kHash ? "HGETALL" : "SMEMBERS", keys[i]});
  flush();
  for (const auto& [i, type] : collections) {
    const Reply words = link_of(keys[i]).take();
    values[i].bytes = encode(keys[i], type, elements_of(*words));
    if (words->elements == 0) values[i] = {};
  }
}

Keys Valkey::lacking(std::span<const std::string> keys) {
  for (const std::string& key : keys) link_of(key).queue({"EXISTS", key});
  flush();
  Keys absent;
  for (const std::string& key : keys) {
    if (link_of(key).take(REDIS_REPLY_INTEGER)->integer == 0) absent.push_back(key);
  }
  return absent;
}

uint64_t Valkey::count() {
  uint64_t keys = 0;
  for (ValkeyLink& link : primaries_) keys += link.call(REDIS_REPLY_INTEGER, {"DBSIZE"})->integer;
  return keys;
}

std::vector<std::string> Valkey::hidden_obstacles() {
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

}  // namespace tessera::importer
