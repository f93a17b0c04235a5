/* The Python module `_batch`: each function processes many buffers and releases the GIL once.
 *
 * Taking the GIL back often makes two threads sleep, which on a busy host takes longer than processing a chunk.
 */
#define PY_SSIZE_T_CLEAN
#include <Python.h>
#include <errno.h>
#include <unistd.h>

#include "batch.h"
#include "kernels.h"

#ifdef HAS_VECTOR_KERNELS
#include <cpuid.h>
#endif

enum { SUM_COUNT = 4, SUM_LANE_COUNT = 8 };

typedef enum { NO_TRANSFER, READ, WRITE } Direction;

/* A buffer, and for I/O its position in the file. */
typedef struct {
    Py_buffer buffer;
    long long offset;
    size_t transferred_size;
    uint64_t checksum[SUM_COUNT];
} Range;

typedef struct {
    Range *ranges;
    Py_ssize_t count;
} RangeList;

static void release_ranges(RangeList *list) {
    while (list->count) PyBuffer_Release(&list->ranges[--list->count].buffer);
    PyMem_Free(list->ranges);
}

/* Parses each item of `tuple` with `format`, which has a buffer and optionally an offset. The caller releases `list`
 * even after a failure.
 */
static int parse_ranges(RangeList *list, PyObject *tuple, const char *format) {
    list->ranges = PyMem_Calloc(PyTuple_GET_SIZE(tuple), sizeof(Range));
    if (!list->ranges) return !!PyErr_NoMemory();
    for (; list->count < PyTuple_GET_SIZE(tuple); list->count++) {
        Range *range = &list->ranges[list->count];
        if (!PyArg_Parse(PyTuple_GET_ITEM(tuple, list->count), format, &range->buffer, &range->offset)) return 0;
    }
    return 1;
}

/* Returns the error number, or 0. A read may end early, at the end of the file. */
static int transfer_range(int descriptor, Range *range, int is_write) {
    while (range->transferred_size < (size_t)range->buffer.len) {
        uint8_t *data = (uint8_t *)range->buffer.buf + range->transferred_size;
        size_t size = range->buffer.len - range->transferred_size;
        off_t offset = range->offset + range->transferred_size;
        ssize_t result = is_write ? pwrite(descriptor, data, size, offset) : pread(descriptor, data, size, offset);
        if (result < 0 && errno != EINTR) return errno;
        if (result == 0) return is_write ? EIO : 0;
        range->transferred_size += result > 0 ? result : 0;
    }
    return 0;
}

static PyObject *list_sizes(RangeList list) {
    PyObject *sizes = PyList_New(list.count);
    for (Py_ssize_t i = 0; sizes && i < list.count; i++) {
        PyObject *size = PyLong_FromSize_t(list.ranges[i].transferred_size);
        if (size) PyList_SET_ITEM(sizes, i, size);
        else Py_CLEAR(sizes);
    }
    return sizes;
}

/* Returns the list of the transferred sizes, and the concatenated digests if `is_hashed`. Each buffer is hashed directly
 * after its transfer, while the processor's cache holds it.
 */
static PyObject *process_ranges(PyObject *tuple, Direction direction, int descriptor, int is_hashed) {
    PyObject *digests = NULL, *result = NULL;
    RangeList list = {0};
    uint8_t *work_space = NULL;
    int error = 0;
    if (parse_ranges(&list, tuple, direction == READ ? "(w*L)" : direction == WRITE ? "(y*L)" : "y*")) {
        Py_ssize_t max_size = 0;
        for (Py_ssize_t i = 0; is_hashed && i < list.count; i++) max_size = Py_MAX(max_size, list.ranges[i].buffer.len);
        work_space = PyMem_Malloc(get_digest_work_size(max_size));
        digests = work_space ? PyBytes_FromStringAndSize(NULL, is_hashed * DIGEST_BYTES * list.count) : PyErr_NoMemory();
    }
    if (digests) {
        Py_BEGIN_ALLOW_THREADS
        for (Py_ssize_t i = 0; i < list.count && !error; i++) {
            Range *range = &list.ranges[i];
            if (direction == NO_TRANSFER) range->transferred_size = range->buffer.len;
            else error = transfer_range(descriptor, range, direction == WRITE);
#ifdef HAS_VECTOR_KERNELS
            uint8_t *digest = (uint8_t *)PyBytes_AS_STRING(digests) + is_hashed * DIGEST_BYTES * i;
            if (is_hashed) compute_digest(digest, range->buffer.buf, range->transferred_size, work_space);
#endif
        }
        Py_END_ALLOW_THREADS
        errno = error;
        result = error ? PyErr_SetFromErrno(PyExc_OSError) : Py_BuildValue("NO", list_sizes(list), digests);
    }
    Py_XDECREF(digests);
    PyMem_Free(work_space);
    release_ranges(&list);
    return result;
}

