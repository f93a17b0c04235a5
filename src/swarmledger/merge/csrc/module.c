/* The Python module `_native`: it checks sizes, allocates the result and runs the kernels without the GIL.
 *
 * A decoder returns None for malformed input. ValueError means that the caller passed inconsistent arguments.
 */
#define PY_SSIZE_T_CLEAN
#include <Python.h>

#include "chunks.h"

typedef struct {
    Py_buffer *buffers;
    Input *inputs;
    size_t count;
} InputList;

static Bytes get_bytes(const Py_buffer *buffer) { return (Bytes){buffer->buf, (size_t)buffer->len}; }

static uint8_t *get_output(PyObject *result) { return (uint8_t *)PyBytes_AS_STRING(result); }

static PyObject *raise_argument_error(void) {
    return PyErr_Format(PyExc_ValueError, "the element types or buffer sizes are invalid");
}

static PyObject *allocate_result(int are_arguments_valid, size_t size) {
    return are_arguments_valid ? PyBytes_FromStringAndSize(NULL, (Py_ssize_t)size) : raise_argument_error();
}

static PyObject *finish_decoding(PyObject *result, int is_valid) {
    if (!result || is_valid) return result;
    Py_DECREF(result);
    Py_RETURN_NONE;
}

static PyObject *finish_encoding(PyObject *result, size_t size, double squared_distance) {
    if (!result || _PyBytes_Resize(&result, (Py_ssize_t)size) < 0) return NULL;
    return Py_BuildValue("Nd", result, squared_distance);
}

static void release_inputs(InputList *list) {
    while (list->count) PyBuffer_Release(&list->buffers[--list->count]);
    PyMem_Free(list->buffers);
    PyMem_Free(list->inputs);
}

/* Reads a tuple of (encoded, sample_count, scale or None[, code_bits]). The caller always releases `list`. */
static int parse_inputs(InputList *list, PyObject *tuple) {
    size_t count = (size_t)PyTuple_GET_SIZE(tuple);
    if (count > MAX_INPUT_COUNT)
        return !!PyErr_Format(PyExc_ValueError, "got %zu inputs; the limit is %d", count, MAX_INPUT_COUNT);
    list->buffers = PyMem_New(Py_buffer, count), list->inputs = PyMem_New(Input, count);
    if (!list->buffers || !list->inputs) return !!PyErr_NoMemory();
    while (list->count < count) {
        Py_buffer *buffer = &list->buffers[list->count];
        Input *input = &list->inputs[list->count];
        PyObject *scale;
        PyObject *item = PyTuple_GET_ITEM(tuple, list->count);
        input->code_bits = 0;
        if (!PyArg_ParseTuple(item, "y*dO|i", buffer, &input->sample_count, &scale, &input->code_bits)) return 0;
        list->count++;
        if (input->code_bits && (input->code_bits < 2 || input->code_bits > 8))
            return !!PyErr_Format(PyExc_ValueError, "code_bits must be 0 or from 2 to 8, got %d", input->code_bits);
        input->encoded = get_bytes(buffer);
        input->scale = scale == Py_None ? NO_CLIPPING : PyFloat_AsDouble(scale);
        if (PyErr_Occurred()) return 0;
    }
    return 1;
}

static int is_array_valid(const Py_buffer *base, int type) {
    return type >= 0 && type < TYPE_COUNT && base->len && base->len % get_width(type) == 0;
}

static PyObject *call_sum_deltas(PyObject *module, PyObject *arguments) {
    PyObject *tuple, *result = NULL;
    Py_buffer base;
    InputList list = {0};
    int type, is_valid = 0;
    if (!PyArg_ParseTuple(arguments, "O!y*i", &PyTuple_Type, &tuple, &base, &type)) return NULL;
    size_t size = base.len / get_width(type) * sizeof(double);
    if (parse_inputs(&list, tuple)) result = allocate_result(is_array_valid(&base, type) && type <= F16, size);
    Py_BEGIN_ALLOW_THREADS
    if (result) is_valid = sum_deltas((double *)get_output(result), list.inputs, list.count, get_bytes(&base), type);
    Py_END_ALLOW_THREADS
    release_inputs(&list), PyBuffer_Release(&base);
    return finish_decoding(result, is_valid);
}

