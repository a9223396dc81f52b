// A draft is a view that the servers have taken in etcd's place. With drafts a keeper goes on while etcd is
// slow or down. It ends pauses, resizes an index and fails over.
//
// The keeper writes the whole draft, and then its origin, to a quorum of the voters. Only then does it
// publish the draft. It stores the draft in etcd when it can. Otherwise, whoever takes the shard next meets
// one of those servers, and stores the draft before anything else. So it is as if etcd had had it all along.
//
// A draft that fell short of its quorum may still be stored, until another view is committed.
#pragma once

#include "format/directory.h"
#include "format/view.h"
#include "verbs/link.h"

namespace tessera {

// Whether `next` leaves alone the level, and what is lost or given up, which are decided in etcd alone. A
// stranded shard whose view is proven needs no etcd to serve again.
bool may_be_drafted(const View& before, const View& next);

// The draft that may follow a commit of `sent` which got no answer, whether or not etcd has taken that. There
// is none if `sent` raises the level or takes up a loss.
//
// It may be stored late, after another keeper has worked under either view. So it has the members of `sent`,
// which include all that `before` may give data to: no commit drops such a member while its process lives.
std::optional<View> draft_after(const View& before, View sent, uint64_t random);

// Whether a draft of an earlier term may yet follow the view, and name extents that it does not.
bool may_end_in_a_draft(const View& view);

// Yields the draft of that origin, if the server has it intact.
Task<std::optional<View>> read_draft(Link& link, const View& view, Origin origin);

// Returns the view that etcd should hold: the draft if it comes from the stored view, or else that view.
View with_draft(View stored, const std::optional<View>& draft);

}  // namespace tessera
