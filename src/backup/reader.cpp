#include "backup/reader.h"

#include <fcntl.h>
#include <sys/stat.h>

#include "backup/failure.h"

namespace tessera::backup {

// Without O_NONBLOCK, opening a pipe would wait for a writer before it could be refused.
Reader::Reader(const std::filesystem::path& path)
    : name_(path), file_(::open(path.c_str(), O_RDONLY | O_CLOEXEC | O_NONBLOCK)) {
  struct stat facts{};
  if (!file_.is_open() || ::fstat(file_.get(), &facts) != 0) {
    throw file_failure(name_ + " cannot be read");
  }
  if (!S_ISREG(facts.st_mode)) refuse("is not a regular file");
  file_bytes_ = facts.st_size;
  read(0, mutable_bytes_of(header_.magic));
  if (header_.magic != kMagic) refuse("is not a Tessera backup");
  read(0, mutable_bytes_of(header_));
  if (header_.version != kFormatVersion) {
    refuse("has format " + std::to_string(header_.version) + ", and this release reads only format " +
           std::to_string(kFormatVersion));
  }
  if (header_.checksum != checksum_of(header_)) refuse("is damaged in its header");
}

bool Reader::next(Block& block) {
  // Only the chain of headers is followed under the lock.
  std::unique_lock lock(mutex_);
  if (ended_) return false;
  const uint64_t offset = offset_;
  const auto damaged = [&] { refuse("is damaged in the block at byte " + std::to_string(offset)); };
  BlockHeader header;
  read(offset, mutable_bytes_of(header));
  if (header.payload_bytes > kMaxPayloadBytes) damaged();
  const uint64_t end = offset_ += sizeof header + header.payload_bytes;
  const uint64_t entries = entries_ += header.entries;
  ended_ = header.entries == 0;
  lock.unlock();

  block.bytes.resize(end - offset);
  store(block.bytes.data(), header);
  read(offset + sizeof header, MutableBytes(block.bytes).subspan(sizeof header));
  if (header.checksum != checksum_of(bytes_in(block.bytes), header_, offset)) damaged();
  const Bytes payload = bytes_in(block.bytes).substr(sizeof header);
  if (header.entries > 0) {
    if (!decode_entries(payload, header.entries, block.entries)) damaged();
    return true;
  }
  if (payload != bytes_of(entries)) damaged();
  if (end != file_bytes_) refuse("has bytes after its end");
  return false;
}

void Reader::rewind() {
  offset_ = sizeof(FileHeader);
  entries_ = 0;
  ended_ = false;
}

void Reader::read(uint64_t offset, MutableBytes into) const {
  while (!into.empty()) {
    const ssize_t got = ::pread(file_.get(), into.data(), into.size(), static_cast<off_t>(offset));
    if (got < 0) throw file_failure(name_ + " cannot be read");
    if (got == 0) refuse("is truncated or damaged: it ends too soon, at byte " + std::to_string(file_bytes_));
    into = into.subspan(got);
    offset += got;
  }
}

void Reader::refuse(const std::string& why) const { throw Failure(TESSERA_INVALID, name_ + " " + why); }

}  // namespace tessera::backup
