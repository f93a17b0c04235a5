/* Positioned I/O without the GIL, for both modules. */
#pragma once

#include <errno.h>
#include <stdint.h>
#include <unistd.h>

/* Returns the error number, or 0. `*done_size` starts at 0, and stays below `size` if a read reaches the file's end. */
static inline int transfer_bytes(int descriptor, uint8_t *data, size_t size, off_t offset, int is_write, size_t *done_size) {
    while (*done_size < size) {
        ssize_t result = is_write ? pwrite(descriptor, data + *done_size, size - *done_size, offset + *done_size)
                                  : pread(descriptor, data + *done_size, size - *done_size, offset + *done_size);
        if (result < 0 && errno != EINTR) return errno;
        if (result == 0) return is_write ? EIO : 0;
        *done_size += result > 0 ? result : 0;
    }
    return 0;
}
