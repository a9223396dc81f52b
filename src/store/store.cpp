#include "store/store.h"

#include "store/getter.h"
#include "store/request.h"
#include "store/scan.h"
#include "store/write.h"

namespace tessera {
namespace {

constexpr Duration kWatchInterval = 25ms;

void delete_all(List<Submission>& requests) { requests.clear_and_dispose(std::default_delete<Submission>()); }

// The jobs that a new request may join: gets that have not started, and writes until they end.
class KeyTable {
 public:
  Job* find(const Submission& request, bool writes) const {
    Job* job = heads_[request.hash.low % heads_.size()];
    while (job != nullptr &&
           (job->hash != request.hash || job->writes != writes || job->key != request.key())) {
      job = job->next_on_key_table;
    }
    return job;
  }
  void add(Job& job) { job.next_on_key_table = std::exchange(heads_[job.hash.low % heads_.size()], &job); }
  void remove(const Job& job) {
    Job** place = &heads_[job.hash.low % heads_.size()];
    while (*place != &job) place = &(*place)->next_on_key_table;
    *place = job.next_on_key_table;
  }

 private:
  std::array<Job*, 1024> heads_{};
};

}  // namespace

class Store::Impl {
 public:
  Impl(Env& env, ClientSettings settings)
      : env_(env),
        settings_(settings),
        cluster_(env, std::move(settings)),
        start_timer_(env, [this] { start_jobs(); }),
        watch_timer_(env, [this] { watch(); }) {}

  Impl(const Impl&) = delete;
  ~Impl() {
    tasks_.reset();
    getter_.reset();
    for (List<Job>* jobs : {&fresh_, &running_}) {
      jobs->clear_and_dispose([](Job* job) {
        delete_all(job->requests);
        delete_all(job->queued);
        delete job;
      });
    }
    delete_all(finished_);
    delete_all(taken_);
  }

  tessera_status submit(const tessera_request& given) {
    const bool writes = given.op != TESSERA_GET && given.op != TESSERA_SCAN;
    // Writes may wait for the log, so they leave an eighth to gets.
    const auto reaches = [writes](uint64_t used, uint64_t most) {
      return used >= most - (writes ? most / 8 : 0);
    };
    if (reaches(in_flight_, settings_.max_in_flight) ||
        reaches(in_flight_bytes_, settings_.max_in_flight_bytes)) {
      error_ = "too much is in flight; poll for results before submitting more";
      return TESSERA_BUSY;
    }
    std::unique_ptr<Submission> request = make_request(given, cluster_.geometry(), env_, error_);
    if (!request) return TESSERA_INVALID;
    Shard* shard = writes ? cluster_.shard(request->hash.shard(cluster_.geometry().shards)) : nullptr;
    if (shard != nullptr && shard->log().backed_up()) {
      error_ = "the log is full, and earlier writes wait for it to be folded; poll for their results first";
      return TESSERA_BUSY;
    }
    cluster_.hints().prefetch(request->hash);
    if (!start_timer_.armed()) start_timer_.soon();
    request->submitted = env_.now();
    request->deadline =
        request->submitted + (given.timeout_ms != 0 ? given.timeout_ms * 1ms : settings_.timeout);
    next_deadline_ = std::min(next_deadline_, request->deadline);
    ++in_flight_;
    in_flight_bytes_ += request->data.size();

    Job* job = request->op == TESSERA_SCAN ? nullptr : table_.find(*request, writes);
    if (job == nullptr) {
      job = new Job(*request, writes);
      fresh_.push_back(*job);
      cluster_.count_jobs(1);
      if (request->op != TESSERA_SCAN) table_.add(*job);
    }
    (writes ? job->queued : job->requests).push_back(*request.release());
    return TESSERA_OK;
  }

  size_t take(std::span<tessera_result> results) {
    delete_all(taken_);
    size_t count = 0;
    const Time now = finished_.empty() ? Time{} : env_.now();
    for (; count < results.size() && !finished_.empty(); ++count) {
      Submission& request = finished_.front();
      finished_.pop_front();
      taken_.push_back(request);
      results[count] = request.result;
      in_flight_bytes_ -= request.data.size();
      record(request, now);
    }
    in_flight_ -= count;
    return count;
  }

