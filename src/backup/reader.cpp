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
  if (header_.version != kScanFormat && header_.version != kInstantFormat)
    refuse("has format " + std::to_string(header_.version) + ", and this release reads only formats 1 and 2");
  if (header_.checksum != checksum_of(header_)) refuse("is damaged in its header");
}

// Only the chain of headers is followed under the lock.
std::optional<Reader::Visit> Reader::next_visit() {
  const std::scoped_lock lock(mutex_);
  while (pass_ < passes_) {
    const uint64_t offset = offset_;
    BlockHeader header;
    read(offset, mutable_bytes_of(header));
    if (header.payload_bytes > kMaxPayloadBytes) refuse_block(offset);
    offset_ += sizeof header + header.payload_bytes;
    entries_ += header.entries;
    const Visit visit{header, offset, entries_, pass_, header.entries < kLeastEntriesToMix ? 1 : passes_};
    if (header.entries == 0) {
      offset_ = sizeof(FileHeader);
      entries_ = 0;
      if (++pass_ == passes_) return visit;
    } else if (visit.part < visit.parts) {
      return visit;
    }
  }
  return std::nullopt;
}

bool Reader::next(Block& block) {
  const std::optional<Visit> visit = next_visit();
  if (!visit) return false;
  const auto& [header, offset, entries, part, parts] = *visit;

  block.bytes.resize(sizeof header + header.payload_bytes);
  store(block.bytes.data(), header);
  read(offset + sizeof header, MutableBytes(block.bytes).subspan(sizeof header));
  if (header.checksum != checksum_of(bytes_in(block.bytes), header_, offset)) refuse_block(offset);
  const Bytes payload = bytes_in(block.bytes).substr(sizeof header);
  if (header.entries > 0) {
    if (!decode_entries(payload, header.entries, block.entries)) refuse_block(offset);
    size_t taken = 0;
    for (size_t i = part; i < block.entries.size(); i += parts) block.entries[taken++] = block.entries[i];
    block.entries.resize(taken);
    block.file_bytes = block.bytes.size() / parts;
    block.reread = [this, offset](uint64_t within, MutableBytes into) { read(offset + within, into); };
    return true;
  }
  if (payload != bytes_of(entries)) refuse_block(offset);
  if (offset + block.bytes.size() != file_bytes_) refuse("has bytes after its end");
  return false;
}

void Reader::rewind(Order order) {
  offset_ = sizeof(FileHeader);
  entries_ = 0;
  pass_ = 0;
  passes_ = order == Order::kMixed ? kMixingPasses : 1;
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

void Reader::refuse_block(uint64_t offset) const {
  refuse("is damaged in the block at byte " + std::to_string(offset));
}

void Reader::refuse(const std::string& why) const { throw Failure(TESSERA_INVALID, name_ + " " + why); }

}  // namespace tessera::backup
