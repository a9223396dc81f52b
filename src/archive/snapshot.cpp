#include "archive/snapshot.h"

#include <fmt/ranges.h>
#include <map>
#include <mutex>

#include "archive/base_label.h"
#include "archive/copies.h"
#include "archive/refill.h"
#include "archive/undone.h"
#include "base/check.h"
#include "format/guard.h"

namespace tessera::archiver {
namespace {

// Lines of the past can be two seconds apart, and an archiver that keeps up can be a second behind.
constexpr uint64_t kMostLagMs = 5000;

struct Copy {
  NamedDisk at;
  Line line;

  bool may_be_of(const std::string& archiver) const {
    const auto fits = [&](const Line::Shard& shard) { return may_be_stream_of(archiver, shard.stream); };
    return at.may_be_listed && std::ranges::all_of(line.shards, fits);
  }
  // No two archivers get the same stream.
  bool is_same_as(const Copy& other) const {
    return std::ranges::find_first_of(line.shards, other.line.shards, {}, &Line::Shard::stream,
                                      &Line::Shard::stream) != line.shards.end();
  }
};

struct Candidate {
  const NamedDisk* at;
  Holding holding;
};

void admit_torn(Snapshot& snapshot, const Wish& wish, const std::string& what) {
  if (!wish.allows_torn) throw Refusal(what + ", which only `tessera restore --allow-torn` accepts");
  snapshot.warnings.push_back(what);
}

void show_keys(const Snapshot& snapshot, LabelGuesser& guesser) {
  for (const Entry& entry : snapshot.cut.entries) guesser.see(entry.key);
  std::vector<char> buffer;
  std::vector<Entry> entries;
  for (const auto& shard : snapshot.shards) {
    for (size_t batch = 0; batch < shard->batches(); ++batch) {
      shard->read(batch, buffer, entries);
      for (const Entry& entry : entries) guesser.see(entry.key);
    }
  }
}

class Reading {
 public:
  Reading(uint64_t cluster_id, const Wish& wish, const ForEach& for_each)
      : cluster_id_(cluster_id), wish_(wish), for_each_(for_each) {}

  Snapshot run(std::span<const NamedDisk> disks) {
    const bool has_all = attempt("", [&] { find_copies(disks); });
    for (const Line& line : has_all ? find_lines() : std::vector<Line>()) {
      result_ = {.time_ms = line.time()};
      result_.shards.resize(line.shards.size());
      for_each_(result_.shards.size(),
                [&](size_t i) { attempt("", [&] { result_.shards[i] = choose(line.shards[i]); }); });
      if (!std::ranges::all_of(result_.shards, [](const auto& shard) { return shard.has_value(); })) continue;
      if (!attempt(
              "", [&] { result_.cut_transactions(wish_.latest ? find_past_decisions() : Decided(), wish_); }))
        continue;
      if (const auto tears = find_tears_of(line); !tears.empty())
        admit_torn(result_, wish_, fmt::format("{}", fmt::join(tears, ", and ")));
      if (const auto shards = find_older_than_lost(result_, line, wish_); !shards.empty() && !has_live_copy())
        admit_older("", fmt::format("the files of shards {} may have older values than were lost", shards));
      if (!wish_.emptied.empty()) check_that_copies_are_current();
      if (result_.time_ms < wish_.dropped_at_ms)
        admit_older("", "the copies are from before an archiver was dropped, so later writes may be missing");
      result_.warnings.insert(result_.warnings.end(), troubles_.begin(), troubles_.end());
      return std::move(result_);
    }
    throw Refusal(fmt::format("{}", fmt::join(troubles_, "; ")));
  }

 private:
  bool is_past() const { return wish_.until_ms != UINT64_MAX; }

  std::vector<std::string> find_tears_of(const Line& line) const {
    std::vector<std::string> tears = find_tears(result_, line, wish_, for_each_);
    if (!is_past() || !wish_.leaves_others) return tears;
    std::vector<NamedDisk> disks;
    std::ranges::transform(copies_, std::back_inserter(disks), &Copy::at);
    std::ranges::move(find_half_undone(disks, cluster_id_, line, result_.cut, wish_.wanted),
                      std::back_inserter(tears));
    return tears;
  }