/* A Quantization with the totals of its runs. */
typedef struct {
    Quantization quantization;
    size_t element_count, byte_count, end_offset;
} RunTable;

/* A PyArg converter for (runs, code_bits). The runs must be non-empty floats in ascending order. */
static int parse_runs(PyObject *tuple, RunTable *table) {
    PyObject *runs;
    int code_bits;
    if (!PyArg_ParseTuple(tuple, "Si", &runs, &code_bits)) return 0;
    size_t run_count = PyBytes_GET_SIZE(runs) / sizeof(Run);
    *table = (RunTable){.quantization = {(const Run *)PyBytes_AS_STRING(runs), run_count, code_bits}};
    int is_valid = code_bits >= 2 && code_bits <= 8;
    for (size_t i = 0; is_valid && i < run_count; i++) {
        Run run = table->quantization.runs[i];
        is_valid = (uint64_t)run.type <= F16 && run.offset >= (int64_t)table->end_offset &&
                   run.offset < INT64_C(1) << 56 && run.count > 0 && run.count < INT64_C(1) << 52 && run.position >= 0;
        size_t byte_count = (size_t)run.count * get_width(run.type);
        table->element_count += run.count, table->byte_count += byte_count, table->end_offset = run.offset + byte_count;
    }
    if (!is_valid) PyErr_SetString(PyExc_ValueError, "the runs or the code size are invalid");
    return is_valid;
}

static PyObject *call_quantize_differences(PyObject *module, PyObject *arguments) {
    RunTable table;
    Py_buffer differences, base;
    unsigned long long seed;
    size_t size = 0;
    double squared_distance = 0;
    if (!PyArg_ParseTuple(arguments, "O&y*y*K", parse_runs, &table, &differences, &base, &seed)) return NULL;
    int is_valid = (size_t)differences.len == table.element_count * sizeof(double) &&
                   table.end_offset <= (size_t)base.len;
    PyObject *result = allocate_result(is_valid, get_quantized_capacity(table.quantization));
    Py_BEGIN_ALLOW_THREADS
    if (result)
        size = quantize(
            get_output(result), table.quantization, differences.buf, 1, base.buf, 0, seed, &squared_distance
        );
    Py_END_ALLOW_THREADS
    PyBuffer_Release(&differences), PyBuffer_Release(&base);
    return result && _PyBytes_Resize(&result, (Py_ssize_t)size) == 0 ? result : NULL;
}

static PyObject *call_sum_codes(PyObject *module, PyObject *arguments) {
    PyObject *tuple, *result = NULL;
    RunTable table;
    Py_buffer base;
    InputList list = {0};
    int is_valid = 0;
    if (!PyArg_ParseTuple(arguments, "O&O!y*", parse_runs, &table, &PyTuple_Type, &tuple, &base)) return NULL;
    if (parse_inputs(&list, tuple))
        result = allocate_result(table.end_offset <= (size_t)base.len, table.element_count * sizeof(double));
    Py_BEGIN_ALLOW_THREADS
    if (result)
        is_valid = sum_codes((double *)get_output(result), table.quantization, list.inputs, list.count, base.buf);
    Py_END_ALLOW_THREADS
    release_inputs(&list), PyBuffer_Release(&base);
    return finish_decoding(result, is_valid);
}

static int have_size(InputList list, size_t size) {
    int is_equal = 1;
    for (size_t i = 0; i < list.count; i++) is_equal &= list.inputs[i].encoded.size == size;
    return is_equal;
}

