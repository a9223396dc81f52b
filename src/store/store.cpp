#include "store/store.h"

#include "store/get_batch.h"
#include "store/request.h"
#include "store/scan.h"
#include "store/write.h"

namespace tessera {
namespace {

constexpr Duration kWatchInterval = 25ms;

void delete_all(List<Submission>& requests) { requests.clear_and_dispose(std::default_delete<Submission>()); }

// The writes that have not ended, which a new write of the same key joins.
class KeyTable {
 public:
  Job* find(const Submission& request) {
    Job* job = head(request.hash);
    while (job != nullptr && (job->hash != request.hash || job->key != request.key()))
      job = job->next_on_key_table;
    return job;
  }
  void add(Job& job) {
    if (++size_ > heads_.size()) grow();
    chain(job);
  }
  void remove(const Job& job) {
    Job** place = &head(job.hash);
    while (*place != &job) place = &(*place)->next_on_key_table;
    *place = job.next_on_key_table;
    --size_;
  }

 private:
  Job*& head(KeyHash hash) { return heads_[hash.low & (heads_.size() - 1)]; }
  void chain(Job& job) { job.next_on_key_table = std::exchange(head(job.hash), &job); }
  void grow() {
    for (Job* job : std::exchange(heads_, PooledVector<Job*>(2 * heads_.size()))) {
      while (job != nullptr) chain(*std::exchange(job, job->next_on_key_table));
    }
  }

  PooledVector<Job*> heads_ = PooledVector<Job*>(32);
  size_t size_ = 0;
};

}  // namespace

class Store::Impl final : GetBatch::Owner {
 public:
  Impl(Env& env, ClientSettings settings)
      : env_(env),
        settings_(settings),
        cluster_(env, std::move(settings)),
        start_timer_(env, [this] { start_in_phase(); }),
        watch_timer_(env, [this] { watch(); }) {}

  Impl(const Impl&) = delete;
  ~Impl() {
    tasks_.reset();
    for (List<GetBatch>* batches : {&fresh_batches_, &batches_})
      batches->clear_and_dispose(std::default_delete<GetBatch>());
    for (List<Job>* jobs : {&fresh_, &running_}) {
      jobs->clear_and_dispose([](Job* job) {
        delete_all(job->requests);
        delete_all(job->queued);
        delete job;
      });
    }
  }

  tessera_status submit(const tessera_request& given) {
    // Writes may wait for the log, so they leave an eighth to gets.
    const auto reaches = [writes = is_write(given.op)](uint64_t used, uint64_t most) {
      return used >= most - (writes ? most / 8 : 0);
    };
    if (reaches(results_.in_flight(), settings_.max_in_flight) ||
        reaches(results_.in_flight_bytes(), settings_.max_in_flight_bytes)) {
      error_ = "too much is in flight; poll for results before submitting more";
      return TESSERA_BUSY;
    }
    if (!check_request(given, cluster_.geometry(), error_)) return TESSERA_INVALID;
    if (!start_timer_.armed()) start_timer_.soon();
    const Duration timeout = given.timeout_ms != 0 ? given.timeout_ms * 1ms : settings_.timeout;
    return given.op == TESSERA_GET ? submit_get(given, timeout) : submit_job(given, timeout);
  }

  size_t take(std::span<tessera_result> results) {
    results_.release_taken();
    return results_.empty() ? 0 : results_.take(results, env_.now());
  }

  tessera_stats stats() {
    tessera_stats stats = cluster_.stats();
    const Traffic& traffic = cluster_.peers().dialing().traffic;
    stats.size = sizeof stats;
    stats.in_flight = results_.in_flight();
    stats.messages = traffic.messages;
    stats.bytes_sent = traffic.bytes_sent;
    stats.bytes_received = traffic.bytes_received;
    cluster_.peers().for_each(
        [&](const Peer& peer) { stats.connections += peer.current() != nullptr && peer.current()->open(); });
    for (uint32_t number = 0; number < cluster_.geometry().shards; ++number) {
      if (Shard* shard = cluster_.shard(number)) stats.degraded_reads += shard->segments().decoded_reads();
    }
    return stats;
  }

