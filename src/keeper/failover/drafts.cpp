#include "keeper/failover/drafts.h"

#include "base/check.h"
#include "format/archive.h"

namespace tessera {

bool may_be_drafted(const View& before, const View& next) {
  // Any other field may change, so that no new one can stop a failover.
  const auto for_etcd = [](auto& view) {
    return std::tie(view.unproven, view.loss, view.losses_accepted, view.losses_settled,
                    view.losses_without_backup, view.blind_loss, view.unmarked_loss);
  };
  View same = next;
  for_etcd(same) = for_etcd(before);
  const bool needs_etcd = before.stranded ? before.unproven : next.stranded;
  return !before.copies.empty() && !next.copies.empty() && !needs_etcd && next.level() == before.level() &&
         archive::encode(same) == archive::encode(next) &&
         publishable(next).size() <= Directory(next.geometry()).room_for_view() && !TESSERA_MUTANT(no_drafts);
}

// Whoever goes on from `sent` needs a quorum of the voters of `before` too, and so meets this draft.
std::optional<View> draft_after(const View& before, View sent, uint64_t random) {
  // No draft could bring a member up again.
  for (Member& member : sent.members) {
    if (before.member(member.id) != nullptr &&
        std::ranges::count(sent.members, member.address, &Member::address) == 1)
      member.up = before.is_up(member.id);
  }
  sent.stranded = sent.stranded && before.stranded;
  sent.voters = before.voters;
  sent.former_voters = before.former_voters;
  if (!may_be_drafted(before, sent)) return std::nullopt;
  sent.generation = sent.generation.next(random);
  sent.origin.revision = ++sent.revision;
  return sent;
}

bool may_end_in_a_draft(const View& view) {
  return (!view.active || view.log_grows_from != 0) && !view.copies.empty() && view.origin.term != view.term;
}

Task<std::optional<View>> read_draft(Link& link, const View& view, Origin origin) {
  const Directory directory(view.geometry());
  std::string blob(view.geometry().view_bytes, '\0');
  for (const uint16_t side : {0, 1}) {
    Round round;
    round.read(link, directory.view(view.shard, side), blob);
    if (!co_await round) break;
    auto draft = parse_published(blob);
    if (draft && draft->shard == view.shard && draft->origin == origin) co_return draft;
  }
  co_return std::nullopt;
}

View with_draft(View stored, const std::optional<View>& draft) {
  // If etcd lacks a view that it once had, it has gone back.
  if (!draft || draft->origin <= stored.origin || draft->stored_generation() > stored.generation.number)
    return stored;
  View view = *draft;
  view.drafts = 0;
  // A keeper may have folded under the stored view since, and waited only for the streams that it lists.
  std::erase_if(view.streams, [&](const ListedStream& stream) {
    return stream != kReplayUnsent && std::ranges::count(stored.streams, stream) == 0 &&
           !TESSERA_MUTANT(late_draft_lists_streams);
  });
  // The draft's streams were the end of a bridge, which stands until the next ones are listed.
  if (view.streams.empty() && !draft->streams.empty()) {
    std::ranges::copy_if(stored.streams, std::back_inserter(view.streams),
                         [](const ListedStream& stream) { return stream.id == ListedStream::kBridge; });
  }
  view.revision = std::max(view.revision, stored.revision);
  view.term = std::max(view.term, stored.term);
  return view;
}

}  // namespace tessera
