#include "keeper/failover/receipts.h"

#include "base/check.h"

namespace tessera {
namespace {

// What the ring keeps of a receipt. Its place says the rest.
struct Mark {
  uint16_t mark = 0;
  uint16_t check = 0;

  friend bool operator==(Mark, Mark) = default;
};

size_t ring_size(const Directory& directory) { return directory.mark_words() * kWordBytes / sizeof(Mark); }

RegionOffset ring_at(const Directory& directory, ShardId shard, size_t place) {
  return directory.marks(shard) + (place * sizeof(Mark));
}

Mark mark_of(ReceiptWord receipt) {
  return {static_cast<uint16_t>(receipt.mark),
          static_cast<uint16_t>(std::bit_cast<ReceiptWord>(with_word_check(as_word(receipt))).check)};
}

uint64_t short_name(uint64_t name) { return name & ((uint64_t{1} << 48) - 1); }

const Member* member_named(const View& view, uint64_t name) {
  const auto found = std::ranges::find(
      view.members, name, [](const Member& member) { return short_name(member.incarnation + member.life); });
  return found == view.members.end() ? nullptr : &*found;
}

// A damaged word names no server.
ReceiptWord decode(Word word) {
  return std::bit_cast<ReceiptWord>(nearest_intact(word, passes_word_check).value_or(Word{}));
}

ReceiptWord latest_of(std::span<const ReceiptWord> receipts, uint64_t server) {
  ReceiptWord latest;
  latest.server = server;
  for (const ReceiptWord receipt : receipts) {
    if (receipt.server == server && receipt.count > latest.count) latest = receipt;
  }
  return latest;
}

// What one server stores for one shard.
struct Reading {
  std::vector<Mark> ring;
  std::vector<Word> words;

  std::vector<ReceiptWord> table() const {
    std::vector<ReceiptWord> receipts(words.size());
    std::ranges::transform(words, receipts.begin(), decode);
    return receipts;
  }

