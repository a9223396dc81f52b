// One client's operations, and when each is due.
#pragma once

#include <tessera/tessera.h>

#include "bench/job.h"
#include "bench/system.h"
#include "bench/zipf.h"

namespace tessera::bench {

struct Operation {
  uint32_t key = 0;
  tessera_op op = TESSERA_GET;
  uint32_t value_size = 0;
  uint32_t ttl_ms = 0;
};

class Generator {
 public:
  Generator(const Job& job, const Zipf& zipf, uint32_t client);

  // `elapsed` selects the mix of value sizes.
  Operation draw(Nanos elapsed);
  Operation draw_write(uint32_t key, Nanos elapsed);

 private:
  uint32_t draw_size(Nanos elapsed);

  const Job& job_;
  const Zipf& zipf_;
  Dice dice_;
  uint32_t sweep_key_;
  uint32_t client_;
};

// The timetable of a paced shape. It never looks at the clock, so a slow store cannot slow it down.
class Timetable {
 public:
  Timetable(const Job& job, uint32_t client, Nanos start);

  Nanos due() const { return due_; }
  void advance();

 private:
  Shape shape_;
  double per_second_;
  Dice dice_;
  Nanos due_;
  double owed_;  // Operations left in this tick, with the fraction that carries over to the next.
};

}  // namespace tessera::bench
