/* `merge_batches` of the module `_native`: the merge of many chunks with its digests, with one release of the GIL.
 *
 * codecs/batch_merger.py describes the arguments. The bytes are those of a codec's `sum_inputs` and `combine_sums`.
 */
#define PY_SSIZE_T_CLEAN
#include <Python.h>

#include "batch.h"
#include "checksum.h"
#include "chunks.h"

enum { INT8_CODE_BITS = 8, MIN_NARROW_CODE_BITS = 3 };

typedef struct {
    double sample_count, scale, limit;
} Weight;

/* The kernel sets the fields from `size` on. A `size` of 0 means that the chunk has no result. */
typedef struct {
    const ChunkPlan *plan;
    Py_buffer base;
    PyObject *encoded, *decoded;
    size_t size;
    uint8_t digests[2][DIGEST_BYTES];
    uint64_t base_checksum[CHECKSUM_WORD_COUNT];
} Job;

/* The input `i` of the job `j` is `inputs[i * count + j]`. */
typedef struct {
    Job *jobs;
    Weight *weights;
    Py_buffer *inputs;
    uint8_t (*input_digests)[DIGEST_BYTES];
    Py_ssize_t count, weight_count;
    int encoding, with_encoded, with_decoded, with_digests, with_input_digests;
    Bytes default_flags;
    double divisor, limit;
    unsigned long long seed;
} Batch;

/* All jobs of a call share it, so that it stays in the cache. `copies` owns the recoded inputs of one job. */
typedef struct {
    uint8_t *sums, *chunk, *other_chunk, *exact_base, *exact, *delta, *flags, *codes, *encoded, **copies;
    Input *exact_inputs, *code_inputs, *flag_inputs;
} WorkSpace;

static size_t get_code_capacity(const ChunkPlan *plan, int encoding) {
    Quantization runs = get_quantization(plan, encoding);
    return encoding > LOSSLESS_ENCODING && plan->run_count ? get_quantized_capacity(runs) + get_flags_capacity(runs) : 0;
}

static size_t get_encoded_capacity(const ChunkPlan *plan, int encoding) {
    if (encoding == LOSSLESS_ENCODING) return plan->size;
    return 2 * LENGTH_BYTES + plan->exact_size + get_code_capacity(plan, encoding);
}

/* Writes the encoded mean to `space->delta` or `space->other_chunk`, and its decoded bytes to `decoded`. */
static int merge_arrays(
    Bytes *encoded, uint8_t *decoded, const Batch *batch, Bytes base, int64_t type, const WorkSpace *space
) {
    double unused_distance;
    if (type == NO_MEAN_TYPE || !sum_deltas((double *)space->sums, space->exact_inputs, batch->weight_count, base, type))
        return 0;
    Input sums = {{space->sums, base.size / get_width(type) * sizeof(double)}};
    round_means(space->other_chunk, &sums, 1, batch->divisor, base, type);
    *encoded = encode_array(space->delta, space->other_chunk, base, type, &unused_distance);
    return decode_array(decoded, *encoded, base, type);
}

/* Quantizes an update that arrived as the whole chunk's delta. `*copy` then owns the bytes of `parts`. */
static int recode_delta(
    ChunkParts *parts, uint8_t **copy, const Job *job, int code_bits, Bytes encoded, double limit, const WorkSpace *space
) {
    const ChunkPlan *plan = job->plan;
    const uint8_t *base = job->base.buf;
    Quantization runs = get_quantization(plan, code_bits);
    double unused_distance;
    if (!decode_chunk(space->chunk, NULL, plan, code_bits, encoded, base)) return 0;
    if (!(*copy = PyMem_RawMalloc(plan->exact_size + get_code_capacity(plan, code_bits)))) return 0;
    uint64_t seed = *(const Uint64 *)(encoded.data + LENGTH_BYTES);
    uint8_t *codes = *copy + plan->exact_size, *flags = codes + get_quantized_capacity(runs);
    gather_gaps(*copy, space->chunk, plan->size, runs);
    parts->exact = (Bytes){*copy, plan->exact_size};
    parts->codes = (Bytes){codes, quantize(codes, runs, space->chunk, 0, base, limit, seed, &unused_distance)};
    parts->flags = (Bytes){flags, encode_flags(flags, runs, space->chunk, base)};
    return 1;
}

