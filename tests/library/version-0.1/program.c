/* Is compiled against the header of version 0.1, which lies beside it, and run on today's library. Its
 * structures are on the heap and no larger than they were, so that the sanitizer sees any overrun. */
#include <stdio.h>
#include <stdlib.h>
#include <string.h>

#include "tessera/tessera.h"

#define KEYS 300
#define EXPECT(condition) ((condition) ? (void)0 : (fprintf(stderr, "failed: %s\n", #condition), exit(1)))

static tessera_client* client;

static void submit(tessera_request given) {
  tessera_request* request = malloc(sizeof given);
  *request = given;
  request->size = sizeof given;
  EXPECT(tessera_submit(client, request) == TESSERA_OK);
  free(request);
}

static tessera_bytes text(const char* string) { return (tessera_bytes){string, strlen(string)}; }

static int equal(tessera_bytes one, tessera_bytes other) {
  return one.size == other.size && memcmp(one.data, other.data, one.size) == 0;
}

static tessera_action write_key(void* key, tessera_item* item) {
  item->value = text(key);
  return TESSERA_WRITE;
}

static void run(size_t capacity) {
  static char keys[KEYS][16];
  tessera_result* results = malloc(capacity * sizeof *results);
  const tessera_op ops[] = {TESSERA_PUT, TESSERA_UPDATE, TESSERA_GET};
  for (size_t op = 0; op < 3; ++op) {
    for (int i = 0; i < KEYS; ++i) {
      snprintf(keys[i], sizeof keys[i], "old:%d", i);
      submit((tessera_request){
          .op = ops[op], .tag = i, .key = text(keys[i]), .update = write_key, .update_context = keys[i]});
    }
    for (size_t ended = 0, count = 0; ended < KEYS; ended += count) {
      count = tessera_poll(client, results, capacity, -1);
      EXPECT(count > 0 && count <= capacity);
      for (size_t i = 0; i < count; ++i) {
        EXPECT(results[i].status == TESSERA_OK && results[i].tag < KEYS && results[i].message != NULL);
        EXPECT(ops[op] != TESSERA_GET || equal(results[i].value, text(keys[results[i].tag])));
      }
    }
  }
  size_t found = 0;
  uint64_t cursor = 0;
  do {
    submit((tessera_request){.op = TESSERA_SCAN, .key = text("old:"), .cursor = cursor, .with_values = 1});
    EXPECT(tessera_poll(client, results, capacity, -1) == 1 && results->status == TESSERA_OK);
    for (size_t i = 0; i < results->entry_count; ++i, ++found)
      EXPECT(equal(results->entries[i].key, results->entries[i].value) && results->entries[i].key.size > 4);
    cursor = results->cursor;
  } while (cursor != 0);
  EXPECT(found == KEYS);
  free(results);
}

int main(int argc, char** argv) {
  EXPECT(argc == 2);
  for (uint32_t io_thread = 0; io_thread < 2; ++io_thread) {
    const tessera_options options = {.size = sizeof options, .config_path = argv[1], .io_thread = io_thread};
    EXPECT(tessera_open(&options, &client, NULL, 0) == TESSERA_OK);
    run(1);
    run(256);
    tessera_stats stats = {.size = sizeof stats};
    tessera_get_stats(client, &stats);
    EXPECT(stats.writes == (uint64_t)4 * KEYS);
    tessera_close(client);
  }
  return 0;
}
