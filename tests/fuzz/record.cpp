// Reads arbitrary bytes as a chunk of the log. A fuzzer cannot guess a checksum, so it also forges them.
#include "format/record.h"

#include "base/check.h"
#include "format/frames.h"

namespace tessera {
namespace {

constexpr uint64_t kNonce = 42;

// Gives the record at the start of `bytes` the checksum that it should have. See docs/formats.md.
void forge_checksum(MutableBytes bytes, uint64_t seed) {
  const uint64_t size = RecordCodec::peek_size(bytes.data());
  if (size < sizeof(uint64_t) || size > bytes.size()) return;
  store(bytes.data(), mix(checksum(bytes_in(bytes).substr(8, size - 8)) ^ mix(seed)));
}

void read_record(const RecordCodec& codec, Bytes bytes) {
  const auto record = codec.decode(bytes, RecordCodec::Place::kLog);
  if (!record) return;
  if (record->size() > kMaxRecordBytes) return;
  const Buffer again = codec.encode_frame(*record);
  // The forged header may have a wrong check, or bits that are unused.
  TESSERA_CHECK(
      record->size() == RecordCodec::peek_size(bytes.data()) &&
          again.bytes().substr(kFrameHeadBytes + kRecordHeaderBytes, record->size() - kRecordHeaderBytes) ==
              bytes.substr(kRecordHeaderBytes, record->size() - kRecordHeaderBytes),
      "a record is not what its fields encode to");
}

void examine(const RecordCodec& codec, std::vector<char> chunk) {
  uint64_t end = 0;
  for (const Frame& frame :
       examine_chunk(codec, ChunkEntry::opened(kNonce, 1, 1).closed(std::nullopt), chunk)) {
    TESSERA_CHECK(frame.offset == end && frame.end() <= chunk.size(),
                  "frames overlap, or overrun their chunk");
    TESSERA_CHECK(!frame.good() || codec.decode(frame.record(), RecordCodec::Place::kLog),
                  "a good frame is not whole");
    end = frame.end();
  }
}

void fuzz(std::vector<char> chunk) {
  constexpr uint64_t kSeed = 7;
  const RecordCodec codec(kSeed, ShardId{0});
  read_record(codec, bytes_in(chunk));
  const std::vector<char> input = chunk;
  for (uint64_t offset = 0; offset + frame_bytes(kRecordHeaderBytes) <= chunk.size();) {
    MutableBytes frame = MutableBytes(chunk).subspan(offset);
    const uint64_t claimed = frame_bytes(RecordCodec::peek_size(&frame[kFrameHeadBytes]));
    frame = frame.first(std::clamp(claimed, frame_bytes(kRecordHeaderBytes), frame.size()));
    forge_checksum(frame.subspan(kFrameHeadBytes), kSeed);
    RecordCodec::mark_frame(frame, kNonce, offset);
    const auto size = RecordCodec::frame_size(bytes_in(chunk), kNonce, offset);
    if (!size) break;
    TESSERA_CHECK(*size == frame.size(), "a frame lacks a header, or overruns its chunk");
    read_record(codec, record_of_frame(bytes_in(frame)));
    offset += *size;
  }
  examine(codec, chunk);
  // The input's last bytes say where to damage it.
  if (chunk.size() < 4) return;
  const size_t at = load<uint16_t>(&input[input.size() - 2]) % chunk.size();
  for (size_t i = at; i < std::min<size_t>(chunk.size(), at + static_cast<uint8_t>(input[input.size() - 3]));
       ++i)
    chunk[i] = static_cast<char>(~chunk[i]);
  examine(codec, chunk);
}

}  // namespace
}  // namespace tessera

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  tessera::fuzz({data, data + size});
  return 0;
}