/* Fills the input lists of `space`. */
static int split_inputs(const Batch *batch, const Job *job, const WorkSpace *space) {
    for (Py_ssize_t i = 0; i < batch->weight_count; i++) {
        const Py_buffer *buffer = &batch->inputs[i * batch->count + (job - batch->jobs)];
        Bytes encoded = {buffer->buf, buffer->len};
        ChunkParts parts = {.exact = encoded};
        Weight weight = batch->weights[i];
        int code_bits = batch->encoding, has_runs = code_bits > LOSSLESS_ENCODING && job->plan->run_count;
        if (has_runs && has_marker(encoded, NARROW_MARKER)) {
            if (code_bits != INT8_CODE_BITS || encoded.size <= LENGTH_BYTES) return 0;
            code_bits = encoded.data[LENGTH_BYTES], encoded = skip_bytes(encoded, LENGTH_BYTES + 1);
            if (code_bits < MIN_NARROW_CODE_BITS || code_bits >= INT8_CODE_BITS) return 0;
        }
        if (has_runs && has_marker(encoded, DELTA_MARKER)) {
            if (!recode_delta(&parts, &space->copies[i], job, code_bits, encoded, weight.limit, space)) return 0;
        } else if (code_bits > LOSSLESS_ENCODING && !split_parts(&parts, job->plan, encoded)) {
            return 0;
        }
        space->exact_inputs[i] = (Input){parts.exact, weight.sample_count, weight.scale};
        space->code_inputs[i] = (Input){parts.codes, weight.sample_count, weight.scale, code_bits};
        space->flag_inputs[i] = (Input){parts.flags.data ? parts.flags : batch->default_flags, weight.sample_count, weight.scale};
    }
    return 1;
}

/* Writes the runs of `chunk`, and sets the codes of `parts`, and its flags if they correct an element. */
static int merge_runs(ChunkParts *parts, uint8_t *chunk, const Batch *batch, const Job *job, const WorkSpace *space) {
    Quantization runs = get_quantization(job->plan, batch->encoding);
    const uint8_t *base = job->base.buf;
    size_t element_count = 0, size = job->plan->size, flags_size;
    double unused_distance;
    int has_flags;
    for (size_t i = 0; i < runs.run_count; i++) element_count += runs.runs[i].count;
    Input sums = {{space->sums, element_count * sizeof(double)}};
    if (!sum_codes((double *)space->sums, runs, space->code_inputs, batch->weight_count, base) ||
        !average_sums(space->sums, &sums, 1, element_count, batch->divisor, batch->limit))
        return 0;
    parts->codes = (Bytes){space->codes, quantize(space->codes, runs, space->sums, 1, base, 0, batch->seed, &unused_distance)};
    if (!apply_codes(chunk, runs, parts->codes, base) ||
        !intersect_flags(space->flags, &flags_size, &has_flags, runs, space->flag_inputs, batch->weight_count, base))
        return 0;
    if (!has_flags) return 1;
    uint8_t *uncorrected = memcpy(space->sums, chunk, size);
    if (!apply_flags(chunk, uncorrected + size, runs, (Bytes){space->flags, flags_size}, base)) return 0;
    if (memcmp(chunk, uncorrected, size)) parts->flags = (Bytes){space->flags, flags_size};
    return 1;
}

/* Returns the encoded size, or 0 if an input is malformed or a tensor needs the NumPy rules. */
static size_t merge_chunk(uint8_t *output, uint8_t *chunk, const Batch *batch, const Job *job, const WorkSpace *space) {
    const ChunkPlan *plan = job->plan;
    Bytes base = {job->base.buf, plan->size};
    ChunkParts parts = {.exact = {base.data, 0}, .codes = {base.data, 0}};
    if (!split_inputs(batch, job, space)) return 0;
    if (batch->encoding == LOSSLESS_ENCODING) {
        if (!merge_arrays(&parts.exact, chunk, batch, base, plan->mean_type, space)) return 0;
        return append_bytes(output, parts.exact.data, parts.exact.size) - output;
    }
    if (plan->exact_size) {
        Quantization runs = get_quantization(plan, batch->encoding);
        Bytes exact_base = {gather_gaps(space->exact_base, base.data, base.size, runs), plan->exact_size};
        if (!merge_arrays(&parts.exact, space->exact, batch, exact_base, plan->exact_mean_type, space)) return 0;
        fill_gaps(chunk, plan->size, runs, space->exact);
    }
    if (plan->run_count && !merge_runs(&parts, chunk, batch, job, space)) return 0;
    uint8_t *next = output;
    if (parts.flags.data) next = append_bytes(append_length(next, HAS_FLAGS + parts.flags.size), parts.flags.data, parts.flags.size);
    next = append_bytes(append_length(next, parts.exact.size), parts.exact.data, parts.exact.size);
    size_t size = append_bytes(next, parts.codes.data, parts.codes.size) - output;
    if (!plan->has_16_bit_runs || !plan->run_count) return size;
    size = replace_by_shorter_delta(output, size, chunk, base, plan->delta_type, 0, space->delta);
    Bytes encoded = {output, size};
    return !has_marker(encoded, DELTA_MARKER) || decode_chunk(chunk, NULL, plan, batch->encoding, encoded, base.data) ? size : 0;
}

