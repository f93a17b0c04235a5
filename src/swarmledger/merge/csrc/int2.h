/* The record of one int2 block. int2.py describes the format, and produces the same bytes in NumPy. */
#include "kernels.h"

enum { INT2_BLOCK_SIZE = 256, INT2_MAX_RECORD_SIZE = 101 };

/* `base` points to the block's first element. */
typedef struct {
    const uint8_t *base;
    ElementType type;
    int count;
    uint32_t position;
    uint64_t seed;
} Int2Block;

/* Returns the record's size, or 0 if the block is unchanged. It may overwrite `differences`. */
size_t write_int2_record(uint8_t *restrict record, double *restrict differences, const Int2Block *block);

/* Decodes the record at `*offset` and advances `*offset`. Returns 0 if the record is malformed. */
int read_int2_record(double *restrict differences, Bytes encoded, size_t *offset, const Int2Block *block);
