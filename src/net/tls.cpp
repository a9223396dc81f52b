#include "net/tls.h"

#include <openssl/err.h>
#include <openssl/rand.h>
#include <openssl/ssl.h>

#include <algorithm>

#include "base/buffer.h"
#include "net/openssl_use.h"

namespace tessera::net {
namespace {

constexpr size_t kRecordBytes = SSL3_RT_MAX_PLAIN_LENGTH;
// Room for one record with its header and tag, and for a change of key before it.
constexpr size_t kSealedRecordBytes = kRecordBytes + 256;
// The most that one call on the transport moves. With a Buffer's header it fills a block of the pool.
constexpr size_t kBatchBytes = 255 * kKiB;
constexpr Bytes kIdentity = "tessera";
constexpr std::array<unsigned char, 2> kCipherId{0x13, 0x01};  // TLS_AES_128_GCM_SHA256.

const unsigned char* raw(Bytes bytes) { return reinterpret_cast<const unsigned char*>(bytes.data()); }

}  // namespace

struct Tls::Callbacks {
  static int read(BIO* bio, char* into, size_t room, size_t* count) {
    Bytes& input = static_cast<Tls*>(BIO_get_data(bio))->input_;
    *count = input.copy(into, room);
    input.remove_prefix(*count);
    BIO_clear_retry_flags(bio);
    if (*count == 0) BIO_set_retry_read(bio);
    return *count > 0 ? 1 : 0;
  }

  static int write(BIO* bio, const char* bytes, size_t size, size_t* count) {
    Tls& tls = *static_cast<Tls*>(BIO_get_data(bio));
    if (size <= tls.output_.size()) {
      std::memcpy(tls.output_.data(), bytes, size);
      tls.output_ = tls.output_.subspan(size);
    } else {
      tls.unsent_.append(bytes, size);  // Outside send(), OpenSSL writes only its own small messages.
    }
    *count = size;
    return 1;
  }

  // NOLINTNEXTLINE(google-runtime-int): OpenSSL sets the types.
  static long control(BIO* /*bio*/, int command, long /*number*/, void* /*pointer*/) {
    return command == BIO_CTRL_FLUSH ? 1 : 0;
  }

  static int make_session(SSL* ssl, SSL_SESSION** session) {
    const Bytes key = static_cast<Tls*>(SSL_get_app_data(ssl))->key_;
    *session = SSL_SESSION_new();
    if (*session != nullptr && SSL_SESSION_set1_master_key(*session, raw(key), key.size()) == 1 &&
        SSL_SESSION_set_cipher(*session, SSL_CIPHER_find(ssl, kCipherId.data())) == 1 &&
        SSL_SESSION_set_protocol_version(*session, TLS1_3_VERSION) == 1)
      return 1;
    SSL_SESSION_free(std::exchange(*session, nullptr));
    return 0;
  }

  static int offer_key(SSL* ssl, const EVP_MD* /*digest*/, const unsigned char** identity, size_t* size,
                       SSL_SESSION** session) {
    *identity = raw(kIdentity);
    *size = kIdentity.size();
    return make_session(ssl, session);
  }

  static int find_key(SSL* ssl, const unsigned char* /*identity*/, size_t /*size*/, SSL_SESSION** session) {
    return make_session(ssl, session);
  }

  struct Shared {
    SSL_CTX* context = nullptr;
    BIO_METHOD* method = nullptr;
  };

