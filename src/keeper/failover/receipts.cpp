#include "keeper/failover/receipts.h"

#include <map>

#include "base/check.h"

namespace tessera {
namespace {

// A keeper of release 0.3.1 may have written a very large view over the table.
bool is_legible(const WitnessTable& table, uint64_t server) {
  return table.count_of(server) != 0 || std::ranges::all_of(table.words, [](Word word) {
           return nearest_intact(word, passes_word_check).has_value();
         });
}

}  // namespace

Receipts::Server::Server(Receipts& of, std::shared_ptr<Link> on, uint64_t name, WitnessTable stored)
    : all(of),
      link(std::move(on)),
      table(std::move(stored)),
      own_place(table.place_of(name, members_to_witness(all.view_)).value_or(0)),
      sent{.server = name, .count = table.count_of(name)},
      answered(sent.count) {
  table.words[own_place] = with_word_check(as_word(sent));
  link->set_escort(this);
}

Receipts::Server::~Server() { link->set_escort(nullptr); }

void Receipts::Server::record(WitnessWord word) {
  const auto known = std::ranges::find(table.words, word.server, &Word::low);
  if (known != table.words.end() && passes_word_check(*known) &&
      std::bit_cast<WitnessWord>(*known).count > word.count)
    return;
  const std::optional<uint32_t> place = known != table.words.end()
                                            ? static_cast<uint32_t>(known - table.words.begin())
                                            : table.place_of(word.server, members_to_witness(all.view_));
  if (!place || (*place == own_place && word.server != sent.server)) return;
  table.words[*place] = with_word_check(as_word(word));
  link->write(all.directory_.receipt(all.view_.shard, *place), bytes_of(table.words[*place]));
}

void Receipts::Server::before_verb(Round* round) {
  if (const uint64_t since = std::exchange(told_at, all.arrivals_); since != told_at) {
    for (const Server& other : all.servers_) {
      if (&other != this && other.answered_at > since) record({other.sent.server, other.answered});
    }
  }
  if (round != nullptr) round->await_last_read(*link, all.directory_.receipt(all.view_.shard, own_place));
}

void Receipts::Server::before_last_read() {
  sent.count = sent.count + (all.counting_ ? 1U : 0U);
  record(sent);
}

// The count is only a floor, so a damaged word is passed over.
void Receipts::Server::on_last_read(Bytes bytes) {
  const auto word = nearest_intact(load<Word>(bytes.data()), passes_word_check);
  const auto receipt = std::bit_cast<WitnessWord>(word.value_or(Word{}));
  if (receipt.server != sent.server || receipt.count <= answered) return;
  answered = receipt.count;
  answered_at = ++all.arrivals_;
}

Task<> Receipts::vet(Env& env, ProgressCheck& check) {
  const std::span servers = check.servers();
  std::vector<WitnessTable> tables(servers.size(), {std::vector<Word>(directory_.receipt_words())});
  const auto read_tables = [&](Round& round) {
    for (size_t i = 0; i < servers.size(); ++i)
      round.read(*servers[i].link, directory_.receipt(view_.shard, 0), tables[i].bytes());
  };
  Round witnesses;
  read_tables(witnesses);
  co_await witnesses;
  std::map<uint64_t, uint64_t> highest;
  for (const Server& known : servers_) highest[known.sent.server] = known.answered;
  for (size_t i = 0; i < servers.size(); ++i) {
    const uint64_t name = check.witness_of(i).server;
    for (const WitnessTable& table : tables) highest[name] = std::max(highest[name], table.count_of(name));
  }
  // A number that is too low proves something only when it is read after the witnesses have answered.
  Round again;
  read_tables(again);
  co_await again;
  for (size_t i = 0; i < servers.size(); ++i) {
    const uint64_t name = check.witness_of(i).server;
    if (servers[i].link->failed()) {
      check.overrule(i, ProgressCheck::Finding::kUnheard);
    } else if (check.is_current(i) && tables[i].count_of(name) < highest[name] &&
               is_legible(tables[i], name) && !TESSERA_MUTANT(no_receipts)) {
      TESSERA_PROBE("server behind its receipt");
      TESSERA_PROBE("server went back");
      check.overrule(i, ProgressCheck::Finding::kWentBack);
    }
  }
  co_await check.start_new_lives(env);

  const WitnessedServers members = members_to_witness(view_);
  servers_.remove_if([&](const Server& known) {
    return known.link->failed() && std::ranges::count(members, known.sent.server) == 0;
  });
  for (size_t i = 0; i < servers.size(); ++i) {
    const uint64_t name = check.witness_of(i).server;
    const auto is_on_it = [&](const Server& known) { return known.link == servers[i].link; };
    const auto is_it = [&](const Server& known) { return known.sent.server == name; };
    const auto escort = std::ranges::find_if(servers_, is_on_it);
    if (!check.is_current(i) || (escort != servers_.end() && is_it(*escort))) continue;
    servers_.remove_if([&](const Server& known) { return is_on_it(known) || is_it(known); });
    Server& server = servers_.emplace_back(*this, servers[i].link, name, std::move(tables[i]));
    server.sent.count = std::max(server.answered, highest[name]);
  }
}

}  // namespace tessera