static PyObject *call_average_sums(PyObject *module, PyObject *arguments) {
    PyObject *tuple, *result = NULL;
    InputList list = {0};
    double divisor, limit;
    int is_valid = 0;
    if (!PyArg_ParseTuple(arguments, "O!dd", &PyTuple_Type, &tuple, &divisor, &limit)) return NULL;
    if (parse_inputs(&list, tuple)) {
        size_t size = list.count ? list.inputs[0].encoded.size : 0;
        result = allocate_result(size % sizeof(double) == 0 && have_size(list, size), size);
        Py_BEGIN_ALLOW_THREADS
        if (result)
            is_valid = average_sums(get_output(result), list.inputs, list.count, size / sizeof(double), divisor, limit);
        Py_END_ALLOW_THREADS
    }
    release_inputs(&list);
    return finish_decoding(result, is_valid);
}

static PyObject *call_round_means(PyObject *module, PyObject *arguments) {
    PyObject *tuple, *result = NULL;
    Py_buffer base;
    InputList list = {0};
    double divisor;
    int type;
    if (!PyArg_ParseTuple(arguments, "O!dy*i", &PyTuple_Type, &tuple, &divisor, &base, &type)) return NULL;
    int is_valid = is_array_valid(&base, type) && type >= F32 && type <= F16;
    if (parse_inputs(&list, tuple))
        result = allocate_result(is_valid && have_size(list, base.len / get_width(type) * sizeof(double)), base.len);
    Py_BEGIN_ALLOW_THREADS
    if (result) round_means(get_output(result), list.inputs, list.count, divisor, get_bytes(&base), type);
    Py_END_ALLOW_THREADS
    release_inputs(&list), PyBuffer_Release(&base);
    return result;
}

static PyObject *call_intersect_flags(PyObject *module, PyObject *arguments) {
    PyObject *tuple, *result = NULL;
    RunTable table;
    Py_buffer base;
    InputList list = {0};
    size_t size = 0;
    int is_valid = 0, has_flags = 0;
    if (!PyArg_ParseTuple(arguments, "O&O!y*", parse_runs, &table, &PyTuple_Type, &tuple, &base)) return NULL;
    Quantization quantization = table.quantization;
    if (parse_inputs(&list, tuple))
        result = allocate_result(table.end_offset <= (size_t)base.len, get_flags_capacity(quantization));
    Py_BEGIN_ALLOW_THREADS
    if (result)
        is_valid = intersect_flags(get_output(result), &size, &has_flags, quantization, list.inputs, list.count, base.buf);
    Py_END_ALLOW_THREADS
    release_inputs(&list), PyBuffer_Release(&base);
    if (!result || !is_valid) return finish_decoding(result, 0);
    if (_PyBytes_Resize(&result, (Py_ssize_t)size) < 0) return NULL;
    return Py_BuildValue("NO", result, has_flags ? Py_True : Py_False);
}

/* The kernels that every byte of a model passes through. `run_calls` runs many of them at once. */
typedef enum {
    ENCODE_DELTA, DECODE_DELTA, QUANTIZE_UPDATE, APPLY_CODES, ENCODE_FLAGS, APPLY_FLAGS, KERNEL_COUNT
} Kernel;
static const char *const KERNEL_NAMES[] = {
    "encode_delta", "decode_delta", "quantize_update", "apply_codes", "encode_flags", "apply_flags",
};

/* `input` is an encoder's chunk or a decoder's encoding. `exact` is a decoder's exact part, or the chunk to correct.
 * A kernel sets the fields from `size` on. */
typedef struct {
    Kernel kernel;
    Py_buffer input, base, exact, flags;
    RunTable table;
    int type;
    double limit;
    unsigned long long seed;
    PyObject *output;
    size_t size;
    double squared_distance;
    int is_valid;
} Call;

/* The bytes that a call needs only while it runs. The calls of a batch share them, so that they stay in the cache. */
static size_t get_work_size(const Call *call) {
    size_t size = (size_t)call->base.len;
    if (call->kernel == ENCODE_DELTA) return get_delta_capacity(size);
    return call->kernel == APPLY_FLAGS || call->flags.obj ? get_flags_capacity(call->table.quantization) : 0;
}