  // It is made at the first encrypted connection, and lasts as long as the process.
  static Shared make_shared() {
    // The host's threads may still use a client while the process exits.
    OPENSSL_init_ssl(OPENSSL_INIT_NO_ATEXIT | OPENSSL_INIT_NO_LOAD_CONFIG, nullptr);
    SSL_CTX* context = SSL_CTX_new(TLS_method());
    BIO_METHOD* method = BIO_meth_new(BIO_get_new_index() | BIO_TYPE_SOURCE_SINK, "tessera");
    if (context == nullptr || method == nullptr) return {};
    SSL_CTX_set_min_proto_version(context, TLS1_3_VERSION);
    SSL_CTX_set_ciphersuites(context, "TLS_AES_128_GCM_SHA256");
    SSL_CTX_set1_groups_list(context, "X25519");
    SSL_CTX_set_num_tickets(context, 0);
    SSL_CTX_set_session_cache_mode(context, SSL_SESS_CACHE_OFF);
    SSL_CTX_clear_options(context, SSL_OP_ENABLE_MIDDLEBOX_COMPAT);
    // With these OpenSSL uses one buffer after another from malloc, which are warm, and holds none when idle.
    SSL_CTX_set_mode(context, SSL_MODE_RELEASE_BUFFERS);
    SSL_CTX_set_psk_use_session_callback(context, offer_key);
    SSL_CTX_set_psk_find_session_callback(context, find_key);
    BIO_meth_set_read_ex(method, read);
    BIO_meth_set_write_ex(method, write);
    BIO_meth_set_ctrl(method, control);
    return {context, method};
  }
};

void Tls::Free::operator()(ssl_st* ssl) const {
  const OpenSslUse use;
  SSL_free(ssl);
}

bool Tls::open(Side side) {
  if (!OpenSslUse::is_possible()) {
    error_ = StreamError::kBroken;
    return false;
  }
  const OpenSslUse use;
  static const Callbacks::Shared kShared = Callbacks::make_shared();
  ssl_.reset(SSL_new(kShared.context));
  BIO* bio = ssl_ ? BIO_new(kShared.method) : nullptr;
  if (bio == nullptr) {
    fail();
    return false;
  }
  BIO_set_data(bio, this);
  SSL_set_bio(ssl_.get(), bio, bio);
  SSL_set_app_data(ssl_.get(), this);
  if (side == Side::kCallee) {
    SSL_set_accept_state(ssl_.get());
    return true;
  }
  // OpenSSL's generator lives in this process, so clones of it would otherwise pick the same key share.
  RAND_poll();
  // No certificate is trusted, so a server that shows one in place of the key is refused.
  SSL_set_verify(ssl_.get(), SSL_VERIFY_PEER, nullptr);
  SSL_set_connect_state(ssl_.get());
  return true;
}

Tls::Tls(Transport& transport, Side side, Bytes key, uint64_t records_per_key)
    : transport_(transport), key_(key), records_per_key_(records_per_key) {
  if (open(side) && side == Side::kCaller) decrypt({});
}

Tls::~Tls() = default;

void Tls::fail() {
  ERR_clear_error();
  error_ = StreamError::kBroken;
}

// ---- Sending ----

void Tls::flush() {
  if (!unsent_.empty()) transmit(std::exchange(unsent_, {}));
}

// An error is left for receive() to report, after the bytes that arrived before it.
void Tls::transmit(Bytes bytes) {
  const Transfer sent = transport_.write(bytes);
  if (sent.error != StreamError::kNone) sends_fail_ = true;
  if (!sends_fail_) unsent_.append(bytes.substr(sent.bytes));
}

Transfer Tls::send(std::span<const Bytes> pieces) {
  flush();
  const auto broken = [this] { return sends_fail_ || error_ != StreamError::kNone; };
  size_t taken = 0;
  size_t taken_of_first = 0;
  while (!pieces.empty() && established_ && unsent_.empty() && !broken()) {
    const Buffer sealed(kBatchBytes);
    output_ = sealed.writable();
    while (!pieces.empty() && output_.size() >= kSealedRecordBytes && !broken())
      taken += encrypt_some(pieces, taken_of_first);
    const size_t size = sealed.size() - std::exchange(output_, {}).size();
    transmit({sealed.data(), size});
  }
  return broken() ? Transfer{.error = StreamError::kBroken} : Transfer{.bytes = taken};
}

// Makes one record from the front of the pieces. A record costs as much as some hundreds of bytes, so short
// pieces are gathered first.
size_t Tls::encrypt_some(std::span<const Bytes>& pieces, size_t& taken_of_first) {
  const auto take = [&](size_t most) {
    const Bytes part = pieces.front().substr(taken_of_first, most);
    taken_of_first += part.size();
    if (taken_of_first == pieces.front().size()) {
      pieces = pieces.subspan(1);
      taken_of_first = 0;
    }
    return part;
  };
  Bytes record = take(kRecordBytes);
  Buffer gathered;
  if (record.size() < kRecordBytes && !pieces.empty()) {
    gathered = Buffer(kRecordBytes);
    char* const limit = gathered.data() + kRecordBytes;
    char* end = append(gathered.data(), record);
    while (end < limit && !pieces.empty()) end = append(end, take(limit - end));
    record = {gathered.data(), end};
  }
  if (record.empty()) return 0;
  const OpenSslUse use;
  if (++records_ % records_per_key_ == 0) SSL_key_update(ssl_.get(), SSL_KEY_UPDATE_NOT_REQUESTED);
  size_t written = 0;
  if (SSL_write_ex(ssl_.get(), record.data(), record.size(), &written) != 1) fail();
  return written;
}

// ---- Receiving ----

Transfer Tls::receive(MutableBytes into) {
  if (error_ != StreamError::kNone) return {.error = error_};
  size_t got = 0;
  if (has_unread_) {
    input_ = undecrypted_;
    got = decrypt(into);
    undecrypted_ = std::string(input_);
  }
  if (!has_unread_ && error_ == StreamError::kNone) {
    const Buffer sealed(kBatchBytes);
    // What cannot be decrypted now would have to be copied, so it is left in the kernel.
    const size_t wanted = std::clamp(into.size() - got, kKiB, kBatchBytes);
    const Transfer arrived = transport_.read(sealed.writable().first(wanted));
    input_ = {sealed.data(), arrived.bytes};
    if (!input_.empty()) got += decrypt(into.subspan(got));
    undecrypted_ = input_;
    if (arrived.error != StreamError::kNone) error_ = arrived.error;
  }
  input_ = {};
  flush();
  return {.bytes = got, .error = got == 0 ? error_ : StreamError::kNone};
}

// Goes on until `into` is full or the input is used up.
size_t Tls::decrypt(MutableBytes into) {
  const OpenSslUse use;
  ERR_clear_error();  // Another user of OpenSSL may have left one on this thread.
  size_t got = 0;
  int result = 1;
  if (!established_) {
    result = SSL_do_handshake(ssl_.get());
    established_ = result == 1;
  }
  while (result == 1 && got < into.size() && (!input_.empty() || SSL_has_pending(ssl_.get()) == 1)) {
    size_t count = 0;
    result = SSL_read_ex(ssl_.get(), &into[got], into.size() - got, &count);
    got += count;
  }
  if (result != 1 && SSL_get_error(ssl_.get(), result) != SSL_ERROR_WANT_READ) fail();
  has_unread_ = result == 1 && (!input_.empty() || SSL_pending(ssl_.get()) > 0);
  return got;
}

}  // namespace tessera::net