 private:
  friend class Store;

  // A shard's next batch of gets.
  struct Gathering {
    GetBatch* batch = nullptr;
    size_t last_size = 0;
  };

  tessera_status submit_get(const tessera_request& given, Duration timeout) {
    const Geometry& geometry = cluster_.geometry();
    const KeyHash hash(bytes(given.key), geometry.hash_seed);
    gathering_.resize(geometry.shards);
    const uint32_t shard = hash.shard(geometry.shards);
    auto& [batch, last_size] = gathering_[shard];
    if (batch == nullptr) {
      batch = new GetBatch(cluster_, results_, *this, shard, last_size + (last_size / 2) + 1);
      fresh_batches_.push_back(*batch);
    }
    batch->add(given, hash, static_cast<uint32_t>(timeout / 1ms));
    results_.count_request(given.key.size);
    return TESSERA_OK;
  }

  tessera_status submit_job(const tessera_request& given, Duration timeout) {
    const Time now = env_.now();
    const KeyHash hash(bytes(given.key), cluster_.geometry().hash_seed);
    Shard* written = is_write(given.op) ? shard_of(hash) : nullptr;
    // Before the value is copied, because the caller will keep trying.
    if (written != nullptr && written->log().backed_up(now)) {
      error_ = "earlier writes wait for the shard's log; poll for their results first";
      return TESSERA_BUSY;
    }
    std::unique_ptr<Submission> request = make_request(given, hash, cluster_.geometry(), env_, error_);
    if (!request) return TESSERA_INVALID;
    if (written != nullptr) written->log().admission().add(*request);
    request->submitted = now;
    request->deadline = request->submitted + timeout;
    next_deadline_ = std::min(next_deadline_, request->deadline);
    results_.count_request(request->data.size());

    Job* job = is_write(request->op) ? table_.find(*request) : nullptr;
    if (job == nullptr) {
      job = new Job(*request);
      fresh_.push_back(*job);
      cluster_.count_jobs(1);
      if (job->writes) table_.add(*job);
    }
    (job->writes ? job->queued : job->requests).push_back(*request.release());
    return TESSERA_OK;
  }

  // A request's second round goes to every server with data, and its others only to the home or the standbys.
  // So requests start on every other step, and those wide rounds coincide.
  void start_in_phase() {
    Dialing& dialing = cluster_.peers().dialing();
    if (busy()) dialing.expect_more();
    if (cluster_.batching() && dialing.step() == started_at_step_ + 1)
      return dialing.after_next_step(start_timer_);
    start_jobs();
  }

  void start_jobs() {
    started_at_step_ = cluster_.peers().dialing().step();
    const Moment begin = cluster_.moment();
    // All are counted first, because the count decides how each goes about it.
    for (GetBatch& batch : fresh_batches_) {
      gathering_[batch.shard()] = {.last_size = batch.size()};
      next_deadline_ = std::min(next_deadline_, batch.start(begin));
    }
    for (const Job& job : fresh_) cluster_.hints().prefetch(job.hash);
    while (!fresh_.empty()) {
      Job& job = fresh_.front();
      fresh_.pop_front();
      start(job, begin, {});
    }
    while (!fresh_batches_.empty()) {
      GetBatch& batch = fresh_batches_.front();
      fresh_batches_.pop_front();
      batches_.push_back(batch);
      tasks_->spawn(run(batch));
    }
    if (!watch_timer_.armed() && busy())
      watch_timer_.at(std::min(begin.time + kWatchInterval, next_deadline_));
  }

  void start(Job& job, Moment begin, Lead lead) {
    running_.push_back(job);
    job.begin = begin;
    tasks_->spawn(run(job, std::move(lead)));
  }

  void go_alone(List<Submission>& requests, Moment begin, Lead lead) override {
    Job* job = new Job(requests.front());
    job->requests.swap(requests);
    start(*job, begin, std::move(lead));
  }

  bool busy() const { return !running_.empty() || !batches_.empty(); }

  Task<> run(GetBatch& batch) {
    co_await batch.run();
    delete &batch;
    if (!busy()) watch_timer_.cancel();
  }

