// The background work that keeps heads short and their levels few. Whichever client writes a head does it.
//
// A job claims its level in the head, writes the pages, and then names the level in the claim's place. Anyone
// may remove a claim that has lapsed, and the job then ends with nothing changed.
#pragma once

#include <set>

#include "client/pages/host.h"

namespace tessera {

class Merges {
 public:
  explicit Merges(PageHost& host) : host_(host) {}

  // Starts whatever this head of the key needs, unless that has been started.
  void tend(Bytes name, Bytes head);
  // Removes the head's claims that have lapsed.
  Task<> drop_lapsed(Bytes name);
  bool has_lapsed(const collection::Claim& claim) const;
  // Whether a job that a closing client should wait for is under way.
  bool has_brief_work() const { return brief_ > 0 && grace_.armed(); }
  // It is notified whenever a level has been named.
  Signal& progress() { return progress_; }

 private:
  struct Job {
    std::string name;
    tessera_type type;
    Word id;
    std::vector<collection::Level> inputs;  // The newest first.
    std::string flushed;                    // If there are none, the head whose changes it takes.
    Time renewed_at;
  };
  struct Step;

  bool may_begin() const;
  bool is_due(Bytes name, Bytes head) const;
  Task<> begin(std::set<std::string, std::less<>>::iterator name);
  Task<bool> take(Step& step);
  Task<> run(Job job);
  Task<bool> merge_tree(Job& job, size_t index, collection::LevelWriter& writer);
  Task<bool> write_pages(Job& job, collection::LevelWriter& writer);

  PageHost& host_;
  std::set<std::string, std::less<>> beginning_;
  std::vector<Word> own_;  // The claims that this client has, or is about to make.
  size_t running_ = 0;
  size_t brief_ = 0;
  Timer grace_{host_.env, [] {}};
  Signal progress_{host_.env};
  Scope tasks_;
};

}  // namespace tessera
