#include "backup/reader.h"

#include <fcntl.h>
#include <sys/stat.h>

#include "backup/failure.h"
#include "backup/writer.h"
#include "format/spec.h"

namespace tessera::backup {
namespace {

net::Descriptor copy_standard_input() {
  const std::string folder = std::filesystem::temp_directory_path();
  const std::string what = "cannot copy standard input to " + folder;
  net::Descriptor file(net::or_throw(::open(folder.c_str(), O_TMPFILE | O_RDWR | O_CLOEXEC, 0600), what));
  std::vector<char> buffer(kMiB);
  while (const size_t got =
             net::or_throw(static_cast<int>(::read(STDIN_FILENO, buffer.data(), buffer.size())), what)) {
    write_all(file.get(), {buffer.data(), got}, what);
  }
  return file;
}

}  // namespace

// Without O_NONBLOCK, opening a pipe would wait for a writer before it could be refused.
Reader::Reader(const std::filesystem::path& path)
    : name_(path == "-" ? "standard input" : path.string()),
      file_(path == "-" ? copy_standard_input()
                        : net::Descriptor(::open(path.c_str(), O_RDONLY | O_CLOEXEC | O_NONBLOCK))) {
  struct stat facts{};
  if (!file_.is_open() || ::fstat(file_.get(), &facts) != 0) {
    refuse("cannot be read: " + std::generic_category().message(errno));
  }
  if (!S_ISREG(facts.st_mode)) refuse("is not a regular file");
  file_bytes_ = facts.st_size;
  read_header();

  uint64_t offset = header_.stored_bytes();
  while (!has_end_ && find_next_block(offset)) {
  }
  if (header_.kind == FileKind::kChanges) return;
  if (!has_end_ || marks_.size() != 1 || marks_[0].blocks != blocks_.size())
    refuse("is truncated or damaged, in the block at byte " + std::to_string(offset));
  if (offset != file_bytes_) refuse("has bytes after its end");
}

void Reader::read_header() {
  read_bytes(0, mutable_bytes_of(header_.magic));
  if (header_.magic != kMagic) refuse("is not a Tessera backup");
  read_bytes(offsetof(FileHeader, version), mutable_bytes_of(header_.version));
  if (header_.version < 1 || header_.version > kFileFormat) {
    refuse("has format " + std::to_string(header_.version) + ", and this release reads formats 1 to " +
           std::to_string(kFileFormat));
  }
  const size_t checked_bytes = header_.stored_bytes() - sizeof header_.checksum;
  read_bytes(0, mutable_bytes_of(header_).first(checked_bytes));
  read_bytes(checked_bytes, mutable_bytes_of(header_.checksum));
  if (header_.checksum != checksum_of(header_) || header_.kind > FileKind::kChanges)
    refuse("is damaged in its header");
}

// Notes the block at `offset` and moves past it, or returns false if there is none. Entries are checked
// later.
bool Reader::find_next_block(uint64_t& offset) {
  Place place{.offset = offset};
  BlockHeader& header = place.header;
  const size_t header_bytes = BlockHeader::stored_bytes(header_.version);
  if (file_bytes_ - offset < header_bytes) return false;
  read_bytes(offset, mutable_bytes_of(header).first(header_bytes));
  if (header.payload_bytes > std::min(kMaxPayloadBytes, file_bytes_ - offset - header_bytes)) return false;

  std::vector<char> bytes;
  Bytes payload;
  if (header.entries > 0) {
    if ((header.kind != BlockKind::kEntries && header.kind != BlockKind::kMoves) ||
        header.shard >= kMaxShards)
      return false;
    blocks_.push_back(place);
    entries_ += header.entries;
  } else if (!read_payload(place, bytes, payload)) {
    return false;
  } else if (header_.version == 1) {
    if (payload != bytes_of(entries_)) return false;
    marks_.push_back({{.time_ms = header_.started_at_ms}, blocks_.size()});
    has_end_ = true;
  } else if (header.kind == BlockKind::kPoint && payload.size() == sizeof(Point)) {
    marks_.push_back({load<Point>(payload.data()), blocks_.size()});
  } else {
    has_end_ = header.kind == BlockKind::kEnd;
    if (!has_end_) return false;
  }
  offset += header_bytes + header.payload_bytes;
  return true;
}

bool Reader::read_payload(const Place& place, std::vector<char>& bytes, Bytes& payload) const {
  const size_t header_bytes = BlockHeader::stored_bytes(header_.version);
  bytes.resize(header_bytes + place.header.payload_bytes);
  read_bytes(place.offset, bytes);
  payload = bytes_in(bytes).substr(header_bytes);
  return place.header.checksum == checksum_of(bytes_in(bytes), header_, place.offset);
}

void Reader::read(const Place& place, Block& block) const {
  Bytes payload;
  block.shard = ShardId{place.header.shard};
  block.generation = place.header.generation;
  block.entries.clear();
  block.moves.clear();
  if (!read_payload(place, block.bytes, payload) ||
      !(place.header.kind == BlockKind::kMoves
            ? decode_moves(place.header, payload, block.moves)
            : decode_entries(header_.version, place.header, payload, block.entries)))
    refuse("is damaged in the block at byte " + std::to_string(place.offset));
}

void Reader::read_bytes(uint64_t offset, MutableBytes into) const {
  while (!into.empty()) {
    const ssize_t got = ::pread(file_.get(), into.data(), into.size(), static_cast<off_t>(offset));
    if (got < 0) refuse("cannot be read: " + std::generic_category().message(errno));
    if (got == 0) refuse("is truncated or damaged: it ends too soon, at byte " + std::to_string(file_bytes_));
    into = into.subspan(got);
    offset += got;
  }
}

void Reader::refuse(const std::string& why) const { throw Failure(TESSERA_INVALID, name_ + " " + why); }

}  // namespace tessera::backup
