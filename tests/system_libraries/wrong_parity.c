/* An ISA-L that gets the last byte of a second parity wrong. */
#include <isa-l/erasure_code.h>

void ec_init_tables(int k, int rows, unsigned char* a, unsigned char* gftbls) {
  for (long i = 0; i < (long)k * rows; ++i) gf_vect_mul_init(a[i], &gftbls[32 * i]);
}

void ec_encode_data(int len, int k, int rows, unsigned char* gftbls, unsigned char** data,
                    unsigned char** coding) {
  ec_encode_data_base(len, k, rows, gftbls, data, coding);
  if (rows == 2) coding[1][len - 1] ^= 1;
}
