#include "remote/progress.h"

#include <algorithm>

#include "base/check.h"

namespace tessera {
namespace {

constexpr Duration kBetweenBeats = 50ms;

// Empty if the word is damaged beyond repair.
template <class T>
std::optional<T> decode(Word stored) {
  const auto word = nearest_intact(stored, passes_word_check);
  return word ? std::optional(std::bit_cast<T>(*word)) : std::nullopt;
}

}  // namespace

WitnessedServers members_to_witness(const View& view) {
  WitnessedServers servers;
  servers.reserve(view.members.size());
  for (const Member& member : view.members) servers.push_back(member.incarnation + member.life);
  return servers;
}

uint64_t WitnessTable::count_of(uint64_t server) const {
  uint64_t highest = 0;
  for (const Word stored : words) {
    if (std::popcount(stored.low ^ server) > 1) continue;
    const auto witness = decode<WitnessWord>(stored);
    if (witness && witness->server == server) highest = std::max<uint64_t>(highest, witness->count);
  }
  return highest;
}

std::optional<uint32_t> WitnessTable::place_for(WitnessWord word, const WitnessedServers& members) const {
  return count_of(word.server) >= word.count ? std::nullopt : place_of(word.server, members);
}

// The server's own word is best, then one that is empty or damaged, and then that of a server which has left.
std::optional<uint32_t> WitnessTable::place_of(uint64_t subject, const WitnessedServers& members) const {
  std::optional<uint32_t> empty;
  std::optional<uint32_t> departed;
  for (uint32_t step = 0; step < words.size(); ++step) {
    // Each server starts at a place of its own, so that two writers seldom want the same one.
    const auto place = static_cast<uint32_t>((subject + step) % words.size());
    const uint64_t server = decode<WitnessWord>(words[place]).value_or(WitnessWord{}).server;
    if (server == subject) return place;
    if (server == 0 && !empty) empty = place;
    if (!departed && std::ranges::count(members, server) == 0) departed = place;
  }
  return empty ? empty : departed;
}

ProgressCheck::ProgressCheck(const Directory& directory, std::vector<Server> servers)
    : directory_(directory), servers_(std::move(servers)), readings_(servers_.size()) {}

WitnessWord ProgressCheck::witness_of(size_t server) const {
  const ProgressWord progress = servers_[server].progress;
  return {.server = servers_[server].link->welcome().incarnation + progress.life, .count = progress.count};
}

uint64_t ProgressCheck::highest_witnessed(size_t server) const {
  uint64_t highest = 0;
  for (const Reading& reading : readings_)
    highest = std::max(highest, reading.witnesses.count_of(witness_of(server).server));
  return highest;
}

Task<> ProgressCheck::compare() {
  Round witnesses;
  for (size_t i = 0; i < servers_.size(); ++i) {
    witnesses.read(*servers_[i].link, directory_.witness(0), readings_[i].witnesses.bytes());
    witnesses.read(*servers_[i].link, kProgressAt, mutable_bytes_of(readings_[i].progress));
  }
  co_await witnesses;

  // A server may have been read just before somebody raised it, and its witness just after. So a count that
  // is too low proves something only when it is read after the witnesses have answered.
  for (const bool proves : {false, true}) {
    Round again;
    for (size_t i = 0; i < servers_.size(); ++i) {
      Server& server = servers_[i];
      if (server.link->failed() || server.finding != Finding::kUnheard) continue;
      const auto shown = decode<ProgressWord>(readings_[i].progress);
      const uint64_t seen = shown && shown->life == server.progress.life ? server.progress.count : 0;
      server.progress = shown.value_or(ProgressWord{});
      if ((shown && shown->count >= std::max(seen, highest_witnessed(i))) ||
          TESSERA_MUTANT(no_progress_check)) {
        server.finding = Finding::kCurrent;
      } else if (proves || server.progress.count < seen) {
        TESSERA_PROBE("server behind its count");
        TESSERA_PROBE("server went back");
        server.finding = Finding::kWentBack;
      } else {
        again.read(*server.link, kProgressAt, mutable_bytes_of(readings_[i].progress));
      }
      if (server.finding == Finding::kWentBack) server.progress.count = seen;
    }
    co_await again;
  }
}

Task<> ProgressCheck::advance(WitnessedServers members) {
  std::vector<Word> found(servers_.size());
  Round raising;
  for (size_t i = 0; i < servers_.size(); ++i) {
    if (!is_current(i) || !servers_[i].may_raise) continue;
    const ProgressWord raised{.life = servers_[i].progress.life, .count = servers_[i].progress.count + 1U};
    raising.cas(*servers_[i].link, kProgressAt, readings_[i].progress, with_word_check(as_word(raised)),
                found[i]);
  }
  co_await raising;
  for (size_t i = 0; i < servers_.size(); ++i) {
    Server& server = servers_[i];
    if (!is_current(i) || !server.may_raise || server.link->failed()) continue;
    // If the CAS failed, somebody else has raised the count since it was read, which is as good.
    const auto shown = decode<ProgressWord>(found[i]);
    if (shown && shown->life == server.progress.life)
      server.progress.count = shown->count + (found[i] == readings_[i].progress ? 1U : 0U);
  }
  co_await tell_witnesses(members);
}

// Each CAS needs the one before it, so a server that goes back further than advance() is raised no more.
Task<> ProgressCheck::beat(Env& env, std::vector<Server> servers) {
  for (Duration passed = kBetweenBeats; passed < kProgressInterval; passed += kBetweenBeats) {
    co_await sleep_for(env, kBetweenBeats);
    for (Server& server : servers) {
      if (server.finding != Finding::kCurrent || !server.may_raise || server.link->failed()) continue;
      const Word before = with_word_check(as_word(server.progress));
      server.progress.count = server.progress.count + 1U;
      server.link->cas(kProgressAt, before, with_word_check(as_word(server.progress)));
      server.link->flush();
    }
  }
}

// By CAS, so that a verb which arrives late cannot lower what a witness knows.
Task<> ProgressCheck::tell_witnesses(const WitnessedServers& members) {
  constexpr int kMostTries = 3;
  for (int tries = 0; tries < kMostTries; ++tries) {
    std::vector<Reading> found = readings_;
    std::vector<Reading> wanted = readings_;
    Round round;
    for (size_t subject = 0; subject < servers_.size(); ++subject) {
      if (!is_current(subject)) continue;
      const WitnessWord word = witness_of(subject);
      for (size_t other = 0; other < servers_.size(); ++other) {
        if (other == subject || !is_current(other)) continue;
        WitnessTable& table = wanted[other].witnesses;
        const std::optional<uint32_t> place = table.place_for(word, members);
        if (!place) continue;
        table.words[*place] = with_word_check(as_word(word));
        round.cas(*servers_[other].link, directory_.witness(*place), readings_[other].witnesses.words[*place],
                  table.words[*place], found[other].witnesses.words[*place]);
      }
    }
    co_await round;
    bool beaten = false;
    for (size_t other = 0; other < servers_.size(); ++other) {
      for (uint32_t place = 0; place < kWitnessWords; ++place) {
        Word& stored = readings_[other].witnesses.words[place];
        const bool swapped = found[other].witnesses.words[place] == stored;
        stored = (swapped ? wanted : found)[other].witnesses.words[place];
        beaten = beaten || !swapped;
      }
    }
    if (!beaten) break;
  }
}

Task<> ProgressCheck::start_new_lives(Env& env) {
  for (size_t i = 0; i < servers_.size(); ++i) {
    Server& server = servers_[i];
    if (server.finding != Finding::kWentBack) continue;
    const ProgressWord reborn{.life = env.random() | 1};
    Word found;
    Round round;
    round.cas(*server.link, kProgressAt, readings_[i].progress, with_word_check(as_word(reborn)), found);
    if (!co_await round || found != readings_[i].progress) continue;
    readings_[i].progress = with_word_check(as_word(reborn));
    server.progress = reborn;
    server.finding = Finding::kCurrent;
  }
}

}  // namespace tessera
