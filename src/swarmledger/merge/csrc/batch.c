/* The Python module `_batch`: each function processes many buffers and releases the GIL once.
 *
 * Taking the GIL back often makes two threads sleep, which on a busy host takes longer than processing a chunk.
 */
#define PY_SSIZE_T_CLEAN
#include <Python.h>

#include "batch.h"
#include "checksum.h"
#include "files.h"

#ifdef HAS_VECTOR_KERNELS
#include <cpuid.h>
#endif

/* Copying or hashing fewer bytes takes less time than passing the GIL. See journal/large-round-limits.md. */
enum { MIN_RELEASED_BYTES = 640 * 1024 };

typedef enum { NO_TRANSFER, READ, WRITE } Direction;

/* A buffer, and for I/O its position in the file. */
typedef struct {
    Py_buffer buffer;
    long long offset;
    size_t transferred_size;
    uint64_t checksum[CHECKSUM_WORD_COUNT];
    uint8_t digest[DIGEST_BYTES];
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

static int transfer_range(int descriptor, Range *range, int is_write) {
    return transfer_bytes(descriptor, range->buffer.buf, range->buffer.len, range->offset, is_write, &range->transferred_size);
}

static PyObject *get_size(const Range *range) { return PyLong_FromSize_t(range->transferred_size); }

static PyObject *get_checksum(const Range *range) {
    return PyBytes_FromStringAndSize((const char *)range->checksum, sizeof(range->checksum));
}

static PyObject *get_digest(const Range *range) {
    return PyBytes_FromStringAndSize((const char *)range->digest, sizeof(range->digest));
}

/* The list is empty unless `is_computed`. */
static PyObject *list_results(RangeList list, PyObject *(*get_result)(const Range *), int is_computed) {
    PyObject *results = PyList_New(is_computed ? list.count : 0);
    for (Py_ssize_t i = 0; results && is_computed && i < list.count; i++) {
        PyObject *result = get_result(&list.ranges[i]);
        if (result) PyList_SET_ITEM(results, i, result);
        else Py_CLEAR(results);
    }
    return results;
}

static int has_vector_digests;

/* Returns the lists of the transferred sizes, the checksums and the digests. Each buffer's checksum and then its digest
 * directly follow its transfer, while the processor's cache holds it.
 */
static PyObject *process_ranges(PyObject *tuple, Direction direction, int descriptor, int is_summed, int is_hashed) {
    PyObject *result = NULL;
    RangeList list = {0};
    uint8_t *work_space = NULL;
    int error = 0;
    if (is_hashed && !has_vector_digests) return PyErr_Format(PyExc_ValueError, "with_digests needs AVX2");
    if (parse_ranges(&list, tuple, direction == READ ? "(w*L)" : direction == WRITE ? "(y*L)" : "y*")) {
        Py_ssize_t max_size = 0;
        for (Py_ssize_t i = 0; is_hashed && i < list.count; i++) max_size = Py_MAX(max_size, list.ranges[i].buffer.len);
        if (!(work_space = PyMem_Malloc(get_digest_work_size(max_size)))) PyErr_NoMemory();
    }
    if (work_space) {
        Py_ssize_t total_size = 0;
        for (Py_ssize_t i = 0; i < list.count; i++) total_size += list.ranges[i].buffer.len;
        PyThreadState *state = direction == NO_TRANSFER && total_size < MIN_RELEASED_BYTES ? NULL : PyEval_SaveThread();
        for (Range *range = list.ranges; range < list.ranges + list.count && !error; range++) {
            if (direction == NO_TRANSFER) range->transferred_size = range->buffer.len;
            else error = transfer_range(descriptor, range, direction == WRITE);
            if (is_summed) compute_checksum(range->checksum, range->buffer.buf, range->transferred_size);
#ifdef HAS_VECTOR_KERNELS
            if (is_hashed) compute_digest(range->digest, range->buffer.buf, range->transferred_size, work_space);
#endif
        }
        if (state) PyEval_RestoreThread(state);
        errno = error;
        result = error ? PyErr_SetFromErrno(PyExc_OSError)
                       : Py_BuildValue(
                             "NNN", list_results(list, get_size, direction == READ),
                             list_results(list, get_checksum, is_summed), list_results(list, get_digest, is_hashed)
                         );
    }
    PyMem_Free(work_space);
    release_ranges(&list);
    return result;
}

/* Takes a descriptor, a tuple of (buffer, offset), with_checksums and with_digests. */
static PyObject *call_read_ranges(PyObject *module, PyObject *arguments) {
    PyObject *tuple;
    int descriptor, is_summed, is_hashed;
    if (!PyArg_ParseTuple(arguments, "iO!pp", &descriptor, &PyTuple_Type, &tuple, &is_summed, &is_hashed)) return NULL;
    return process_ranges(tuple, READ, descriptor, is_summed, is_hashed);
}

/* Takes a descriptor and a tuple of (buffer, offset). */
static PyObject *call_write_ranges(PyObject *module, PyObject *arguments) {
    PyObject *tuple;
    int descriptor;
    if (!PyArg_ParseTuple(arguments, "iO!", &descriptor, &PyTuple_Type, &tuple)) return NULL;
    return process_ranges(tuple, WRITE, descriptor, 0, 0);
}

/* Takes a tuple of buffers, with_checksums and with_digests. */
static PyObject *call_scan_buffers(PyObject *module, PyObject *arguments) {
    PyObject *tuple;
    int is_summed, is_hashed;
    if (!PyArg_ParseTuple(arguments, "O!pp", &PyTuple_Type, &tuple, &is_summed, &is_hashed)) return NULL;
    return process_ranges(tuple, NO_TRANSFER, -1, is_summed, is_hashed);
}

/* Copies `size` bytes, and sums each piece of the copy while it is cached. */
static void copy_and_sum(uint64_t *checksum, uint8_t *target, const uint8_t *source, size_t size) {
    enum { PIECE_BYTES = 128 * 1024 };
    LaneSums sums[2][CHECKSUM_WORD_COUNT] = {0};
    for (size_t offset = 0; offset < size; offset += PIECE_BYTES) {
        size_t piece_size = Py_MIN(PIECE_BYTES, size - offset);
        add_rows(sums, memcpy(target + offset, source + offset, piece_size), piece_size);
    }
    join_lanes(checksum, sums, size);
}

/* Takes a buffer and the size of its parts. Returns a copy, its checksum and the checksum of each part. */
static PyObject *call_copy_and_sum(PyObject *module, PyObject *arguments) {
    Py_buffer source;
    Py_ssize_t part_size;
    uint64_t checksum[CHECKSUM_WORD_COUNT] = {0};
    if (!PyArg_ParseTuple(arguments, "y*n", &source, &part_size)) return NULL;
    PyObject *copy = NULL, *result = NULL;
    RangeList parts = {0};
    if (part_size <= 0 || (part_size < source.len && part_size % sizeof(LaneSums)))
        PyErr_Format(PyExc_ValueError, "part_bytes must be a positive multiple of 32, got %zd", part_size);
    else if (!(parts.ranges = PyMem_Calloc(source.len / part_size + 1, sizeof(Range)))) PyErr_NoMemory();
    else copy = PyByteArray_FromStringAndSize(NULL, source.len);
    if (copy) {
        uint8_t *target = (uint8_t *)PyByteArray_AS_STRING(copy);
        Py_BEGIN_ALLOW_THREADS
        for (size_t offset = 0; offset < (size_t)source.len; offset += part_size) {
            size_t size = Py_MIN((size_t)part_size, source.len - offset);
            uint64_t *part_checksum = parts.ranges[parts.count++].checksum;
            copy_and_sum(part_checksum, target + offset, (const uint8_t *)source.buf + offset, size);
            append_to_checksum(checksum, offset, part_checksum, size);
        }
        Py_END_ALLOW_THREADS
        result = Py_BuildValue("Ny#N", copy, checksum, (Py_ssize_t)sizeof(checksum), list_results(parts, get_checksum, 1));
    }
    PyMem_Free(parts.ranges), PyBuffer_Release(&source);
    return result;
}

/* Takes a target, and a tuple of (buffer, offset in the target). */
static PyObject *call_copy_ranges(PyObject *module, PyObject *arguments) {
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

/* Takes the addresses of OpenSSL's EVP_DigestUpdate and of a context, and a tuple of buffers. Returns its success. */
static PyObject *call_update_digest(PyObject *module, PyObject *arguments) {
    PyObject *tuple, *result = NULL;
    unsigned long long function, context;
    RangeList list = {0};
    if (PyArg_ParseTuple(arguments, "KKO!", &function, &context, &PyTuple_Type, &tuple) &&
        parse_ranges(&list, tuple, "y*")) {
        int (*update)(void *, const void *, size_t) = (int (*)(void *, const void *, size_t))(uintptr_t)function;
        int is_updated = 1;
        Py_BEGIN_ALLOW_THREADS
        for (Range *range = list.ranges; is_updated && range < list.ranges + list.count; range++)
            is_updated = update((void *)(uintptr_t)context, range->buffer.buf, range->buffer.len);
        Py_END_ALLOW_THREADS
        result = PyBool_FromLong(is_updated);
    }
    release_ranges(&list);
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
    {"scan_buffers", call_scan_buffers, METH_VARARGS, NULL},
    {"copy_and_sum", call_copy_and_sum, METH_VARARGS, NULL},
    {"update_digest", call_update_digest, METH_VARARGS, NULL},
    {"read_ranges", call_read_ranges, METH_VARARGS, NULL},
    {"write_ranges", call_write_ranges, METH_VARARGS, NULL},
    {NULL},
};

#ifdef HAS_VECTOR_KERNELS
static int aes_vector_bits;

/* Takes a tuple of (payload, chunk index), the concatenated seeds, and for each seed a byte that is 0 to subtract it.
 * A fourth argument of False selects the kernel without AVX-512.
 */
static PyObject *call_add_keystreams(PyObject *module, PyObject *arguments) {
    PyObject *tuple, *result = NULL;
    Py_buffer seeds, is_added;
    RangeList list = {0};
    int max_vector_bits = 512;
    if (!PyArg_ParseTuple(arguments, "O!y*y*|i", &PyTuple_Type, &tuple, &seeds, &is_added, &max_vector_bits)) return NULL;
    if (parse_ranges(&list, tuple, "(w*L)")) {
        int is_valid = seeds.len == SEED_BYTES * is_added.len;
        Py_ssize_t keystream_size = 0;
        for (Range *range = list.ranges; range < list.ranges + list.count; range++) {
            is_valid &= range->buffer.len % PAYLOAD_LANE_BYTES == 0 && range->buffer.len <= INT32_MAX;
            keystream_size += range->buffer.len * is_added.len;
        }
        PyThreadState *state = keystream_size < MIN_RELEASED_BYTES ? NULL : PyEval_SaveThread();
        for (Range *range = list.ranges; is_valid && range < list.ranges + list.count; range++)
            add_keystreams(
                range->buffer.buf, range->buffer.len, range->offset, seeds.buf, is_added.buf, is_added.len,
                Py_MIN(aes_vector_bits, max_vector_bits)
            );
        if (state) PyEval_RestoreThread(state);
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
    has_vector_digests = !!__builtin_cpu_supports("avx2");
    aes_vector_bits = !has_vaes ? 128 : has_avx512 ? 512 : 256;
    int has_aes_ni = __builtin_cpu_supports("avx2") && __builtin_cpu_supports("aes");
    if (module && has_aes_ni && PyModule_AddFunctions(module, vector_methods) < 0) Py_CLEAR(module);
#endif
    if (module && PyModule_AddIntConstant(module, "HAS_DIGESTS", has_vector_digests) < 0) Py_CLEAR(module);
    return module;
}
