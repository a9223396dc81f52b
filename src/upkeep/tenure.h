// One keeper's hold on one shard: its term in etcd, its owner word on each server, and the view.
#pragma once

#include "format/directory.h"
#include "format/layout.h"
#include "format/record.h"
#include "store/peers.h"
#include "store/segment_reader.h"
#include "upkeep/board.h"
#include "upkeep/keeper.h"
#include "upkeep/turn.h"

namespace tessera {

struct Workplace {
  Env& env;
  Coordinator& coordinator;
  KeeperHost& host;
  const Board& board;
  const KeeperSettings& settings;
};

// Here and in the jobs that use it, a task that yields false was interrupted by a server or by etcd. The
// worker then surveys the servers and starts the job again.
class Tenure final : SegmentReader::Members {
 public:
  Tenure(Workplace workplace, uint32_t shard, const Geometry& geometry);

  // Reads the view from etcd, and commits it under a new term.
  Task<bool> claim();
  // False once a commit has failed: it may have been applied, or may still be.
  bool certain() const { return certain_; }
  // False once etcd or this thread has been away. etcd may have granted the shard to another and then gone
  // back, so nothing is committed until the servers have vouched for the view.
  bool vouched() const { return vouched_; }
  Task<> vouch();
  // Whether a newer term has shown on a server.
  bool deposed() const { return deposed_; }

  // Takes over each server that it can, and returns the view with its spec and members brought up to date.
  using Holds = std::function<bool(uint32_t member)>;
  Task<View> survey(Holds holds);
  // Whether a survey might now find something new. It also ends waits on dead servers.
  bool disturbed();
  // Waits until that is worth asking again.
  Signal::Wait await_disturbance();
  // Whether a server was taken over since the last call.
  bool take_newcomers() { return std::exchange(newcomers_, false); }
  // Whether a commit has failed since the last call, only because its ticket had lapsed.
  bool take_lost_turn() { return std::exchange(lost_turn_, false); }

  // Both yield whether the epoch has reached every copy that is up. A planned move begins with a ticket.
  Task<bool> commit(View next, Turn::Ticket ticket = {});
  Task<bool> publish();
  // The next publish() writes the view again, which repairs it.
  void doubt_published() { published_ = false; }
  void set_full(bool full);
  // Writes the header, epoch and owner words again, with each server's next message, which repairs them.
  void renew_words();

  // Null unless the member is up, and this keeper has its owner word.
  Link* if_up(uint32_t member) override;
  // How many extents the server hands out, or 0 if it is out of reach. It need not be in the view yet.
  uint64_t extents_at(const std::string& address) const;
  bool reaches(const Copy& copy) { return if_up(copy.member) != nullptr; }
  // Of a copy that was reached after the last survey. It may have failed since.
  Link& link(const Copy& copy);

  Env& env() const { return workplace_.env; }
  const Workplace& workplace() const { return workplace_; }
  uint32_t shard() const { return shard_; }
  const View& view() const { return view_; }
  const Copy& home() const { return view_.copies.front(); }
  std::span<const Copy> standbys() const { return std::span(view_.copies).subspan(1); }
  const Geometry& geometry() const { return geometry_; }
  const Tuning& tuning() const { return view_.spec.tuning; }
  const Directory& directory() const { return directory_; }
  const CopyLayout& layout() const { return layout_; }
  const RecordCodec& codec() const { return codec_; }
  SegmentReader& reader() { return reader_; }
  Report& report() { return report_; }
  // That a scrub found damaged in a checkpoint and in the live index. The next replay repairs them.
  std::set<uint32_t>& damaged_slots() { return damaged_slots_; }
  std::string address_of(const Copy& copy) const;
  void log(Severity severity, const std::string& line) const;
  // Says nothing if it was the last complaint too.
  void complain(const std::string& line);

 private:
  struct Contact {
    std::shared_ptr<Link> link;  // Named in the owner word.
    uint64_t joined_at_ms = 0;
    uint16_t side = 0;  // Of the last view that was sent there.
    bool down = false;
    std::optional<Time> failing_since;
    Time retry_at;
  };

  Link* if_down(uint32_t /*member*/) override { return nullptr; }
  void note_absence();
  Task<bool> servers_allow(const View& view);
  bool may_follow(const Spec& spec, const Holds& holds);
  Task<> visit(std::string address);
  Task<bool> take_over(Link& link, const std::string& address, Contact& contact);
  Task<bool> store(View next, Turn::Ticket ticket = {});
  Task<bool> lost_turn(Turn::Ticket ticket);
  OwnerWord owner_word(const Link& link) const { return {view_.term, link.welcome().connection}; }
  Word epoch_word(uint16_t side) const {
    return sealed(as_word(EpochWord{view_.epoch, static_cast<uint16_t>(full_), side, view_.revision}));
  }

  Workplace workplace_;
  uint32_t shard_;
  Geometry geometry_;
  Directory directory_;
  CopyLayout layout_;
  RecordCodec codec_;
  Peers peers_;
  SegmentReader reader_;

  View view_;
  std::string stored_;          // As etcd has it.
  std::optional<Pause> pause_;  // Likewise, once this term has written it.
  uint64_t inherited_revision_ = 0;
  bool certain_ = false;
  bool vouched_ = false;
  Time awake_at_;
  bool deposed_ = false;
  bool published_ = false;
  bool newcomers_ = false;
  bool lost_turn_ = false;
  bool full_ = false;
  std::shared_ptr<const Outlook> surveyed_;
  std::map<std::string, Contact> contacts_;
  // The incarnations and connections that this term has put in owner words, or tried to.
  std::set<std::pair<uint64_t, uint64_t>> offered_;
  std::string last_complaint_;
  Report report_;
  std::set<uint32_t> damaged_slots_;
};

}  // namespace tessera
