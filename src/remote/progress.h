// Finds servers whose memory has gone back in time, as it does when a machine is restored from a snapshot.
//
// Such a server keeps its incarnation, and nothing in its own memory shows what happened. So each server has
// a progress word, which keepers raise a few times a second. Once a server has shown a
// count, that count is copied into a witness word on the other servers. A server that later shows a lower
// count has gone back.
#pragma once

#include <memory>
#include <vector>

#include "format/directory.h"
#include "format/view.h"
#include "verbs/link.h"

namespace tessera {

// How often the shards' workers raise a server's count.
constexpr Duration kProgressInterval = 250ms;

// Values of WitnessWord::server.
using WitnessedServers = std::vector<uint64_t>;
WitnessedServers members_to_witness(const View& view);

// The witness words of one server, as it stores them. A word counts wherever it lies.
struct WitnessTable {
  std::vector<Word> words = std::vector<Word>(kWitnessWords);

  MutableBytes bytes() { return {reinterpret_cast<char*>(words.data()), words.size() * kWordBytes}; }
  // The highest count that it has for that WitnessWord::server.
  uint64_t count_of(uint64_t server) const;
  // Where to store its word. It never takes the place of a member's word, which may be the only evidence
  // against a server that is out of reach.
  std::optional<uint32_t> place_of(uint64_t subject, const WitnessedServers& members) const;
  // The same, unless the table knows as much already.
  std::optional<uint32_t> place_for(WitnessWord word, const WitnessedServers& members) const;
};

// One comparison of some servers with each other.
class ProgressCheck {
 public:
  enum class Finding : uint8_t { kUnheard, kCurrent, kWentBack };

  struct Server {
    std::shared_ptr<Link> link;
    // What the caller has seen of this incarnation before. Afterwards, what the server showed.
    ProgressWord progress;
    // Not if the check lacks the server's usual witnesses, who may know that it has gone back.
    bool may_raise = true;
    Finding finding = Finding::kUnheard;
  };

  ProgressCheck(const Directory& directory, std::vector<Server> servers);
  std::span<const Server> servers() const { return servers_; }

  // Judges each server that answers by what the caller and the other servers know of it.
  Task<> compare();
  // Raises the count of each current server, and then tells the others. A server that went back is never
  // raised, or it would catch up with what is known of it.
  Task<> advance(WitnessedServers members);
  // Goes on raising the counts that advance() has raised, until the next comparison is due. A new client
  // waits to see one rise. See SignOfLife.
  static Task<> beat(Env& env, std::vector<Server> servers);
  // Gives each server that went back a new life, in which it counts as current and empty.
  Task<> start_new_lives(Env& env);
  // For a caller that has evidence of its own.
  void overrule(size_t server, Finding finding) { servers_[server].finding = finding; }
  bool is_current(size_t server) const { return servers_[server].finding == Finding::kCurrent; }
  // What a witness should store of one of them.
  WitnessWord witness_of(size_t server) const;

 private:
  struct Reading {
    Word progress;
    WitnessTable witnesses;
  };

  uint64_t highest_witnessed(size_t server) const;
  Task<> tell_witnesses(const WitnessedServers& members);

  Directory directory_;
  std::vector<Server> servers_;
  std::vector<Reading> readings_;  // As the servers store them.
};

}  // namespace tessera
