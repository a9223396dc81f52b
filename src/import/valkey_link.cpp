#include "import/valkey_link.h"

#include <fmt/compile.h>

#include <algorithm>

#include "import/value.h"
#include "net/address.h"

namespace tessera::importer {
namespace {

constexpr timeval kTimeout{.tv_sec = 10};

// These errors pass, or go with a change of the cluster's shape. Others would come again.
bool is_passing(Bytes error) {
  return std::ranges::any_of(
      std::array{"MOVED", "ASK", "TRYAGAIN", "CLUSTERDOWN", "LOADING", "BUSY", "MASTERDOWN"},
      [&](Bytes word) { return error.starts_with(word); });
}

}  // namespace

ValkeyLink::ValkeyLink(std::string address, const Login& login) : address_(std::move(address)) {
  const std::optional<net::Address> parts = net::parse_address(address_);
  if (!parts) throw Failure(TESSERA_INVALID, "'" + address_ + "' is not HOST:PORT");
  context_.reset(redisConnectWithTimeout(parts->host.c_str(), parts->port, kTimeout));
  if (!context_) throw std::bad_alloc();
  if (context_->err != 0 || redisSetTimeout(context_.get(), kTimeout) != REDIS_OK)
    throw Failure(TESSERA_UNAVAILABLE, address_ + ": " + context_->errstr);
  stream_.reset(BIO_new_socket(context_->fd, BIO_NOCLOSE));
  if (!stream_) throw std::bad_alloc();
  if (login.tls) stream_ = login.tls->encrypt(std::move(stream_), parts->host);
  if (!login.password.empty()) call(REDIS_REPLY_STATUS, {"AUTH", login.user, login.password});
}

void ValkeyLink::queue(std::span<const Bytes> words) {
  fmt::format_to(std::back_inserter(unsent_), FMT_COMPILE("*{}\r\n"), words.size());
  for (const Bytes word : words) {
    fmt::format_to(std::back_inserter(unsent_), FMT_COMPILE("${}\r\n"), word.size());
    unsent_.append(word).append("\r\n");
  }
}

void ValkeyLink::flush() {
  for (size_t at = 0, sent = 0; at < unsent_.size(); at += sent) {
    errno = 0;
    if (BIO_write_ex(stream_.get(), &unsent_[at], unsent_.size() - at, &sent) != 1)
      throw_stream_failure(address_);
  }
  unsent_.clear();
}

void ValkeyLink::receive_more() {
  std::array<char, 16 * kKiB> bytes;
  size_t received = 0;
  errno = 0;
  if (BIO_read_ex(stream_.get(), bytes.data(), bytes.size(), &received) != 1) throw_stream_failure(address_);
  if (redisReaderFeed(context_->reader, bytes.data(), received) != REDIS_OK) throw std::bad_alloc();
}

Reply ValkeyLink::take() {
  flush();
  void* taken = nullptr;
  for (;; receive_more()) {
    expect(redisReaderGetReply(context_->reader, &taken) == REDIS_OK);
    if (taken != nullptr) break;
  }
  Reply reply(static_cast<redisReply*>(taken), freeReplyObject);
  if (const Bytes error = text_of(*reply);
      reply->type == REDIS_REPLY_ERROR && !error.starts_with("WRONGTYPE"))
    throw Failure(is_passing(error) ? TESSERA_UNAVAILABLE : TESSERA_INVALID,
                  address_ + " says: " + std::string(error));
  return reply;
}

Reply ValkeyLink::take(int type) {
  Reply reply = take();
  expect(reply->type == type);
  return reply;
}

Reply ValkeyLink::call(int type, std::initializer_list<Bytes> words) {
  queue(words);
  return take(type);
}

void ValkeyLink::expect(bool well_formed) const {
  if (!well_formed) throw Failure(TESSERA_INVALID, address_ + " gave a reply that Valkey would not");
}

}  // namespace tessera::importer
