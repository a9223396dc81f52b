#include "backup/origin.h"

#include <poll.h>

#include "backup/crew.h"
#include "backup/failure.h"
#include "backup/instant_files.h"
#include "backup/restore.h"
#include "format/page_key.h"

namespace tessera::backup {
namespace {

namespace fs = std::filesystem;

std::string path_of(const net::Descriptor& file) { return "/proc/self/fd/" + std::to_string(file.get()); }

// Nothing may be written before the end has shown that all of it has come.
net::Descriptor spool_input() {
  const std::string folder = fs::temp_directory_path();
  std::string name = folder + "/tessera-restore-XXXXXX";
  net::Descriptor file(::mkostemp(name.data(), O_CLOEXEC));
  if (!file.is_open()) throw file_failure("cannot write in " + folder);
  ::unlink(name.c_str());
  uint64_t size = 0;
  for (std::vector<char> buffer(kMiB);; check_interruption()) {
    if (pollfd input{STDIN_FILENO, POLLIN, 0}; ::poll(&input, 1, 100) <= 0) continue;
    const ssize_t got = ::read(STDIN_FILENO, buffer.data(), buffer.size());
    if (got < 0) throw file_failure("cannot read standard input");
    if (got == 0) return file;
    for (Bytes rest(buffer.data(), got); !rest.empty();) {
      const ssize_t wrote = ::write(file.get(), rest.data(), rest.size());
      if (wrote < 0) throw file_failure("cannot keep standard input in " + folder);
      rest.remove_prefix(wrote);
    }
    // This throws if the input is no backup, which might fill the disk.
    if (size < sizeof(FileHeader) && size + got >= sizeof(FileHeader)) std::ignore = Reader(path_of(file));
    size += got;
  }
}

}  // namespace

Origin::Origin(const std::vector<std::string>& names, const std::function<Secret()>& secret) {
  for (const std::string& name : names) {
    const std::vector<std::string> inside = list_shard_files(name);
    if (std::error_code unknown; name == "-") {
      spool_ = spool_input();
      files_.push_back(path_of(spool_));
    } else if (!inside.empty()) {
      files_.insert(files_.end(), inside.begin(), inside.end());
    } else if (fs::is_directory(name, unknown) || names_an_archiver(name)) {
      archive_.emplace(names, secret);
      return;
    } else {
      files_.push_back(name);
    }
  }
  if (scan_.emplace(files_.front()).header().version != kScanFormat || files_.size() > 1) scan_.reset();
}

void Origin::verify(const archiver::Wish& wish, archiver::Part part, unsigned threads) {
  if (!archive_ && wish.until_ms != UINT64_MAX) throw Failure(TESSERA_INVALID, "--at needs an archive");
  if (part.count > 1 && (archive_ || scan_))
    throw Failure(TESSERA_INVALID, "--part needs a backup at one instant");
  if (scan_) {
    keys_ = backup::verify(*scan_, threads);
    time_ms_ = scan_->header().started_at_ms;
    return scan_->rewind(Reader::Order::kMixed);
  }
  const auto read = [&](const archiver::ForEach& for_each) {
    return archive_ ? archive_->read(wish, for_each)
                    : read_instant(disk_, files_, part, wish.wanted, for_each);
  };
  keys_ = snapshot_.emplace(threads, read).snapshot().keys();
  time_ms_ = static_cast<int64_t>(snapshot_->snapshot().time_ms);
  if (part.count == 1) return;
  snapshot_->read_all_pages = [this, threads]() -> Source& {
    return all_pages_.emplace(threads, [this](const archiver::ForEach& for_each) {
      return read_instant(disk_, files_, {}, is_page, for_each);
    });
  };
}

Source& Origin::source() { return scan_ ? static_cast<Source&>(*scan_) : snapshot_.value(); }

Source& Origin::source_from_start() {
  scan_ ? scan_->rewind(Reader::Order::kMixed) : snapshot_.value().rewind();
  return source();
}

}  // namespace tessera::backup
