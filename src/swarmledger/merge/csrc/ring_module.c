/* The functions of the module `_native` for secure aggregation.
 *
 * Most take a tuple of jobs, and release the GIL once for all of them: while the event loop is busy, taking the GIL back
 * costs more than the kernel of one chunk. ring/rotation.py and ring/lanes.py describe the arguments of each job.
 */
#define PY_SSIZE_T_CLEAN
#include <Python.h>

#include "kernels.h"

enum { MAX_JOB_BUFFER_COUNT = 5, SCRATCH_ALIGNMENT = 64 };

typedef struct {
    Py_buffer buffers[MAX_JOB_BUFFER_COUNT];
    int type, limit, code_bits, sign, changes_zeros;
    double factor, result;
    Py_ssize_t stride;
    Rows rows;
    RunComparison comparison;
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
    job->changes_zeros = changes_zeros(job->buffers[0].buf, get_bytes(&job->buffers[1]), job->type);
}

static PyObject *build_measurement(const Job *job) {
    return Py_BuildValue("dO", job->result, job->changes_zeros ? Py_True : Py_False);
}

static PyObject *call_measure_runs(PyObject *module, PyObject *jobs) {
    return run_jobs(jobs, (Kernel){parse_measurement, run_measurement, build_measurement});
}

static int parse_comparison(PyObject *arguments, Job *job) {
    Py_buffer *data = &job->buffers[0], *base = &job->buffers[1], *is_changed = &job->buffers[2];
    Py_ssize_t row_size, first_column;
    if (!PyArg_Parse(arguments, "(w*y*y*inn)", is_changed, data, base, &job->type, &row_size, &first_column)) return 0;
    job->rows = (Rows){row_size, first_column};
    return check_arguments(
        is_run_valid(data, base, job->type) && first_column >= 0 && first_column < row_size &&
        (size_t)is_changed->len == (job->rows.first_column + base->len / get_width(job->type) - 1) / row_size + 1
    );
}

static void run_comparison(Job *job, void *scratch) {
    run_measurement(job, scratch);
    job->comparison =
        compare_rows(job->buffers[2].buf, job->buffers[0].buf, get_bytes(&job->buffers[1]), job->type, job->rows);
}

static PyObject *build_comparison(const Job *job) {
    return Py_BuildValue(
        "dNNNd", job->result, PyBool_FromLong(job->changes_zeros), PyBool_FromLong(job->comparison.has_negative),
        PyBool_FromLong(job->comparison.has_negative_base), job->comparison.max_magnitude
    );
}

static PyObject *call_compare_runs(PyObject *module, PyObject *jobs) {
    return run_jobs(jobs, (Kernel){parse_comparison, run_comparison, build_comparison});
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

static int parse_encoding(PyObject *arguments, Job *job) {
    Py_buffer *codes = &job->buffers[0], *data = &job->buffers[1], *base = &job->buffers[2], *signs = &job->buffers[3];
    Py_buffer *noise_key = &job->buffers[4];
    const char *format = "(w*y*y*idy*iy*)";
    if (!PyArg_Parse(arguments, format, codes, data, base, &job->type, &job->factor, signs, &job->limit, noise_key))
        return 0;
    Py_ssize_t count = base->len / get_width(job->type);
    job->scratch_size = count * sizeof(float);
    return check_arguments(
        is_run_valid(data, base, job->type) && codes->len == 4 * count && signs->len >= count && job->limit >= 0 &&
        job->limit < 1 << (EXTENDED_CODE_BITS - 1) &&
        (!noise_key->len || (noise_key->len == NOISE_KEY_BYTES && get_width(job->type) == 2))
    );
}

static void run_encoding(Job *job, void *scratch) {
    Py_buffer *codes = &job->buffers[0], *data = &job->buffers[1], *base = &job->buffers[2], *signs = &job->buffers[3];
    const uint8_t *noise_key = job->buffers[4].len ? job->buffers[4].buf : NULL;
    job->result = encode_run(
        codes->buf, scratch, data->buf, get_bytes(base), job->type, job->factor, signs->buf, job->limit, noise_key
    );
}

static PyObject *build_peak(const Job *job) { return PyFloat_FromDouble(job->result); }

static PyObject *call_encode_runs(PyObject *module, PyObject *jobs) {
    return run_jobs(jobs, (Kernel){parse_encoding, run_encoding, build_peak});
}

/* Returns 0 for an unsupported code size. */
static int count_lane_fields(int code_bits) {
    return code_bits == NARROW_CODE_BITS || code_bits == EXTENDED_CODE_BITS ? LANE_BITS / code_bits : 0;
}

static int parse_packing(PyObject *arguments, Job *job) {
    Py_buffer *payload = &job->buffers[0], *codes = &job->buffers[1], *wide_codes = &job->buffers[2];
    if (!PyArg_Parse(arguments, "(w*y*y*i)", payload, codes, wide_codes, &job->code_bits)) return 0;
    int field_count = count_lane_fields(job->code_bits);
    return check_arguments(
        field_count && codes->len % (4 * field_count) == 0 && wide_codes->len % 8 == 0 &&
        payload->len == LANE_BYTES * (codes->len / (4 * field_count) + wide_codes->len / 8)
    );
}

static void run_packing(Job *job, void *scratch) {
    pack_payload(job->buffers[0].buf, get_bytes(&job->buffers[1]), get_bytes(&job->buffers[2]), job->code_bits);
}

static PyObject *call_pack_payloads(PyObject *module, PyObject *jobs) {
    return run_jobs(jobs, (Kernel){parse_packing, run_packing, build_none});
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
    {"compare_runs", call_compare_runs, METH_O, NULL},
    {"sample_runs", call_sample_runs, METH_O, NULL},
    {"encode_runs", call_encode_runs, METH_O, NULL},
    {"pack_payloads", call_pack_payloads, METH_O, NULL},
    {"accumulate_payloads", call_accumulate_payloads, METH_O, NULL},
    {"sum_lanes", call_sum_lanes, METH_O, NULL},
    {"decode_runs", call_decode_runs, METH_O, NULL},
    {"unpack_payload", call_unpack_payload, METH_VARARGS, NULL},
    {NULL, NULL, 0, NULL},
};