  // A listed archiver's own files may lag, but only by what no sync has covered.
  bool has_live_copy() const {
    return std::ranges::any_of(copies_, [&](const Copy& copy) {
      return !copy.line.shards.empty() && std::ranges::count(wish_.listed, copy.at.name) != 0;
    });
  }

  // With every index gone, only the views can tell a disk from an earlier state of it.
  void check_that_copies_are_current() {
    // With other prefixes, it may be etcd that has gone back.
    const Prefixes& listed = wish_.emptied.front().spec.archiving.prefixes;
    const std::optional<Prefixes> archived = result_.whole_prefixes({listed});
    if (!archived || !covers(listed, *archived) || !covers(*archived, listed)) return;
    std::vector<Line> lines;
    std::ranges::transform(copies_, std::back_inserter(lines), &Copy::line);
    for (const View& view : wish_.emptied) {
      if (std::ranges::none_of(view.streams, &ListedStream::keeps_up) || has_kept_up(view, lines)) continue;
      admit_older(
          "",
          fmt::format("no copy has the stream of shard {} that etcd lists, so synced writes may be missing",
                      uint32_t{view.shard}));
    }
  }

  void note(const std::string& disk, const std::string& trouble) {
    const std::scoped_lock held(mutex_);
    troubles_.insert(disk.empty() ? trouble : fmt::format("in {}, {}", disk, trouble));
  }

  bool attempt(const std::string& disk, const std::function<void()>& step) {
    try {
      step();
      return true;
    } catch (const Refusal& refusal) {
      note(disk, refusal.what());
      return false;
    }
  }

  void admit_older(const std::string& disk, const std::string& what) {
    if (!wish_.allows_older) throw Refusal(what + ", which only `--allow-older` accepts");
    note(disk, what);
  }

  // Of the past, a copy's own passes show that nothing is missing.
  void do_without(const NamedDisk& disk) {
    if (!is_past() && !TESSERA_MUTANT(restore_skips_silent_copy))
      admit_older("", fmt::format("without {}, synced writes may be missing", disk.name));
  }

  void find_copies(std::span<const NamedDisk> disks) {
    for (const NamedDisk& disk : disks) {
      if (!attempt(disk.name, [&] { add_copy(disk); }) && disk.is_needed) do_without(disk);
    }
    std::vector<Copy> listed;
    for (const Copy& copy : copies_) {
      if (std::ranges::any_of(wish_.listed, std::bind_front(&Copy::may_be_of, &copy)) &&
          std::ranges::none_of(listed, std::bind_front(&Copy::is_same_as, &copy)))
        listed.push_back(copy);
    }
    if (std::ranges::all_of(listed, [](const Copy& copy) { return copy.line.shards.empty(); }))
      listed.clear();
    if (listed.size() < wish_.listed.size())
      admit_older("",
                  "without the copy of each archiver that the cluster lists, synced writes may be missing");
  }

  void add_copy(const NamedDisk& disk) {
    const Line line = is_past() ? read_line(*disk.disk, cluster_id_, wish_.until_ms).value_or(Line())
                                : require_line(*disk.disk, cluster_id_);
    if (line.shards.empty()) {
      note(disk.name, folder_of(cluster_id_) +
                          (is_past() ? " has nothing that is as old" : " has no whole copy of the cluster"));
    }
    copies_.push_back({disk, line});
  }

  // The copies' own lines come in only if there is damage in what the best one needs.
  std::vector<Line> find_lines() {
    std::vector<Line> lines;
    for (const Copy& copy : copies_) {
      if (!copy.line.shards.empty()) lines.push_back(copy.line);
    }
    if (lines.empty()) return lines;
    std::ranges::sort(lines, &Line::is_later_than);
    best_ = latest_of(lines);
    std::erase_if(lines, [&](const Line& line) { return line.shards == best_.shards; });
    lines.insert(lines.begin(), best_);
    return lines;
  }

