// Turns what a status shows as unreadable into the operator's acceptance of just that.
#pragma once

#include "admin/operator.h"

namespace tessera {

struct Acceptance {
  bool no_backup = false;     // No restore will follow, so the keys become absent at once.
  bool switched_off = false;  // See Loss.
  // It lapses for any shard whose keeper has not taken it up within this time.
  Duration lasts = 30s;
};

// The cluster's Unix time, even if the servers hold no cluster. Nothing if none of them answers.
Task<std::optional<int64_t>> ask_the_time(Env& env, ClientSettings settings);

// Lets keepers go on without the silent servers for that long, and gives nothing up. After a power cut they
// must do so before any server has a view, from which a status could list what is lost.
void vouch_for_silent_servers(const Acceptance& acceptance, int64_t now_ms, Spec& spec);

// Call it between listing a loss and accepting it. It makes the transactions that are open unable to commit,
// since their intents may be among what is lost. For that it accepts a loss of nothing, and waits until
// every shard has acted on it that could serve without the loss that follows.
Task<Verdict> end_open_transactions(Operator& admin, const ClusterStatus& listed, Patience patience);

// A shard whose replay may yet apply a commit from before an open loss, or has applied one that its listed
// streams may lack. A refill must wait for it, or it would undo that transaction's other half.
std::optional<ShardId> find_undecided_shard(const ClusterStatus& status);

// No restore will follow for the losses up to that one, so the keys that they gave up become absent.
void settle_losses(uint64_t last, Spec& spec);

// Returns the number of the loss.
uint64_t accept_listed_loss(const ClusterStatus& listed, const Acceptance& acceptance, Spec& spec);

// Lets the shards that wait for a silent copy's log go on without it. It gives up no key.
void vouch_for_awaited_copies(const ClusterStatus& listed, const Acceptance& acceptance, Spec& spec);

}  // namespace tessera
