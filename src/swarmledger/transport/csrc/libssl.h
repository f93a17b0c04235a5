/* The functions of the OpenSSL library that Python's `ssl` module has loaded.
 *
 * They are resolved at run time, so the module needs no OpenSSL to build, and its wheel contains no copy of it.
 */
#pragma once

typedef struct ssl_st SSL;
typedef struct bio_st BIO;
typedef struct bio_method_st BIO_METHOD;
typedef void CreationCallback(void *object, void *data, void *all_data, int index, long number, void *argument);

/* The values of <openssl/ssl.h>, <openssl/bio.h> and <openssl/crypto.h>, which are part of the library's ABI. */
enum {
    SSL_ERROR_WANT_READ = 2,
    SSL_ERROR_ZERO_RETURN = 6,
    BIO_CTRL_FLUSH = 11,
    BIO_FLAGS_READ = 0x01,
    BIO_FLAGS_SHOULD_RETRY = 0x08,
    BIO_TYPE_SOURCE_SINK = 0x0400,
    CRYPTO_EX_INDEX_SSL = 0,
};

#define LIBSSL_FUNCTIONS(DECLARE) \
    DECLARE(int, CRYPTO_get_ex_new_index, int, long, void *, CreationCallback *, void *, void *) \
    DECLARE(BIO_METHOD *, BIO_meth_new, int, const char *) \
    DECLARE(int, BIO_meth_set_read, BIO_METHOD *, int (*)(BIO *, char *, int)) \
    DECLARE(int, BIO_meth_set_write, BIO_METHOD *, int (*)(BIO *, const char *, int)) \
    DECLARE(int, BIO_meth_set_ctrl, BIO_METHOD *, long (*)(BIO *, int, long, void *)) \
    DECLARE(BIO *, BIO_new, const BIO_METHOD *) \
    DECLARE(void, BIO_set_data, BIO *, void *) \
    DECLARE(void *, BIO_get_data, BIO *) \
    DECLARE(void, BIO_set_flags, BIO *, int) \
    DECLARE(void, BIO_clear_flags, BIO *, int) \
    DECLARE(void, SSL_set_bio, SSL *, BIO *, BIO *) \
    DECLARE(int, SSL_read, SSL *, void *, int) \
    DECLARE(int, SSL_write, SSL *, const void *, int) \
    DECLARE(int, SSL_get_error, const SSL *, int) \
    DECLARE(unsigned long, ERR_get_error, void) \
    DECLARE(const char *, ERR_reason_error_string, unsigned long) \
    DECLARE(void, ERR_clear_error, void)

#define DECLARE_POINTER(result, name, ...) result (*name)(__VA_ARGS__);
typedef struct {
    LIBSSL_FUNCTIONS(DECLARE_POINTER)
} Libssl;

extern Libssl libssl;

/* Resolves the functions through the shared object at `path`, or the program if that is NULL. Returns 0 on failure. */
int load_libssl(const char *path);

/* Returns the SSL that this thread has created since the last call, or NULL unless it has created exactly one. */
SSL *take_created_ssl(void);