  // A keeper of release 0.3.1 may have written a very large view over the table or the ring, and then they
  // contradict nothing.
  bool contradicts(ReceiptWord own, ReceiptWord receipt) const {
    if (own.count < receipt.count) {
      return own.count != 0 || std::ranges::all_of(words, [](Word word) {
               return nearest_intact(word, passes_word_check).has_value();
             });
    }
    // A message's marks are written just before its numbers, one of which may be skipped.
    if (own.count + 3U >= receipt.count + ring.size() || TESSERA_MUTANT(receipts_without_marks)) return false;
    const Mark stored = ring[receipt.count % ring.size()];
    ReceiptWord other = receipt;
    other.mark = stored.mark;
    return stored.mark != receipt.mark && stored == mark_of(other);
  }
};

template <class T>
MutableBytes room_in(std::vector<T>& items) {
  return {reinterpret_cast<char*>(items.data()), items.size() * sizeof(T)};
}

}  // namespace

Task<bool> leave_first_receipts(Directory directory, ShardId shard,
                                std::vector<std::pair<Link*, Member>> servers) {
  servers.resize(std::min(servers.size(), directory.receipt_words()));
  // Each gets its own first, or an interruption would leave it behind a receipt.
  for (const bool of_others : {false, true}) {
    std::vector<std::vector<Word>> tables;  // The round borrows their bytes.
    Round round;
    for (const auto& [link, holder] : servers) {
      std::vector<Word>& table = tables.emplace_back(directory.receipt_words());
      for (size_t i = 0; i < servers.size() && !TESSERA_MUTANT(child_without_receipts); ++i) {
        const Member& member = servers[i].second;
        if (of_others || member.id == holder.id)
          table[i] = with_word_check(
              as_word(ReceiptWord{.server = short_name(member.incarnation + member.life), .count = 1}));
      }
      round.write(*link, directory.receipt(shard, 0), bytes_in(table));
    }
    if (!co_await round) co_return false;
  }
  co_return true;
}

Receipts::Server::Server(Receipts& of, std::shared_ptr<Link> on, ReceiptWord latest, Table stored)
    : all(of),
      link(std::move(on)),
      table(std::move(stored)),
      own_place(place_of(latest.server).value_or(0)),
      sent(latest),
      answered(latest_of(table, latest.server)),
      numbered_at(ring_size(all.directory_)),
      drawn(numbered_at.size()) {
  table[own_place] = answered;
  link->set_escort(this);
}

Receipts::Server::~Server() { link->set_escort(nullptr); }

// The server's own word is best, then one that is empty or damaged, then that of a server which has left, and
// then the earlier of another's two.
std::optional<uint32_t> Receipts::Server::place_of(uint64_t server) const {
  auto found = std::ranges::find_if(table, [&](ReceiptWord word) { return word.server == server; });
  if (found == table.end())
    found = std::ranges::find_if(table, [](ReceiptWord word) { return word.server == 0; });
  if (found == table.end()) {
    found = std::ranges::find_if(
        table, [&](ReceiptWord word) { return member_named(all.view_, word.server) == nullptr; });
  }
  if (found == table.end()) {
    found = std::ranges::find_if(
        table, [&](ReceiptWord word) { return word.count < latest_of(table, word.server).count; });
  }
  return found == table.end() ? std::nullopt : std::optional(static_cast<uint32_t>(found - table.begin()));
}

// Another server's odd and even numbers have a place each, while there is room.
std::optional<uint32_t> Receipts::Server::place_for(ReceiptWord receipt) const {
  auto found = std::ranges::find_if(table, [&](ReceiptWord word) {
    return word.server == receipt.server && word.count % 2 == receipt.count % 2;
  });
  if (found != table.end()) return static_cast<uint32_t>(found - table.begin());
  const std::optional<uint32_t> spare = place_of(0);
  return spare && member_named(all.view_, table[*spare].server) == nullptr ? spare : place_of(receipt.server);
}

void Receipts::Server::write(RegionOffset offset, Bytes bytes) {
  const bool was_writing = std::exchange(is_writing, true);
  link->write(offset, bytes);
  is_writing = was_writing;
}

void Receipts::Server::record(ReceiptWord word) {
  const std::optional<uint32_t> place = word.server == sent.server ? own_place : place_for(word);
  if (!place || (*place == own_place && word.server != sent.server)) return;
  if (*place != own_place && table[*place].server == word.server && table[*place].count >= word.count) return;
  table[*place] = word;
  write(all.directory_.receipt(all.view_.shard, *place), bytes_of(with_word_check(as_word(word))));
}

bool Receipts::Server::has_outrun(const Server& other, size_t numbers) const {
  const size_t ring = numbered_at.size();
  if (&other == this || other.answered_at > numbered_at[(sent.count + ring - numbers) % ring]) return false;
  const Member* member = member_named(all.view_, other.sent.server);
  return member != nullptr && all.counts_on_(*member) && !TESSERA_MUTANT(marks_are_overwritten);
}

void Receipts::Server::before_verb(Round* round, bool changes) {
  if (const uint64_t since = std::exchange(told_at, all.arrivals_); since != told_at) {
    for (const Server& other : all.servers_) {
      if (&other != this && other.answered_at > since) record(other.answered);
    }
  }
  // Only the work itself can leave something here that relies on another server.
  if (changes && !is_writing && told_both_at != told_at && !TESSERA_MUTANT(one_mark_for_a_message)) {
    const uint64_t since = std::exchange(told_both_at, told_at);
    for (const Server& other : all.servers_) {
      if (&other != this && other.answered_at > since && other.answered_before)
        record(*other.answered_before);
    }
  }
  if (round == nullptr) return;
  round->await_last_read(*link, all.directory_.receipt(all.view_.shard, own_place));
  if (!std::exchange(begins_round, false)) return;
  // So the work waits before the numbers have to stand still. A link that has failed stops it in any case.
  for (const Server& other : all.servers_) {
    if (!other.link->failed() && has_outrun(other, numbered_at.size() / 2)) round->ping(*other.link);
  }
}

void Receipts::Server::before_last_read() {
  begins_round = true;
  // The rest of the ring is for answers that were on their way when the snapshot was taken.
  const auto holds_it_up = [this](const Server& other) {
    return has_outrun(other, numbered_at.size() * 7 / 8);
  };
  if (all.counting_ && std::ranges::none_of(all.servers_, holds_it_up)) {
    // A kernel that is not told of its restore repeats its random numbers, but hardly its timing.
    uint64_t bits = mix(all.env_.random() + all.env_.now().time_since_epoch().count());
    sent.count = sent.count | 1U;
    const size_t first = (sent.count + 1U) % drawn.size();
    std::array<Mark, 2> marks;
    for (size_t i = 0; i < marks.size(); ++i, bits >>= 16) {
      sent.count = sent.count + 1U;
      sent.mark = static_cast<uint16_t>(bits);
      marks[i] = mark_of(drawn[first + i] = sent);
      numbered_at[first + i] = all.arrivals_;
    }
    write(ring_at(all.directory_, all.view_.shard, first), bytes_of(marks));
  }
  record(sent);
}

void Receipts::Server::on_last_read(Bytes bytes) {
  const ReceiptWord receipt = decode(load<Word>(bytes.data()));
  // The count is only a floor, so a damaged word is passed over.
  if (receipt.server == sent.server && receipt.count > answered.count) {
    answered = receipt;
    const ReceiptWord before = drawn[(receipt.count - 1U) % drawn.size()];
    if (before.server != 0 && before.count + 1U == receipt.count) answered_before = before;
  }
  answered_at = ++all.arrivals_;
}

Task<> Receipts::vet(ProgressCheck& check) {
  const std::span servers = check.servers();
  std::vector readings(servers.size(), Reading{std::vector<Mark>(ring_size(directory_)),
                                               std::vector<Word>(directory_.receipt_words())});
  Round witnesses;
  for (size_t i = 0; i < servers.size(); ++i)
    witnesses.read(*servers[i].link, directory_.receipt(view_.shard, 0), room_in(readings[i].words));
  co_await witnesses;
  std::vector<ReceiptWord> held;
  for (const Reading& reading : readings) {
    std::ranges::copy_if(reading.table(), std::back_inserter(held),
                         [](ReceiptWord receipt) { return receipt.count != 0; });
  }
  for (const Server& known : servers_) {
    if (known.answered.count != 0) held.push_back(known.answered);
  }
  // A number that is too low proves something only when it is read after the witnesses have answered. It
  // also says which marks had been overwritten, so it is read after them.
  Round again;
  for (size_t i = 0; i < servers.size(); ++i) {
    again.read(*servers[i].link, ring_at(directory_, view_.shard, 0), room_in(readings[i].ring));
    again.read(*servers[i].link, directory_.receipt(view_.shard, 0), room_in(readings[i].words));
  }
  co_await again;
  for (size_t i = 0; i < servers.size(); ++i) {
    const ReceiptWord own = latest_of(readings[i].table(), short_name(check.witness_of(i).server));
    const auto is_contradicted = [&](ReceiptWord receipt) {
      return receipt.server == own.server && readings[i].contradicts(own, receipt);
    };
    if (servers[i].link->failed()) {
      check.overrule(i, ProgressCheck::Finding::kUnheard);
    } else if (check.is_current(i) && std::ranges::any_of(held, is_contradicted) &&
               !TESSERA_MUTANT(no_receipts)) {
      TESSERA_PROBE("server behind its receipt");
      TESSERA_PROBE("server went back");
      check.overrule(i, ProgressCheck::Finding::kWentBack);
    }
  }
  co_await check.start_new_lives(env_);

  servers_.remove_if([&](const Server& known) {
    return known.link->failed() && member_named(view_, known.sent.server) == nullptr;
  });
  for (size_t i = 0; i < servers.size(); ++i) {
    const uint64_t name = short_name(check.witness_of(i).server);
    const auto is_on_it = [&](const Server& known) { return known.link == servers[i].link; };
    const auto is_it = [&](const Server& known) { return known.sent.server == name; };
    const auto escort = std::ranges::find_if(servers_, is_on_it);
    if (!check.is_current(i) || (escort != servers_.end() && is_it(*escort))) continue;
    servers_.remove_if([&](const Server& known) { return is_on_it(known) || is_it(known); });
    Table table = readings[i].table();
    const ReceiptWord latest = latest_of(std::array{latest_of(table, name), latest_of(held, name)}, name);
    servers_.emplace_back(*this, servers[i].link, latest, std::move(table));
  }
}

}  // namespace tessera
