// Shows a server that has lost some of a keeper's work, if another server holds what came of that work.
//
// The progress counts rise only four times a second, and a whole fold fits between two raises. So a shard's
// worker also numbers its messages to each server. Each message ends by writing its number there and reading
// it back, which is its receipt. Every verb to another server is preceded by the receipts that have come in.
// If no server is behind a receipt that another holds, they are as a crash of the keeper could have left
// them.
//
// A worker that goes back together with a server keeps its connection there, and uses the same numbers again.
// So each number has a random mark, and the server keeps the latest marks in a ring. Such a worker hears no
// more from a server that holds a receipt of the undone time, and no worker goes round the ring unless it
// hears from every other server. A word has room for only a short mark, so each message takes two numbers,
// and the other servers keep a receipt for each.
#pragma once

#include <functional>
#include <list>

#include "remote/progress.h"

namespace tessera {

struct ReceiptWord {
  uint64_t server : 48 = 0;  // The low bits of WitnessWord::server.
  uint64_t mark : 16 = 0;
  uint64_t count : 48 = 0;
  uint64_t check : kWordCheckBits = 0;
};

// Gives a shard that has never had a worker a receipt for all that these links have carried.
Task<bool> leave_first_receipts(Directory directory, ShardId shard,
                                std::vector<std::pair<Link*, Member>> servers);

class Receipts {
 public:
  // Whether the shard still counts on that member.
  using CountsOn = std::function<bool(const Member&)>;

  // `view` is the keeper's latest, and must outlive this.
  Receipts(Env& env, const Directory& directory, const View& view, CountsOn counts_on)
      : env_(env), directory_(directory), view_(view), counts_on_(std::move(counts_on)) {}

  // Call it once `check` has compared the servers, which must have been taken over. It adds those that
  // contradict a receipt to the ones that went back, gives all of these new lives, and escorts every link.
  Task<> vet(ProgressCheck& check);
  // Numbers stand still while a server that is awaited may hold a receipt, or its subject would catch up.
  void set_counting(bool counting) { counting_ = counting; }

 private:
  using Table = std::vector<ReceiptWord>;

  struct Server final : Link::Escort {
    Server(Receipts& of, std::shared_ptr<Link> on, ReceiptWord latest, Table stored);
    Server(const Server&) = delete;
    Server& operator=(const Server&) = delete;
    ~Server();

    void before_verb(Round* round, bool changes) override;
    void before_last_read() override;
    void on_last_read(Bytes bytes) override;
    std::optional<uint32_t> place_of(uint64_t server) const;
    std::optional<uint32_t> place_for(ReceiptWord receipt) const;
    void write(RegionOffset offset, Bytes bytes);
    void record(ReceiptWord word);
    // Whether it has had that many numbers since a server that counts last answered.
    bool has_outrun(const Server& other, size_t numbers) const;

    Receipts& all;
    std::shared_ptr<Link> link;
    Table table;
    uint32_t own_place;
    ReceiptWord sent;
    ReceiptWord answered;
    std::optional<ReceiptWord> answered_before;  // The first number of that message, if this worker sent it.
    uint64_t answered_at = ++all.arrivals_;
    uint64_t told_at = 0;               // Its table has the receipts that had arrived by then.
    uint64_t told_both_at = 0;          // The same, with both numbers of each.
    std::vector<uint64_t> numbered_at;  // For each place in the ring.
    std::vector<ReceiptWord> drawn;     // The same.
    bool is_writing = false;
    bool begins_round = true;
  };

  Env& env_;
  const Directory directory_;
  const View& view_;
  const CountsOn counts_on_;
  uint64_t arrivals_ = 0;
  bool counting_ = false;
  std::list<Server> servers_;
};

}  // namespace tessera
