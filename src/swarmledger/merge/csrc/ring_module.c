/* The functions of the module `_native` for secure aggregation.
 *
 * Most take a tuple of jobs, and release the GIL once for all of them: while the event loop is busy, taking the GIL back
 * costs more than the kernel of one chunk. The modules of ring/ describe the arguments of each job.
 */
#define PY_SSIZE_T_CLEAN
#include <Python.h>

#include "batch.h"
#include "crc.h"

enum { MAX_JOB_BUFFER_COUNT = 8, SCRATCH_ALIGNMENT = 64 };
/* Jobs with fewer bytes in their buffers keep the GIL. Those of the self-test would release it dozens of times. */
enum { MIN_RELEASED_BYTES = 128 * 1024 };
/* The int32 sum of this many groups' codes cannot overflow. */
enum { MAX_GROUP_COUNT = 256 };

typedef struct {
    Py_buffer buffers[MAX_JOB_BUFFER_COUNT];
    int type, sign, computes_digests;
    double result;
    Py_ssize_t stride;
    PayloadEncoding encoding;
    PayloadDecoding decoding;
    Py_buffer *group_buffers;
    PyObject *output;
    size_t scratch_size, output_size;
} Job;

/* `parse_job` returns 0 after it has set an exception. Only `run_job` is called without the GIL. */
typedef struct {
    int (*parse_job)(PyObject *arguments, Job *job);
    void (*run_job)(Job *job, void *scratch);
    PyObject *(*build_result)(Job *job);
    size_t extra_held_bytes; /* added to MIN_RELEASED_BYTES for a kernel that only reads */
} Kernel;

static Bytes get_bytes(const Py_buffer *buffer) { return (Bytes){buffer->buf, (size_t)buffer->len}; }

static int check_arguments(int are_valid) {
    if (!are_valid) PyErr_SetString(PyExc_ValueError, "the element types or buffer sizes are invalid");
    return are_valid;
}

static void release_job(Job *job) {
    for (int i = 0; i < MAX_JOB_BUFFER_COUNT; i++) PyBuffer_Release(&job->buffers[i]);
    for (size_t i = 0; i < job->decoding.group_count; i++) PyBuffer_Release(&job->group_buffers[i]);
    PyMem_Free(job->group_buffers), PyMem_Free((void *)job->decoding.group_sums);
    Py_XDECREF(job->output);
}

/* Returns the list of the results. No job runs unless all are valid. */
static PyObject *run_jobs(PyObject *tuple, Kernel kernel) {
    if (!PyTuple_Check(tuple)) return PyErr_Format(PyExc_TypeError, "the jobs must be a tuple");
    Py_ssize_t count = PyTuple_GET_SIZE(tuple);
    Job *jobs = PyMem_Calloc(count, sizeof(Job));
    if (!jobs) return PyErr_NoMemory();
    size_t scratch_size = 0, byte_count = 0;
    int is_valid = 1;
    for (Py_ssize_t i = 0; is_valid && i < count; i++) {
        is_valid = kernel.parse_job(PyTuple_GET_ITEM(tuple, i), &jobs[i]);
        scratch_size = jobs[i].scratch_size > scratch_size ? jobs[i].scratch_size : scratch_size;
        for (int j = 0; j < MAX_JOB_BUFFER_COUNT; j++) byte_count += jobs[i].buffers[j].len;
    }
    void *memory = is_valid ? PyMem_Malloc(scratch_size + SCRATCH_ALIGNMENT) : NULL;
    PyObject *results = memory ? PyList_New(count) : is_valid ? PyErr_NoMemory() : NULL;
    if (results) {
        void *scratch = (void *)(((uintptr_t)memory + SCRATCH_ALIGNMENT - 1) & -(uintptr_t)SCRATCH_ALIGNMENT);
        PyThreadState *state = byte_count < MIN_RELEASED_BYTES + kernel.extra_held_bytes ? NULL : PyEval_SaveThread();
        for (Py_ssize_t i = 0; i < count; i++) kernel.run_job(&jobs[i], scratch);
        if (state) PyEval_RestoreThread(state);
    }
    for (Py_ssize_t i = 0; i < count; i++) {
        PyObject *result = results ? kernel.build_result(&jobs[i]) : NULL;
        if (result) PyList_SET_ITEM(results, i, result);
        else Py_CLEAR(results);
        release_job(&jobs[i]);
    }
    PyMem_Free(memory), PyMem_Free(jobs);
    return results;
}

static PyObject *build_none(Job *job) { Py_RETURN_NONE; }

/* A double holds every lane exactly. */
static PyObject *build_lane(Job *job) { return PyLong_FromDouble(job->result); }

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

static PyObject *build_float(Job *job) { return PyFloat_FromDouble(job->result); }

static PyObject *call_measure_runs(PyObject *module, PyObject *jobs) {
    return run_jobs(jobs, (Kernel){parse_measurement, run_measurement, build_float});
}

