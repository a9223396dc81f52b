#include "backup/writer.h"

#include <fcntl.h>

#include <algorithm>
#include <cstdlib>
#include <fstream>
#include <random>

#include "backup/failure.h"

namespace tessera::backup {

namespace fs = std::filesystem;

// Throws unless the name may be taken. Returns whether a file has it now.
bool Writer::check_target() const {
  std::error_code absent;
  // The rename would replace a device or a link, and not write to it.
  const fs::file_status existing = fs::symlink_status(path_, absent);
  if (!path_.has_filename() || (fs::exists(existing) && !fs::is_regular_file(existing))) {
    throw Failure(TESSERA_INVALID, path_.string() + " is not a regular file");
  }
  // A slip of the hand must not cost the configuration or the secret.
  std::string start(kMagic.size(), 0);
  start.resize(std::ifstream(path_, std::ios::binary).read(start.data(), std::ssize(start)).gcount());
  if (!start.empty() && !std::ranges::equal(start, kMagic)) {
    throw Failure(TESSERA_INVALID, path_.string() + " exists and is not a Tessera backup");
  }
  // After a power cut, the nightly backup of the emptied cluster would replace the only copy of the data.
  if (fs::exists(existing) && fs::file_size(path_) > 0 && !replace_) {
    throw Failure(
        TESSERA_CONFLICT,
        path_.string() + " holds an earlier backup. Give each backup a new name, or pass --overwrite");
  }
  return fs::exists(existing);
}

Writer::Writer(fs::path path, int64_t started_at_ms, bool replace, uint32_t format)
    : path_(std::move(path)), replace_(replace) {
  std::random_device random;
  header_ = {.version = format,
             .started_at_ms = started_at_ms,
             .id = std::uniform_int_distribution<uint64_t>()(random)};
  previous_ = header_.checksum = checksum_of(header_);
  if (path_ == "-") {
    if (::isatty(STDOUT_FILENO) == 1) throw Failure(TESSERA_INVALID, "a backup cannot go to a terminal");
    file_ = net::Descriptor(::fcntl(STDOUT_FILENO, F_DUPFD_CLOEXEC, 0));
    return;
  }

  check_target();
  temporary_ = path_.string() + ".partial-XXXXXX";
  file_ = net::Descriptor(::mkostemp(temporary_.data(), O_CLOEXEC));  // Its mode is 0600.
  if (!file_.is_open()) throw file_failure("cannot write " + path_.string());
}

Writer::~Writer() {
  if (!temporary_.empty()) ::unlink(temporary_.c_str());
}

void Writer::append(BlockBuilder& block) {
  const std::scoped_lock held(mutex_);
  if (end_ == 0) write(bytes_of(header_));
  write(block.seal(header_, end_));
  entries_ += block.entries();
  block.clear();
}

void Writer::append(archiver::BatchHeader header, Bytes payload) {
  const std::scoped_lock held(mutex_);
  if (end_ == 0) write(bytes_of(header_));
  header.previous = previous_;
  previous_ = header.checksum = archiver::checksum_of(header);
  write(bytes_of(header));
  write(payload);
}

void Writer::commit() {
  if (header_.version == kScanFormat) {
    BlockBuilder last = BlockBuilder::last(entries_);
    append(last);
  }
  if (temporary_.empty()) return;
  net::or_throw(::fsync(file_.get()), "cannot write " + path_.string());
  take_name();
}

void Writer::take_name() {
  const std::string what = "cannot write " + path_.string();
  const net::Descriptor folder(net::or_throw(
      ::open(fs::absolute(path_).parent_path().c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC), what));
  // A file may have taken the name since the start. Unlike rename(), link() refuses to replace one.
  const bool replaces = check_target();
  if (replaces) {
    // The earlier file keeps a second name until the new one is sure to outlast a power cut.
    const std::string earlier = temporary_ + "-earlier";
    net::or_throw(::link(path_.c_str(), earlier.c_str()), what);
    const int renamed = ::rename(temporary_.c_str(), path_.c_str());
    const int error = errno;
    ::unlink(std::exchange(temporary_, earlier).c_str());
    if (renamed != 0) throw std::system_error(error, std::generic_category(), what);
  } else if (::link(temporary_.c_str(), path_.c_str()) != 0) {
    const int error = errno;
    check_target();
    throw std::system_error(error, std::generic_category(), what);
  }
  if (::fsync(folder.get()) != 0) {
    const int error = errno;
    replaces ? ::rename(std::exchange(temporary_, {}).c_str(), path_.c_str()) : ::unlink(path_.c_str());
    throw std::system_error(error, std::generic_category(), what);
  }
  ::unlink(std::exchange(temporary_, {}).c_str());
}

void Writer::write(Bytes bytes) {
  for (Bytes rest = bytes; !rest.empty();) {
    const ssize_t wrote = ::write(file_.get(), rest.data(), rest.size());
    if (wrote < 0) net::or_throw(-1, "cannot write " + path_.string());
    rest.remove_prefix(wrote);
  }
  // Only a hint. It has the disk work alongside the scan, and not all in the final fsync.
  constexpr uint64_t kStride = 4 * kMiB;
  const uint64_t from = std::exchange(end_, end_ + bytes.size()) / kStride * kStride;
  if (const uint64_t to = end_ / kStride * kStride; to > from)
    ::sync_file_range(file_.get(), static_cast<off_t>(from), static_cast<off_t>(to - from),
                      SYNC_FILE_RANGE_WRITE);
}

}  // namespace tessera::backup
