/* A sound ISA-L whose tables have another layout than those of its portable routines, as those of 2.31 have
 * on a processor with GFNI. */
#include <isa-l/erasure_code.h>

void ec_init_tables(int k, int rows, unsigned char* a, unsigned char* gftbls) {
  for (int i = 0; i < k * rows; ++i) gftbls[i] = a[i];
}

void ec_encode_data(int len, int k, int rows, unsigned char* gftbls, unsigned char** data,
                    unsigned char** coding) {
  for (int row = 0; row < rows; ++row) {
    for (int at = 0; at < len; ++at) {
      unsigned char sum = 0;
      for (int column = 0; column < k; ++column) sum ^= gf_mul(gftbls[(row * k) + column], data[column][at]);
      coding[row][at] = sum;
    }
  }
}
