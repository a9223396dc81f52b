// Takes chunks of one shard's log, appends frames to them, and gives them back.
#pragma once

#include "format/chunk.h"
#include "store/route.h"

namespace tessera {

class Shard;

// A run of the log, owned on every copy by this client's connection there. It is closed when the last
// write in it lets go, behind that write's verbs.
class Chunk {
 public:
  Chunk(std::shared_ptr<Route> route, std::vector<std::shared_ptr<Link>> links, uint32_t first_unit,
        uint32_t units, uint64_t unit_bytes, uint64_t nonce);
  Chunk(const Chunk&) = delete;
  ~Chunk() { close(); }
  void close();

  // The CASes that take it. They have all succeeded if `before` comes back free.
  void take(Round& round, std::vector<Word>& before) const;
  bool was_free(const std::vector<Word>& before) const;

  // Marks the frame and sends it to the standbys. The home's copy leaves with the publish. Appending at
  // once to every copy keeps frames in offset order, with no holes. Returns the record's address.
  uint64_t append(Round& round, MutableBytes frame);

  // In the order of the route's sites.
  Link& link(size_t site) const { return *links_[site]; }
  bool broken() const;
  uint64_t size() const { return units_ * unit_bytes_; }
  uint64_t room() const { return size() - used_; }

 private:
  void for_each_entry(auto visit) const;

  std::shared_ptr<Route> route_;
  std::vector<std::shared_ptr<Link>> links_;
  uint32_t first_unit_;
  uint32_t units_;
  uint64_t unit_bytes_;
  uint64_t nonce_;
  uint64_t used_ = 0;
  bool closed_ = false;
};

class LogWriter {
 public:
  enum class Room : uint8_t { kYes, kLogFull, kTrouble };

  LogWriter(Env& env, Shard& shard);

  // Whether a frame can be appended now. It also takes the next chunk ahead of need.
  bool has_room(const std::shared_ptr<Route>& route, uint64_t bytes);
  // Starts taking a chunk if there is none, beside the caller's own round.
  void prepare(const std::shared_ptr<Route>& route);
  Task<Room> make_room(std::shared_ptr<Route> route, uint64_t bytes);
  // Call it straight after has_room().
  std::shared_ptr<Chunk> chunk_for(uint64_t bytes);
  void leave_chunks();
  // Also one that is being taken, whose answer a client that is closing will not wait for.
  void leave();

 private:
  Task<> take(std::shared_ptr<Route> route, bool ahead);
  Task<Room> try_take(std::shared_ptr<Route> route, bool ahead);
  Duration lifetime() const;
  void on_expiry();
  void use_next();

  Env& env_;
  Shard& shard_;
  std::shared_ptr<Chunk> current_;
  std::shared_ptr<Chunk> next_;
  std::weak_ptr<Chunk> being_taken_;
  Time current_taken_at_;
  Time next_taken_at_;
  uint64_t usual_bytes_ = 0;   // The size that this writer fills in good time.
  uint64_t largest_wait_ = 0;  // Of the frames that wait for room.
  uint64_t waiting_bytes_ = 0;
  bool taking_ = false;
  Room last_take_ = Room::kYes;
  Signal taken_;
  Timer expiry_;
  Scope tasks_;
};

}  // namespace tessera
