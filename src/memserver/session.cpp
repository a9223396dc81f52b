#include "memserver/session.h"

#include <algorithm>

#include "memserver/lookahead.h"

namespace tessera::memserver {

using wire::Reply;
using wire::Verb;

Session::Session(Server& server, uint64_t id)
    : server_(server), id_(id), timer_(server.env_, [this] { on_timer(); }) {}

void Session::greet(const std::function<std::unique_ptr<Stream>(StreamEvents&)>& open) {
  stream_ = open(*this);
  for (uint64_t& part : nonce_) part = server_.env_.random();
  timer_.after(kHandshakeLimit);
  server_.replies_.copy(bytes_of(wire::Greeting{.nonce = nonce_}));
  end_turn();
}

// ---- Turns: at most one receive and one send each ----

void Session::on_readable() {
  if (!unsent_.empty()) return;
  Bytes input = unused_input_;
  if (!behind_) {
    const MutableBytes buffer = server_.input_;
    std::ranges::copy(input, buffer.begin());
    const Transfer received = stream_->receive(buffer.subspan(input.size(), server_.turn_bytes_));
    if (received.error != StreamError::kNone) return close();
    input = {buffer.data(), input.size() + received.bytes};
  }
  consume(input);
  std::string(input).swap(unused_input_);  // Assigning would keep the memory of the longest ever.
  end_turn();
}

void Session::end_turn() {
  if (server_.replies_.send(*stream_, unsent_) != StreamError::kNone) return close();
  if (!unsent_.empty()) return stream_->set_reading(false);
  go_on();
}

void Session::on_writable() {
  if (unsent_.empty()) return;
  const Bytes rest = Bytes(unsent_).substr(unsent_from_);
  const Transfer sent = stream_->send({&rest, 1});
  if (sent.error != StreamError::kNone) return close();
  unsent_from_ += sent.bytes;
  if (unsent_from_ < unsent_.size()) return;
  std::string().swap(unsent_);
  unsent_from_ = 0;
  stream_->set_reading(true);
  go_on();
}

void Session::go_on() {
  if (phase_ == Phase::kClosing) return close();
  if (behind_) timer_.after(0ns);  // Not soon(), which would run ahead of the other connections.
}

void Session::on_timer() {
  if (phase_ == Phase::kHandshake) return close();
  if (behind_) on_readable();
}

void Session::consume(Bytes& input) {
  if (phase_ == Phase::kCut) return give_notice();
  if (phase_ == Phase::kHandshake && !admit(input)) return;
  const size_t body_bytes = run_.writing ? std::min(run_.left, input.size()) : 0;
  Lookahead lookahead(input.substr(body_bytes), bytes_in(server_.region_));
  behind_ = false;
  while (phase_ == Phase::kServing) {
    behind_ = server_.replies_.room() == 0;
    if (behind_ || !(run_.left > 0 ? move_run(input) : start_verb(input))) return;
    lookahead.advance();
  }
}

// ---- Connection set-up ----

bool Session::admit(Bytes& input) {
  // Another version's proof may have another length, so the version is judged as soon as it is there.
  const wire::Proof ours;
  const Bytes version = bytes_of(ours).substr(0, offsetof(wire::Proof, nonce));
  wire::Welcome welcome;
  if (input.size() >= version.size() && !input.starts_with(version)) {
    welcome.admission = wire::Admission::kWrongVersion;
  } else if (input.size() < sizeof(wire::Proof)) {
    return false;
  } else if (const auto proof = load<wire::Proof>(input.data());
             !wire::same(proof.mac, wire::peer_mac(server_.secret_, nonce_, proof.nonce))) {
    welcome.admission = wire::Admission::kWrongSecret;
  } else {
    input.remove_prefix(sizeof proof);
    welcome = {
        .incarnation = server_.incarnation_, .connection = id_, .region_bytes = server_.region_.size()};
    welcome.mac = wire::server_mac(server_.secret_, nonce_, proof.nonce, welcome);
    timer_.cancel();
  }
  phase_ = welcome.admission == wire::Admission::kAdmitted ? Phase::kServing : Phase::kClosing;
  server_.replies_.copy(bytes_of(welcome));
  return true;
}

void Session::cut(uint64_t connection) {
  reply(Reply::kOk);
  if (connection == id_) {
    phase_ = Phase::kClosing;
  } else if (const auto other = server_.sessions_.find(connection); other != server_.sessions_.end()) {
    other->second->end_by_cut();
  }
}

// The peer is still sent the replies that it is owed, and then a notice, so it knows just what was applied.
void Session::end_by_cut() {
  if (phase_ == Phase::kHandshake) return close();
  if (phase_ != Phase::kServing) return;
  phase_ = Phase::kCut;
  unused_input_.clear();
  behind_ = true;
  timer_.after(0ns);
}

void Session::give_notice() {
  Bytes nothing;
  if (!run_.writing && run_.left > 0) {
    move_run(nothing);
  } else {
    reply(run_.left > 0 ? Reply::kCutInWrite : Reply::kCut);
  }
}

// ---- Verbs ----

bool Session::start_verb(Bytes& input) {
  if (input.size() < sizeof(wire::VerbHeader)) return false;
  const auto header = load<wire::VerbHeader>(input.data());
  const Verb verb = header.verb;
  const uint64_t offset = header.offset;
  const uint64_t length = header.length;
  const bool well_formed = verb == Verb::kRead || verb == Verb::kWrite ||
                           (verb == Verb::kCut && length == 0) ||
                           (verb == Verb::kCas && length == kWordBytes && offset % kWordBytes == 0);
  if (!well_formed) {
    reply(Reply::kMalformed);
  } else if (verb == Verb::kCut) {
    input.remove_prefix(sizeof header);
    cut(offset);
  } else if (offset + length > server_.region_.size()) {  // 56 bits and 32 cannot overflow.
    reply(Reply::kOutOfRange);
  } else if (verb == Verb::kCas) {
    return compare_and_swap(offset, input);
  } else {
    input.remove_prefix(sizeof header);
    run_ = {.writing = verb == Verb::kWrite, .offset = offset, .left = length};
    if (!run_.writing) reply(Reply::kOk);
    return move_run(input);
  }
  return true;
}

bool Session::move_run(Bytes& input) {
  uint64_t bytes = run_.left;
  // Other connections run before the rest moves, so a run may pause only between words.
  if (run_.writing && input.size() < bytes) {
    bytes = input.size() - std::min(input.size(), (run_.offset + input.size()) % kWordBytes);
  } else if (!run_.writing && server_.replies_.room() < bytes) {
    bytes = std::min(bytes, round_up(run_.offset + server_.replies_.room(), kWordBytes) - run_.offset);
  }
  char* const memory = server_.region_.data() + run_.offset;
  run_.offset += bytes;
  run_.left -= bytes;
  if (!run_.writing) {
    server_.replies_.copy_or_lend({memory, bytes});
    return true;
  }
  server_.replies_.settle();
  input.remove_prefix(input.copy(memory, bytes));
  if (run_.left == 0) reply(Reply::kOk);
  return run_.left == 0;
}

bool Session::compare_and_swap(uint64_t offset, Bytes& input) {
  constexpr size_t kVerbBytes = sizeof(wire::VerbHeader) + (2 * kWordBytes);
  if (input.size() < kVerbBytes) return false;
  const auto [expected, desired] = load<std::array<Word, 2>>(&input[sizeof(wire::VerbHeader)]);
  input.remove_prefix(kVerbBytes);
  char* const memory = &server_.region_[offset];
  const auto before = load<Word>(memory);
  if (before == expected) {
    server_.replies_.settle();
    store(memory, desired);
  }
  reply(Reply::kOk);
  server_.replies_.copy(bytes_of(before));
  return true;
}

void Session::reply(Reply reply) {
  server_.replies_.copy(bytes_of(reply));
  if (reply != Reply::kOk) phase_ = Phase::kClosing;
}

}  // namespace tessera::memserver
