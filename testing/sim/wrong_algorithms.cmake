# Mutants that add a wrong step to the protocol, and do not merely skip a check. They would hide the right steps
# from a reader, so they stand here. The simulator's build compiles a copy of each file with them put in.
#
#   mutate(FILE ANCHOR CODE) puts CODE in front of ANCHOR, which must occur exactly once in src/FILE.

# ---- Claims ----

# A release is sent twice, or also from the word that a later claim has made.
mutate(client/write/number.cpp [[link_->flush();]] [[
  if (TESSERA_MUTANT(release_resent)) {
    link_->flush();
    link_->cas(route_->slot_address(base_.index), route_->stored(base_.slot), route_->stored(seen_));
  }
  if (TESSERA_MUTANT(release_any) && base_.slot.claims() < kMaxClaims) {
    link_->cas(route_->slot_address(base_.index), route_->stored(base_.slot.with_claims(base_.slot.claims() + 1)),
               route_->stored(base_.slot));
  }]])

# A claim is released although a record has been sent under its number.
mutate(client/write/record.cpp [[// A record has been sent under the number]] [[
  if (claimed && publication.end > End::kBeaten &&
      (shard().view_is_behind() ? TESSERA_MUTANT(release_on_epoch) : TESSERA_MUTANT(release_after_log)))
    number_.release();]])

# A stale claim is cleared, where a tombstone should be written over it.
mutate(client/write/outbid.cpp [[number_.claim(]] [[
  if (TESSERA_MUTANT(clear_stale)) {
    home().cas(route().slot_address(seen_.index), route().stored(seen_.slot),
               route().stored(seen_.slot.with_claims(0)));
    return back_off();
  }]])

# An insert that finds no free slot takes one that is claimed for another key.
mutate(client/write/find_slot.cpp [[if (target) {]] [[
  if (!target && TESSERA_MUTANT(change_fp)) target = foreign_claim;]])

# ---- Writes in doubt ----

# A write forgets its record after one look at the slot, or reports a conflict while that record may still win.
mutate(client/write/turn.cpp [[if (logged_) return take_turn();]] [[
  if (logged_ && TESSERA_MUTANT(doubt_once)) logged_.reset();]])
mutate(client/write/turn.cpp [[if (!claimed && slot.claims() == kMaxClaims)]] [[
  if (logged_ && TESSERA_MUTANT(give_up_logged) && requests_.front().condition == TESSERA_IF_VERSION) {
    logged_.reset();
    end({TESSERA_CONFLICT, ""});
    return true;
  }]])

# A delete takes any empty slot at its number for its own.
mutate(client/write/in_doubt.cpp [[// Only the writer of a version holds the number after it]] [[
  if (TESSERA_MUTANT(delete_by_number) && !slot.full() && plan_.kind == Plan::Kind::kTombstone)
    return applied(version_of(shard().geometry(), seen_));]])

# A put counts as overwritten by one that it knows only from its cache, or while its own record may still win.
mutate(client/write/find_slot.cpp [[// In a batch, a shortcut]] [[
  if (TESSERA_MUTANT(ow_from_cache) && !first_.route) first_ = {seen_, shared_route()};]])
mutate(client/write/in_doubt.cpp [[const bool own_record_settled]] [[
  if (TESSERA_MUTANT(ow_after_log))
    return logged_ && seen_.slot.version() > first_.seen.slot.version() && seen_.slot.blind();]])

# ---- Transactions ----

# A write that should carry a guard along drops it.
mutate(client/write/plan.cpp [[remember_id(request);]] [[
  if (TESSERA_MUTANT(write_drops_decisions)) guard_.decisions.clear();]])
mutate(client/write/outbid.cpp [[record.blind = false;]] [[
  if (TESSERA_MUTANT(outbid_drops_guard)) record.extensions = {};]])

# ---- Folding and cleaning ----

# A chunk is folded once it is closed on a standby, although the home may still publish from it.
mutate(keeper/compaction/fold.cpp [[is_closed(word);]] [[
  (TESSERA_MUTANT(closed_anywhere) && is_closed(watches_[owner_.standbys()[0].salt].table[unit])) ||]])

# A record counts as dead if the live slot points elsewhere, although a checkpoint may point at it.
mutate(keeper/compaction/stripe_writer.cpp [[if (!live.full()) {]] [[
  if (TESSERA_MUTANT(live_by_address) && live.full() && live.address() != address) continue;]])

# ---- Failover ----

# The log is read for the replay before the fence.
mutate(keeper/failover/failover.cpp [[fence_result_ = co_await]] [[
  if (TESSERA_MUTANT(read_log_first) && change_.home && owner_.reaches(home())) {
    if (!co_await read_chunk_table(owner_, home(), table_)) co_return false;
    headway_.log = {.found = ReplaySet{}};
    if (!co_await transfer_log(owner_, home(), table_, {}, headway_.log, {}, {})) co_return false;
  }]])
mutate(keeper/failover/failover.cpp [[Transferred& done = transferred_to(receivers);]] [[
  const std::optional<ReplaySet> early = TESSERA_MUTANT(read_log_first) ? headway_.log.found : std::nullopt;]])
mutate(keeper/failover/failover.cpp [[note_progress(1);]] [[
  if (early) done.found = early;]])

# A later try goes on with the chunks that are done, but decides again which stay behind.
mutate(keeper/failover/failover.cpp [[if (goes_on()) return headway_.log;]] [[
  if (TESSERA_MUTANT(each_try_plans_anew) && goes_on()) headway_.shortcuts = shortcuts();]])

# New copies start with an empty log.
mutate(keeper/failover/failover.cpp [[TESSERA_PROBE("horizon carried");]] [[
  for (const Copy& copy : TESSERA_MUTANT(no_fold_old) ? fresh_ : std::vector<Copy>())
    co_await write_words(owner_, copy, CopyLayout::chunk_entry(0), ChunkTable(table_.size()));]])

# A damaged frame is taken for one that never arrived, and a damaged slot is replaced by what the log has.
mutate(keeper/log_io.cpp [[Round round;
  for (const Frame& frame : frames) {]] [[
  if (TESSERA_MUTANT(damage_as_tear))
    std::erase_if(frames, [](const Frame& frame) { return frame.state != Frame::State::kWhole; });]])
mutate(keeper/failover/replay.cpp [[// The log may be behind the checkpoint]] [[
  if (!newest.slot.intact() && TESSERA_MUTANT(replay_over_damage)) newest = batch[i];]])

# The vote that etcd gets must not count for the absent voters too.
mutate(keeper/failover/election.cpp [[// Every later epoch began with a fence]] [[
  if (TESSERA_MUTANT(etcd_votes)) return false;]])

# A server that turns up at another address takes the rack of that address.
mutate(keeper/failover/held_servers.cpp [[member.address = found->first;]] [[
  if (TESSERA_MUTANT(rack_by_address)) member.rack = next.spec.find(found->first)->rack;]])

# ---- Room ----

# Servers keep only the berths that the copies would take after one loss, if they were spread evenly. This one is
# not listed among the mutants: a story turns it on for a while, to fill a group as release 0.3 did.
mutate(keeper/space/berths.cpp [[const auto most_racks =]] [[
  if (hooks.mutant == "berths_for_an_even_share")
    return divide_up(shards * (m + 1), std::max(beside_largest(0) - 1, 1));]])