/* The inputs' digests and the base's checksum follow the last read of those buffers. */
static void run_job(Batch *batch, Job *job, const WorkSpace *space) {
    uint8_t *output = job->encoded ? (uint8_t *)PyBytes_AS_STRING(job->encoded) : space->encoded;
    uint8_t *chunk = job->decoded ? (uint8_t *)PyBytes_AS_STRING(job->decoded) : space->chunk;
    job->size = merge_chunk(output, chunk, batch, job, space);
    for (Py_ssize_t i = 0; i < batch->weight_count; i++) PyMem_RawFree(space->copies[i]), space->copies[i] = NULL;
#ifdef HAS_VECTOR_KERNELS
    if (job->size && batch->with_digests) {
        compute_digest(job->digests[0], chunk, job->plan->size, space->sums);
        compute_digest(job->digests[1], output, job->size, space->sums);
    }
    if (!batch->with_input_digests) return;
    compute_checksum(job->base_checksum, job->base.buf, job->base.len);
    for (Py_ssize_t i = job - batch->jobs; i < batch->weight_count * batch->count; i += batch->count)
        compute_digest(batch->input_digests[i], batch->inputs[i].buf, batch->inputs[i].len, space->sums);
#endif
}

static int parse_weight(Weight *weight, PyObject *item) {
    PyObject *scale;
    if (!PyArg_Parse(item, "(dOd)", &weight->sample_count, &scale, &weight->limit)) return 0;
    weight->scale = scale == Py_None ? NO_CLIPPING : PyFloat_AsDouble(scale);
    return !PyErr_Occurred();
}

static int parse_job(Job *job, const Batch *batch, PyObject *plan, PyObject *base) {
    if (PyBytes_Check(plan)) job->plan = parse_plan((Bytes){(uint8_t *)PyBytes_AS_STRING(plan), PyBytes_GET_SIZE(plan)});
    if (PyObject_GetBuffer(base, &job->base, PyBUF_SIMPLE)) return 0;
    if (!job->plan || job->plan->size != job->base.len)
        return !!PyErr_Format(PyExc_ValueError, "a plan is invalid, or is not that of a base of %zd bytes", job->base.len);
    size_t capacity = get_encoded_capacity(job->plan, batch->encoding);
    return (!batch->with_encoded || (job->encoded = PyBytes_FromStringAndSize(NULL, capacity))) &&
           (!batch->with_decoded || (job->decoded = PyBytes_FromStringAndSize(NULL, job->base.len)));
}

static int has_digests(void) {
#ifdef HAS_VECTOR_KERNELS
    return __builtin_cpu_supports("avx2");
#else
    return 0;
#endif
}

