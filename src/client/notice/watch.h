// A watch repeats a get until the key has changed. It is right through failovers, splits, transactions and
// expiry because gets are, and an unchanged key costs the read of one slot.
#pragma once

#include "client/notice/host.h"

namespace tessera {

Task<> watch(NoticeHost& host, std::unique_ptr<Submission> request);

}  // namespace tessera
