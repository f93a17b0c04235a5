#define _GNU_SOURCE
#include "libssl.h"

#include <dlfcn.h>
#include <stddef.h>

Libssl libssl;

static _Thread_local SSL *created_ssl;
static _Thread_local size_t created_count;

/* OpenSSL calls this in every SSL_new. It gives the address without a guess at the layout of Python's objects. */
static void record_creation(void *object, void *data, void *all_data, int index, long number, void *argument) {
    created_ssl = object;
    created_count++;
}

int load_libssl(const char *path) {
    void *library = dlopen(path, RTLD_LAZY | RTLD_NOLOAD);
    if (!library) return 0;
#define RESOLVE_POINTER(result, name, ...) \
    if (!(libssl.name = dlsym(library, #name))) return 0;
    LIBSSL_FUNCTIONS(RESOLVE_POINTER)
    return libssl.CRYPTO_get_ex_new_index(CRYPTO_EX_INDEX_SSL, 0, NULL, record_creation, NULL, NULL) >= 0;
}

SSL *take_created_ssl(void) {
    SSL *ssl = created_count == 1 ? created_ssl : NULL;
    created_count = 0;
    return ssl;
}
