#include "keeper/hand.h"

#include <mutex>

#include "base/check.h"
#include "remote/headcount.h"

namespace tessera {
namespace {

// The owner's connections show a dead server long before. This is for one that only a hand cannot reach.
constexpr Duration kSilence = 1s;
constexpr Duration kBetweenLooks = 10ms;
// Ending a thread that is stuck holds up the shard's own, and the keeper then gives the shard away.
constexpr Duration kLongestErrand = 2s;

}  // namespace

// What the two threads share. All that is behind `is_lent` belongs to the hand's thread while that is set.
struct Hand::Desk {
  Env& owners_env;
  const std::shared_ptr<Signal> done = std::make_shared<Signal>(owners_env);

  std::mutex mutex;
  Env* env = nullptr;  // With `given`, once the thread has started.
  std::weak_ptr<Signal> given;

  std::atomic<bool> is_lent = false;
  Errand errand;
  std::optional<View> new_view;
  uint64_t revision = 0;
  int64_t cluster_ms = 0;
  bool result = false;
  bool lost_a_link = false;
};

class Hand::StandIn final : public ShardOwner, public KeeperHost::Running {
 public:
  StandIn(Env& env, KeeperHost& host, Desk& desk, View view, const Secret& secret)
      : ShardOwner(env, view.shard, view.geometry()),
        host_(host),
        desk_(desk),
        sender_(env, secret, kSilence) {
    replace_view(std::move(view));
    {
      const std::scoped_lock lock(desk.mutex);
      desk.env = &env;
      desk.given = given_;
    }
    tasks_.spawn(serve());
    tasks_.spawn(answer_headcounts(
        env, [this] { return open_links(); }, [this] { return view_.level() < kLatestLevel; }));
  }

  Link* if_up(uint32_t member) override {
    if (!view_.is_up(member)) return nullptr;
    const Member& listed = *view_.member(member);
    if (is_enlisted_) return &links_.try_emplace(member, sender_).first->second;
    return &links_.try_emplace(member, sender_, listed.address, listed.incarnation).first->second;
  }
  Link& link(const Copy& copy) override {
    Link* found = if_up(copy.member);
    return found != nullptr ? *found : no_link_;
  }
  bool disturbed() override {
    return std::ranges::any_of(links_, [](const auto& entry) { return entry.second.failed(); });
  }
  int64_t cluster_ms() override { return desk_.cluster_ms; }
  const Secret& secret() const override { return sender_.secret; }

  bool full() const override { return false; }
  Task<bool> commit(View /*next*/) override { co_return false; }
  Task<bool> publish() override { co_return false; }
  bool certain() const override { return false; }
  void doubt_published() override {}
  void log(Severity /*severity*/, const std::string& /*line*/) const override {}

 private:
  // The pointers own nothing, since the links outlast every task.
  std::vector<std::shared_ptr<Link>> open_links() {
    std::vector<std::shared_ptr<Link>> found;
    for (auto& [member, link] : links_) {
      if (link.open()) found.emplace_back(std::shared_ptr<void>(), &link);
    }
    if (TESSERA_MUTANT(hands_miss_the_headcount)) found.clear();
    return found;
  }

  Task<> serve() {
    for (;;) {
      while (!desk_.is_lent) co_await given_->wait();
      if (auto view = std::exchange(desk_.new_view, std::nullopt)) replace_view(std::move(*view));
      desk_.result = co_await desk_.errand(*this);
      desk_.lost_a_link = disturbed();
      is_enlisted_ = true;
      desk_.is_lent = false;
      host_.wake(desk_.owners_env, desk_.done);
    }
  }

