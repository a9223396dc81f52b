// Runs the library's commands on hashes, sets, sorted sets and lists on cells.
#include "gateway/command/collections.h"

#include "gateway/command/command.h"

namespace tessera::gateway {
namespace {

class RespSink final : public collection::Sink {
 public:
  explicit RespSink(Reply& reply) : reply_(reply) {}

  void ok() override { reply_.ok(); }
  void null() override { reply_.null(); }
  void null_array() override { reply_.null_array(); }
  void integer(int64_t value) override { reply_.integer(value); }
  void score(double value) override { reply_.real(format_double(value)); }
  void bulk(Bytes value) override { reply_.bulk(value); }
  void array(size_t count) override { reply_.array(count); }
  void set(size_t count) override { reply_.set(count); }
  void map(size_t pairs) override { reply_.map(pairs); }
  void pairs(size_t count) override { reply_.array(nests() ? count : 2 * count); }
  void pair() override {
    if (nests()) reply_.array(2);
  }

 private:
  bool nests() const { return reply_.protocol() == Protocol::kResp3; }

  Reply& reply_;
};

// Most replies tell what the write has found, so each counts as a claim.
Command wrap(const collection::Command& shared) {
  Command command{shared.name, shared.arity, OnCell{}};
  command.shared = &shared;
  if (shared.find_keys != nullptr) command.run = OnCells{};
  if (shared.writes()) command.flags = Command::kWrites | Command::kClaims;
  if (shared.effect == collection::Command::Effect::kAccumulates) command.flags |= Command::kAccumulates;
  return command;
}

}  // namespace

void run_on_collections(const collection::Command& command, Args args, std::span<Cell* const> cells,
                        Reply& reply) {
  boost::container::small_vector<collection::Holder, 2> holders;
  const collection::KeyPlaces places =
      command.find_keys != nullptr ? command.find_keys(args) : collection::KeyPlaces{};
  for (const Cell* cell : cells) {
    const Bytes name = args[holders.size() < places.count ? places.first + holders.size() : 0];
    holders.emplace_back(cell->present(), cell->type(), cell->stored(),
                         collection::Shelf{collection_context.pages, name});
  }
  RespSink sink(reply);
  command.run({args, {holders.data(), holders.size()}, sink, collection_context.draws});
  for (size_t i = 0; i < cells.size(); ++i) {
    std::optional<collection::Holder::Change>& change = holders[i].change;
    if (!change) continue;
    change->head.empty() ? cells[i]->remove() : cells[i]->assign(std::move(change->head), change->type);
    if (!change->keeps_expiry) cells[i]->persist();
  }
}

std::span<const Command> collection_commands() {
  static const auto all = [] {
    std::vector<Command> commands;
    for (const auto family : collection::command_families())
      std::ranges::transform(family, std::back_inserter(commands), wrap);
    return commands;
  }();
  return all;
}

}  // namespace tessera::gateway
