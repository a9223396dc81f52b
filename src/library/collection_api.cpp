// The functions of tessera/collection.h.
#include "collection/packed.h"
#include "library/client.h"

using tessera::Bytes;
namespace collection = tessera::collection;

tessera_op tessera_command_op(tessera_bytes name) {
  const collection::Command* command = collection::find_command({name.data, name.size});
  return command != nullptr && !command->writes() ? TESSERA_COLLECTION_GET : TESSERA_COLLECTION_CHANGE;
}

void* tessera_reserved_page_cache(tessera_client* client) { return client->page_cache(); }
int tessera_reserved_archives(tessera_client* client, tessera_bytes key) {
  return client->archives({key.data, key.size}) ? 1 : 0;
}

size_t tessera_pack_words(const tessera_bytes* words, size_t count, char* packed, size_t capacity) {
  return collection::pack_words({words, count}, {packed, capacity});
}

int tessera_next_element(tessera_bytes* reply, tessera_element* element) {
  Bytes rest(reply->data, reply->size);
  if (!collection::take_element(rest, *element)) return 0;
  *reply = {rest.data(), rest.size()};
  return 1;
}
