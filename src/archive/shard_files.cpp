#include "archive/shard_files.h"

#include <ranges>

#include "base/check.h"

namespace tessera::archiver {

ShardFiles::ShardFiles(Disk& disk, const Source& source, uint64_t slack_bytes)
    : disk_(disk),
      slack_bytes_(slack_bytes),
      files_(find_files(disk, source.cluster_id, source.slice.shard)) {
  // A crash has left a file with no batch.
  if (!files_.empty() && !files_.back().damaged && files_.back().head.synced_bytes == kFirstBatchAt) {
    disk_.remove(files_.back().name);
    files_.pop_back();
  }
  if (files_.empty()) return;
  if (files_.back().head.synced_bytes > kFirstBatchAt) rewrite_tail(files_.back());
  disk_.sync(files_.back().name);
  if (!files_.back().damaged) save_head(files_.back());
}

// The last process may have died between a write and its sync, or after a sync had failed. The kernel then
// shows bytes that it writes only if it is given them again.
void ShardFiles::rewrite_tail(const File& file) {
  FileHead stored;
  if (!disk_.read(file.name, 0, mutable_bytes_of(stored))) throw Refusal(file.name + " has been cut short");
  std::vector<char> buffer;
  for (uint64_t offset = stored.synced_bytes; offset < file.head.synced_bytes; offset += buffer.size()) {
    if (!read_batch(disk_, file.name, offset, buffer)) throw Refusal(file.name + " has been cut short");
    disk_.write(file.name, offset, bytes_in(buffer));
  }
}

Receipt ShardFiles::receipt() const {
  if (files_.empty() || is_overwritten()) return {};
  const std::span<const File> current = current_files(files_);
  if (current.empty() || &current.back() != &files_.back()) return {.last = files_.back().head.last};
  const Footprint own = footprint(true);
  const bool wants_base =
      own.current > (2 * own.base) + slack_bytes_ || current.front().serial <= distrusted_;
  return {.last = files_.back().head.last, .has_base = 1, .wants_base = static_cast<uint16_t>(wants_base)};
}

Footprint ShardFiles::footprint(bool is_named) const {
  const std::span<const File> current = current_files(files_);
  Footprint footprint{.base = current.empty() ? 0 : current.front().head.base_bytes};
  for (const File& file : current) footprint.current += file.head.synced_bytes;
  for (const File& file : files_) {
    if (!is_named && file.head.last.stream == last_stream()) footprint.fresh += file.head.synced_bytes;
  }
  return footprint;
}

uint64_t ShardFiles::base_number() const {
  return is_overwritten() ? 0 : first_base_of(files_, last_stream());
}

// Files only grow, so a copy that has the last batch has them all.
void ShardFiles::check_end(const File& file) {
  const FileHead& head = file.head;
  if (head.synced_bytes == kFirstBatchAt || TESSERA_MUTANT(archiver_trusts_its_files)) return;
  const uint64_t last_at = head.synced_bytes - head.last.payload_bytes - sizeof head.last;
  uint64_t checksum = 0;
  char byte = 0;
  if (!disk_.read(file.name, last_at, mutable_bytes_of(checksum)) || checksum != head.last.checksum ||
      !disk_.read(file.name, head.synced_bytes - 1, {&byte, 1}))
    overwritten_ = head.last.stream;
}

void ShardFiles::check_stream() {
  for (const File& file : std::views::reverse(files_)) {
    if (file.head.last.stream != last_stream()) break;
    disk_.require_in_place(file.name);
    check_end(file);
    if (file.head.base_bytes != 0 || file.damaged) break;
  }
}

void ShardFiles::append(const Source& source, Bytes batches) {
  // A pass with no batch confirms the earlier ones again.
  check_stream();
  while (!batches.empty()) {
    // Those that go to one file share a sync.
    std::optional<File> next;
    size_t bytes = 0;
    for (std::optional<Batch> batch; bytes < batches.size(); bytes += batch->bytes.size()) {
      batch = parse_batch(batches.substr(bytes));
      if (!batch) throw Refusal("a batch has arrived damaged");
      if (is_overwritten() && batch->header.previous != 0) return;
      if (batch->header.has(BatchHeader::kBeginsBase)) {
        if (next) break;
        begin_file(source, batch->header);
      }
      if (!next && !files_.empty()) next = files_.back();
      if (!next || next->damaged || batch->header.previous != next->head.last.checksum)
        throw Refusal("a batch does not follow the last one");
      next->add(batch->header);
    }
    save(std::move(*next), batches.substr(0, bytes));
    batches.remove_prefix(bytes);
  }
}

void ShardFiles::begin_file(const Source& source, const BatchHeader& first) {
  File file = new_file(source, files_.empty() ? 1 : files_.back().serial + 1);
  if (first.previous != 0) file.head.last = receipt().last;
  // Nothing can be restored from a stream that has ended before its base did.
  const std::span<const File> current = current_files(files_);
  const uint64_t last_needed = current.empty() ? 0 : current.back().serial;
  const auto is_useless = [&](const File& last) {
    return !last.damaged &&
           (last.head.synced_bytes == kFirstBatchAt || (first.previous == 0 && last.serial > last_needed));
  };
  for (; !files_.empty() && is_useless(files_.back()); files_.pop_back()) disk_.remove(files_.back().name);
  // A failed save may have left a whole batch there, which the new file does not follow.
  if (!files_.empty() && !files_.back().damaged) {
    disk_.truncate(files_.back().name, files_.back().head.synced_bytes);
    disk_.sync(files_.back().name);
  }
  save_head(file);
  files_.push_back(std::move(file));
}

void ShardFiles::save(File next, Bytes batches) {
  File& file = files_.back();
  try {
    disk_.write(file.name, file.head.synced_bytes, batches);
    if (!TESSERA_MUTANT(receipt_before_sync)) disk_.sync(file.name);
  } catch (const Refusal&) {
    // After a failed sync, the kernel may go on showing bytes that it will never write.
    disk_.truncate(file.name, file.head.synced_bytes);
    throw;
  }
  const File before = std::exchange(file, std::move(next));
  save_head(file);
  // If the file was cut just ahead of the write, it has a hole, which no later look at its end would show.
  check_end(before);
  check_end(file);
}

void ShardFiles::save_head(File& file) {
  file.head.checksum = checksum_of(file.head);
  disk_.write(file.name, 0, bytes_of(file.head));
  if (file.head.synced_bytes == kFirstBatchAt || !TESSERA_MUTANT(receipt_before_sync)) disk_.sync(file.name);
}

bool ShardFiles::mend_head(uint64_t serial) {
  File& file = *std::ranges::find(files_, serial, &File::serial);
  FileHead stored;
  if (file.damaged ||
      (disk_.read(file.name, 0, mutable_bytes_of(stored)) && stored.checksum == checksum_of(stored)))
    return false;
  save_head(file);
  return true;
}

// Those from before an accepted loss stay, since they may have the only copies of the lost keys.
bool ShardFiles::remove_superseded(const Line::Shard& line, uint64_t retention_ms) {
  // A restore takes all of a stream that has had no transaction, however old the line is.
  const BatchHeader last = files_.back().head.last;
  const uint64_t start = last.has(BatchHeader::kEntangled) ? line.start : std::max(line.start, last.number);
  const std::span<const File> needed = files_from(files_, line.stream, start);
  if (needed.empty()) return false;
  const size_t had = files_.size();
  std::optional<uint64_t> losses;  // Of the next base, if it is old enough.
  for (size_t i = needed.data() - files_.data() + 1; i-- > 0;) {
    const FileHead head = files_[i].head;
    if (!files_[i].damaged && head.source.losses == losses) {
      disk_.remove(files_[i].name);
      files_.erase(files_.begin() + static_cast<ptrdiff_t>(i));
    } else if (head.base_bytes != 0 && (losses || head.base_number + retention_ms <= start)) {
      losses = head.source.losses;
    }
  }
  return files_.size() != had;
}

size_t ShardFiles::count_spare(const Line::Shard* line) const {
  std::span<const File> spare;
  for (size_t i = 0; line != nullptr && i < files_.size(); ++i) {
    const BatchHeader& last = files_[i].head.last;
    if (last.stream != line->stream) continue;
    spare = all().subspan(i + 1);
    if (last.has(BatchHeader::kEntangled) && last.number > std::max(line->top, line->last_batch)) break;
  }
  const auto has_base = [](const File& file) { return file.head.base_bytes != 0; };
  if (std::ranges::any_of(spare, has_base))
    return std::ranges::none_of(spare, &File::damaged) ? spare.size() : 0;
  // A first base that is begun again may meet fewer changes.
  const bool is_first = !files_.empty() && !files_.back().damaged &&
                        first_base_of(files_, last_stream()) == 0 &&
                        (line == nullptr || line->stream != last_stream());
  return is_first ? 1 : 0;
}

void ShardFiles::remove_last(size_t count) {
  for (; count > 0; --count, files_.pop_back()) disk_.remove(files_.back().name);
}

}  // namespace tessera::archiver