static int parse_run(PyObject *arguments, Job *job) {
    Py_buffer *data = &job->buffers[0];
    return PyArg_Parse(arguments, "(y*i)", data, &job->type) && check_arguments(is_run_valid(data, data, job->type));
}

static void run_zero_count(Job *job, void *scratch) { job->result = count_close_zeros(get_bytes(&job->buffers[0]), job->type); }

static PyObject *call_count_close_zeros(PyObject *module, PyObject *jobs) {
    return run_jobs(jobs, (Kernel){parse_run, run_zero_count, build_lane, 1 << 20});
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

static int has_vector_digests(void) {
#ifdef HAS_VECTOR_KERNELS
    return !!__builtin_cpu_supports("avx2");
#else
    return 0;
#endif
}

static int parse_encoding(PyObject *arguments, Job *job) {
    Py_buffer *payload = job->buffers, *figures = payload + 1, *chunk = payload + 2, *base = payload + 3;
    Py_buffer *factors = payload + 4, *digests = payload + 5, *signs = payload + 6, *flag_key = payload + 7;
    PayloadEncoding *encoding = &job->encoding;
    PyObject *runs;
    int code_bits, has_row_flags, is_clipped, limits_dither;
    if (!PyArg_Parse(
            arguments, "(w*w*y*y*Sy*y*y*y*ipppp)", payload, figures, chunk, base, &runs, factors, digests, signs, flag_key,
            &code_bits, &has_row_flags, &is_clipped, &job->computes_digests, &limits_dither
        ))
        return 0;
    Py_ssize_t run_count = PyBytes_GET_SIZE(runs) / sizeof(MatrixRun);
    *encoding = (PayloadEncoding){
        chunk->buf, base->buf, digests->buf, flag_key->buf, (const MatrixRun *)PyBytes_AS_STRING(runs), factors->buf,
        signs->buf, run_count, payload->len / LANE_BYTES, code_bits, has_row_flags, is_clipped, limits_dither,
    };
    int is_valid = count_lane_fields(code_bits) && chunk->len == base->len && base->len <= INT32_MAX &&
                   figures->len == 16 * run_count && factors->len == 8 * run_count &&
                   digests->len == NOISE_KEY_BYTES * run_count && flag_key->len == NOISE_KEY_BYTES;
    if (job->computes_digests) is_valid &= !digests->readonly && has_vector_digests();
    for (Py_ssize_t i = 0; is_valid && i < run_count; i++)
        is_valid = is_matrix_run_valid(encoding->runs[i], base->len, signs->len);
    if (!check_arguments(is_valid)) return 0;
    PayloadCounts counts = count_payload_items(encoding);
    job->scratch_size = Py_MAX(counts.scratch_size, get_digest_work_size(base->len));
    return check_arguments(
        payload->len % LANE_BYTES == 0 && (!payload->len || encoding->lane_count >= counts.packed_count + counts.flag_count)
    );
}

static void run_encoding(Job *job, void *scratch) {
    const PayloadEncoding *encoding = &job->encoding;
#ifdef HAS_VECTOR_KERNELS
    for (size_t i = 0; job->computes_digests && i < encoding->run_count; i++) {
        MatrixRun run = encoding->runs[i];
        size_t size = run.count * get_width((ElementType)run.type);
        compute_digest((uint8_t *)encoding->digests + DIGEST_BYTES * i, encoding->chunk + run.offset, size, scratch);
    }
#endif
    encode_payload(job->buffers[0].buf, job->buffers[1].buf, scratch, encoding);
    job->result = (double)sum_lanes(get_bytes(&job->buffers[0]));
}

static PyObject *call_encode_payloads(PyObject *module, PyObject *jobs) {
    return run_jobs(jobs, (Kernel){parse_encoding, run_encoding, build_lane});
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

static void run_lane_sum(Job *job, void *scratch) { job->result = (double)sum_lanes(get_bytes(&job->buffers[0])); }

static PyObject *call_sum_lanes(PyObject *module, PyObject *payloads) {
    return run_jobs(payloads, (Kernel){parse_payload, run_lane_sum, build_lane, 1 << 20});
}

#ifdef HAS_AVX2_DISPATCH
static int parse_buffer(PyObject *buffer, Job *job) { return PyArg_Parse(buffer, "y*", &job->buffers[0]); }

static void run_crc(Job *job, void *scratch) { job->result = compute_crc(get_bytes(&job->buffers[0])); }
#endif

static PyObject *call_compute_crcs(PyObject *module, PyObject *buffers) {
#ifdef HAS_AVX2_DISPATCH
    if (__builtin_cpu_supports("pclmul")) return run_jobs(buffers, (Kernel){parse_buffer, run_crc, build_lane});
#endif
    Py_RETURN_NONE;
}

static int parse_group_sums(PyObject *tuple, Job *job) {
    Py_ssize_t count = PyTuple_GET_SIZE(tuple);
    if (!check_arguments(count > 0 && count <= MAX_GROUP_COUNT)) return 0;
    Bytes *sums = PyMem_New(Bytes, count);
    job->decoding.group_sums = sums, job->group_buffers = PyMem_New(Py_buffer, count);
    if (!sums || !job->group_buffers) return !!PyErr_NoMemory();
    for (Py_ssize_t i = 0; i < count; i++) {
        if (!PyArg_Parse(PyTuple_GET_ITEM(tuple, i), "y*", &job->group_buffers[i])) return 0;
        sums[job->decoding.group_count++] = get_bytes(&job->group_buffers[i]);
        if (!check_arguments(sums[i].size == sums[0].size && sums[i].size % LANE_BYTES == 0)) return 0;
    }
    return 1;
}

static int is_same_run(MatrixRun run, Run other) {
    return run.type == other.type && run.offset == other.offset && run.count == other.count && other.position >= 0;
}

static int parse_decoding(PyObject *arguments, Job *job) {
    Py_buffer *wide_sums = job->buffers, *differences = wide_sums + 1, *is_unchanged = wide_sums + 2;
    Py_buffer *base = wide_sums + 3, *factors = wide_sums + 4, *signs = wide_sums + 5;
    PayloadDecoding *decoding = &job->decoding;
    PayloadEncoding *encoding = &decoding->encoding;
    Quantization *quantization = &decoding->quantization;
    PyObject *group_sums, *runs, *quantized_runs;
    if (!PyArg_Parse(
            arguments, "(w*w*w*O!y*Sy*y*(Si)Kiipp)", wide_sums, differences, is_unchanged, &PyTuple_Type, &group_sums, base,
            &runs, factors, signs, &quantized_runs, &quantization->code_bits, &decoding->seed, &decoding->update_count,
            &encoding->code_bits, &encoding->has_row_flags, &decoding->removes_dither
        ) ||
        !parse_group_sums(group_sums, job))
        return 0;
    Py_ssize_t run_count = PyBytes_GET_SIZE(runs) / sizeof(MatrixRun);
    encoding->base = base->buf, encoding->factors = factors->buf, encoding->signs = signs->buf;
    encoding->runs = (const MatrixRun *)PyBytes_AS_STRING(runs), encoding->run_count = run_count;
    encoding->lane_count = decoding->group_sums[0].size / LANE_BYTES;
    quantization->runs = (const Run *)PyBytes_AS_STRING(quantized_runs), quantization->run_count = run_count;
    int is_valid = count_lane_fields(encoding->code_bits) && base->len <= INT32_MAX && factors->len == 8 * run_count &&
                   PyBytes_GET_SIZE(quantized_runs) == run_count * (Py_ssize_t)sizeof(Run) &&
                   quantization->code_bits >= 2 && quantization->code_bits <= 8;
    for (Py_ssize_t i = 0; is_valid && i < run_count; i++)
        is_valid = is_matrix_run_valid(encoding->runs[i], base->len, signs->len) &&
                   is_same_run(encoding->runs[i], quantization->runs[i]);
    if (!check_arguments(is_valid)) return 0;
    PayloadCounts counts = count_payload_items(encoding);
    job->scratch_size = get_decoding_scratch_size(counts);
    return check_arguments(
               encoding->lane_count >= counts.packed_count + counts.flag_count &&
               (size_t)wide_sums->len == 8 * (encoding->lane_count - counts.packed_count) &&
               (!differences->len || (size_t)differences->len == 8 * counts.code_count) &&
               (!is_unchanged->len || (size_t)is_unchanged->len == counts.code_count)
           ) &&
           (job->output = PyBytes_FromStringAndSize(NULL, run_count ? get_quantized_capacity(*quantization) : 0));
}

static void *get_optional_output(const Py_buffer *buffer) { return buffer->len ? buffer->buf : NULL; }

static void run_decoding(Job *job, void *scratch) {
    job->output_size = decode_payload(
        (uint8_t *)PyBytes_AS_STRING(job->output), job->buffers[0].buf, get_optional_output(&job->buffers[1]),
        get_optional_output(&job->buffers[2]), scratch, &job->decoding
    );
}

static PyObject *build_output(Job *job) {
    return _PyBytes_Resize(&job->output, (Py_ssize_t)job->output_size) < 0 ? NULL : Py_NewRef(job->output);
}

static PyObject *call_decode_payloads(PyObject *module, PyObject *jobs) {
    return run_jobs(jobs, (Kernel){parse_decoding, run_decoding, build_output});
}

PyMethodDef ring_methods[] = {
    {"measure_runs", call_measure_runs, METH_O, NULL},
    {"count_close_zeros", call_count_close_zeros, METH_O, NULL},
    {"sample_runs", call_sample_runs, METH_O, NULL},
    {"encode_payloads", call_encode_payloads, METH_O, NULL},
    {"accumulate_payloads", call_accumulate_payloads, METH_O, NULL},
    {"sum_lanes", call_sum_lanes, METH_O, NULL},
    {"compute_crcs", call_compute_crcs, METH_O, NULL},
    {"decode_payloads", call_decode_payloads, METH_O, NULL},
    {NULL, NULL, 0, NULL},
};
