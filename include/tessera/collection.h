/* Part of the C interface: the words and the replies of commands on collections. See TESSERA_COLLECTION_GET.
 */
#ifndef TESSERA_COLLECTION_H
#define TESSERA_COLLECTION_H

#include "tessera/tessera.h"

#ifdef __cplusplus
extern "C" {
#endif

/* TESSERA_COLLECTION_GET for a command that only reads, and TESSERA_COLLECTION_CHANGE for any other name. */
TESSERA_API tessera_op tessera_command_op(tessera_bytes name);

/* Makes a request's `value` of a command's name and its arguments, without the key: each word behind its
 * length in 4 bytes. It returns the size, and writes nothing if that is over `capacity`. */
TESSERA_API size_t tessera_pack_words(const tessera_bytes* words, size_t count, char* packed,
                                      size_t capacity);

/* A reply has the shape that it has in RESP3. */
typedef enum tessera_kind {
  TESSERA_NULL = 0,
  TESSERA_INTEGER = 1,
  TESSERA_SCORE = 2,
  TESSERA_BYTES = 3,
  TESSERA_ARRAY = 4,   /* `integer` elements follow. */
  TESSERA_MEMBERS = 5, /* The same, for those of a set. */
  TESSERA_FIELDS = 6   /* `integer` fields follow, each with its value. */
} tessera_kind;

typedef struct tessera_element {
  uint32_t kind; /* A tessera_kind. */
  int64_t integer;
  double score;
  tessera_bytes bytes;
} tessera_element;

/* Takes the next element off a result's `value`, into which it points. Returns 0 if there is none. */
TESSERA_API int tessera_next_element(tessera_bytes* reply, tessera_element* element);

/* Only Tessera's own programs use these. */
TESSERA_API void* tessera_reserved_page_cache(tessera_client* client);
TESSERA_API int tessera_reserved_archives(tessera_client* client, tessera_bytes key);

#ifdef __cplusplus
}
#endif
#endif
