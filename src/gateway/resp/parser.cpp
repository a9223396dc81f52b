#include "gateway/resp/parser.h"

#include <algorithm>
#include <charconv>

namespace tessera::gateway {
namespace {

using Kind = Parser::Kind;

constexpr Bytes kLineEnd = "\r\n";
constexpr size_t kMaxHeaderBytes = 24;
// Redis takes no more than these either, so anything larger is noise and not worth skipping.
constexpr int64_t kMaxBulkBytes = 512 * kMiB;
constexpr int64_t kMaxArrayWords = INT32_MAX;

Parser::Step malformed(const char* error) { return {Kind::kMalformed, 0, error}; }

// A line such as "$12\r\n".
struct Header {
  size_t bytes = 0;  // 0 while it is incomplete.
  int64_t number = 0;
  bool bad = false;
};

Header read_header(Bytes input) {
  const Bytes line = input.substr(0, kMaxHeaderBytes);
  size_t end = 1;
  while (end < line.size() && line[end] != '\r') ++end;
  if (end + kLineEnd.size() > line.size()) return {.bad = line.size() == kMaxHeaderBytes};
  Header header{.bytes = end + kLineEnd.size()};
  const auto [stop, error] = std::from_chars(line.data() + 1, line.data() + end, header.number);
  header.bad = error != std::errc{} || stop != line.data() + end || line[end + 1] != '\n';
  return header;
}

Header read_bulk_header(Bytes input) {
  if (input.empty()) return {};
  Header header = read_header(input);
  header.bad |= input[0] != '$' || header.number < 0 || header.number > kMaxBulkBytes;
  return header;
}

constexpr const char* kBadBulk = "ERR Protocol error: invalid bulk length";
constexpr const char* kTooManyWords = "ERR the command has too many arguments";
constexpr const char* kLongWord = "ERR string exceeds maximum allowed size";
constexpr const char* kLongCommand = "ERR the command exceeds maximum allowed size";

bool is_blank(char c) { return c == ' ' || (c >= '\t' && c <= '\r'); }

// Takes what follows a backslash between double quotes.
char take_escape(Bytes& line) {
  unsigned char byte = 0;
  if (line.size() >= 3 && line[0] == 'x' &&
      std::from_chars(line.data() + 1, line.data() + 3, byte, 16).ptr == line.data() + 3) {
    line.remove_prefix(3);
    return static_cast<char>(byte);
  }
  const char letter = line[0];
  line.remove_prefix(1);
  const size_t known = Bytes("nrtba").find(letter);
  return known == Bytes::npos ? letter : "\n\r\t\b\a"[known];
}

// Nothing if a quote is left open, or is closed in the middle of a word.
std::optional<std::string> take_word(Bytes& line) {
  std::string word;
  char quote = 0;
  while (!line.empty() && (quote != 0 || !is_blank(line[0]))) {
    const char c = line[0];
    line.remove_prefix(1);
    if (quote == 0 && (c == '"' || c == '\'')) {
      quote = c;
    } else if (quote != 0 && c == quote) {
      if (!line.empty() && !is_blank(line[0])) return std::nullopt;
      return word;
    } else if (c == '\\' && !line.empty() && (quote == '"' || (quote == '\'' && line[0] == quote))) {
      word += take_escape(line);
    } else {
      word += c;
    }
  }
  if (quote != 0) return std::nullopt;
  return word;
}

}  // namespace

Parser::Step Parser::parse(Bytes input, const Limits& limits) {
  if (step_.kind != Kind::kIncomplete || input.empty()) return step_;
  if (skipping_) {
    step_ = skip(input);
  } else {
    step_ = words_left_ > 0 ? parse_words(input, limits) : parse_start(input, limits);
  }
  if (step_.kind != Kind::kIncomplete) position_ = 0;
  return step_;
}

Args Parser::args(Bytes input) const { return unquoted_ ? unquoted_->view() : Args(input.data(), slices_); }

bool Parser::abandon(const char* error) {
  if (words_left_ == 0 || skipping_) return false;
  step_ = refuse(error);
  position_ = 0;
  return true;
}

void Parser::trim() {
  if (step_.kind == Kind::kIncomplete && words_left_ == 0) slices_ = std::vector<WordSlice>();
}

Parser::Step Parser::parse_start(Bytes input, const Limits& limits) {
  if (input[0] != '*') return parse_inline(input, limits);
  const Header header = read_header(input);
  if (header.bad || header.number > kMaxArrayWords) {
    return malformed("ERR Protocol error: invalid multibulk length");
  }
  if (header.bytes == 0) return {};
  if (header.number <= 0) return {Kind::kNothing, header.bytes};
  position_ = header.bytes;
  words_left_ = header.number;
  slices_.clear();
  return parse_words(input, limits);
}

Parser::Step Parser::parse_words(Bytes input, const Limits& limits) {
  for (; words_left_ > 0; --words_left_) {
    if (slices_.size() == 1 && words_left_ >= limits.words) return refuse(kTooManyWords);
    const Header header = read_bulk_header(input.substr(position_));
    if (header.bad) return malformed(kBadBulk);
    if (header.bytes == 0) return {};
    const size_t start = position_ + header.bytes;
    const size_t size = header.number;
    const size_t end = start + size + kLineEnd.size();
    if (size > limits.word_bytes) return refuse(kLongWord);
    if (end > limits.command_bytes) return refuse(kLongCommand);
    if (end > input.size()) return {};
    if (input.substr(start + size, kLineEnd.size()) != kLineEnd) return malformed(kBadBulk);
    slices_.push_back({static_cast<uint32_t>(start), static_cast<uint32_t>(size)});
    position_ = end;
  }
  return {Kind::kCommand, position_};
}

Parser::Step Parser::parse_inline(Bytes input, const Limits& limits) {
  const size_t end = input.substr(0, kMaxInlineBytes).find('\n', position_);
  if (end == Bytes::npos) {
    if (input.size() >= kMaxInlineBytes) return malformed("ERR Protocol error: too big inline request");
    position_ = input.size();
    return {};
  }
  if (end >= limits.command_bytes) return {Kind::kRefused, end + 1, kLongCommand};
  OwnedArgs& words = unquoted_.emplace();
  for (Bytes line = input.substr(0, end); !line.empty();) {
    if (is_blank(line[0])) {
      line.remove_prefix(1);
      continue;
    }
    const std::optional<std::string> word = take_word(line);
    if (!word) return malformed("ERR Protocol error: unbalanced quotes in request");
    if (word->size() > limits.word_bytes) return {Kind::kRefused, end + 1, kLongWord};
    if (words.view().size() == limits.words) return {Kind::kRefused, end + 1, kTooManyWords};
    words.add(*word);
  }
  return {words.view().empty() ? Kind::kNothing : Kind::kCommand, end + 1};
}

Parser::Step Parser::skip(Bytes input) {
  size_t taken = 0;
  if (bytes_to_skip_ > 0) {
    taken = std::min(bytes_to_skip_, input.size());
    bytes_to_skip_ -= taken;
  } else {
    const Header header = read_bulk_header(input);
    if (header.bad) return malformed(kBadBulk);
    if (header.bytes == 0) return {};
    taken = header.bytes;
    bytes_to_skip_ = header.number + kLineEnd.size();
    --words_left_;
  }
  skipping_ = bytes_to_skip_ > 0 || words_left_ > 0;
  return {Kind::kNothing, taken};
}

Parser::Step Parser::refuse(const char* error) {
  skipping_ = true;
  return {Kind::kRefused, position_, error};
}

}  // namespace tessera::gateway
