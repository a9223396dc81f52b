// A backup and the archive may both have a key. This decides which of them a restore takes it from.
#pragma once

#include "backup/origin.h"
#include "cli/bulk_command.h"
#include "cli/open_loss.h"

namespace tessera::backup {

struct RestoreFlags : BulkFlags {
  std::vector<std::string> names;
  std::vector<std::string> archives;
  bool overwrite = false;
  bool keep_existing = false;
  bool check = false;
  bool finish = false;
  bool allow_older = false;
  bool allow_torn = false;
  bool without_archive = false;
  std::vector<std::string> keys;
  std::vector<std::string> prefixes;
  std::string at;

  bool chooses() const { return !keys.empty() || !prefixes.empty(); }
  bool is_whole() const { return part.count == 1 && !chooses(); }
  bool wants(Bytes key) const {
    return !chooses() || std::ranges::count(keys, key) != 0 ||
           std::ranges::any_of(prefixes, [&](const std::string& prefix) { return key.starts_with(prefix); });
  }
};

// Only one source may write the keys of a prefix, or the other would bring back those that were deleted.
struct Share {
  Prefixes own{""};        // An archive leaves all others to a backup,
  Prefixes left_out;       // and a backup leaves these to the archive.
  Prefixes whole{""};      // A key with one of these did not exist, if the source lacks it.
  bool yields = false;     // The archive has prefixes that are not its own.
  bool adds_ids = false;   // A newer backup has brought back all keys of those prefixes.
  bool replaces = false;   // An older backup may have written the archive's keys, which no client has seen.
  bool is_repeat = false;  // Of a backup's restore that was cut short as it ended a loss.

  bool has(Bytes key) const { return has_prefix(own, key) && !has_prefix(left_out, key); }
};

// The origin must have been verified. It throws a Failure if it cannot tell.
Share find_share(const RestoreFlags& flags, const Config& config, const cli::OpenLoss& loss,
                 const Origin& origin);

// The archive may have ended that loss, and then those of its keys that are absent have been deleted.
bool follows_a_loss(const RestoreFlags& flags, const cli::OpenLoss& loss);
// A backup's older values would keep the archive's out, and so would the end of the loss. `noted` is what the
// backup's cluster archived.
Prefixes left_to_the_archive(const RestoreFlags& flags, const cli::OpenLoss& loss, const Prefixes& noted);

// Of the keys that a newer backup has brought back, an archive gives just the request ids, as a scan has
// none. They would make a key absent that is still lost, and an older value lacks their requests.
class SharedSource final : public Source {
 public:
  SharedSource(Source& all, const Share& share) : all_(all), share_(share) {}

  uint64_t file_bytes() const override { return all_.file_bytes(); }
  bool next(Block& block) override;

 private:
  Source& all_;
  const Share& share_;
};

}  // namespace tessera::backup