/* Takes a descriptor and a tuple of (buffer, offset). */
static PyObject *transfer_ranges(PyObject *arguments, Direction direction, int is_hashed) {
    PyObject *tuple;
    int descriptor;
    if (!PyArg_ParseTuple(arguments, "iO!", &descriptor, &PyTuple_Type, &tuple)) return NULL;
    return process_ranges(tuple, direction, descriptor, is_hashed);
}

static PyObject *call_read_ranges(PyObject *module, PyObject *arguments) { return transfer_ranges(arguments, READ, 0); }

static PyObject *call_write_ranges(PyObject *module, PyObject *arguments) {
    return transfer_ranges(arguments, WRITE, 0);
}

static uint8_t xor_bytes(const uint8_t *data, size_t size) {
    enum { LINE_BYTES = 64 };
    uint8_t line[LINE_BYTES] = {0}, checksum = 0;
    for (; size >= LINE_BYTES; data += LINE_BYTES, size -= LINE_BYTES)
        for (int i = 0; i < LINE_BYTES; i++) line[i] ^= data[i];
    while (size) checksum ^= data[--size];
    for (int i = 0; i < LINE_BYTES; i++) checksum ^= line[i];
    return checksum;
}

/* Takes a tuple of buffers. Returns the XOR of all their bytes. */
static PyObject *call_xor_buffers(PyObject *module, PyObject *arguments) {
    PyObject *tuple, *result = NULL;
    RangeList list = {0};
    if (PyArg_ParseTuple(arguments, "O!", &PyTuple_Type, &tuple) && parse_ranges(&list, tuple, "y*")) {
        uint8_t checksum = 0;
        Py_BEGIN_ALLOW_THREADS
        for (Range *range = list.ranges; range < list.ranges + list.count; range++)
            checksum ^= xor_bytes(range->buffer.buf, range->buffer.len);
        Py_END_ALLOW_THREADS
        result = PyLong_FromLong(checksum);
    }
    release_ranges(&list);
    return result;
}

/* Takes a buffer. Returns a copy and the XOR of its bytes, each piece of which is read while it is in the cache. */
static PyObject *call_copy_and_xor(PyObject *module, PyObject *arguments) {
    enum { PIECE_BYTES = 128 * 1024 };
    Py_buffer source;
    uint8_t checksum = 0;
    if (!PyArg_ParseTuple(arguments, "y*", &source)) return NULL;
    PyObject *copy = PyByteArray_FromStringAndSize(NULL, source.len);
    Py_BEGIN_ALLOW_THREADS
    for (Py_ssize_t offset = 0; copy && offset < source.len; offset += PIECE_BYTES) {
        size_t size = Py_MIN(PIECE_BYTES, source.len - offset);
        checksum ^= xor_bytes(memcpy(PyByteArray_AS_STRING(copy) + offset, (uint8_t *)source.buf + offset, size), size);
    }
    Py_END_ALLOW_THREADS
    PyBuffer_Release(&source);
    return copy ? Py_BuildValue("Ni", copy, checksum) : NULL;
}

typedef uint64_t LaneSums __attribute__((vector_size(4 * SUM_LANE_COUNT)));

