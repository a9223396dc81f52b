// Reads arbitrary bytes as a chunk of the log. A fuzzer cannot guess a checksum, so it also forges them.
#include "format/record.h"

#include "base/check.h"

namespace tessera {
namespace {

constexpr uint64_t kNonce = 42;

// Gives the record at the start of `bytes` the checksum that it should have. See docs/formats.md.
void forge_checksum(MutableBytes bytes, uint64_t seed) {
  const uint64_t size = low_bits(load<uint64_t>(&bytes[16]) >> 32, 23);
  if (size < sizeof(uint64_t) || size > bytes.size()) return;
  store(bytes.data(), mix(checksum(bytes_in(bytes).substr(8, size - 8)) ^ mix(seed)));
}

void read_record(const RecordCodec& codec, Bytes bytes) {
  const auto record = codec.decode(bytes, RecordCodec::Place::kLog);
  if (!record) return;
  const Buffer again = codec.encode_frame(*record);
  TESSERA_CHECK(again.bytes().substr(kFrameMarkBytes, record->size()) == bytes.substr(0, record->size()),
                "a record is not what its fields encode to");
}

void fuzz(std::vector<char> chunk) {
  constexpr uint64_t kSeed = 7;
  const RecordCodec codec(kSeed, 0);
  read_record(codec, bytes_in(chunk));
  for (uint64_t offset = 0; offset + kFrameMarkBytes + kRecordHeaderBytes <= chunk.size();) {
    const MutableBytes frame = MutableBytes(chunk).subspan(offset);
    forge_checksum(frame.subspan(kFrameMarkBytes), kSeed);
    RecordCodec::mark_frame(frame, kNonce, offset);
    const auto size = RecordCodec::frame_size(bytes_in(chunk), kNonce, offset);
    if (!size) return;
    TESSERA_CHECK(*size >= kFrameMarkBytes + kRecordHeaderBytes && *size <= frame.size(),
                  "a frame lacks a header, or overruns its chunk");
    read_record(codec, bytes_in(frame).substr(kFrameMarkBytes, *size - kFrameMarkBytes));
    offset += *size;
  }
}

}  // namespace
}  // namespace tessera

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  tessera::fuzz({data, data + size});
  return 0;
}
