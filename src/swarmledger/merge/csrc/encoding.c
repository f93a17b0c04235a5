/* `encode_batches`: the encoding of updates' chunks, with their digests, distances and checksums, in one call.
 *
 * codecs/batch_encoder.py describes the arguments. The bytes are those of the codecs' `create_encoding_steps`.
 */
#define PY_SSIZE_T_CLEAN
#include <Python.h>

#include "batch.h"
#include "checksum.h"
#include "chunks.h"

#ifdef HAS_VECTOR_KERNELS

enum { NO_TYPE = -1 };

typedef struct {
    uint8_t digest[DIGEST_BYTES];
    double squared_distance, squared_matrix_distance;
} Figures;

typedef struct {
    Py_buffer chunk, base;
    Quantization matrices, exact_floats;
    int exact_type, delta_type;
    size_t exact_size, size;
    PyObject *output;
    uint64_t chunk_checksum[CHECKSUM_WORD_COUNT], base_checksum[CHECKSUM_WORD_COUNT];
} Job;

typedef struct {
    Job *jobs;
    Py_ssize_t count;
    int code_bits, with_outputs, with_checksums;
    Bytes prefix, default_flags;
    double limit;
    unsigned long long seed;
    PyObject *figures;
} Batch;

/* The parts of the work space. All jobs of a call share it, so that it stays in the cache. */
typedef struct {
    uint8_t *exact, *exact_base, *delta, *flags, *codes, *encoded, *nodes;
} WorkSpace;

static size_t count_run_bytes(const Run *run) { return (size_t)run->count * get_width((ElementType)run->type); }

/* Returns whether the runs are non-empty floats in ascending order within `size` bytes, and adds up their bytes. */
static int read_runs(Quantization *result, PyObject *runs, int code_bits, size_t size, size_t *byte_count) {
    *result = (Quantization){(const Run *)PyBytes_AS_STRING(runs), PyBytes_GET_SIZE(runs) / sizeof(Run), code_bits};
    size_t end_offset = *byte_count = 0;
    for (const Run *run = result->runs; run < result->runs + result->run_count; run++) {
        if ((uint64_t)run->type > F16 || run->offset < (int64_t)end_offset || (size_t)run->offset > size ||
            run->count <= 0 || (size_t)run->count > size || run->position < 0 || run->position > INT64_MAX / 2)
            return 0;
        *byte_count += count_run_bytes(run), end_offset = (size_t)run->offset + count_run_bytes(run);
    }
    return end_offset <= size;
}

static int is_array(int type, size_t size) { return type >= 0 && type < TYPE_COUNT && size % get_width(type) == 0; }

static size_t get_output_capacity(const Job *job, const Batch *batch) {
    if (!batch->code_bits || !job->matrices.run_count) return LENGTH_BYTES + job->exact_size;
    return batch->prefix.size + 2 * LENGTH_BYTES + get_flags_capacity(job->matrices) + job->exact_size +
           get_quantized_capacity(job->matrices);
}

static int parse_job(Job *job, const Batch *batch, PyObject *plan, PyObject *chunk, PyObject *base) {
    PyObject *matrices, *exact_floats;
    size_t matrix_size, float_size;
    if (!PyArg_Parse(plan, "(SSii)", &matrices, &exact_floats, &job->exact_type, &job->delta_type) ||
        PyObject_GetBuffer(chunk, &job->chunk, PyBUF_SIMPLE) || PyObject_GetBuffer(base, &job->base, PyBUF_SIMPLE))
        return 0;
    size_t size = (size_t)job->base.len;
    int is_valid = PyTuple_Check(plan) && size && job->chunk.len == job->base.len &&
                   read_runs(&job->matrices, matrices, batch->code_bits, size, &matrix_size);
    if (is_valid) job->exact_size = batch->code_bits ? size - matrix_size : size;
    if (!is_valid || !read_runs(&job->exact_floats, exact_floats, 0, job->exact_size, &float_size) ||
        (job->exact_size && !is_array(job->exact_type, job->exact_size)) ||
        (job->delta_type != NO_TYPE && !is_array(job->delta_type, size)))
        return !!PyErr_Format(PyExc_ValueError, "a chunk's plan, size or base does not match the others");
    if (batch->with_outputs) job->output = PyBytes_FromStringAndSize(NULL, (Py_ssize_t)get_output_capacity(job, batch));
    return job->output || !batch->with_outputs;
}

