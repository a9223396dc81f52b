// The life of one client process: load its share of the keys, run the job, and check its share at the end.
#pragma once

#include "bench/board.h"
#include "bench/content.h"
#include "bench/ledger.h"
#include "bench/zipf.h"

namespace tessera::bench {

// Made once, before the clients are forked.
struct Stage {
  Stage(const Job& chosen_job, Connect chosen_connect)
      : job(chosen_job),
        connect(std::move(chosen_connect)),
        zipf(job.keys_of_a_client(), job.zipf),
        content(job.key_prefix, job.key_size, job.places, job.first_place),
        ledger(job.keys, job.clients, !job.load),
        board(job) {}

  Job job;
  Connect connect;
  Zipf zipf;
  Content content;
  Ledger ledger;
  Board board;
};

void run_client(Stage& stage, uint32_t index);

}  // namespace tessera::bench
