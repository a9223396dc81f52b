// A draft is a view that the servers have taken in etcd's place. With drafts a keeper that cannot commit
// still ends a pause, and resizes an index.
//
// The keeper writes the whole draft, and then its origin, to a quorum of the voters and to every copy. Only
// then does it publish the draft. Whoever takes the shard next meets one of those servers, and stores the
// draft in etcd before anything else. So it is as if etcd had had it all along.
//
// A draft that fell short of its quorum may still be stored, until another view is committed.
#pragma once

#include "format/directory.h"
#include "format/view.h"
#include "verbs/link.h"

namespace tessera {

// Whether `next` changes only the epoch, the copies and their index, and the voters with them. Who is a
// member, and what is given up, is decided in etcd alone.
bool may_be_drafted(const View& before, const View& next);

// The draft that may follow a commit of `sent` which got no answer, whether or not etcd has taken that. It
// has the members of `before`, so there is one only if `sent` did no more to them than to mark some as up or
// down. A keeper may act on either opinion of a member, and so it does no harm if this draft is stored late.
std::optional<View> draft_after(const View& before, View sent, uint64_t random);

// Whether a draft of an earlier term may yet follow the view, and name extents that it does not.
bool may_end_in_a_draft(const View& view);

// Yields the draft of that origin, if the server has it intact.
Task<std::optional<View>> read_draft(Link& link, const View& view, Origin origin);

// Returns the view that etcd should hold: the draft if it comes from the stored view, or else that view.
View with_draft(View stored, const std::optional<View>& draft);

}  // namespace tessera
