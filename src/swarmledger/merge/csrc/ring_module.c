/* The functions of the module `_native` for secure aggregation.
 *
 * Most take a tuple of jobs, and release the GIL once for all of them: while the event loop is busy, taking the GIL back
 * costs more than the kernel of one chunk. The modules of ring/ describe the arguments of each job.
 */
#define PY_SSIZE_T_CLEAN
#include <Python.h>

#include "kernels.h"

enum { MAX_JOB_BUFFER_COUNT = 8, SCRATCH_ALIGNMENT = 64 };

typedef struct {
    Py_buffer buffers[MAX_JOB_BUFFER_COUNT];
    int type, sign;
    double result;
    Py_ssize_t stride;
    PayloadEncoding encoding;
    Decoding decoding;
    size_t scratch_size;
} Job;

/* `parse_job` returns 0 after it has set an exception. Only `run_job` is called without the GIL. */
typedef struct {
    int (*parse_job)(PyObject *arguments, Job *job);
    void (*run_job)(Job *job, void *scratch);
    PyObject *(*build_result)(const Job *job);
} Kernel;

static Bytes get_bytes(const Py_buffer *buffer) { return (Bytes){buffer->buf, (size_t)buffer->len}; }

static int check_arguments(int are_valid) {
    if (!are_valid) PyErr_SetString(PyExc_ValueError, "the element types or buffer sizes are invalid");
    return are_valid;
}

/* Returns the list of the results. No job runs unless all are valid. */
static PyObject *run_jobs(PyObject *tuple, Kernel kernel) {
    if (!PyTuple_Check(tuple)) return PyErr_Format(PyExc_TypeError, "the jobs must be a tuple");
    Py_ssize_t count = PyTuple_GET_SIZE(tuple);
    Job *jobs = PyMem_Calloc(count, sizeof(Job));
    if (!jobs) return PyErr_NoMemory();
    size_t scratch_size = 0;
    int is_valid = 1;
    for (Py_ssize_t i = 0; is_valid && i < count; i++) {
        is_valid = kernel.parse_job(PyTuple_GET_ITEM(tuple, i), &jobs[i]);
        scratch_size = jobs[i].scratch_size > scratch_size ? jobs[i].scratch_size : scratch_size;
    }
    void *memory = is_valid ? PyMem_Malloc(scratch_size + SCRATCH_ALIGNMENT) : NULL;
    PyObject *results = memory ? PyList_New(count) : is_valid ? PyErr_NoMemory() : NULL;
    if (results) {
        void *scratch = (void *)(((uintptr_t)memory + SCRATCH_ALIGNMENT - 1) & -(uintptr_t)SCRATCH_ALIGNMENT);
        Py_BEGIN_ALLOW_THREADS
        for (Py_ssize_t i = 0; i < count; i++) kernel.run_job(&jobs[i], scratch);
        Py_END_ALLOW_THREADS
    }
    for (Py_ssize_t i = 0; i < count; i++) {
        PyObject *result = results ? kernel.build_result(&jobs[i]) : NULL;
        if (result) PyList_SET_ITEM(results, i, result);
        else Py_CLEAR(results);
        for (int j = 0; j < MAX_JOB_BUFFER_COUNT; j++) PyBuffer_Release(&jobs[i].buffers[j]);
    }
    PyMem_Free(memory), PyMem_Free(jobs);
    return results;
}

static PyObject *build_none(const Job *job) { Py_RETURN_NONE; }

static int is_run_valid(const Py_buffer *data, const Py_buffer *base, int type) {
    return type >= 0 && type <= F16 && base->len && base->len % get_width(type) == 0 && data->len == base->len &&
           base->len <= INT32_MAX;
}

static int parse_measurement(PyObject *arguments, Job *job) {
    Py_buffer *data = &job->buffers[0], *base = &job->buffers[1];
    return PyArg_Parse(arguments, "(y*y*i)", data, base, &job->type) &&
           check_arguments(is_run_valid(data, base, job->type));
}

static void run_measurement(Job *job, void *scratch) {
    job->result = measure_run(job->buffers[0].buf, get_bytes(&job->buffers[1]), job->type);
}

static PyObject *build_float(const Job *job) { return PyFloat_FromDouble(job->result); }

static PyObject *call_measure_runs(PyObject *module, PyObject *jobs) {
    return run_jobs(jobs, (Kernel){parse_measurement, run_measurement, build_float});
}

