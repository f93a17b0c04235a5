/* `decode_chunks` of the module `_native`: the work on a reply's chunks, with one release of the GIL.
 *
 * Each chunk passes all steps in the same two buffers, which stay in the core's cache.
 */
#define PY_SSIZE_T_CLEAN
#include <Python.h>

#include "batch.h"
#include "checksum.h"
#include "chunks.h"
#include "files.h"

#ifdef HAS_VECTOR_KERNELS

/* The kernel sets the fields from `is_decoded` on. `squares` has two values for each float segment. */
typedef struct {
    const ChunkPlan *plan;
    long long offset;
    int encoding;
    Py_buffer encoded, expected_digest;
    int is_decoded;
    uint8_t digest[DIGEST_BYTES];
    uint64_t checksum[CHECKSUM_WORD_COUNT];
    double *squares;
} DecodingJob;

/* `zeros` is NULL unless a base's norm is needed. `output` is NULL unless the caller wants the decoded bytes. */
typedef struct {
    int base_descriptor, target_descriptor, with_distances, norm_types;
    uint8_t *base, *chunk, *work_space, *output;
    const uint8_t *zeros;
} Decoder;

static int parse_job(DecodingJob *job, PyObject *tuple) {
    PyObject *plan;
    if (!PyArg_ParseTuple(tuple, "SLiy*y*", &plan, &job->offset, &job->encoding, &job->encoded, &job->expected_digest))
        return 0;
    job->plan = parse_plan((Bytes){(uint8_t *)PyBytes_AS_STRING(plan), PyBytes_GET_SIZE(plan)});
    if (!job->plan || job->offset < 0 || job->encoding < 0 || job->encoding > 8)
        return !!PyErr_Format(PyExc_ValueError, "a chunk's plan, offset or encoding is invalid");
    return (job->squares = PyMem_Calloc(2 * job->plan->segment_count, sizeof(double))) || PyErr_NoMemory();
}

static void measure_segments(DecodingJob *job, const Decoder *decoder, const uint8_t *chunk) {
    for (int64_t i = 0; i < job->plan->segment_count; i++) {
        Run segment = job->plan->runs[job->plan->run_count + i];
        Bytes base = {decoder->base + segment.offset, segment.count * get_width(segment.type)};
        job->squares[2 * i] = measure_run(chunk + segment.offset, base, segment.type);
        if (decoder->norm_types >> segment.type & 1) job->squares[2 * i + 1] = measure_run(decoder->zeros, base, segment.type);
    }
}

/* Returns the error number of the write, or 0. The checksum precedes the digest, as in checksums.py. */
static int run_job(DecodingJob *job, const Decoder *decoder, uint8_t *chunk) {
    size_t size = job->plan->size, read_size = 0, written_size = 0;
    Bytes encoded = {job->encoded.buf, job->encoded.len};
    if (job->encoding != RAW_ENCODING) {
        if (transfer_bytes(decoder->base_descriptor, decoder->base, size, job->offset, 0, &read_size) || read_size < size)
            return 0;
    }
    job->is_decoded = decode_chunk(chunk, decoder->work_space, job->plan, job->encoding, encoded, decoder->base);
    if (!job->is_decoded || decoder->output) return 0;
    if (job->encoding != RAW_ENCODING && decoder->with_distances) measure_segments(job, decoder, chunk);
    compute_checksum(job->checksum, chunk, size);
    compute_digest(job->digest, chunk, size, decoder->work_space);
    int is_verified = job->expected_digest.len == DIGEST_BYTES && !memcmp(job->digest, job->expected_digest.buf, DIGEST_BYTES);
    if (!is_verified || decoder->target_descriptor < 0) return 0;
    return transfer_bytes(decoder->target_descriptor, chunk, size, job->offset, 1, &written_size);
}

static PyObject *build_result(const DecodingJob *job) {
    if (!job->is_decoded) Py_RETURN_NONE;
    PyObject *squares = PyTuple_New(2 * job->plan->segment_count);
    for (int64_t i = 0; squares && i < 2 * job->plan->segment_count; i++) {
        PyObject *square = PyFloat_FromDouble(job->squares[i]);
        if (square) PyTuple_SET_ITEM(squares, i, square);
        else Py_CLEAR(squares);
    }
    return Py_BuildValue("y#y#N", job->digest, (Py_ssize_t)DIGEST_BYTES, job->checksum, (Py_ssize_t)sizeof(job->checksum), squares);
}

