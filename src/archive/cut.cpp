#include "archive/cut.h"

#include <map>

#include "archive/cut_search.h"
#include "base/check.h"
#include "format/guard.h"

namespace tessera::archiver {
namespace {

using Zone = KeyHistory::Zone;

struct Version {
  const Entry* entry = nullptr;
  Zone zone = KeyHistory::kTop;  // Of its first sighting.
  bool was_seen = false;         // As what the key held, up to the ceiling.
  bool was_published = false;
  Version* next = nullptr;
  bool has_previous = false;

  bool inserts() const { return entry->version - entry->replaced > kEmptySlotJump; }
};

// The published versions of a key from an insert to a delete, or as many of them as the history has.
struct Life {
  Bytes key;
  std::vector<const Entry*> steps;  // The last is null if the key was then deleted.
  size_t least = 0;                 // So many are up to the floor.
  bool is_first = false;            // It began before the start.
  bool is_last = false;             // It was not over at the ceiling.
  bool has_gap = false;             // Its insert or its delete is missing, and would lie above the floor.

  std::pair<Zone, int64_t> seems_begun;  // It only says which of two to try without first.

  const Entry* after(size_t kept) const { return kept == 0 ? nullptr : steps[kept - 1]; }
};

Guard guard_in(const Entry* entry) {
  return entry != nullptr ? Guard::decode(entry->extensions).value_or(Guard{}) : Guard{};
}

int64_t time_in(const Entry& entry) {
  const Guard guard = guard_in(&entry);
  return guard.intent ? guard.intent->began_ms : guard.pending() ? guard.decisions.front().made_ms : 0;
}

// The record that ends an intent makes no other change of the value, even if that has expired. See
// Planner::resolve(). So a finish leaves the transaction's version, or no value where there was one.
bool finishes(const Entry& pending, const Intent& intent, const Entry* next) {
  if (next != nullptr && !next->absent) return next->kept_version == intent.id.word;
  return !pending.absent && !TESSERA_MUTANT(no_delete_is_a_finish);
}

class Search {
 public:
  void add(Bytes key, const KeyHistory& history) {
    std::vector<Life> lives = find_lives(key, history);
    std::ranges::sort(lives, {}, [](const Life& life) { return std::pair(life.is_last, life.seems_begun); });
    const size_t first = lives_.size();
    for (Life& life : lives) {
      problem_.lives.push_back({life.steps.size(), life.least, !life.is_last, first, first + lives.size()});
      lives_.push_back(std::move(life));
      find_events(lives_.size() - 1);
    }
    // The life that the key had at the start ended before any other began.
    for (size_t eldest = first; eldest < lives_.size(); ++eldest) {
      const Step end = lives_[eldest].is_last ? Step{} : Step{eldest, lives_[eldest].steps.size() - 1};
      for (size_t life = first; life < lives_.size() && lives_[eldest].is_first; ++life) {
        if (lives_[life].least == 0) problem_.needs.push_back({{life, 0}, end});
      }
    }
  }

  Cut finish(Decided decided, const LossesOf& losses_of) {
    link_events();
    const Kept kept = solve(problem_);
    Cut cut{.torn = find_torn(kept)};
    cut.is_whole = cut.torn.empty();
    for (const auto& [id, commit] : commits_) {
      if (commit.at.is_in(kept)) decided.insert(id);
    }
    for (size_t life = 0; life < lives_.size(); ++life) {
      cut.dropped += lives_[life].steps.size() - kept[life];
      const Entry* last = lives_[life].after(kept[life]);
      if (last == nullptr) continue;
      const Entry entry = resolved(*last, decided, cut);
      const std::optional<Intent> intent = guard_in(last).intent;
      const bool was_open = intent && intent->changes;
      if (!entry.absent || !entry.request_ids.empty() || (was_open && !TESSERA_MUTANT(cut_drops_absent_keys)))
        cut.entries.push_back(entry);
      if (was_open && !decided.contains(intent->id.word) && may_be_lost(*intent, losses_of))
        cut.torn.insert(entry.key);
    }
    cut.decided = std::move(decided);
    return cut;
  }