/* Parses a (kernel name, arguments) pair. Returns the allocated output, or NULL after an error. */
static PyObject *prepare_call(Call *call, PyObject *pair) {
    const char *name;
    PyObject *arguments;
    Py_buffer *input = &call->input, *base = &call->base;
    RunTable *table = &call->table;
    if (!PyArg_ParseTuple(pair, "sO!", &name, &PyTuple_Type, &arguments)) return NULL;
    while (call->kernel < KERNEL_COUNT && strcmp(name, KERNEL_NAMES[call->kernel])) call->kernel++;
    switch (call->kernel) {
    case ENCODE_DELTA:
        if (!PyArg_ParseTuple(arguments, "y*y*i", input, base, &call->type)) return NULL;
        return allocate_result(is_array_valid(base, call->type) && input->len == base->len, base->len);
    case DECODE_DELTA:
        if (!PyArg_ParseTuple(arguments, "y*y*i", input, base, &call->type)) return NULL;
        return allocate_result(is_array_valid(base, call->type), base->len);
    case QUANTIZE_UPDATE:
        if (!PyArg_ParseTuple(arguments, "O&y*y*dK", parse_runs, table, input, base, &call->limit, &call->seed))
            return NULL;
        return allocate_result(
            input->len == base->len && table->end_offset <= (size_t)base->len,
            get_quantized_capacity(table->quantization)
        );
    case APPLY_CODES:
        if (!PyArg_ParseTuple(arguments, "O&y*y*y*|y*", parse_runs, table, input, base, &call->exact, &call->flags))
            return NULL;
        size_t size = (size_t)base->len;
        return allocate_result(table->end_offset <= size && table->byte_count + call->exact.len == size, size);
    case ENCODE_FLAGS:
        if (!PyArg_ParseTuple(arguments, "O&y*y*", parse_runs, table, input, base)) return NULL;
        return allocate_result(
            input->len == base->len && table->end_offset <= (size_t)base->len, get_flags_capacity(table->quantization)
        );
    case APPLY_FLAGS:
        if (!PyArg_ParseTuple(arguments, "O&y*y*y*", parse_runs, table, input, base, &call->exact)) return NULL;
        return allocate_result(call->exact.len == base->len && table->end_offset <= (size_t)base->len, base->len);
    default:
        return PyErr_Format(PyExc_ValueError, "there is no kernel named %s", name);
    }
}

static void run_call(Call *call, uint8_t *work_space) {
    uint8_t *output = get_output(call->output);
    Bytes input = get_bytes(&call->input), base = get_bytes(&call->base);
    Quantization quantization = call->table.quantization;
    if (call->kernel == ENCODE_DELTA) {
        call->size = encode_delta(work_space, input.data, base, call->type, &call->squared_distance);
        memcpy(output, work_space, call->size);
    } else if (call->kernel == DECODE_DELTA) {
        call->is_valid = decode_delta(output, input, base, call->type);
    } else if (call->kernel == QUANTIZE_UPDATE) {
        call->size =
            quantize(output, quantization, input.data, 0, base.data, call->limit, call->seed, &call->squared_distance);
    } else if (call->kernel == ENCODE_FLAGS) {
        call->size = encode_flags(output, quantization, input.data, base.data), call->is_valid = 1;
    } else if (call->kernel == APPLY_FLAGS) {
        memcpy(output, call->exact.buf, base.size);
        call->is_valid = apply_flags(output, work_space, quantization, input, base.data);
    } else {
        fill_gaps(output, base.size, quantization, call->exact.buf);
        call->is_valid = apply_codes(output, quantization, input, base.data) &&
                         (!call->flags.obj ||
                          apply_flags(output, work_space, quantization, get_bytes(&call->flags), base.data));
    }
}