/* `sums` has those of the even words of a row, and then those of the odd ones. */
INLINE void add_row(LaneSums sums[2][SUM_COUNT], const uint8_t *row) {
    LaneSums words;
    memcpy(&words, row, sizeof(words));
    sums[0][0] += words & UINT32_MAX, sums[1][0] += words >> 32;
    for (int i = 1; i < SUM_COUNT; i++) sums[0][i] += sums[0][i - 1], sums[1][i] += sums[1][i - 1];
}

/* checksums.py describes the result. */
MULTIVERSION static void compute_checksum(uint64_t *checksum, const uint8_t *data, size_t size) {
    LaneSums sums[2][SUM_COUNT] = {0};
    uint8_t last_row[sizeof(LaneSums)] = {0};
    size_t offset = 0;
    for (; size - offset >= sizeof(LaneSums); offset += sizeof(LaneSums))
        prefetch_ahead(data + offset, 1), add_row(sums, data + offset);
    if (offset < size) add_row(sums, memcpy(last_row, data + offset, size - offset));
    for (int i = 0; i < SUM_COUNT; i++) {
        checksum[i] = 0;
        for (int lane = 0; lane < SUM_LANE_COUNT; lane++)
            checksum[i] = checksum[i] * UINT64_C(0x9E3779B97F4A7C15) + sums[lane % 2][i][lane / 2];
    }
    checksum[0] += size;
}

/* Takes a tuple of buffers. Returns the list of their checksums. */
static PyObject *call_sum_buffers(PyObject *module, PyObject *arguments) {
    PyObject *tuple, *result = NULL;
    RangeList list = {0};
    if (PyArg_ParseTuple(arguments, "O!", &PyTuple_Type, &tuple) && parse_ranges(&list, tuple, "y*")) {
        Py_BEGIN_ALLOW_THREADS
        for (Range *range = list.ranges; range < list.ranges + list.count; range++)
            compute_checksum(range->checksum, range->buffer.buf, range->buffer.len);
        Py_END_ALLOW_THREADS
        result = PyList_New(list.count);
    }
    for (Py_ssize_t i = 0; result && i < list.count; i++) {
        PyObject *checksum = PyBytes_FromStringAndSize((char *)list.ranges[i].checksum, sizeof(list.ranges[i].checksum));
        if (checksum) PyList_SET_ITEM(result, i, checksum);
        else Py_CLEAR(result);
    }
    release_ranges(&list);
    return result;
}

/* Takes a target, and a tuple of (buffer, offset in the target). A short copy takes less time than passing the GIL. */
static PyObject *call_copy_ranges(PyObject *module, PyObject *arguments) {
    enum { MIN_RELEASED_BYTES = 512 * 1024 };
    PyObject *tuple, *result = NULL;
    Py_buffer target;
    RangeList list = {0};
    if (!PyArg_ParseTuple(arguments, "w*O!", &target, &PyTuple_Type, &tuple)) return NULL;
    if (parse_ranges(&list, tuple, "(y*L)")) {
        int is_valid = 1;
        for (Range *range = list.ranges; range < list.ranges + list.count; range++)
            is_valid &= range->offset >= 0 && range->offset <= target.len - range->buffer.len;
        PyThreadState *state = target.len < MIN_RELEASED_BYTES ? NULL : PyEval_SaveThread();
        for (Range *range = list.ranges; is_valid && range < list.ranges + list.count; range++)
            memmove((uint8_t *)target.buf + range->offset, range->buffer.buf, range->buffer.len);
        if (state) PyEval_RestoreThread(state);
        result = is_valid ? Py_NewRef(Py_None) : PyErr_Format(PyExc_ValueError, "a range is outside the target");
    }
    release_ranges(&list), PyBuffer_Release(&target);
    return result;
}

/* Takes a size. Returns a bytearray with arbitrary contents. */
static PyObject *call_allocate_buffer(PyObject *module, PyObject *arguments) {
    Py_ssize_t size;
    return PyArg_ParseTuple(arguments, "n", &size) ? PyByteArray_FromStringAndSize(NULL, size) : NULL;
}