  std::set<Bytes> find_torn_by_loss(const KeyFilter& is_lost) {
    std::set<Bytes> torn;
    const auto is_recent = [&](Step step) { return step.index >= lives_[step.life].least; };
    for (const auto& [id, commit] : commits_) {
      const std::vector<Bytes> keys = split_keys(commit.keys);
      const auto lacks_it = [&](Bytes key) { return is_lost(key) && !intents_[id].contains(key); };
      if (!is_recent(commit.at) || std::ranges::none_of(keys, lacks_it)) continue;
      torn.insert(keys.begin(), keys.end());
      torn.insert(lives_[commit.at.life].key);
    }
    for (const auto& [id, step] : finishes_) {
      const Life& life = lives_[step.life];
      const Bytes anchor = guard_in(life.steps[step.index - 1]).intent.value().anchor;
      if (is_recent(step) && is_lost(anchor) && !commits_.contains(id)) torn.insert({anchor, life.key});
    }
    // A whole transaction can lie among the versions that the last pass has missed.
    for (const Life& life : lives_) {
      if (life.has_gap && is_lost(life.key)) torn.insert(life.key);
    }
    return torn;
  }

 private:
  using Kept = std::vector<size_t>;  // How many steps of each life.
  using Step = CutProblem::Step;
  struct Commit {
    Step at;
    Bytes keys;
  };

  // A writer builds only on what it has seen in the slot, so whatever a frame replaces was published.
  static std::map<uint64_t, Version> link_versions(const KeyHistory& history) {
    std::map<uint64_t, Version> versions;
    for (const auto& [entry, zone] : history.sightings) {
      if (entry.version == 0 || entry.tombstone) continue;
      Version& version = versions.try_emplace(entry.version, Version{&entry, zone}).first->second;
      if (entry.disproves(*version.entry)) version = {&entry, zone};
      if (entry.overtaken) continue;
      version.entry = &entry;
      version.was_published = true;
      version.was_seen = version.was_seen || zone <= KeyHistory::kCeiling;
    }
    for (const auto& [entry, zone] : history.sightings) {
      if (const auto found = versions.find(entry.replaced); found != versions.end())
        found->second.was_published = true;
    }
    for (auto& [number, version] : versions) {
      const auto previous = versions.find(version.entry->replaced);
      if (!version.was_published || version.zone == KeyHistory::kStart || previous == versions.end() ||
          previous->first == number)
        continue;
      // The top may name a number whose real record it lacks.
      Version*& next = previous->second.next;
      if (next == nullptr || version.entry->disproves(*next->entry)) next = &version;
      version.has_previous = true;
    }
    return versions;
  }

  static std::vector<Life> find_lives(Bytes key, const KeyHistory& history) {
    std::vector<Life> lives;
    uint64_t at_floor = 0;
    uint64_t at_ceiling = 0;
    std::set<uint64_t> deleted;
    for (const auto& [entry, zone] : history.sightings) {
      if (entry.tombstone) deleted.insert(entry.replaced);
      if (!entry.overtaken && zone <= KeyHistory::kFloor) at_floor = entry.version;
      if (!entry.overtaken && zone <= KeyHistory::kCeiling) at_ceiling = entry.version;
    }
    for (const auto& [number, head] : link_versions(history)) {
      if (!head.was_published || head.has_previous) continue;
      Life life{.key = key, .is_first = head.zone == KeyHistory::kStart, .seems_begun = {head.zone, 0}};
      bool counts = false;
      bool lasts_past_floor = false;
      for (const Version* version = &head; version != nullptr && !life.is_last; version = version->next) {
        life.steps.push_back(version->entry);
        if (life.seems_begun.second == 0) life.seems_begun.second = time_in(*version->entry);
        if (version->zone <= KeyHistory::kFloor) life.least = life.steps.size();
        counts = counts || version->was_seen || (head.inserts() && version->zone <= KeyHistory::kCeiling);
        lasts_past_floor = lasts_past_floor || version->entry->version == at_floor;
        life.is_last = version->entry->version == at_ceiling;
      }
      const uint64_t last_version = life.steps.back()->version;
      if (!life.is_last) life.steps.push_back(nullptr);
      if (life.least > 0 && !lasts_past_floor) life.least = life.steps.size();
      life.has_gap = (life.least == 0 && !head.inserts()) ||
                     (!life.is_last && life.least < life.steps.size() && !deleted.contains(last_version));
      // The pass after the start can bring what came before the start's own version.
      const auto& [earliest, zone] = history.sightings.front();
      if (counts && (zone != KeyHistory::kStart || last_version != earliest.replaced))
        lives.push_back(std::move(life));
    }
    return lives;
  }

