#include "backup/writer.h"

#include <fcntl.h>

#include <cstdlib>
#include <fstream>
#include <random>

#include "backup/failure.h"

namespace tessera::backup {
namespace {

namespace fs = std::filesystem;

// Enough to go on following the logs while the disk syncs.
constexpr uint64_t kMostQueuedBytes = 128 * kMiB;

}  // namespace

void write_all(int file, Bytes bytes, const std::string& what) {
  while (!bytes.empty())
    bytes.remove_prefix(net::or_throw(static_cast<int>(::write(file, bytes.data(), bytes.size())), what));
}

bool Writer::check_target(const fs::path& path, bool replace) {
  if (path == "-") {
    if (::isatty(STDOUT_FILENO) == 1) throw Failure(TESSERA_INVALID, "standard output is a terminal");
    return false;
  }
  std::error_code absent;
  // The rename would replace a device or a link, and not write to it.
  const fs::file_status existing = fs::symlink_status(path, absent);
  if (!path.has_filename() || (fs::exists(existing) && !fs::is_regular_file(existing))) {
    throw Failure(TESSERA_INVALID, path.string() + " is not a regular file");
  }
  if (!fs::exists(existing)) return false;
  if (fs::file_size(path) == 0) return true;
  // A slip of the hand must not cost the configuration or the secret.
  std::array<char, kMagic.size()> start{};
  std::ifstream(path, std::ios::binary).read(start.data(), start.size());
  if (start != kMagic) throw Failure(TESSERA_INVALID, path.string() + " exists and is not a Tessera backup");
  // After a power cut, the nightly backup of the emptied cluster would replace the only copy of the data.
  if (!replace) {
    throw Failure(TESSERA_CONFLICT,
                  path.string() + " holds another backup. Give each backup a new name, or pass --overwrite");
  }
  return true;
}

Writer::Writer(fs::path path, FileHeader header, bool replace)
    : path_(std::move(path)),
      replace_(replace),
      what_("cannot write " + (path_ == "-" ? "standard output" : path_.string())),
      header_(header) {
  check_target(path_, replace_);
  std::random_device random;
  header_.id = std::uniform_int_distribution<uint64_t>()(random);
  header_.checksum = checksum_of(header_);

  if (path_ == "-") {
    file_ = net::Descriptor(::dup(STDOUT_FILENO));
  } else {
    temporary_ = path_.string() + ".partial-XXXXXX";
    file_ = net::Descriptor(::mkostemp(temporary_.data(), O_CLOEXEC));  // Its mode is 0600.
  }
  if (!file_.is_open()) throw Failure(TESSERA_INVALID, what_ + ": " + std::generic_category().message(errno));
  thread_ = std::thread([this] { serve(); });
}

Writer::~Writer() {
  {
    const std::scoped_lock lock(mutex_);
    abandoned_ = true;
  }
  changed_.notify_all();
  if (thread_.joinable()) thread_.join();
  if (!temporary_.empty()) ::unlink(temporary_.c_str());
}

void Writer::append(BlockBuilder& block) {
  if (block.entries() > 0) push(std::exchange(block, BlockBuilder(block.shard(), block.generation())));
}

void Writer::mark(const Point& point) { push(BlockBuilder::of(point)); }

void Writer::finish() {
  push(BlockBuilder::end());
  thread_.join();
  check();
}

void Writer::check() const {
  const std::scoped_lock lock(mutex_);
  if (error_) std::rethrow_exception(error_);
}

uint64_t Writer::bytes() const {
  const std::scoped_lock lock(mutex_);
  return bytes_;
}

uint64_t Writer::entries() const {
  const std::scoped_lock lock(mutex_);
  return entries_;
}

std::optional<Point> Writer::durable_point() const {
  const std::scoped_lock lock(mutex_);
  return durable_point_;
}

void Writer::push(BlockBuilder block) {
  std::unique_lock lock(mutex_);
  changed_.wait(lock, [&] { return queued_bytes_ < kMostQueuedBytes || error_; });
  if (error_) return;
  queued_bytes_ += block.size();
  bytes_ += block.size();
  if (block.kind() == BlockKind::kEntries) entries_ += block.entries();
  queue_.push_back(std::move(block));
  changed_.notify_all();
}

void Writer::serve() try {
  write_all(file_.get(), bytes_of(header_), what_);
  for (;;) {
    std::unique_lock lock(mutex_);
    changed_.wait(lock, [&] { return !queue_.empty() || abandoned_; });
    if (abandoned_) return;
    BlockBuilder block = std::move(queue_.front());
    queue_.pop_front();
    queued_bytes_ -= block.size();
    changed_.notify_all();
    lock.unlock();
    write(block);
    if (block.kind() == BlockKind::kEnd) return;
  }
} catch (...) {
  const std::scoped_lock lock(mutex_);
  error_ = std::current_exception();
  changed_.notify_all();
}

void Writer::write(BlockBuilder& block) {
  const bool counts_now = block.kind() == BlockKind::kPoint && header_.kind == FileKind::kChanges;
  // A power cut must not leave a point without the entries before it.
  if (counts_now) sync();
  const Bytes bytes = block.seal(header_, written_);
  write_all(file_.get(), bytes, what_);
  // Only a hint. It has the disk work all along, and not only in the next sync.
  ::sync_file_range(file_.get(), static_cast<off_t>(written_), static_cast<off_t>(bytes.size()),
                    SYNC_FILE_RANGE_WRITE);
  written_ += bytes.size();

  const bool ends = block.kind() == BlockKind::kEnd;
  if (counts_now || ends) sync();
  if (counts_now || (ends && header_.kind == FileKind::kWhole)) take_name();
  const std::scoped_lock lock(mutex_);
  if (counts_now) durable_point_ = load<Point>(bytes.data() + sizeof(BlockHeader));
}

void Writer::sync() const {
  if (path_ != "-") net::or_throw(::fdatasync(file_.get()), what_);
}

void Writer::take_name() {
  if (temporary_.empty()) return;
  // A file may have taken the name since the start. Unlike rename(), link() refuses to replace one.
  if (check_target(path_, replace_)) {
    net::or_throw(::rename(temporary_.c_str(), path_.c_str()), what_);
  } else {
    net::or_throw(::link(temporary_.c_str(), path_.c_str()), what_);
    ::unlink(temporary_.c_str());
  }
  temporary_.clear();
  const net::Descriptor folder(
      ::open(fs::absolute(path_).parent_path().c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  net::or_throw(folder.is_open() ? ::fsync(folder.get()) : -1, what_);
}

}  // namespace tessera::backup