static PyObject *run_jobs(DecodingJob *jobs, Py_ssize_t count, Decoder decoder, size_t output_size) {
    size_t max_size = 0, work_size = 0, total_size = 0;
    for (DecodingJob *job = jobs; job < jobs + count; job++) {
        max_size = Py_MAX(max_size, (size_t)job->plan->size), total_size += job->plan->size;
        work_size = Py_MAX(work_size, get_decoding_work_size(job->plan, job->encoding));
    }
    if (decoder.output && output_size != total_size)
        return PyErr_Format(PyExc_ValueError, "output has %zu bytes, expected %zu", output_size, total_size);
    max_size = align_size(max_size);
    uint8_t *memory = PyMem_Malloc(CACHE_LINE_BYTES + 2 * max_size + Py_MAX(work_size, get_digest_work_size(max_size)));
    uint8_t *zeros = PyMem_Calloc(decoder.norm_types ? max_size : 0, 1);
    int error = memory && zeros ? 0 : ENOMEM;
    if (!error) {
        decoder.base = memory + -(uintptr_t)memory % CACHE_LINE_BYTES, decoder.chunk = decoder.base + max_size;
        decoder.work_space = decoder.chunk + max_size, decoder.zeros = zeros;
        uint8_t *chunk = decoder.output ? decoder.output : decoder.chunk;
        Py_BEGIN_ALLOW_THREADS
        for (DecodingJob *job = jobs; job < jobs + count && !error; job++) {
            error = run_job(job, &decoder, chunk);
            chunk += decoder.output ? job->plan->size : 0;
        }
        Py_END_ALLOW_THREADS
    }
    PyMem_Free(memory), PyMem_Free(zeros);
    if ((errno = error)) return PyErr_SetFromErrno(PyExc_OSError);
    PyObject *results = PyList_New(count);
    for (Py_ssize_t i = 0; results && i < count; i++) {
        PyObject *result = build_result(&jobs[i]);
        if (result) PyList_SET_ITEM(results, i, result);
        else Py_CLEAR(results);
    }
    return results;
}

static PyObject *process_jobs(PyObject *tuple, Decoder decoder, size_t output_size) {
    if (!__builtin_cpu_supports("avx2")) return PyErr_Format(PyExc_ValueError, "the digests need AVX2");
    Py_ssize_t count = PyTuple_GET_SIZE(tuple), parsed_count = 0;
    DecodingJob *jobs = PyMem_Calloc(count, sizeof(DecodingJob));
    if (!jobs) return PyErr_NoMemory();
    while (parsed_count < count && parse_job(&jobs[parsed_count], PyTuple_GET_ITEM(tuple, parsed_count))) parsed_count++;
    PyObject *results = parsed_count == count ? run_jobs(jobs, count, decoder, output_size) : NULL;
    for (DecodingJob *job = jobs; job < jobs + count; job++)
        PyBuffer_Release(&job->encoded), PyBuffer_Release(&job->expected_digest), PyMem_Free(job->squares);
    PyMem_Free(jobs);
    return results;
}

static PyObject *call_decode_chunks(PyObject *module, PyObject *arguments) {
    PyObject *tuple;
    Decoder decoder = {0};
    if (!PyArg_ParseTuple(
            arguments, "O!iipi", &PyTuple_Type, &tuple, &decoder.base_descriptor, &decoder.target_descriptor,
            &decoder.with_distances, &decoder.norm_types
        ))
        return NULL;
    return process_jobs(tuple, decoder, 0);
}

static PyObject *call_decode_into(PyObject *module, PyObject *arguments) {
    PyObject *tuple;
    Py_buffer output;
    Decoder decoder = {0};
    if (!PyArg_ParseTuple(arguments, "O!iw*", &PyTuple_Type, &tuple, &decoder.base_descriptor, &output)) return NULL;
    decoder.output = output.buf;
    PyObject *results = process_jobs(tuple, decoder, output.len);
    PyBuffer_Release(&output);
    return results;
}
#endif

PyMethodDef decoding_methods[] = {
#ifdef HAS_VECTOR_KERNELS
    {"decode_chunks", call_decode_chunks, METH_VARARGS, NULL},
    {"decode_into", call_decode_into, METH_VARARGS, NULL},
#endif
    {NULL, NULL, 0, NULL},
};
