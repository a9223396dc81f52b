#include "keeper/stream/feed.h"

#include "archive/base_label.h"

namespace tessera {
namespace {

using archiver::BatchHeader;
using archiver::Receipt;

constexpr Duration kPatience = 10s;
constexpr Duration kBackupAway = 1s;
constexpr Duration kRingLasts = 3s;
constexpr Duration kBetweenDials = 100ms;
// An archiver takes one message in the time of two syncs of its disk.
constexpr uint64_t kMessageBytes = sizeof(BatchHeader) + archiver::kMaxPayloadBytes;
static_assert(sizeof(archiver::Progress) + kMessageBytes <= archiver::kMaxMessageBytes);
// Beyond its share, a base goes on only while less than this is queued, so that syncs wait little for it.
constexpr uint64_t kShortQueueBytes = 2 * kMiB;
constexpr uint64_t kMostQueuedBytes = 256 * kMiB;

uint64_t bytes_of_batch(const Payload& payload) { return sizeof(BatchHeader) + payload.bytes->size(); }

uint32_t hash_of_prefixes(const Spec& spec) {
  return spec.archiving.hash_of_prefixes() + spec.archives_a_part();
}

}  // namespace

Feed::Feed(ShardOwner& owner, Start start, const Passes& passes, std::function<void()> on_receipt)
    : owner_(owner),
      start_(std::move(start)),
      passes_(passes),
      on_receipt_(std::move(on_receipt)),
      source_{owner.geometry().cluster_id, owner.view().slice(), hash_of_prefixes(owner.view().spec),
              owner.view().losses_accepted},
      has_base_(flows()),
      receipt_at_(owner.env().now()) {
  connection_.emplace().spawn(run(0ns));
}

// ---- Batches ----

uint64_t Feed::saved_pass() const {
  if (progress_.entangled != 0 && !TESSERA_MUTANT(sync_awaits_no_line)) return receipt_.sure;
  return TESSERA_MUTANT(idle_pass_asks_nobody) ? synced_pass() : std::min(synced_pass(), answered_after_);
}

bool Feed::keeps_up(Duration slack) const {
  return !has_had_a_gap_ && delay() <= slack &&
         owner_.env().now() - receipt_at_ <= archiver::kBetweenPings + slack;
}

void Feed::queue(Payload payload, uint32_t mark, uint64_t number) {
  if (progress_.entangled != 0) mark |= BatchHeader::kEntangled;
  queued_bytes_ += bytes_of_batch(payload);
  queue_.push_back({std::move(payload), mark, number, passes_.whole, progress_, owner_.env().now()});
  queued_.notify();
}

// It counts as part of the next pass.
void Feed::queue_base(Payload payload, uint32_t mark) {
  queue(std::move(payload), mark | BatchHeader::kOfBase, passes_.queued + 1);
}

// The archiver's clock has come at least so far, even if it is 5% slow while this one is 5% fast.
void Feed::begin_pass() {
  open_pass_ = {passes_.begun, receipt_.clock, receipt_.now + ((owner_.env().now() - receipt_at_) * 8 / 9)};
}

uint64_t Feed::most_queued_bytes() const { return std::min(4 * owner_.view().log_bytes(), kMostQueuedBytes); }

void Feed::add(std::span<const Payload> payloads) {
  if (queued_bytes_ > most_queued_bytes()) break_off("too much waits for it", kBetweenDials);
  if (!flows() || payloads.empty()) return;
  const uint64_t before = queued_bytes_;
  for (const Payload& payload : payloads)
    queue(payload, TESSERA_MUTANT(batches_share_a_number) ? BatchHeader::kEndsPass : BatchHeader::kNone,
          passes_.begun);
  queue_.back().mark |= BatchHeader::kEndsPass;
  // If the next message is full too, the archiver takes all that it can. The base then gets what the changes
  // leave, since more would end the stream.
  if (scan_ && before < std::min(2 * kMessageBytes, most_queued_bytes() / 4) &&
      !TESSERA_MUTANT(base_gets_no_share))
    share_end_ = scan_->bytes_read() + (queued_bytes_ - before);
}

void Feed::vouch_for_pass(uint64_t rewinds, bool awaited) {
  progress_ = {open_pass_.pass, open_pass_.clock,    open_pass_.began,
               rewinds,         progress_.entangled, awaited ? 1U : 0U};
  ask();
}

void Feed::ask() {
  has_news_ = true;
  queued_.notify();
}

void Feed::set_stride(archiver::Stride stride) {
  stride_ = stride;
  if (stride.step == archiver::Stride::kTaken) queue(Payload(), BatchHeader::kInstant, stride.round);
  ask();
}

void Feed::tell_of_backup() {
  tells_of_backup_ = true;
  ask();
}

void Feed::begin_base() {
  scan_ = std::make_shared<BaseScan>();
  share_end_ = 0;
  const Spec& spec = owner_.view().spec;
  // The feed ends at the next step if the prefixes have changed.
  const bool has_label = start_.backup == 0 && hash_of_prefixes(spec) == source_.prefixes;
  queue_base(Payload(has_label ? archiver::label_base(spec.whole_prefixes()) : ""), BatchHeader::kBeginsBase);
}

bool Feed::scan_due() const {
  if (!scan_ || scan_->finished() || !connected_) return false;
  return queued_bytes_ < (scan_->bytes_read() < share_end_
                              ? most_queued_bytes() / 2
                              : std::min(most_queued_bytes() / 16, kShortQueueBytes));
}

Task<bool> Feed::scan_more(SegmentTable& segments) {
  const std::shared_ptr<BaseScan> scan = scan_;
  Payloads payloads;
  KeyStates states(owner_.view(), start_.backup == 0 ? &payloads : nullptr,
                   start_.backup != 0 ? &payloads : nullptr);
  if (!co_await scan->read_more(owner_, segments, states, share_end_)) co_return false;
  if (scan != scan_) co_return true;
  if (states.has_guards()) entangle();
  for (Payload& payload : payloads.take()) queue_base(std::move(payload));
  if (scan->finished()) queue_base(Payload(), BatchHeader::kEndsBase);
  co_return true;
}

void Feed::drop_stream(const std::string& why) {
  if (flows()) {
    TESSERA_PROBE("stream has a gap");
    has_had_a_gap_ = true;
    owner_.log(Severity::kWarning, name() + " must get all keys again, because " + why);
  }
  start_.stream.id = 0;
  has_base_ = false;
  queue_.clear();
  queued_bytes_ = 0;
  scan_.reset();
  stride_ = {};
}

void Feed::break_off(const std::string& why, Duration pause) {
  drop_stream(why);
  connected_ = false;
  connection_.emplace().spawn(run(pause));
}

// ---- The connection ----

Task<> Feed::run(Duration pause) {
  for (; !has_ended_; pause = kBetweenDials) {
    co_await sleep_for(owner_.env(), pause);
    const std::string trouble = co_await converse();
    connected_ = false;
    if (receipt_.all.step == archiver::Stride::kTaken) break;
    owner_.complain(name() + ": " + trouble);
    const Time now = owner_.env().now();
    const bool rings = now < rung_at_ + kRingLasts && !TESSERA_MUTANT(slow_backup_counts_as_gone);
    has_ended_ = start_.backup != 0 && now - receipt_at_ > kBackupAway && !rings;
  }
}

// Yields why it has ended.
Task<std::string> Feed::converse() {
  Env& env = owner_.env();
  archiver::Pipe pipe(env, owner_.secret(), Side::kCaller,
                      [&](StreamEvents& events) { return env.connect(start_.address, events); });
  pipe.send(bytes_of(archiver::Hello{.source = source_, .author = start_.author, .backup = start_.backup}));
  for (bool greeted = false;; greeted = true) {
    const std::optional<Bytes> answer = co_await pipe.receive(kPatience);
    if (!answer) co_return describe(pipe.fault());
    if (answer->size() != sizeof(Receipt))
      co_return std::string(answer->substr(std::min(answer->size(), sizeof(Receipt))));
    // One whose disk has failed still answers a hello, but not the batches behind it.
    connected_ = greeted;
    take(load<Receipt>(answer->data()));
    // All shards are paused for as long as it takes them to hear of each other.
    const Duration rest = stride_.step >= archiver::Stride::kReady ? 500us
                          : start_.backup != 0                     ? 10ms
                                                                   : archiver::kBetweenPings;
    if (greeted && queue_.empty() && !has_news_) co_await queued_.wait_at_most(rest);
    send_batches(pipe);
  }
}

BatchHeader Feed::header_of(const Queued& batch, uint64_t previous) const {
  BatchHeader header{.previous = previous,
                     .stream = stream().id,
                     .author = start_.author,
                     .number = batch.number,
                     .payload_checksum = batch.payload.checksum,
                     .payload_bytes = static_cast<uint32_t>(batch.payload.bytes->size()),
                     .mark = batch.mark};
  header.checksum = checksum_of(header);
  return header;
}

void Feed::send_batches(archiver::Pipe& pipe) {
  std::deque<BatchHeader> headers;
  archiver::Progress progress;
  std::vector<Bytes> parts{bytes_of(progress)};
  auto batch = queue_.begin();
  for (uint64_t bytes = 0; batch != queue_.end(); ++batch) {
    bytes += bytes_of_batch(batch->payload);
    if (bytes > kMessageBytes) break;
    headers.push_back(header_of(*batch, headers.empty() ? *previous_ : headers.back().checksum));
    parts.insert(parts.end(), {bytes_of(headers.back()), *batch->payload.bytes});
  }
  progress = batch != queue_.end() ? batch->progress : progress_;
  progress.stride = tells_of_backup_ ? archiver::kBackedUp : stride_;
  has_news_ = false;
  asked_after_ = passes_.whole;
  pipe.send(parts);
}

// It drops the batches that the archiver has.
bool Feed::can_go_on_from(const Receipt& receipt) {
  const bool is_ours = receipt.last.stream == stream().id;
  if (!previous_) {
    previous_ = receipt.last.checksum;
    TESSERA_PROBE("stream taken over");
    if (receipt.last.has(BatchHeader::kEntangled)) {
      entangle();
      for (Queued& batch : queue_) batch.mark |= BatchHeader::kEntangled;
    }
    // If numbers fell within a stream, an old disk could pass for a newer one.
    if (receipt.last.last_whole_pass() >= start_.author.since && !TESSERA_MUTANT(numbers_go_back))
      return false;
    return is_ours &&
           (receipt.last.last_whole_pass() >= start_.last_batch || TESSERA_MUTANT(old_disk_goes_on));
  }
  for (const uint64_t last = is_ours ? receipt.last.checksum : 0; previous_ != last; queue_.pop_front()) {
    if (queue_.empty()) return false;
    previous_ = header_of(queue_.front(), *previous_).checksum;
    queued_bytes_ -= bytes_of_batch(queue_.front().payload);
    if ((queue_.front().mark & BatchHeader::kEndsBase) != 0) scan_.reset();
  }
  return true;
}

void Feed::take(const Receipt& receipt) {
  receipt_ = receipt;
  receipt_at_ = owner_.env().now();
  answered_after_ = asked_after_;
  if (flows() && can_go_on_from(receipt) && (scan_ || receipt.has_base != 0)) {
    has_base_ = receipt.last.stream == stream().id && receipt.sure != 0;
    if (receipt.wants_base != 0 && !scan_) begin_base();
  } else {
    drop_stream("its disk does not have what was sent to it");
    start_.stream.id = new_stream_id(start_.address, owner_.env().random());
    previous_ = 0;
    begin_base();
  }
  on_receipt_();
}

}  // namespace tessera
