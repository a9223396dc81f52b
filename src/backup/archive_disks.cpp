#include "backup/archive_disks.h"

#include <fmt/ranges.h>

#include "backup/failure.h"
#include "backup/folder_disk.h"
#include "backup/network_disk.h"
#include "net/address.h"

namespace tessera::backup {
namespace {

namespace fs = std::filesystem;

fs::path without_cluster(const fs::path& path) {
  return cluster_named(path.filename()) ? path.parent_path() : path;
}

}  // namespace

bool names_an_archiver(const std::string& name) {
  std::error_code unknown;
  return !fs::exists(name, unknown) && net::parse_address(without_cluster(name).string());
}

ArchiveDisks::ArchiveDisks(const std::vector<std::string>& names, const std::function<Secret()>& secret) {
  std::set<uint64_t> named;
  std::set<uint64_t> found;
  std::optional<Failure> trouble;
  for (const std::string& name : names) {
    const bool is_remote = names_an_archiver(name);
    if (!is_remote && !fs::is_directory(name)) throw Failure(TESSERA_INVALID, name + " is not a folder");
    const fs::path path = is_remote ? fs::path(name) : fs::canonical(name);
    if (is_remote) {
      disks_.push_back(std::make_unique<NetworkDisk>(without_cluster(path), secret()));
    } else {
      disks_.push_back(std::make_unique<FolderDisk>(without_cluster(path), FolderDisk::Access::kRead));
    }
    named_.push_back(
        {.name = without_cluster(path), .disk = disks_.back().get(), .may_be_listed = !is_remote});
    if (const auto id = cluster_named(path.filename())) {
      named.insert(*id);
      continue;
    }
    try {
      for (const std::string& folder : disks_.back()->list("")) {
        if (const auto id = cluster_named(folder)) found.insert(*id);
      }
    } catch (const archiver::Refusal& refusal) {
      trouble.emplace(TESSERA_UNAVAILABLE, name + ": " + refusal.what());
    }
  }
  const std::set<uint64_t>& clusters = named.empty() ? found : named;
  if (clusters.empty())
    throw trouble.value_or(Failure(TESSERA_INVALID, "there is no archive or backup in " + names.front()));
  if (clusters.size() > 1) {
    throw Failure(TESSERA_INVALID,
                  fmt::format("there are archives of the clusters {:016x}; name the folders of one",
                              fmt::join(clusters, ", ")));
  }
  cluster_id_ = *clusters.begin();
}

void ArchiveDisks::consult(const std::vector<std::string>& listed, const Secret& secret) {
  for (const std::string& address : listed) {
    if (const auto named = std::ranges::find(named_, address, &archiver::NamedDisk::name);
        named != named_.end()) {
      named->may_be_listed = true;
    } else {
      disks_.push_back(std::make_unique<NetworkDisk>(address, secret));
      named_.push_back({.name = address, .disk = disks_.back().get(), .is_needed = false});
    }
  }
}

}  // namespace tessera::backup