  tessera_stats stats() {
    tessera_stats stats = cluster_.stats();
    const Traffic& traffic = cluster_.peers().dialing().traffic;
    stats.size = sizeof stats;
    stats.in_flight = in_flight_;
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

  void start_jobs() {
    const Moment begin = cluster_.moment();
    while (!fresh_.empty()) {
      Job& job = fresh_.front();
      fresh_.pop_front();
      running_.push_back(job);
      job.begin = begin;
      if (job.writes || job.requests.front().op == TESSERA_SCAN) {
        tasks_->spawn(run(job));
      } else {
        // A get that is submitted from now on began after this one's first READ may have run.
        table_.remove(job);
        getter_->add(job);
      }
    }
    if (!watch_timer_.armed() && !running_.empty())
      watch_timer_.at(std::min(begin.time + kWatchInterval, next_deadline_));
  }

  Task<> run(Job& job) {
    const bool scans = !job.writes;
    const uint32_t shards = cluster_.geometry().shards;
    const uint32_t number = scans ? cursor_shard(job.requests.front().page->cursor) : job.hash.shard(shards);
    for (;;) {
      job.requests.splice(job.requests.end(), job.queued);
      Cause cause;
      while (number < shards && cluster_.shard(number) == nullptr && !job.abandoned())
        co_await cluster_.await_missing_shard();
      if (number < shards && !job.abandoned()) {
        Shard& shard = *cluster_.shard(number);
        cause = co_await (scans ? scan(shard, job) : write(shard, job));
      }
      answer(job, cause);
      if (job.queued.empty()) break;
      job.begin = cluster_.moment();
      job.delay = kNoAnswer;
      job.setbacks = 0;
      job.in_doubt = false;
    }
    end(job);
  }

  void answer(Job& job, Cause cause) {
    while (!job.requests.empty()) finish(job.requests.front(), cause, job.in_doubt);
  }

  void end(Job& job) {
    if (job.writes) table_.remove(job);
    cluster_.count_jobs(-1);
    delete &job;
    if (running_.empty()) watch_timer_.cancel();
  }

  void finish(Submission& request, Cause cause, bool in_doubt) {
    if (cause.status != TESSERA_OK) {
      request.result = {.tag = request.result.tag};
      request.end({in_doubt ? TESSERA_UNKNOWN : cause.status, cause.message});
    }
    request.unlink();
    finished_.push_back(request);
  }

  // Ends requests at their deadlines, and notices a server that has gone quiet.
  void watch() {
    const Time now = env_.now();
    if (now >= next_deadline_) {
      next_deadline_ = Time::max();
      if (!fresh_.empty()) start_jobs();
      for (Job& job : running_) {
        job.lost_a_request |= expire(job.requests, now, job.delay, job.in_doubt);
        expire(job.queued, now, job.delay, false);
      }
    }
    cluster_.look_if_stalled();
    if (!running_.empty()) watch_timer_.at(std::clamp(next_deadline_, now + 1ms, now + kWatchInterval));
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

  void record(const Submission& request, Time now) {
    tessera_stats& stats = cluster_.stats();
    const bool reads = request.op == TESSERA_GET || request.op == TESSERA_SCAN;
    ++(reads ? stats.reads : stats.writes);
    if (request.result.status > TESSERA_CONFLICT)
      ++(request.result.status == TESSERA_UNKNOWN ? stats.unknown : stats.failed);
    const auto bucket = std::bit_width(static_cast<uint64_t>((now - request.submitted) / 1us));
    ++(reads ? stats.read_latency
             : stats.write_latency)[std::min<size_t>(bucket, TESSERA_LATENCY_BUCKETS - 1)];
  }

  Env& env_;
  ClientSettings settings_;
  Cluster cluster_;
  std::string error_;
  KeyTable table_;
  List<Job> fresh_;
  List<Job> running_;
  List<Submission> finished_;
  List<Submission> taken_;
  size_t in_flight_ = 0;
  uint64_t in_flight_bytes_ = 0;
  Time next_deadline_ = Time::max();  // No request's is earlier.
  Timer start_timer_;
  Timer watch_timer_;
  std::optional<Getter> getter_{std::in_place, cluster_, [this](Job& job, Cause cause) {
                                  answer(job, cause);
                                  end(job);
                                }};
  std::optional<Scope> tasks_{std::in_place};
};

Store::Store(Env& env, ClientSettings settings) : impl_(std::make_unique<Impl>(env, std::move(settings))) {}
Store::~Store() = default;

Task<Verdict> Store::open() { return impl_->cluster_.open(); }
tessera_status Store::submit(const tessera_request& request) { return impl_->submit(request); }
const char* Store::last_error() const { return impl_->error_.c_str(); }
size_t Store::take(std::span<tessera_result> results) { return impl_->take(results); }
bool Store::has_results() const { return !impl_->finished_.empty(); }
size_t Store::in_flight() const { return impl_->in_flight_; }
void Store::leave() { impl_->cluster_.leave(); }
tessera_stats Store::stats() const { return impl_->stats(); }

}  // namespace tessera