static int parse_sampling(PyObject *arguments, Job *job) {
    Py_buffer *sums = &job->buffers[0], *data = &job->buffers[1], *base = &job->buffers[2], *bins = &job->buffers[3];
    return PyArg_Parse(arguments, "(w*y*y*iny*)", sums, data, base, &job->type, &job->stride, bins) &&
           check_arguments(
               is_run_valid(data, base, job->type) && sums->len && sums->len % 8 == 0 && job->stride > 0 &&
               bins->len == (base->len / get_width(job->type) - 1) / job->stride + 1
           );
}

static void run_sampling(Job *job, void *scratch) {
    Py_buffer *buffers = job->buffers;
    Bytes bins = get_bytes(&buffers[3]);
    sum_samples(buffers[0].buf, buffers[0].len / 8, buffers[1].buf, buffers[2].buf, job->type, job->stride, bins);
}

static PyObject *call_sample_runs(PyObject *module, PyObject *jobs) {
    return run_jobs(jobs, (Kernel){parse_sampling, run_sampling, build_none});
}

/* Returns 0 for an unsupported code size. */
static int count_lane_fields(int code_bits) {
    return code_bits == NARROW_CODE_BITS || code_bits == EXTENDED_CODE_BITS ? LANE_BITS / code_bits : 0;
}

static int is_matrix_run_valid(MatrixRun run, Py_ssize_t chunk_size, Py_ssize_t sign_count) {
    return (uint64_t)run.type <= F16 && run.count > 0 && run.count <= sign_count && run.offset >= 0 &&
           run.offset <= chunk_size - run.count * get_width((ElementType)run.type) && run.first_column >= 0 &&
           run.first_column < run.row_size && run.row_size < INT64_C(1) << 56;
}

static int parse_encoding(PyObject *arguments, Job *job) {
    Py_buffer *payload = job->buffers, *figures = payload + 1, *chunk = payload + 2, *base = payload + 3;
    Py_buffer *factors = payload + 4, *digests = payload + 5, *signs = payload + 6, *flag_key = payload + 7;
    PayloadEncoding *encoding = &job->encoding;
    PyObject *runs;
    int code_bits, has_row_flags, is_clipped;
    if (!PyArg_Parse(
            arguments, "(w*w*y*y*Sy*y*y*y*ipp)", payload, figures, chunk, base, &runs, factors, digests, signs, flag_key,
            &code_bits, &has_row_flags, &is_clipped
        ))
        return 0;
    Py_ssize_t run_count = PyBytes_GET_SIZE(runs) / sizeof(MatrixRun);
    *encoding = (PayloadEncoding){
        chunk->buf, base->buf, digests->buf, flag_key->buf, (const MatrixRun *)PyBytes_AS_STRING(runs), factors->buf,
        signs->buf, run_count, payload->len / LANE_BYTES, code_bits, has_row_flags, is_clipped,
    };
    int is_valid = count_lane_fields(code_bits) && chunk->len == base->len && base->len <= INT32_MAX &&
                   figures->len == 16 * run_count && factors->len == 8 * run_count &&
                   digests->len == NOISE_KEY_BYTES * run_count && flag_key->len == NOISE_KEY_BYTES;
    for (Py_ssize_t i = 0; is_valid && i < run_count; i++)
        is_valid = is_matrix_run_valid(encoding->runs[i], base->len, signs->len);
    if (!check_arguments(is_valid)) return 0;
    PayloadCounts counts = count_payload_items(encoding);
    job->scratch_size = counts.scratch_size;
    return check_arguments(
        payload->len % LANE_BYTES == 0 && (!payload->len || encoding->lane_count >= counts.packed_count + counts.flag_count)
    );
}

static void run_encoding(Job *job, void *scratch) {
    encode_payload(job->buffers[0].buf, job->buffers[1].buf, scratch, &job->encoding);
}

static PyObject *call_encode_payloads(PyObject *module, PyObject *jobs) {
    return run_jobs(jobs, (Kernel){parse_encoding, run_encoding, build_none});
}

static int parse_accumulation(PyObject *arguments, Job *job) {
    Py_buffer *total = &job->buffers[0], *term = &job->buffers[1];
    return PyArg_Parse(arguments, "(w*y*i)", total, term, &job->sign) &&
           check_arguments(total->len == term->len && term->len % LANE_BYTES == 0);
}