/* The caller releases `batch` even after a failure. */
static int parse_batch(Batch *batch, PyObject *item) {
    PyObject *plans, *bases, *inputs, *parameters, *weights, *default_flags;
    if (!PyTuple_Check(item)) return !!PyErr_Format(PyExc_TypeError, "a batch must be a tuple");
    if (!PyArg_ParseTuple(
            item, "O!O!O!O!pppp", &PyTuple_Type, &plans, &PyTuple_Type, &bases, &PyTuple_Type, &inputs, &PyTuple_Type,
            &parameters, &batch->with_encoded, &batch->with_decoded, &batch->with_digests, &batch->with_input_digests
        ) ||
        !PyArg_ParseTuple(
            parameters, "O!diSdK", &PyTuple_Type, &weights, &batch->divisor, &batch->encoding, &default_flags,
            &batch->limit, &batch->seed
        ))
        return 0;
    Py_ssize_t count = PyTuple_GET_SIZE(plans), weight_count = PyTuple_GET_SIZE(weights), input_count = count * weight_count;
    if (weight_count < 1 || weight_count > MAX_INPUT_COUNT)
        return !!PyErr_Format(PyExc_ValueError, "got %zd weights, expected 1 to %d", weight_count, MAX_INPUT_COUNT);
    if (PyTuple_GET_SIZE(bases) != count || PyTuple_GET_SIZE(inputs) != input_count)
        return !!PyErr_Format(PyExc_ValueError, "a batch needs %zd bases and %zd inputs", count, input_count);
    if (batch->encoding < LOSSLESS_ENCODING || batch->encoding > INT8_CODE_BITS)
        return !!PyErr_Format(PyExc_ValueError, "encoding must be from 1 to 8, got %d", batch->encoding);
    if ((batch->with_digests || batch->with_input_digests) && !has_digests())
        return !!PyErr_Format(PyExc_ValueError, "the digests need AVX2");
    batch->default_flags = (Bytes){(uint8_t *)PyBytes_AS_STRING(default_flags), PyBytes_GET_SIZE(default_flags)};
    batch->jobs = PyMem_Calloc(count, sizeof(Job)), batch->weights = PyMem_Calloc(weight_count, sizeof(Weight));
    batch->inputs = PyMem_Calloc(input_count, sizeof(Py_buffer)), batch->input_digests = PyMem_Calloc(input_count, DIGEST_BYTES);
    if (!batch->jobs || !batch->weights || !batch->inputs || !batch->input_digests) return !!PyErr_NoMemory();
    batch->count = count, batch->weight_count = weight_count;
    for (Py_ssize_t i = 0; i < weight_count; i++)
        if (!parse_weight(&batch->weights[i], PyTuple_GET_ITEM(weights, i))) return 0;
    for (Py_ssize_t i = 0; i < count; i++)
        if (!parse_job(&batch->jobs[i], batch, PyTuple_GET_ITEM(plans, i), PyTuple_GET_ITEM(bases, i))) return 0;
    for (Py_ssize_t i = 0; i < input_count; i++)
        if (PyObject_GetBuffer(PyTuple_GET_ITEM(inputs, i), &batch->inputs[i], PyBUF_SIMPLE)) return 0;
    return 1;
}

static void release_batch(Batch *batch) {
    for (Job *job = batch->jobs; job < batch->jobs + batch->count; job++) {
        PyBuffer_Release(&job->base);
        Py_XDECREF(job->encoded), Py_XDECREF(job->decoded);
    }
    for (Py_ssize_t i = 0; i < batch->count * batch->weight_count; i++) PyBuffer_Release(&batch->inputs[i]);
    PyMem_Free(batch->jobs), PyMem_Free(batch->weights), PyMem_Free(batch->inputs), PyMem_Free(batch->input_digests);
}

/* Returns the allocation that holds all parts, or NULL. `sums` also serves `apply_flags` and the digests. */
static uint8_t *allocate_work_space(WorkSpace *space, const Batch *batches, Py_ssize_t count) {
    size_t chunk_size = 0, code_size = 0, input_size = 0, input_count = 0;
    for (const Batch *batch = batches; batch < batches + count; batch++) {
        input_count = Py_MAX(input_count, (size_t)batch->weight_count);
        for (const Job *job = batch->jobs; job < batch->jobs + batch->count; job++) {
            chunk_size = Py_MAX(chunk_size, (size_t)job->plan->size);
            code_size = Py_MAX(code_size, get_code_capacity(job->plan, batch->encoding));
        }
        for (Py_ssize_t i = 0; i < batch->count * batch->weight_count; i++)
            input_size = Py_MAX(input_size, (size_t)batch->inputs[i].len);
    }
    size_t encoded_size = 2 * LENGTH_BYTES + chunk_size + code_size, list_size = input_count * sizeof(Input);
    /* A sum has at most four times the bytes of its element. */
    size_t sums_size = 4 * chunk_size + code_size + get_digest_work_size(Py_MAX(encoded_size, input_size));
    size_t sizes[] = {
        sums_size, chunk_size, chunk_size, chunk_size, chunk_size, get_delta_capacity(chunk_size), code_size, code_size,
        encoded_size, input_count * sizeof(uint8_t *), list_size, list_size, list_size,
    };
    enum { PART_COUNT = sizeof(sizes) / sizeof(*sizes) };
    size_t total_size = CACHE_LINE_BYTES;
    for (int i = 0; i < PART_COUNT; i++) total_size += align_size(sizes[i]);
    uint8_t *memory = PyMem_Malloc(total_size), *parts[PART_COUNT];
    if (!memory) return NULL;
    parts[0] = memory + -(uintptr_t)memory % CACHE_LINE_BYTES;
    for (int i = 1; i < PART_COUNT; i++) parts[i] = parts[i - 1] + align_size(sizes[i - 1]);
    *space = (WorkSpace){
        parts[0], parts[1], parts[2], parts[3], parts[4], parts[5], parts[6], parts[7], parts[8],
        memset(parts[9], 0, sizes[9]), (Input *)parts[10], (Input *)parts[11], (Input *)parts[12],
    };
    return memory;
}