  KeeperHost& host_;
  Desk& desk_;
  const std::shared_ptr<Signal> given_ = std::make_shared<Signal>(env());
  SendScheduler sender_;
  Link no_link_{sender_};
  std::map<uint32_t, Link> links_;
  bool is_enlisted_ =
      false;  // Only the first errand dials, and the servers are told of just those connections.
  Scope tasks_;
};

Hand::Hand(ShardOwner& owner, KeeperHost& host, std::map<uint32_t, CrewList>& lists, size_t place)
    : owner_(owner), host_(host), lists_(lists), place_(place), desk_(std::make_unique<Desk>(owner.env())) {
  desk_->revision = owner.view().revision;
  thread_ = host.spawn(
      [&host, &desk = *desk_, view = owner.view(), secret = owner.secret()](Env& env, Coordinator&) {
        return std::make_unique<StandIn>(env, host, desk, view, secret);
      });
}

Hand::~Hand() = default;

// A connection that has lasted shows that the server has not gone back, and that nobody has taken it over.
Link* Hand::owners_link(const Server& server) {
  Link* link = owner_.if_up(server.member);
  return link != nullptr && link->open() && link->welcome().connection == server.owners_connection ? link
                                                                                                   : nullptr;
}

Task<bool> Hand::hand_over(Errand errand) {
  // The errand uses its caller's memory, so the thread ends if this coroutine does before it has an answer.
  std::unique_ptr<KeeperHost::Running> thread = std::move(thread_);
  const Time deadline = owner_.env().now() + kLongestErrand;
  const auto may_go_on = [&] {
    owner_.disturbed();  // It hangs up on dead servers.
    return owner_.env().now() < deadline &&
           std::ranges::all_of(
               servers_, [this](const Server& server) { return owners_link(server) != nullptr; });
  };
  if (!thread || !may_go_on()) co_return false;
  if (std::exchange(desk_->revision, owner_.view().revision) != owner_.view().revision)
    desk_->new_view = owner_.view();
  desk_->cluster_ms = owner_.cluster_ms();
  desk_->errand = std::move(errand);
  desk_->is_lent = true;
  {
    const std::scoped_lock lock(desk_->mutex);
    if (desk_->env != nullptr) host_.wake(*desk_->env, desk_->given);
  }
  while (desk_->is_lent) {
    if (!may_go_on()) co_return false;
    co_await desk_->done->wait_at_most(kBetweenLooks);
  }
  if (desk_->lost_a_link) co_return false;
  thread_ = std::move(thread);
  co_return desk_->result;
}

Task<bool> Hand::enlist() {
  for (const Member& member : owner_.view().members) {
    if (const Link* link = owner_.if_up(member.id))
      servers_.push_back({member.id, link->welcome().connection});
  }
  static constexpr auto kDial = [](ShardOwner& hand, std::span<Server> servers) -> Task<bool> {
    Round round;
    for (const Server& server : servers) round.ping(*hand.if_up(server.member));
    if (!co_await round) co_return false;
    for (Server& server : servers) server.connection = hand.if_up(server.member)->welcome().connection;
    co_return true;
  };
  if (!co_await hand_over([this](ShardOwner& hand) { return kDial(hand, servers_); })) co_return false;
  for (const Server& server : servers_) {
    CrewList& list = lists_[server.member];
    list.set(place_, server.connection);
    if (Link* link = owners_link(server))
      link->write(owner_.directory().crew(owner_.shard()), bytes_in(list.bytes()));
  }
  TESSERA_PROBE("hand enlisted");
  co_return co_await follow_up();
}

// The owner's own message to each server gets the hand's work its receipt. See failover/receipts.h.
Task<bool> Hand::follow_up() {
  bool all = true;
  Round round;
  for (const Server& server : servers_) {
    Link* link = owners_link(server);
    all = all && link != nullptr;
    if (link != nullptr) round.ping(*link);
  }
  if (!(co_await round) || !all) thread_.reset();
  co_return !failed();
}

Task<bool> Hand::run(Errand errand) {
  const bool done = !failed() && (!servers_.empty() || co_await enlist()) &&
                    co_await hand_over(std::move(errand)) && co_await follow_up();
  if (failed()) co_await cut_connections();
  co_return done;
}

// Where the owner's connection has ended, whoever takes that server over makes the cut.
Task<> Hand::cut_connections() {
  Round round;
  for (const Server& server : std::exchange(servers_, {})) {
    Link* link = owners_link(server);
    if (link != nullptr && server.connection != 0) round.cut(*link, server.connection);
  }
  co_await round;
}

}  // namespace tessera
