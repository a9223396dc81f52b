#include "archive/remote_disk.h"

#include <algorithm>

#include "archive/session.h"
#include "format/archive.h"

namespace tessera::archiver {
namespace {

struct Question {
  enum Kind : uint32_t { kList, kRead };

  uint64_t offset = 0;
  uint32_t bytes = 0;
  uint32_t kind = kList;
};
constexpr Bytes kYes = "y";
constexpr Bytes kEndsBefore = "e";
constexpr Bytes kRefused = "r";

// It allows "FOLDER/NAME", "FOLDER" and the empty name, which is the folder of folders.
bool lies_in_archive(Bytes name) {
  constexpr size_t kFolderBytes = 16;
  const Bytes folder = name.substr(0, kFolderBytes);
  const Bytes rest = name.substr(folder.size());
  return folder.find_first_not_of("0123456789abcdef") == Bytes::npos &&
         (rest.empty() ||
          (rest.starts_with('/') && !rest.starts_with("/.") &&
           rest.find_first_not_of("abcdefghijklmnopqrstuvwxyz0123456789.-", 1) == Bytes::npos));
}

void answer(Disk& disk, Bytes message, std::string& reply) {
  const std::string name(message.substr(std::min(message.size(), sizeof(Question))));
  if (message.size() < sizeof(Question) || !lies_in_archive(name))
    throw Refusal("no archive has such a file");
  const auto question = load<Question>(message.data());
  if (question.kind == Question::kList) {
    reply = kYes;
    for (const std::string& file : disk.list(name)) reply += lies_in_archive(file) ? file + "\n" : "";
    return;
  }
  if (question.bytes >= kMaxMessageBytes) throw Refusal("that is too much to read at once");
  reply.resize(1 + question.bytes);
  reply.front() = kYes.front();
  if (!disk.read(name, question.offset, MutableBytes(reply).subspan(1))) reply = kEndsBefore;
}

std::optional<Bytes> body_of(Bytes reply) {
  if (reply == kEndsBefore) return std::nullopt;
  const Bytes body = reply.substr(std::min<size_t>(reply.size(), 1));
  if (!reply.starts_with(kYes)) throw Refusal(std::string(body));
  return body;
}

}  // namespace

Task<> serve_reads(Pipe& pipe, Disk& disk, uint64_t process) {
  const Welcome welcome{process, kLatestLevel};
  for (std::string reply(bytes_of(welcome));;) {
    pipe.send(reply);
    const std::optional<Bytes> message = co_await pipe.receive(kLongestSilence);
    if (!message) co_return;
    try {
      answer(disk, *message, reply);
    } catch (const Refusal& refusal) {
      reply = std::string(kRefused) + refusal.what();
    }
  }
}

std::vector<std::string> RemoteDisk::list(const std::string& folder) {
  std::vector<std::string> names;
  ask(std::string(bytes_of(Question{})) + folder, [&](Bytes reply) {
    Bytes rest = body_of(reply).value_or("");
    for (size_t end = rest.find('\n'); end != Bytes::npos; end = rest.find('\n'))
      names.emplace_back(std::exchange(rest, rest.substr(end + 1)).substr(0, end));
  });
  return names;
}

bool RemoteDisk::read(const std::string& file, uint64_t offset, MutableBytes into) {
  bool whole = false;
  const Question question{offset, static_cast<uint32_t>(into.size()), Question::kRead};
  ask(std::string(bytes_of(question)) + file, [&](Bytes reply) {
    const std::optional<Bytes> body = body_of(reply);
    whole = body && body->copy(into.data(), into.size()) == into.size();
  });
  return whole;
}

}  // namespace tessera::archiver