static PyMethodDef methods[] = {
    {"allocate_buffer", call_allocate_buffer, METH_VARARGS, NULL},
    {"copy_ranges", call_copy_ranges, METH_VARARGS, NULL},
    {"sum_buffers", call_sum_buffers, METH_VARARGS, NULL},
    {"copy_and_xor", call_copy_and_xor, METH_VARARGS, NULL},
    {"xor_buffers", call_xor_buffers, METH_VARARGS, NULL},
    {"read_ranges", call_read_ranges, METH_VARARGS, NULL},
    {"write_ranges", call_write_ranges, METH_VARARGS, NULL},
    {NULL},
};

#ifdef HAS_VECTOR_KERNELS
/* Takes a tuple of buffers. */
static PyObject *call_hash_buffers(PyObject *module, PyObject *arguments) {
    PyObject *tuple;
    return PyArg_ParseTuple(arguments, "O!", &PyTuple_Type, &tuple) ? process_ranges(tuple, NO_TRANSFER, -1, 1) : NULL;
}

static PyObject *call_read_and_hash(PyObject *module, PyObject *arguments) {
    return transfer_ranges(arguments, READ, 1);
}

static PyMethodDef digest_methods[] = {
    {"hash_buffers", call_hash_buffers, METH_VARARGS, NULL},
    {"read_and_hash", call_read_and_hash, METH_VARARGS, NULL},
    {NULL},
};

static int has_wide_aes;

/* Takes a tuple of (payload, chunk index), the concatenated seeds, and for each seed a byte that is 0 to subtract it.
 * A fourth argument of False selects the kernel without AVX-512.
 */
static PyObject *call_add_keystreams(PyObject *module, PyObject *arguments) {
    PyObject *tuple, *result = NULL;
    Py_buffer seeds, is_added;
    RangeList list = {0};
    int allows_vaes = 1;
    if (!PyArg_ParseTuple(arguments, "O!y*y*|p", &PyTuple_Type, &tuple, &seeds, &is_added, &allows_vaes)) return NULL;
    if (parse_ranges(&list, tuple, "(w*L)")) {
        int is_valid = seeds.len == SEED_BYTES * is_added.len;
        for (Range *range = list.ranges; range < list.ranges + list.count; range++)
            is_valid &= range->buffer.len % PAYLOAD_LANE_BYTES == 0 && range->buffer.len <= INT32_MAX;
        Py_BEGIN_ALLOW_THREADS
        for (Range *range = list.ranges; is_valid && range < list.ranges + list.count; range++)
            add_keystreams(
                range->buffer.buf, range->buffer.len, range->offset, seeds.buf, is_added.buf, is_added.len,
                has_wide_aes && allows_vaes
            );
        Py_END_ALLOW_THREADS
        result = is_valid ? Py_NewRef(Py_None) : PyErr_Format(PyExc_ValueError, "a payload or a seed has a wrong size");
    }
    release_ranges(&list), PyBuffer_Release(&seeds), PyBuffer_Release(&is_added);
    return result;
}

static PyMethodDef vector_methods[] = {
    {"add_keystreams", call_add_keystreams, METH_VARARGS, NULL},
    {NULL},
};
#endif

static struct PyModuleDef definition = {PyModuleDef_HEAD_INIT, "_batch", NULL, -1, methods};

/* The module has the vector kernels only if this CPU can run them. */
PyMODINIT_FUNC PyInit__batch(void) {
    PyObject *module = PyModule_Create(&definition);
#ifdef HAS_VECTOR_KERNELS
    int has_avx512 = __builtin_cpu_supports("avx512bw") && __builtin_cpu_supports("avx512vl");
    unsigned int eax, ebx, ecx, edx;
    int has_vaes = __get_cpuid_count(7, 0, &eax, &ebx, &ecx, &edx) && ecx & bit_VAES;
    if (module && __builtin_cpu_supports("avx2") && PyModule_AddFunctions(module, digest_methods) < 0) Py_CLEAR(module);
    has_wide_aes = has_avx512 && has_vaes;
    int has_aes_ni = __builtin_cpu_supports("avx2") && __builtin_cpu_supports("aes");
    if (module && has_aes_ni && PyModule_AddFunctions(module, vector_methods) < 0) Py_CLEAR(module);
#endif
    return module;
}
