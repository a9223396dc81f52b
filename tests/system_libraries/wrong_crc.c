/* An ISA-L that inverts its CRC-32C, as many other libraries do. */
#include <isa-l/crc.h>

unsigned int crc32_iscsi(unsigned char* buffer, int len, unsigned int init_crc) {
  return ~crc32_iscsi_base(buffer, len, init_crc);
}