static PyObject *take_result(Call *call) {
    PyObject *output = call->output;
    call->output = NULL;
    if (call->kernel == ENCODE_DELTA || call->kernel == QUANTIZE_UPDATE)
        return finish_encoding(output, call->size, call->squared_distance);
    if (call->kernel == ENCODE_FLAGS && call->is_valid && _PyBytes_Resize(&output, (Py_ssize_t)call->size) < 0) return NULL;
    return finish_decoding(output, call->is_valid);
}

/* Takes a tuple of (kernel name, arguments). Returns the list of their results. */
static PyObject *call_run_calls(PyObject *module, PyObject *arguments) {
    PyObject *tuple, *results = NULL;
    if (!PyArg_ParseTuple(arguments, "O!", &PyTuple_Type, &tuple)) return NULL;
    Py_ssize_t count = PyTuple_GET_SIZE(tuple), prepared_count = 0;
    Call *calls = PyMem_Calloc(count, sizeof(Call));
    if (!calls) return PyErr_NoMemory();
    size_t work_size = 0, base_size = 0;
    for (; prepared_count < count; prepared_count++) {
        Call *call = &calls[prepared_count];
        if (!(call->output = prepare_call(call, PyTuple_GET_ITEM(tuple, prepared_count)))) break;
        work_size = Py_MAX(work_size, get_work_size(call)), base_size += call->base.len;
    }
    if (prepared_count == count) {
        uint8_t *work_space = PyMem_Malloc(work_size);
        /* The calls of the self-test take a few microseconds, and taking the GIL back may take milliseconds. */
        PyThreadState *state = base_size < 8192 ? NULL : PyEval_SaveThread();
        for (Py_ssize_t i = 0; work_space && i < count; i++) run_call(&calls[i], work_space);
        if (state) PyEval_RestoreThread(state);
        results = work_space ? PyList_New(count) : PyErr_NoMemory();
        PyMem_Free(work_space);
    }
    for (Py_ssize_t i = 0; results && i < count; i++) {
        PyObject *result = take_result(&calls[i]);
        if (result) PyList_SET_ITEM(results, i, result);
        else Py_CLEAR(results);
    }
    for (Call *call = calls; call < calls + count; call++) {
        Py_XDECREF(call->output);
        PyBuffer_Release(&call->input), PyBuffer_Release(&call->base), PyBuffer_Release(&call->exact);
        PyBuffer_Release(&call->flags);
    }
    PyMem_Free(calls);
    return results;
}

static PyMethodDef methods[] = {
    {"run_calls", call_run_calls, METH_VARARGS, NULL},
    {"sum_deltas", call_sum_deltas, METH_VARARGS, NULL},
    {"quantize_differences", call_quantize_differences, METH_VARARGS, NULL},
    {"average_sums", call_average_sums, METH_VARARGS, NULL},
    {"round_means", call_round_means, METH_VARARGS, NULL},
    {"intersect_flags", call_intersect_flags, METH_VARARGS, NULL},
    {"sum_codes", call_sum_codes, METH_VARARGS, NULL},
    {NULL, NULL, 0, NULL},
};
static struct PyModuleDef definition = {PyModuleDef_HEAD_INIT, "_native", NULL, 0, methods};

extern PyMethodDef decoding_methods[];
extern PyMethodDef encoding_methods[];
extern PyMethodDef merging_methods[];
extern PyMethodDef ring_methods[];

PyMODINIT_FUNC PyInit__native(void) {
    PyObject *module = PyModule_Create(&definition);
    if (module && PyModule_AddFunctions(module, decoding_methods) < 0) Py_CLEAR(module);
    if (module && PyModule_AddFunctions(module, encoding_methods) < 0) Py_CLEAR(module);
    if (module && PyModule_AddFunctions(module, merging_methods) < 0) Py_CLEAR(module);
    if (module && PyModule_AddFunctions(module, ring_methods) < 0) Py_CLEAR(module);
    return module;
}