static int append_item(PyObject *list, PyObject *item) {
    int is_appended = item && !PyList_Append(list, item);
    Py_XDECREF(item);
    return is_appended;
}

static PyObject *take_job_result(Job *job) {
    if (!job->size) Py_RETURN_NONE;
    if (job->encoded && _PyBytes_Resize(&job->encoded, job->size)) return NULL;
    return Py_BuildValue(
        "NNy#y#", job->encoded ? Py_NewRef(job->encoded) : PyBytes_FromString(""),
        job->decoded ? Py_NewRef(job->decoded) : PyBytes_FromString(""), job->digests[0], (Py_ssize_t)DIGEST_BYTES,
        job->digests[1], (Py_ssize_t)DIGEST_BYTES
    );
}

static PyObject *take_batch_result(Batch *batch) {
    Py_ssize_t digests_size = batch->with_input_digests * batch->count * batch->weight_count * DIGEST_BYTES;
    PyObject *result = Py_BuildValue("[]y#[]", batch->input_digests, digests_size);
    for (Job *job = batch->jobs; result && job < batch->jobs + batch->count; job++) {
        const char *checksum = (const char *)job->base_checksum;
        int is_taken = append_item(PyTuple_GET_ITEM(result, 0), take_job_result(job));
        if (is_taken && batch->with_input_digests)
            is_taken = append_item(PyTuple_GET_ITEM(result, 2), PyBytes_FromStringAndSize(checksum, sizeof(job->base_checksum)));
        if (!is_taken) Py_CLEAR(result);
    }
    return result;
}

static PyObject *call_merge_batches(PyObject *module, PyObject *arguments) {
    PyObject *tuple, *results = NULL;
    if (!PyArg_ParseTuple(arguments, "O!", &PyTuple_Type, &tuple)) return NULL;
    Py_ssize_t count = PyTuple_GET_SIZE(tuple), parsed_count = 0;
    Batch *batches = PyMem_Calloc(count, sizeof(Batch));
    if (!batches) return PyErr_NoMemory();
    while (parsed_count < count && parse_batch(&batches[parsed_count], PyTuple_GET_ITEM(tuple, parsed_count)))
        parsed_count++;
    if (parsed_count == count) {
        WorkSpace space;
        uint8_t *memory = allocate_work_space(&space, batches, count);
        Py_BEGIN_ALLOW_THREADS
        for (Batch *batch = batches; memory && batch < batches + count; batch++)
            for (Job *job = batch->jobs; job < batch->jobs + batch->count; job++) run_job(batch, job, &space);
        Py_END_ALLOW_THREADS
        results = memory ? PyList_New(0) : PyErr_NoMemory();
        PyMem_Free(memory);
    }
    for (Py_ssize_t i = 0; results && i < count; i++)
        if (!append_item(results, take_batch_result(&batches[i]))) Py_CLEAR(results);
    for (Py_ssize_t i = 0; i < count; i++) release_batch(&batches[i]);
    PyMem_Free(batches);
    return results;
}

PyMethodDef merging_methods[] = {
    {"merge_batches", call_merge_batches, METH_VARARGS, NULL},
    {NULL, NULL, 0, NULL},
};