/* The caller releases `batch` even after a failure. */
static int parse_batch(Batch *batch, PyObject *item) {
    PyObject *plans, *chunks, *bases, *parameters, *prefix, *default_flags;
    if (!PyTuple_Check(item)) return !!PyErr_Format(PyExc_TypeError, "a batch must be a tuple");
    if (!PyArg_ParseTuple(
            item, "O!O!O!O!pp", &PyTuple_Type, &plans, &PyTuple_Type, &chunks, &PyTuple_Type, &bases, &PyTuple_Type,
            &parameters, &batch->with_outputs, &batch->with_checksums
        ) ||
        !PyArg_ParseTuple(parameters, "iSSdK", &batch->code_bits, &prefix, &default_flags, &batch->limit, &batch->seed))
        return 0;
    Py_ssize_t count = PyTuple_GET_SIZE(plans);
    if (PyTuple_GET_SIZE(chunks) != count || PyTuple_GET_SIZE(bases) != count)
        return !!PyErr_Format(PyExc_ValueError, "a batch needs %zd chunks and bases, one for each plan", count);
    if (batch->code_bits && (batch->code_bits < 2 || batch->code_bits > 8))
        return !!PyErr_Format(PyExc_ValueError, "code_bits must be 0 or from 2 to 8, got %d", batch->code_bits);
    batch->prefix = (Bytes){(const uint8_t *)PyBytes_AS_STRING(prefix), (size_t)PyBytes_GET_SIZE(prefix)};
    batch->default_flags = (Bytes){(const uint8_t *)PyBytes_AS_STRING(default_flags), PyBytes_GET_SIZE(default_flags)};
    if (!(batch->figures = PyBytes_FromStringAndSize(NULL, count * (Py_ssize_t)sizeof(Figures)))) return 0;
    if (!(batch->jobs = PyMem_Calloc(count, sizeof(Job)))) return !!PyErr_NoMemory();
    batch->count = count;
    for (Py_ssize_t i = 0; i < count; i++)
        if (!parse_job(
                &batch->jobs[i], batch, PyTuple_GET_ITEM(plans, i), PyTuple_GET_ITEM(chunks, i), PyTuple_GET_ITEM(bases, i)
            ))
            return 0;
    return 1;
}

static void release_batch(Batch *batch) {
    for (Py_ssize_t i = 0; i < batch->count; i++) {
        Job *job = &batch->jobs[i];
        PyBuffer_Release(&job->chunk), PyBuffer_Release(&job->base);
        Py_XDECREF(job->output);
    }
    Py_XDECREF(batch->figures);
    PyMem_Free(batch->jobs);
}

/* Returns the allocation that holds all parts, or NULL. */
static uint8_t *allocate_work_space(WorkSpace *space, const Batch *batches, Py_ssize_t count) {
    size_t chunk_size = 0, flags_size = 0, output_size = 0;
    for (const Batch *batch = batches; batch < batches + count; batch++)
        for (const Job *job = batch->jobs; job < batch->jobs + batch->count; job++) {
            chunk_size = Py_MAX(chunk_size, align_size((size_t)job->base.len));
            if (batch->code_bits && job->matrices.run_count)
                flags_size = Py_MAX(flags_size, align_size(get_flags_capacity(job->matrices)));
            output_size = Py_MAX(output_size, align_size(get_output_capacity(job, batch)));
        }
    size_t delta_size = align_size(get_delta_capacity(chunk_size));
    uint8_t *memory = PyMem_Malloc(2 * chunk_size + delta_size + flags_size + 2 * output_size + get_digest_work_size(output_size));
    if (!memory) return NULL;
    space->exact = memory, space->exact_base = space->exact + chunk_size, space->delta = space->exact_base + chunk_size;
    space->flags = space->delta + delta_size, space->codes = space->flags + flags_size;
    space->encoded = space->codes + output_size, space->nodes = space->encoded + output_size;
    return memory;
}

static double measure_runs(Quantization runs, const uint8_t *data, const uint8_t *base) {
    double total = 0;
    for (const Run *run = runs.runs; run < runs.runs + runs.run_count; run++)
        total += measure_run(data + run->offset, (Bytes){base + run->offset, count_run_bytes(run)}, (ElementType)run->type);
    return total;
}

static Bytes encode_exact_part(const Job *job, const WorkSpace *space, double *squared_distance) {
    const uint8_t *data = job->chunk.buf, *base = job->base.buf;
    if (!job->exact_size) return (Bytes){data, 0};
    if (job->exact_size < (size_t)job->base.len) {
        data = gather_gaps(space->exact, data, (size_t)job->base.len, job->matrices);
        base = gather_gaps(space->exact_base, base, (size_t)job->base.len, job->matrices);
    }
    Bytes encoded = encode_array(space->delta, data, (Bytes){base, job->exact_size}, job->exact_type, squared_distance);
    /* The delta's distance is that of one array of `exact_type`. */
    if (job->exact_floats.run_count != 1 || count_run_bytes(job->exact_floats.runs) != job->exact_size)
        *squared_distance = measure_runs(job->exact_floats, data, base);
    return encoded;
}