  std::optional<Contents> choose(const Line::Shard& line) {
    std::vector<Candidate> all;
    for (const Copy& copy : copies_) {
      const Line::Shard* own = copy.line.find(line.slice.shard);
      const auto add = [&] { all.push_back({&copy.at, {*copy.at.disk, cluster_id_, *own, wish_.until_ms}}); };
      if (own != nullptr && own->slice.splits >= line.slice.splits && !attempt(copy.at.name, add))
        do_without(copy.at);
    }
    std::multimap<std::pair<uint64_t, bool>, const Candidate*, std::greater<>> ranked;
    for (const Candidate& each : all) {
      if (each.holding.own().slice == line.slice)
        ranked.emplace(std::pair(each.holding.term(), !is_behind(each, all)), &each);
    }
    std::optional<Contents> contents;
    for (const auto& [rank, each] : ranked) {
      if (!contents) attempt(each->at->name, [&] { contents = read(*each, line, all); });
    }
    return contents;
  }

  static bool is_behind(const Candidate& one, std::span<const Candidate> all) {
    return std::ranges::any_of(all,
                               [&](const Candidate& other) { return one.holding.is_behind(other.holding); });
  }

  std::span<const File> files_of(const Holding& holding, uint64_t start) const {
    const Line::Shard& own = holding.own();
    // Without transactions, a base may have replaced all that the line knows of.
    const uint64_t oldest = std::min(first_base_of(holding.files(), own.stream), wish_.until_ms);
    std::span<const File> files = files_from(holding.files(), own.stream, std::max(start, oldest));
    const auto reaches_the_time = [&](const File& file) { return file.head.last.number > wish_.until_ms; };
    const auto last = std::ranges::find_if(files, reaches_the_time);
    for (const File& file : holding.files()) {
      if (file.damaged && last == files.end() && (files.empty() || file.serial > files.front().serial))
        throw Refusal(file.name + " has a damaged head");
    }
    if (last != files.end()) files = files.first(last - files.begin() + 1);
    if (files.empty() || files.back().head.last.number < std::min(own.last_batch, wish_.until_ms)) {
      throw Refusal(fmt::format("{} has no whole copy of shard {}{}", folder_of(cluster_id_),
                                uint32_t{own.slice.shard}, is_past() ? " from that time" : ""));
    }
    return files;
  }

  // Empty if that copy does not fit the line.
  std::optional<Contents> read(const Candidate& copy, Line::Shard line, std::span<const Candidate> all) {
    const Line::Shard& own = copy.holding.own();
    const bool needs_line = !wish_.latest && (line.entangled != 0 || own.entangled != 0);
    const bool fits = copy.holding.has_passes_of(line);
    if (needs_line && !fits) return std::nullopt;
    if (!needs_line && (!fits || own.top > line.top)) line = own;
    const uint64_t ceiling = line.ceiling;
    const uint64_t top = line.top;
    const std::span<const File> files = files_of(copy.holding, needs_line ? line.start : own.start);
    std::vector<Place> batches = list_batches(*copy.at->disk, files);

    // Until a shard's first transaction its syncs wait for no line, so no line may cut what came before that.
    const auto entangled = std::ranges::find_if(batches, [&](const Place& place) {
      return place.header.has(BatchHeader::kEntangled) && !wish_.latest;
    });
    const uint64_t plain =
        std::min(wish_.until_ms, entangled != batches.end() ? entangled->header.number - 1 : UINT64_MAX);
    for (const auto pass : Line::Shard::kPasses) {
      if (!needs_line || !TESSERA_MUTANT(line_cuts_plain_batches)) line.*pass = std::max(line.*pass, plain);
    }
    std::erase_if(batches, [&](const Place& place) { return place.header.number > line.top; });
    if (files.front().head.base_number > line.start)
      throw Refusal(files.front().name + " does not fit the other copy");

    const bool is_cut = line.start < line.top;
    const auto is_cut_off = [&](const Candidate& other) { return cuts_below(line, other.holding.own()); };
    const uint64_t time_ms = batches.back().header.number;
    const uint64_t last_kept = std::min(line.ceiling, time_ms);
    check_age(*copy.at, own.slice.shard, std::max(ceiling, last_kept),
              is_cut ? std::ranges::any_of(all, is_cut_off) : is_behind(copy, all));
    std::vector<char> buffer;
    const std::optional<Prefixes> label = read_label(read_payload(*copy.at->disk, batches.front(), buffer));
    Contents contents(*copy.at->disk, std::move(batches), is_cut ? std::optional(line) : std::nullopt,
                      wish_.wanted);
    const std::scoped_lock held(mutex_);
    result_.time_ms = std::max(result_.time_ms, time_ms);
    result_.reaches.push_back({line.slice, copy.holding.term(), std::max(top, time_ms)});
    if (auto& known = result_.prefixes[files.front().head.source.prefixes]; !known) known = label;
    return contents;
  }

