#include "format/code.h"

#include <isa-l/erasure_code.h>

#include "base/check.h"

#include "base/wide_vectors.h"

namespace tessera {
namespace {

constexpr size_t kTableBytes = 32;  // ISA-L's, for each coefficient.

unsigned char** raw(char** pointers) { return reinterpret_cast<unsigned char**>(pointers); }

}  // namespace

ErasureCode::ErasureCode(uint32_t k, uint32_t m)
    : k_(static_cast<int>(k)),
      m_(static_cast<int>(m)),
      matrix_(size_t{k + m} * k),
      encoding_(kTableBytes * k * m) {
  // Any k rows of a Cauchy matrix can be inverted, which ISA-L's other generator does not promise.
  gf_gen_cauchy1_matrix(matrix_.data(), k_ + m_, k_);
  ec_init_tables(k_, m_, &matrix_[size_t{k} * k], encoding_.data());
}

void ErasureCode::encode(std::span<char*> columns, size_t length) {
  const WideVectors wide;
  ec_encode_data(static_cast<int>(length), k_, m_, encoding_.data(), raw(columns.data()),
                 raw(columns.data() + k_));
}

void ErasureCode::decode(uint32_t column, uint32_t sources, std::span<char*> from, MutableBytes into) {
  Tables& tables = decodings_[{column, sources}];
  if (tables.empty()) tables = decoding_tables(column, sources);
  char* target = into.data();
  const WideVectors wide;
  ec_encode_data(static_cast<int>(into.size()), k_, 1, tables.data(), raw(from.data()), raw(&target));
}

ErasureCode::Tables ErasureCode::decoding_tables(uint32_t column, uint32_t sources) const {
  TESSERA_CHECK(std::popcount(sources) == k_, "decoding takes exactly k columns");
  const auto k = static_cast<size_t>(k_);
  // The weights are the column's row of the matrix times the inverse of the sources' rows. That product is
  // the last row of the inverse of [sources 0; column 1], so nothing has to multiply. Only ec_encode_data()
  // can read what ec_init_tables() writes, whose layout depends on the processor, and gf_mul() is also the
  // name of a function in the OpenSSL that the client library carries.
  std::vector<unsigned char> rows;
  const auto add_row = [&](size_t row, unsigned char last) {
    rows.insert(rows.end(), &matrix_[row * k], &matrix_[row * k] + k);
    rows.push_back(last);
  };
  for (size_t source = 0; source < k + m_; ++source) {
    if ((sources >> source & 1) != 0) add_row(source, 0);
  }
  add_row(column, 1);
  std::vector<unsigned char> inverse(rows.size());
  TESSERA_CHECK(gf_invert_matrix(rows.data(), inverse.data(), k_ + 1) == 0, "the code's matrix is singular");
  Tables tables(kTableBytes * k);
  ec_init_tables(k_, 1, &inverse[k * (k + 1)], tables.data());
  return tables;
}

std::array<char*, kMaxColumns> ErasureCode::encode_stripe(uint64_t cell_bytes, char* data, char* parity) {
  std::array<char*, kMaxColumns> cells{};
  for (int column = 0; column < k_ + m_; ++column) {
    cells[column] = column < k_ ? data + (column * cell_bytes) : parity + ((column - k_) * cell_bytes);
  }
  encode(cells, cell_bytes);
  return cells;
}

}  // namespace tessera