static void run_accumulation(Job *job, void *scratch) {
    if (job->sign) accumulate_payload(job->buffers[0].buf, get_bytes(&job->buffers[1]), job->sign);
    else memmove(job->buffers[0].buf, job->buffers[1].buf, job->buffers[1].len);
}

static PyObject *call_accumulate_payloads(PyObject *module, PyObject *jobs) {
    return run_jobs(jobs, (Kernel){parse_accumulation, run_accumulation, build_none});
}

static int parse_payload(PyObject *payload, Job *job) {
    return PyArg_Parse(payload, "y*", &job->buffers[0]) && check_arguments(job->buffers[0].len % LANE_BYTES == 0);
}

/* A double holds every lane exactly. */
static void run_lane_sum(Job *job, void *scratch) { job->result = (double)sum_lanes(get_bytes(&job->buffers[0])); }

static PyObject *build_lane(const Job *job) { return PyLong_FromDouble(job->result); }

static PyObject *call_sum_lanes(PyObject *module, PyObject *payloads) {
    return run_jobs(payloads, (Kernel){parse_payload, run_lane_sum, build_lane});
}

static int parse_decoding(PyObject *arguments, Job *job) {
    Py_buffer *differences = &job->buffers[0], *is_unchanged = &job->buffers[1], *sums = &job->buffers[2];
    Py_buffer *base = &job->buffers[3], *signs = &job->buffers[4];
    Decoding *decoding = &job->decoding;
    if (!PyArg_Parse(
            arguments, "(w*w*y*y*idy*ppp)", differences, is_unchanged, sums, base, &job->type, &decoding->factor, signs,
            &decoding->keeps_zeros, &decoding->removes_dither, &decoding->is_non_negative
        ))
        return 0;
    Py_ssize_t count = base->len / get_width(job->type);
    job->scratch_size = count * sizeof(float);
    return check_arguments(
        is_run_valid(base, base, job->type) && differences->len == 8 * count && is_unchanged->len == count &&
        sums->len == 8 * count && signs->len >= count
    );
}

static void run_decoding(Job *job, void *scratch) {
    Py_buffer *buffers = job->buffers;
    decode_run(
        buffers[0].buf, buffers[1].buf, scratch, buffers[2].buf, get_bytes(&buffers[3]), job->type, buffers[4].buf,
        job->decoding
    );
}

static PyObject *call_decode_runs(PyObject *module, PyObject *jobs) {
    return run_jobs(jobs, (Kernel){parse_decoding, run_decoding, build_none});
}

static PyObject *call_unpack_payload(PyObject *module, PyObject *arguments) {
    Py_buffer payload;
    Py_ssize_t packed_count;
    int code_bits;
    if (!PyArg_ParseTuple(arguments, "y*ni", &payload, &packed_count, &code_bits)) return NULL;
    int field_count = count_lane_fields(code_bits);
    int is_valid = check_arguments(
        field_count && payload.len % LANE_BYTES == 0 && packed_count >= 0 && packed_count <= payload.len / LANE_BYTES
    );
    Py_ssize_t size = is_valid ? 8 * (payload.len / LANE_BYTES + (field_count - 1) * packed_count) : 0;
    PyObject *result = is_valid ? PyByteArray_FromStringAndSize(NULL, size) : NULL;
    Uint64 *codes = result ? (Uint64 *)PyByteArray_AS_STRING(result) : NULL;
    Py_BEGIN_ALLOW_THREADS
    if (codes) unpack_payload(codes, get_bytes(&payload), (size_t)packed_count, code_bits);
    Py_END_ALLOW_THREADS
    PyBuffer_Release(&payload);
    return result;
}

PyMethodDef ring_methods[] = {
    {"measure_runs", call_measure_runs, METH_O, NULL},
    {"sample_runs", call_sample_runs, METH_O, NULL},
    {"encode_payloads", call_encode_payloads, METH_O, NULL},
    {"accumulate_payloads", call_accumulate_payloads, METH_O, NULL},
    {"sum_lanes", call_sum_lanes, METH_O, NULL},
    {"decode_runs", call_decode_runs, METH_O, NULL},
    {"unpack_payload", call_unpack_payload, METH_VARARGS, NULL},
    {NULL, NULL, 0, NULL},
};
