#include "chaos/trades.h"

#include <fstream>
#include <map>

#include "chaos/market.h"
#include "checker/serial.h"

namespace tessera::chaos {
namespace {

Client open_client(const std::string& config) {
  Client client({.config_path = config});
  if (!client.is_open()) throw std::runtime_error(client.last_error());
  return client;
}

Answer read_village(Client& client, const KeySpace& keys, uint32_t village) {
  Answer players = client.snapshot(village_keys(keys, village));
  if (players.status != TESSERA_OK) throw std::runtime_error("cannot read a village: " + players.message);
  return players;
}

class Examiner {
 public:
  explicit Examiner(const KeySpace& keys)
      : keys_(keys), purses_(size_t{count_villages(keys)} * kVillagePlayers) {}

  void read(const std::filesystem::path& path) {
    std::ifstream file(path);
    // A killed trader's last line may be cut short. Nothing was sent on the strength of it.
    for (std::string line; std::getline(file, line) && !file.eof();) read_line(line);
  }

  Findings finish(Client& client) && {
    for (const auto& [id, trade] : unfinished_) complete(client, trade);
    for (uint32_t village = 0; village < count_villages(keys_); ++village) {
      uint32_t player = village * kVillagePlayers;
      for (const Answer& entry : read_village(client, keys_, village).steps) {
        if (const Purse due = purses_[player++]; Purse::of(entry.value) != due)
          report(player_key(keys_, player - 1),
                 fmt::format("the trades leave '{}', but it holds '{}'\n", due.text(), entry.value));
      }
    }
    for (const auto& [group, numbered] : groups_) {
      std::vector<checker::Transaction> history;
      for (const auto& [number, transaction] : numbered) history.push_back(transaction);
      findings_.operations += history.size();
      if (const auto why = checker::check_serial(std::move(history)))
        report(fmt::format("{}shared:{}:", keys_.prefix, group), why->explanation);
    }
    return std::move(findings_);
  }

 private:
  void report(std::string key, std::string explanation) {
    if (findings_.violations.size() < checker::Limits().violations)
      findings_.violations.push_back({std::move(key), std::move(explanation)});
  }

  void read_line(const std::string& line) {
    std::istringstream fields(line.substr(1));
    if (line[0] == kTradeSent) {
      Trade trade;
      fields >> trade.id >> trade.buyer >> trade.seller >> trade.price;
      purses_.at(trade.buyer).add(trade.buyers_gain());
      purses_.at(trade.seller).add(trade.sellers_gain());
      unfinished_[trade.id] = trade;
      ++findings_.operations;
      ++findings_.trades;
    } else if (line[0] == kTradeEnded) {
      uint64_t id = 0;
      uint32_t status = 0;
      int64_t wait_ns = 0;
      fields >> id >> status >> wait_ns;
      note_end(id, status, std::chrono::nanoseconds(wait_ns));
    } else if (line[0] == kTransaction) {
      int64_t group = 0;
      uint64_t number = 0;
      fields >> group >> number;
      groups_[group][number] = checker::decode_transaction(fields);
    } else {
      report(line.substr(2), "a snapshot of its village did not add up\n");
    }
  }

  void note_end(uint64_t id, uint32_t status, std::chrono::nanoseconds wait) {
    const std::string what =
        fmt::format("trade {} -> {}", id, tessera_status_name(static_cast<tessera_status>(status)));
    ++findings_.by_status.at(status);
    if (wait > findings_.longest_wait)
      std::tie(findings_.longest_wait, findings_.longest_waiter) = std::pair(wait, what);
    if (status == TESSERA_OK) unfinished_.erase(id);
    if (status != TESSERA_OK && status != TESSERA_UNKNOWN && findings_.unserved++ == 0)
      findings_.first_unserved = what;
  }

  void complete(Client& client, const Trade& trade) const {
    const auto exchange = [&](std::vector<Item>& players) {
      for (const size_t i : {0, 1}) {
        Purse purse = Purse::of(players[i].value);
        purse.add(i == 0 ? trade.buyers_gain() : trade.sellers_gain());
        players[i].set(purse.text());
      }
      return TESSERA_WRITE;
    };
    const Answer answer = client.transact({player_key(keys_, trade.buyer), player_key(keys_, trade.seller)},
                                          exchange, std::to_string(trade.id));
    if (answer.status != TESSERA_OK) throw std::runtime_error("cannot complete a trade: " + answer.message);
  }

  const KeySpace& keys_;
  std::vector<Purse> purses_;
  std::map<uint64_t, Trade> unfinished_;
  std::map<int64_t, std::map<uint64_t, checker::Transaction>> groups_;
  Findings findings_;
};

}  // namespace

Findings examine_trades(const std::string& config, const KeySpace& keys,
                        const std::vector<std::filesystem::path>& files) {
  Examiner examiner(keys);
  for (const std::filesystem::path& file : files) examiner.read(file);
  Client client = open_client(config);
  return std::move(examiner).finish(client);
}

std::string audit_villages(const std::string& config, const KeySpace& keys) {
  Client client = open_client(config);
  bool traded = false;
  for (uint32_t village = 0; village < count_villages(keys); ++village) {
    const Answer players = read_village(client, keys, village);
    if (!adds_up(players)) return fmt::format("the coins or items of village {} do not add up", village);
    traded = traded || std::ranges::any_of(players.steps, &Answer::found);
  }
  return traded ? "" : "no player has traded";
}

}  // namespace tessera::chaos
