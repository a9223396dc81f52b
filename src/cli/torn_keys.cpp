#include "cli/torn_keys.h"

#include <fmt/ranges.h>

#include <iostream>
#include <mutex>

#include "backup/failure.h"
#include "backup/session.h"
#include "cli/status_text.h"
#include "format/hidden_key.h"

namespace tessera::cli {
namespace {

constexpr size_t kKeysInARefusal = 10;

bool has_lost_its_index(const View& view) {
  return view.has_an_open_loss() && view.blind_loss == view.losses_accepted;
}

// Those of the block's keys that answer "lost" in one of these shards, or have been deleted in any. What the
// latter were traded for may be among the lost keys that the backup lacks.
std::vector<std::string> find_suspects(const backup::Block& block, std::span<const View* const> shards,
                                       std::span<const View> views, backup::Session& session) {
  std::vector<std::string> suspects;
  std::vector<std::pair<Bytes, bool>> unknown;  // With whether it lies in one of these shards.
  for (const auto& entry : block.entries) {
    if (entry.absent || is_hidden(entry.key)) continue;
    const KeyHash hash(entry.key, views.front().geometry().hash_seed);
    const auto home = std::ranges::find_if(views, [&](const View& view) {
      return hash.slice(view.geometry().shards, view.splits) == view.slice();
    });
    const bool may_tear = home != views.end() && std::ranges::count(shards, &*home) != 0;
    if (home == views.end() || !home->awaits_restore()) {
      unknown.emplace_back(entry.key, may_tear);
    } else if (may_tear) {
      suspects.emplace_back(entry.key);
    }
  }
  const auto get = [&](size_t index) { return session.submit_get(unknown[index].first, index); };
  session.ask_all(unknown.size(), get, [&](const tessera_result& result) {
    const auto [key, may_tear] = unknown[result.tag];
    if (result.status == TESSERA_ABSENT || (result.status == TESSERA_LOST && may_tear))
      suspects.emplace_back(key);
    return !backup::may_pass(result.status);
  });
  return suspects;
}

}  // namespace

std::vector<const View*> find_shards_that_may_tear(const OpenLoss& loss) {
  const auto has_had_a_transaction = [&](const View& view) {
    const auto words = loss.passes.find(view.shard);
    return !has_lost_its_index(view) && (words == loss.passes.end() || words->second.guarded != 0);
  };
  // A shard with no index goes back as a whole, and has forgotten its own transactions.
  const bool any_survivor_has = std::ranges::any_of(loss.views, has_had_a_transaction);
  std::vector<const View*> shards;
  for (const View& view : loss.views) {
    if (has_lost_its_index(view) ? any_survivor_has : view.has_an_open_loss() && has_had_a_transaction(view))
      shards.push_back(&view);
  }
  return shards;
}

void admit_torn_keys(const ClientSettings& settings, const OpenLoss& loss, backup::Source& backup,
                     unsigned threads, bool allows_torn) {
  const std::vector<const View*> shards = find_shards_that_may_tear(loss);
  if (shards.empty()) return;
  std::mutex mutex;
  std::vector<std::string> examples;
  backup::Crew crew("looking for lost keys", backup.file_bytes());
  crew.run(threads, [&] {
    backup::Session session(settings);
    for (backup::Block block; !crew.stopping() && backup.next(block);) {
      const std::vector<std::string> lost = find_suspects(block, shards, loss.views, session);
      crew.advance(block.entries.size(), block.file_bytes);
      const std::scoped_lock held(mutex);
      for (const std::string& key : lost) {
        if (allows_torn) std::cout << "may be torn: " << escape(key) << '\n';
        if (!allows_torn && examples.size() < kKeysInARefusal) examples.push_back(escape(key));
      }
      if (examples.size() == kKeysInARefusal) return;
    }
  });
  if (allows_torn) return;
  throw backup::Failure(
      TESSERA_INVALID,
      fmt::format("nothing was restored. Lost keys would go back to the backup or become absent while others "
                  "stay, so a later transaction may be left in part. Only `tessera restore --allow-torn` "
                  "accepts that, and it lists the backup's keys that are lost or have been deleted{}{}",
                  examples.empty() ? "" : ", such as ", fmt::join(examples, ", ")));
}

}  // namespace tessera::cli