  Task<> run(Job& job, Lead lead) {
    const bool scans = !job.writes && job.requests.front().op == TESSERA_SCAN;
    const uint32_t shards = cluster_.geometry().shards;
    const uint32_t number = scans ? cursor_shard(job.requests.front().page->cursor) : job.hash.shard(shards);
    for (;;) {
      job.requests.splice(job.requests.end(), job.queued);
      Cause cause;
      while (number < shards && cluster_.shard(number) == nullptr && !job.abandoned())
        co_await cluster_.await_missing_shard();
      if (number < shards && !job.abandoned()) {
        Shard& shard = *cluster_.shard(number);
        if (job.writes) {
          cause = co_await write(shard, job);
        } else {
          cause = co_await (scans ? scan(shard, job) : get(shard, job, lead));
        }
      }
      while (!job.requests.empty()) finish(job.requests.front(), cause, job.in_doubt);
      if (job.queued.empty()) break;
      job.begin = cluster_.moment();
      job.delay = kNoAnswer;
      job.setbacks = 0;
      job.in_doubt = false;
    }
    if (job.writes) table_.remove(job);
    cluster_.count_jobs(-1);
    delete &job;
    if (!busy()) watch_timer_.cancel();
  }

  Shard* shard_of(KeyHash hash) { return cluster_.shard(hash.shard(cluster_.geometry().shards)); }

  void finish(Submission& request, Cause cause, bool in_doubt) {
    if (request.admitted) shard_of(request.hash)->log().admission().remove(request);
    results_.finish(request, cause, in_doubt);
  }

  // Ends requests at their deadlines, and notices a server that has gone quiet.
  void watch() {
    const Time now = env_.now();
    if (now >= next_deadline_) {
      next_deadline_ = Time::max();
      if (!fresh_.empty()) start_jobs();
      for (GetBatch& batch : batches_) next_deadline_ = std::min(next_deadline_, batch.expire(now));
      for (Job& job : running_) {
        job.lost_a_request |= expire(job.requests, now, job.delay, job.in_doubt);
        expire(job.queued, now, job.delay, false);
      }
    }
    cluster_.look_if_stalled();
    if (busy()) watch_timer_.at(std::clamp(next_deadline_, now + 1ms, now + kWatchInterval));
  }

  bool expire(List<Submission>& requests, Time now, Cause cause, bool in_doubt) {
    bool any = false;
    for (auto next = requests.begin(); next != requests.end();) {
      Submission& request = *next++;
      if (request.deadline > now) {
        next_deadline_ = std::min(next_deadline_, request.deadline);
      } else {
        finish(request, cause, in_doubt);
        any = true;
      }
    }
    return any;
  }

  Env& env_;
  ClientSettings settings_;
  Cluster cluster_;
  std::string error_;
  KeyTable table_;
  List<Job> fresh_;
  List<Job> running_;
  std::vector<Gathering> gathering_;
  List<GetBatch> fresh_batches_;
  List<GetBatch> batches_;
  Results results_{cluster_.stats()};
  Time next_deadline_ = Time::max();  // No request's is earlier.
  uint64_t started_at_step_ = 0;
  Timer start_timer_;
  Timer watch_timer_;
  std::optional<Scope> tasks_{std::in_place};
};

Store::Store(Env& env, ClientSettings settings) : impl_(std::make_unique<Impl>(env, std::move(settings))) {}
Store::~Store() = default;

Task<Verdict> Store::open() { return impl_->cluster_.open(); }
tessera_status Store::submit(const tessera_request& request) { return impl_->submit(request); }
const char* Store::last_error() const { return impl_->error_.c_str(); }
size_t Store::take(std::span<tessera_result> results) { return impl_->take(results); }
void Store::release_results() { impl_->results_.release_taken(); }
bool Store::has_results() const { return !impl_->results_.empty(); }
size_t Store::in_flight() const { return impl_->results_.in_flight(); }
void Store::leave() { impl_->cluster_.leave(); }
tessera_stats Store::stats() const { return impl_->stats(); }

}  // namespace tessera
