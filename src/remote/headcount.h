// Finds out whether programs of an earlier release are connected to a server.
//
// A server tells only how many connections it has. So `tessera upgrade` writes the number of its own
// connection to a word there, and each program of this release adds up its connections that are older than
// that one. The rest are those of old programs, or of new ones that have closed them or did not look. No old
// one is missed.
#pragma once

#include <functional>

#include "remote/peers.h"

namespace tessera {

using OpenLinks = std::function<std::vector<std::shared_ptr<Link>>()>;

// Looks at the server of each link once a second, for as long as `awaits_upgrade` holds. It answers for all
// the connections of its thread. Every thread that keeps any open must run it.
Task<> answer_headcounts(Env& env, OpenLinks open_links, std::function<bool()> awaits_upgrade);
Task<> answer_headcounts(Peers& peers, std::function<bool()> awaits_upgrade);

// How many connections no program has answered for, or nothing if the server does not answer. The link must
// be new, and its server must belong to the cluster.
Task<std::optional<uint64_t>> count_strangers(Env& env, Link& link);

}  // namespace tessera
