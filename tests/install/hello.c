/* Shows that tessera.h is C, and that a C program links without naming the C++ runtime. */
#include <stdio.h>
#include <tessera/tessera.h>

int main(void) {
  const tessera_options options = {.size = sizeof options};
  const tessera_request get = {.size = sizeof get, .op = TESSERA_GET, .key = {"player:ann", 10}};
  tessera_client* client = NULL;
  tessera_result result;
  char error[256];
  if (tessera_open(&options, &client, error, sizeof error) != TESSERA_OK) {
    fprintf(stderr, "%s\n", error);
    return 1;
  }
  if (tessera_submit(client, &get) != TESSERA_OK || tessera_poll(client, &result, 1, -1) != 1) return 1;
  printf("%.*s\n", (int)result.value.size, result.value.data);
  tessera_close(client);
  return 0;
}
