// The k + m Reed-Solomon code. It works byte by byte, so any range of a column decodes by itself.
#pragma once

#include <array>
#include <map>
#include <span>
#include <vector>

#include "format/spec.h"

namespace tessera {

class ErasureCode {
 public:
  ErasureCode(uint32_t k, uint32_t m);

  // `columns` points at `length` bytes of each of the k + m. Fills the last m.
  void encode(std::span<char*> columns, size_t length);

  // Computes the m parity cells of a stripe of k cells, and returns where each column's cell is.
  std::array<char*, kMaxColumns> encode_stripe(uint64_t cell_bytes, char* data, char* parity);

  // Computes a column from k others: those whose bits are set in `sources`, in order.
  void decode(uint32_t column, uint32_t sources, std::span<char*> from, MutableBytes into);

 private:
  using Tables = std::vector<unsigned char>;
  Tables decoding_tables(uint32_t column, uint32_t sources) const;

  int k_;
  int m_;
  std::vector<unsigned char> matrix_;
  Tables encoding_;
  std::map<std::pair<uint32_t, uint32_t>, Tables> decodings_;
};

}  // namespace tessera