  void find_events(size_t life) {
    const Bytes key = lives_[life].key;
    const std::vector<const Entry*>& steps = lives_[life].steps;
    Guard before;
    for (size_t index = 0; index < steps.size(); ++index) {
      Guard guard = guard_in(steps[index]);
      for (const Decision& decision : guard.decisions)
        commits_.try_emplace(decision.id.word, Commit{{life, index}, decision.keys});
      if (guard.intent && guard.intent->changes)
        intents_[guard.intent->id.word].try_emplace(key, Step{life, index});
      const std::optional<Intent>& held = before.intent;
      if (held && held->changes && held->anchor != key && !guard.has_intent_of(held->id) &&
          finishes(*steps[index - 1], *held, steps[index]))
        finishes_.emplace_back(held->id.word, Step{life, index});
      before = std::move(guard);
    }
  }

  void link_events() {
    const auto need = [&](Step step, Step cause) {
      // The cause of a step that is up to the floor may lie before the start.
      if (step.index >= lives_[step.life].least || cause.index != Step{}.index)
        problem_.needs.push_back({step, cause});
    };
    for (const auto& [id, commit] : commits_) {
      if (TESSERA_MUTANT(cut_keeps_any_commit)) break;
      for (const Bytes key : split_keys(commit.keys)) need(commit.at, intents_[id][key]);
    }
    for (const auto& [id, step] : finishes_) {
      if (TESSERA_MUTANT(cut_keeps_any_finish)) break;
      const auto commit = commits_.find(id);
      need(step, commit != commits_.end() ? commit->second.at : Step{});
    }
  }

  std::set<Bytes> find_torn(const Kept& kept) const {
    std::set<Bytes> torn;
    for (const auto& [step, cause] : problem_.needs) {
      if (step.is_in(kept) && !cause.is_in(kept))
        torn.insert({lives_[step.life].key, lives_[cause.life].key});
    }
    for (size_t life = 0; life < lives_.size(); ++life) {
      if (kept[life] < lives_[life].least) torn.insert(lives_[life].key);
    }
    return torn;
  }

  static Entry resolved(Entry entry, const Decided& decided, Cut& cut) {
    const Guard guard = guard_in(&entry);
    uint8_t type = guard.type;
    if (guard.pending() && !entry.absent) entry.expires_at_ms = guard.expires_at_ms;
    if (guard.intent && guard.intent->changes && decided.contains(guard.intent->id.word)) {
      const KeyContents& next = guard.intent->next;
      entry.absent = !next.present;
      type = next.type;
      entry.value = next.present ? next.value : Bytes();
      entry.expires_at_ms = next.present ? next.expires_at_ms : 0;
      std::vector<RequestId>& ids =
          cut.request_ids.emplace_back(entry.request_ids.size() / sizeof(RequestId));
      std::ranges::copy(entry.request_ids, mutable_bytes_in(ids).begin());
      note_later_write(ids);
      entry.request_ids = bytes_in(ids);
    }
    return {entry.key,    entry.value,       entry.expires_at_ms,
            entry.absent, entry.request_ids, extensions_of_type(type)};
  }

  std::vector<Life> lives_;
  std::map<Word, Commit, WordOrder> commits_;
  std::map<Word, std::map<Bytes, Step>, WordOrder> intents_;
  std::vector<std::pair<Word, Step>> finishes_;
  CutProblem problem_;
};

}  // namespace

Entry Histories::keep(const Entry& entry) {
  encode_entry(entry, storage.emplace_back());
  std::vector<Entry> copy;
  decode_entries(storage.back(), copy);
  return copy.front();
}

void add_decisions(Bytes ids, Decided& decided) {
  for (; ids.size() >= kWordBytes; ids.remove_prefix(kWordBytes)) decided.insert(load<Word>(ids.data()));
}

bool may_be_lost(const Intent& intent, const LossesOf& losses_of) {
  return fate_of(intent, {}, {}, losses_of(intent.anchor)) == Fate::kLost &&
         !TESSERA_MUTANT(no_decision_is_abort);
}

Cut find_cut(std::span<const Histories* const> shards, Decided decided) {
  Search search;
  for (const Histories* shard : shards) {
    for (const auto& [key, history] : shard->keys) search.add(key, history);
  }
  return search.finish(std::move(decided), [&](Bytes key) -> uint64_t {
    for (const Histories* shard : shards) {
      if (shard->note && shard->note->losses != 0 && shard->note->has(key)) return shard->note->losses;
    }
    return 0;
  });
}

std::set<Bytes> find_torn_by_loss(const Histories& histories, const KeyFilter& is_lost) {
  Search search;
  for (const auto& [key, history] : histories.keys) search.add(key, history);
  return search.find_torn_by_loss(is_lost);
}

}  // namespace tessera::archiver
