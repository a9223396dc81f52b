#include "archive/archiver.h"

#include "archive/remote_disk.h"
#include "base/check.h"

namespace tessera::archiver {
namespace {

constexpr const char* kDeposed = "a later keeper has the shard";
// Between two lines, unless somebody waits for the next.
constexpr Duration kWithTransactions = 20ms;
constexpr Duration kWithout = 1s;

}  // namespace

Task<> Archiver::serve(Env& env, Pipe::Open open) {
  Pipe pipe(env, settings_.secret, Side::kCallee, open);
  const std::optional<Hello> hello = co_await receive_hello(pipe);
  if (!hello) co_return;
  if (hello->caller == Hello::Caller::kReader) co_return co_await serve_reads(pipe, disk_, clock_);
  Session session;
  for (std::optional<Bytes> message = ""; message; message = co_await pipe.receive(kLongestSilence)) {
    try {
      if (session.shard == nullptr) session = admit(*hello);
      Receipt receipt = take(session, *message, env.now());
      receipt.clock = clock_;
      receipt.now = env.now();
      pipe.send(bytes_of(receipt));
    } catch (const Refusal& refusal) {
      if (dynamic_cast<const DiskFull*>(&refusal) != nullptr) ++times_full_;
      complain("shard " + std::to_string(hello->source.slice.shard) + ": " + refusal.what(), env.now());
      refuse(pipe, refusal.what());
    }
  }
}

void Archiver::complain(const std::string& line, Time now) {
  ++refusals_;
  const std::scoped_lock held(mutex_);
  if (now < next_complaint_) return;
  settings_.log(line);
  next_complaint_ = now + 10s;
}

Archiver::Session Archiver::admit(const Hello& hello) {
  if (hello.caller != Hello::Caller::kKeeper || hello.backup != 0 || !is_plausible(hello.source.slice))
    throw Refusal("this is an archiver");
  Session session{hello.source};
  {
    const std::scoped_lock held(mutex_);
    session.cluster =
        &clusters_.try_emplace(hello.source.cluster_id, disk_, hello.source.cluster_id).first->second;
    const std::scoped_lock also(session.cluster->mutex);
    session.shard = &session.cluster->shards[hello.source.slice.shard];
  }
  Shard& shard = *session.shard;
  const std::scoped_lock held(shard.mutex);
  if (!shard.files)
    shard.author = shard.files.emplace(disk_, hello.source, settings_.slack_bytes).receipt().last.author;
  if (hello.author < shard.author) throw Refusal(kDeposed);
  shard.author = hello.author;
  session.number = ++shard.sessions;
  return session;
}

Receipt Archiver::take(const Session& session, Bytes message, Time arrived) {
  Cluster& cluster = *session.cluster;
  const std::scoped_lock held(session.shard->mutex);
  if (session.number != session.shard->sessions) throw Refusal(kDeposed);
  ShardFiles& files = *session.shard->files;
  Progress progress = take_progress(message);
  if (progress.clock != clock_) progress.pass = 0;
  if (const uint64_t times = times_full_; std::exchange(session.shard->times_full, times) != times)
    make_room(session);
  if (progress.stride == kBackedUp && !cluster.is_backed_up) note_backup(session);
  files.append(session.source, message);
  bytes_saved_ += message.size();
  Receipt receipt = files.receipt();
  if (files.all().empty()) return receipt;
  if (!check_line(cluster, files.is_overwritten()))
    complain("its files have been overwritten or damaged, so syncs wait until they are whole again", arrived);

  std::unique_lock shared(cluster.mutex);
  cluster.horizon.note(files.all().back().head.source, receipt.last, files.base_number(), progress, arrived);
  shared.unlock();
  draw_line(cluster, arrived);
  shared.lock();
  const Horizon& horizon = cluster.horizon;
  if (horizon.is_entangled()) receipt.pace = horizon.is_awaited() ? Pace::kHurry : Pace::kEachPass;
  if (receipt.pace == Pace::kSeldom && horizon.has_outgrown(cluster.line)) receipt.pace = Pace::kEachPass;
  const Line::Shard* found = cluster.line.find(session.source.slice.shard);
  const bool is_named = found != nullptr && found->stream == receipt.last.stream;
  session.shard->footprint = files.footprint(is_named);
  if (!is_named) return receipt;
  const Line::Shard line = *found;
  shared.unlock();

  receipt.sure = TESSERA_MUTANT(sync_trusts_the_top) ? line.top : line.start;
  const bool removed = files.remove_superseded(line, settings_.retention_ms);
  session.shard->oldest_ms = files.all().front().head.base_number;
  if (removed) forget_old_lines(cluster);

  const Room::Need need = need_of(cluster, *session.shard);
  if (need != Room::Need::kNothing) receipt.wants_base = 1;
  if (need != Room::Need::kNewStream || TESSERA_MUTANT(archiver_spends_its_reserve)) return receipt;
  complain("its disk is nearly full, so syncs wait until it has all keys again", arrived);
  return {};
}

Room::Need Archiver::need_of(Cluster& cluster, const Shard& own) {
  // Files that are retained do not go with the next base.
  if (settings_.retention_ms != 0) return Room::Need::kNothing;
  Room room(disk_.free_bytes(), settings_.slack_bytes);
  const std::scoped_lock shared(cluster.mutex);
  for (const auto& [id, shard] : cluster.shards) room.count(shard.footprint);
  return room.need_of(own.footprint);
}

// etcd has a note too, but it may be out now, or come back older.
void Archiver::note_backup(const Session& session) {
  const std::scoped_lock writing(session.cluster->writing);
  if (session.cluster->is_backed_up) return;
  const std::string name = backed_up_name(session.source.cluster_id);
  disk_.write(name, 0, "");
  disk_.sync(name);
  session.cluster->is_backed_up = true;
}

// Only a new line frees the old files, and none can be drawn while the disk takes no batch. So the new ones
// go.
void Archiver::make_room(const Session& session) {
  Cluster& cluster = *session.cluster;
  ShardFiles& files = *session.shard->files;
  const std::scoped_lock writing(cluster.writing);
  const Line line = cluster.line_files.recover();
  const size_t spare = files.count_spare(line.find(session.source.slice.shard));
  if (spare == 0 || TESSERA_MUTANT(full_archiver_frees_nothing)) return;
  {
    const std::scoped_lock shared(cluster.mutex);
    cluster.horizon.note(session.source, {}, 0, {}, {});
  }
  files.remove_last(spare);
}

// Every receipt rests on the last line. If the disk has lost that or batches of it, no shard's sync counts
// until all have shown their files again and a new one is drawn. It then returns false.
bool Archiver::check_line(Cluster& cluster, bool lacks_batches) {
  const auto stands = [&] {
    std::unique_lock shared(cluster.mutex);
    if (cluster.line.shards.empty()) return true;
    const uint64_t serial = cluster.line.serial;
    shared.unlock();
    return !lacks_batches && (cluster.line_files.holds(serial) || TESSERA_MUTANT(archiver_trusts_its_line));
  };
  if (stands()) return true;
  const std::scoped_lock writing(cluster.writing);
  if (stands()) return true;
  const uint64_t stored = cluster.line_files.recover().serial;
  const std::scoped_lock shared(cluster.mutex);
  cluster.line = {.serial = std::max(cluster.line.serial, stored)};
  cluster.horizon = {};
  return false;
}

void Archiver::draw_line(Cluster& cluster, Time now) {
  const std::unique_lock writing(cluster.writing, std::try_to_lock);
  if (!writing) return;
  std::unique_lock shared(cluster.mutex);
  Horizon& horizon = cluster.horizon;
  const Duration least = !horizon.is_entangled() ? kWithout : horizon.is_awaited() ? 0ms : kWithTransactions;
  if (now < cluster.drawn_at + least && least != 0ms && !horizon.has_outgrown(cluster.line)) return;
  std::optional<Line> line = horizon.find_line();
  if (!line ||
      std::ranges::equal(line->shards, cluster.line.shards, {}, &Line::Shard::start, &Line::Shard::start))
    return;
  line->serial = cluster.line.serial + 1;
  shared.unlock();
  cluster.line_files.write(*line);
  cluster.drawn_at = now;
  shared.lock();
  cluster.line = std::move(*line);
}

uint64_t Archiver::lines_drawn(uint64_t cluster_id) {
  const std::scoped_lock held(mutex_);
  const auto cluster = clusters_.find(cluster_id);
  if (cluster == clusters_.end()) return 0;
  const std::scoped_lock shared(cluster->second.mutex);
  return cluster->second.line.serial;
}

void Archiver::forget_old_lines(Cluster& cluster) {
  const std::scoped_lock writing(cluster.writing);
  uint64_t oldest_ms = UINT64_MAX;
  {
    const std::scoped_lock shared(cluster.mutex);
    for (const auto& [id, shard] : cluster.shards) oldest_ms = std::min(oldest_ms, shard.oldest_ms.load());
  }
  cluster.line_files.forget_before(oldest_ms);
}

std::vector<Archiver::Shard*> Archiver::all_shards() {
  std::vector<Shard*> shards;
  const std::scoped_lock held(mutex_);
  for (auto& [id, cluster] : clusters_) {
    for (auto& [number, shard] : cluster.shards) shards.push_back(&shard);
  }
  return shards;
}

std::vector<File> Archiver::files() {
  std::vector<File> files;
  for (Shard* shard : all_shards()) {
    const std::scoped_lock held(shard->mutex);
    if (shard->files) std::ranges::copy(shard->files->all(), std::back_inserter(files));
  }
  return files;
}

bool Archiver::mend_head(const File& file) {
  bool was_damaged = false;
  with_files_of(file, [&](ShardFiles& files) { was_damaged = files.mend_head(file.serial); });
  return was_damaged;
}

void Archiver::distrust(const File& file) {
  with_files_of(file, [&](ShardFiles& files) { files.distrust(file.serial); });
}

void Archiver::with_files_of(const File& file, const std::function<void(ShardFiles&)>& act) {
  for (Shard* shard : all_shards()) {
    const std::scoped_lock held(shard->mutex);
    if (shard->files && std::ranges::count(shard->files->all(), file.name, &File::name) != 0)
      act(*shard->files);
  }
}

}  // namespace tessera::archiver