/* Returns the encoded size, and sets the distances of `figures`. */
static size_t encode_chunk(uint8_t *output, Figures *figures, const Job *job, const Batch *batch, const WorkSpace *space) {
    const uint8_t *chunk = job->chunk.buf, *base = job->base.buf;
    Quantization matrices = job->matrices;
    Bytes exact = encode_exact_part(job, space, &figures->squared_distance);
    if (!batch->code_bits) {
        int is_one_matrix = matrices.run_count == 1 && count_run_bytes(matrices.runs) == job->exact_size;
        figures->squared_matrix_distance = is_one_matrix ? figures->squared_distance : measure_runs(matrices, chunk, base);
        return (size_t)(append_bytes(output, exact.data, exact.size) - output);
    }
    uint8_t *start = matrices.run_count ? append_bytes(output, batch->prefix.data, batch->prefix.size) : output;
    uint8_t *next = start;
    Bytes codes = {space->codes, 0};
    if (matrices.run_count) {
        /* The codes come first, because their arithmetic hides the latency of the memory. */
        codes.size =
            quantize(space->codes, matrices, chunk, 0, base, batch->limit, batch->seed, &figures->squared_matrix_distance);
        size_t size = encode_flags(space->flags, matrices, chunk, base);
        if (size != batch->default_flags.size || memcmp(space->flags, batch->default_flags.data, size))
            next = append_bytes(append_length(next, HAS_FLAGS + (uint32_t)size), space->flags, size);
    }
    next = append_bytes(append_length(next, (uint32_t)exact.size), exact.data, exact.size);
    next = append_bytes(next, codes.data, codes.size);
    figures->squared_distance += figures->squared_matrix_distance;
    if (job->delta_type != NO_TYPE)
        next = start + replace_by_shorter_delta(
                           start, (size_t)(next - start), chunk, (Bytes){base, (size_t)job->base.len}, job->delta_type,
                           batch->seed, space->delta
                       );
    return (size_t)(next - output);
}

/* The digest is that of the returned bytes, and the checksums follow the last read of the inputs. */
static void run_batch(Batch *batch, const WorkSpace *space) {
    for (Py_ssize_t i = 0; i < batch->count; i++) {
        Job *job = &batch->jobs[i];
        Figures figures = {0};
        uint8_t *output = job->output ? (uint8_t *)PyBytes_AS_STRING(job->output) : space->encoded;
        job->size = encode_chunk(output, &figures, job, batch, space);
        compute_digest(figures.digest, output, job->size, space->nodes);
        memcpy(PyBytes_AS_STRING(batch->figures) + i * sizeof(figures), &figures, sizeof(figures));
        if (!batch->with_checksums) continue;
        compute_checksum(job->chunk_checksum, job->chunk.buf, (size_t)job->chunk.len);
        compute_checksum(job->base_checksum, job->base.buf, (size_t)job->base.len);
    }
}

static int append_checksum(PyObject *list, const uint64_t *checksum) {
    PyObject *item = PyBytes_FromStringAndSize((const char *)checksum, CHECKSUM_WORD_COUNT * sizeof(*checksum));
    int is_appended = item && !PyList_Append(list, item);
    Py_XDECREF(item);
    return is_appended;
}

static PyObject *take_batch_result(Batch *batch) {
    PyObject *result = Py_BuildValue("[]O[][]", batch->figures);
    for (Job *job = batch->jobs; result && job < batch->jobs + batch->count; job++) {
        int is_taken = !job->output || (!_PyBytes_Resize(&job->output, (Py_ssize_t)job->size) &&
                                        !PyList_Append(PyTuple_GET_ITEM(result, 0), job->output));
        if (is_taken && batch->with_checksums)
            is_taken = append_checksum(PyTuple_GET_ITEM(result, 2), job->chunk_checksum) &&
                       append_checksum(PyTuple_GET_ITEM(result, 3), job->base_checksum);
        if (!is_taken) Py_CLEAR(result);
    }
    return result;
}

static PyObject *call_encode_batches(PyObject *module, PyObject *arguments) {
    PyObject *tuple, *results = NULL;
    if (!PyArg_ParseTuple(arguments, "O!", &PyTuple_Type, &tuple)) return NULL;
    if (!__builtin_cpu_supports("avx2")) return PyErr_Format(PyExc_ValueError, "encode_batches needs AVX2");
    Py_ssize_t count = PyTuple_GET_SIZE(tuple), parsed_count = 0;
    Batch *batches = PyMem_Calloc(count, sizeof(Batch));
    if (!batches) return PyErr_NoMemory();
    while (parsed_count < count && parse_batch(&batches[parsed_count], PyTuple_GET_ITEM(tuple, parsed_count)))
        parsed_count++;
    if (parsed_count == count) {
        WorkSpace space;
        uint8_t *memory = allocate_work_space(&space, batches, count);
        Py_BEGIN_ALLOW_THREADS
        for (Py_ssize_t i = 0; memory && i < count; i++) run_batch(&batches[i], &space);
        Py_END_ALLOW_THREADS
        results = memory ? PyList_New(count) : PyErr_NoMemory();
        PyMem_Free(memory);
    }
    for (Py_ssize_t i = 0; results && i < count; i++) {
        PyObject *result = take_batch_result(&batches[i]);
        if (result) PyList_SET_ITEM(results, i, result);
        else Py_CLEAR(results);
    }
    for (Py_ssize_t i = 0; i < count; i++) release_batch(&batches[i]);
    PyMem_Free(batches);
    return results;
}
#endif

PyMethodDef encoding_methods[] = {
#ifdef HAS_VECTOR_KERNELS
    {"encode_batches", call_encode_batches, METH_VARARGS, NULL},
#endif
    {NULL, NULL, 0, NULL},
};
