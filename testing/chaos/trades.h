// The load of transactions, and its checks.
//
// Players live in villages of eight. A trade moves coins one way and an item the other, within a village, and
// has a request id. Each trader writes a trade down before sending it, so that it can be sent again if the
// trader is killed. In the end every trade has then been applied once, which fixes what each player must own.
// Snapshots of a village must always add up.
//
// Each trader also sends random transactions on a few keys that all traders share, and these are checked for
// strict serializability.
#pragma once

#include "chaos/findings.h"
#include "chaos/recorder.h"

namespace tessera::chaos {

// Like record().
void make_trades(const Recording& recording);

// Completes the trades of the files, and checks them against the cluster.
Findings examine_trades(const std::string& config, const KeySpace& keys,
                        const std::vector<std::filesystem::path>& files);

// Returns which village's coins or items do not add up, or nothing.
std::string audit_villages(const std::string& config, const KeySpace& keys);

}  // namespace tessera::chaos
