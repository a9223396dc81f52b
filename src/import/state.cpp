#include "import/state.h"

#include <fcntl.h>
#include <sys/file.h>

#include <fstream>
#include <nlohmann/json.hpp>

#include "import/value.h"

namespace tessera::importer {

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(State, valkey, valkey_ids, cluster_id, cut_over, refusal)

namespace {

constexpr const char* kStateFile = "import.json";

net::Descriptor open_or_throw(const std::filesystem::path& path, int flags) {
  return net::Descriptor(
      net::or_throw(::open(path.c_str(), flags | O_CLOEXEC, 0600), "cannot open " + path.string()));
}

}  // namespace

net::Descriptor StateFolder::try_lock() const {
  net::Descriptor folder = open_or_throw(path_, O_RDONLY | O_DIRECTORY);
  return ::flock(folder.get(), LOCK_EX | LOCK_NB) == 0 ? std::move(folder) : net::Descriptor();
}

std::optional<State> StateFolder::load() const try {
  if (!std::filesystem::exists(path_ / kStateFile)) return std::nullopt;
  return nlohmann::json::parse(std::ifstream(path_ / kStateFile)).get<State>();
} catch (const nlohmann::json::exception&) {
  throw Failure(TESSERA_INVALID, (path_ / kStateFile).string() + " is not the state of an import");
}

// A cutover that a power cut could undo would let the old store be copied over the new one.
void StateFolder::store(const State& state) const {
  const std::string draft = (path_ / kStateFile).string() + ".new";
  const std::string what = "cannot write " + draft;
  const net::Descriptor file = open_or_throw(draft, O_WRONLY | O_CREAT | O_TRUNC);
  const std::string text =
      nlohmann::json(state).dump(2, ' ', false, nlohmann::json::error_handler_t::replace) + "\n";
  if (::write(file.get(), text.data(), text.size()) != std::ssize(text)) throw backup::file_failure(what);
  net::or_throw(::fsync(file.get()), what);
  std::filesystem::rename(draft, path_ / kStateFile);
  net::or_throw(::fsync(open_or_throw(path_, O_RDONLY | O_DIRECTORY).get()), what);
}

void StateFolder::request_cutover() const { open_or_throw(path_ / "cutover", O_WRONLY | O_CREAT); }

}  // namespace tessera::importer