  void check_age(const NamedDisk& disk, ShardId shard, uint64_t time_ms, bool lacks_changes) {
    const Line::Shard* best = best_.find(shard);
    const uint64_t wanted_ms = is_past() ? wish_.until_ms : best != nullptr ? best->ceiling : best_.time();
    if (time_ms + kMostLagMs < wanted_ms) {
      admit_older(disk.name,
                  fmt::format("shard {} is {} s older than {}", uint32_t{shard}, (wanted_ms - time_ms) / 1000,
                              is_past() ? "that time" : "in the latest copy"));
    } else if (lacks_changes && !is_past() && !TESSERA_MUTANT(damage_excuses_older_copy)) {
      admit_older(disk.name, fmt::format("shard {} lacks the last writes of another copy", uint32_t{shard}));
    }
  }

  // An anchor's shard may have gone on until the decision was collected, while the intent's shard was lost.
  Decided find_past_decisions() {
    std::set<Bytes> anchors;
    for (const auto& shard : result_.shards) {
      for (const auto& [key, history] : shard->histories().keys) {
        const Guard guard = Guard::decode(history.sightings.front().entry.extensions).value_or(Guard{});
        if (guard.intent && guard.intent->changes) anchors.insert(guard.intent->anchor);
      }
    }
    Decided decided;
    if (anchors.empty() || TESSERA_MUTANT(refill_forgets_decisions)) return decided;
    for_each_(result_.shards.size(), [&](size_t i) {
      Decided found;
      result_.shards[i]->find_decisions(anchors, found);
      const std::scoped_lock held(mutex_);
      decided.merge(found);
    });
    return decided;
  }

  uint64_t cluster_id_;
  const Wish& wish_;
  const ForEach& for_each_;
  std::vector<Copy> copies_;
  Line best_;
  std::mutex mutex_;
  std::set<std::string> troubles_;
  Snapshot result_;
};

}  // namespace

void Snapshot::cut_transactions(Decided decided, const Wish& wish) {
  std::vector<const Histories*> histories;
  histories.reserve(shards.size());
  for (const auto& shard : shards) histories.push_back(&shard->histories());
  cut = find_cut(histories, std::move(decided));
  const auto is_wanted = [&](Bytes key) { return !wish.wanted || wish.wanted(key); };
  std::erase_if(cut.entries, [&](const Entry& entry) { return !is_wanted(entry.key); });
  if (std::ranges::none_of(cut.torn, is_wanted)) return;
  admit_torn(*this, wish, fmt::format("transactions on {} are there only in part", cut.torn));
}

uint64_t Snapshot::keys() const {
  uint64_t count = std::ranges::count(cut.entries, false, &Entry::absent);
  for (const auto& shard : shards) count += shard->keys();
  return count;
}

std::optional<Prefixes> Snapshot::whole_prefixes(const std::vector<Prefixes>& guesses) const {
  Prefixes whole{""};
  for (auto [hash, label] : prefixes) {
    LabelGuesser guesser(guesses);
    if (!label) label = guesser.find(hash);
    if (!label) {
      show_keys(*this, guesser);
      label = guesser.find(hash);
    }
    if (!label) return std::nullopt;
    whole = common_prefixes(whole, *label);
  }
  return whole;
}

Snapshot read_snapshot(std::span<const NamedDisk> disks, uint64_t cluster_id, const Wish& wish,
                       const ForEach& for_each) {
  return Reading(cluster_id, wish, for_each).run(disks);
}

}  // namespace tessera::archiver
