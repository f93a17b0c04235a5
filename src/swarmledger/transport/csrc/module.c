/* The Python module `_streams`. _streams.pyi describes its interface, and only the event loop's thread uses it. */
#include "poller.h"

#include <stddef.h>
#include <sys/ioctl.h>

typedef struct {
    PyObject_HEAD
    Poller poller;
    int is_started;
} PollerObject;

typedef struct {
    PyObject_HEAD
    Channel channel;
    /* Owns `channel.stream.ssl`. */
    PyObject *tls;
    /* These two are set while the stream is open. */
    PollerObject *poller;
    Py_buffer traffic;
    size_t bulk_frame_count;
} StreamObject;

/* Exports the payload of `frame` as a buffer. */
typedef struct {
    PyObject_HEAD
    ReceivedFrame *frame;
} PayloadObject;

static PyObject *raise_os_error(int error_number) {
    errno = error_number;
    return PyErr_SetFromErrno(PyExc_OSError);
}

/* Payload. */

static int get_payload_buffer(PayloadObject *self, Py_buffer *view, int flags) {
    return PyBuffer_FillInfo(view, (PyObject *)self, self->frame->data, self->frame->payload_size, 0, flags);
}

static void free_payload(PayloadObject *self) {
    free(self->frame);
    PyObject_Free(self);
}

static PyTypeObject payload_type = {
    PyVarObject_HEAD_INIT(NULL, 0) "_streams.Payload",
    .tp_basicsize = sizeof(PayloadObject),
    .tp_dealloc = (destructor)free_payload,
    .tp_as_buffer = &(PyBufferProcs){(getbufferproc)get_payload_buffer},
};

/* Returns (header, payload). Takes over `frame`, even if it fails. */
static PyObject *convert_frame(ReceivedFrame *frame) {
    PayloadObject *owner = PyObject_New(PayloadObject, &payload_type);
    if (!owner) {
        free(frame);
        return NULL;
    }
    owner->frame = frame;
    PyObject *payload = frame->payload_size ? PyMemoryView_FromObject((PyObject *)owner) : PyBytes_FromString("");
    PyObject *result = Py_BuildValue("y#N", frame->data + frame->payload_size, (Py_ssize_t)frame->header_size, payload);
    Py_DECREF(owner);
    return result;
}

/* Poller. */

static PyObject *create_poller(PyTypeObject *type, PyObject *arguments, PyObject *keywords) {
    PollerObject *self = (PollerObject *)type->tp_alloc(type, 0);
    if (!self) return NULL;
    int error = start_poller(&self->poller);
    self->is_started = !error;
    if (!error) return (PyObject *)self;
    Py_DECREF(self);
    return raise_os_error(error);
}

static void free_poller(PollerObject *self) {
    if (self->is_started) stop_poller(&self->poller);
    Py_TYPE(self)->tp_free(self);
}

static PyObject *get_event_descriptor(PollerObject *self, void *unused) {
    return PyLong_FromLong(self->poller.event_descriptor);
}

static PyObject *take_notified_streams(PollerObject *self, PyObject *unused) {
    Channel *channels[MAX_EVENT_COUNT];
    /* The list exists first, because its allocation may collect a stream. */
    PyObject *streams = PyList_New(0);
    size_t count = streams ? take_notified_channels(&self->poller, channels) : 0;
    for (size_t i = 0; streams && i < count; i++)
        if (PyList_Append(streams, (PyObject *)((char *)channels[i] - offsetof(StreamObject, channel))))
            Py_CLEAR(streams);
    return streams;
}

static PyTypeObject poller_type = {
    PyVarObject_HEAD_INIT(NULL, 0) "_streams.Poller",
    .tp_basicsize = sizeof(PollerObject),
    .tp_new = create_poller,
    .tp_dealloc = (destructor)free_poller,
    .tp_getset = (PyGetSetDef[]){{"event_descriptor", (getter)get_event_descriptor}, {NULL}},
    .tp_methods = (PyMethodDef[]){{"take_notified_streams", (PyCFunction)take_notified_streams, METH_NOARGS}, {NULL}},
};

/* Stream. */

static void free_sent_frame(SentFrame *frame) {
    while (frame->buffer_count) PyBuffer_Release(&frame->buffers[--frame->buffer_count]);
    PyMem_Free(frame);
}

static void release_sent_frames(StreamObject *self, Queue frames) {
    for (SentFrame *frame; (frame = (SentFrame *)pop_node(&frames));) {
        self->bulk_frame_count -= frame->buffer_count > 1;
        free_sent_frame(frame);
    }
}

static PyObject *create_stream(PyTypeObject *type, PyObject *arguments, PyObject *keywords) {
    PyObject *create_tls;
    if (!PyArg_ParseTuple(arguments, "O", &create_tls)) return NULL;
    StreamObject *self = (StreamObject *)type->tp_alloc(type, 0);
    if (!self) return NULL;
    take_created_ssl();
    self->tls = PyObject_CallNoArgs(create_tls);
    self->channel.stream.ssl = take_created_ssl();
    if (self->tls && self->channel.stream.ssl) return (PyObject *)self;
    if (self->tls) PyErr_SetString(PyExc_RuntimeError, "create_tls did not create one SSL of the loaded OpenSSL");
    Py_DECREF(self);
    return NULL;
}

static PyObject *call_open(StreamObject *self, PyObject *arguments) {
    Stream *stream = &self->channel.stream;
    PollerObject *poller;
    const char *ciphertext;
    Py_ssize_t size;
    if (stream->traffic) return PyErr_Format(PyExc_ValueError, "the stream was opened before");
    if (!PyArg_ParseTuple(arguments, "O!iy#w*p", &poller_type, &poller, &stream->descriptor, &ciphertext, &size,
                          &self->traffic, &stream->is_loopback))
        return NULL;
    stream->traffic = self->traffic.buf;
    int error = self->traffic.len != sizeof(Traffic) || stream->descriptor < 0 ? EINVAL : 0;
    if (!error) error = open_stream(stream, ciphertext, size) ? add_channel(&poller->poller, &self->channel) : ENOMEM;
    if (error) {
        close_stream(stream);
        PyBuffer_Release(&self->traffic);
        return raise_os_error(error);
    }
    self->poller = (PollerObject *)Py_NewRef(poller);
    Py_RETURN_NONE;
}

static PyObject *call_close(StreamObject *self, PyObject *unused) {
    if (self->poller) {
        ChannelEvents events = remove_channel(&self->poller->poller, &self->channel);
        Py_CLEAR(self->poller);
        PyBuffer_Release(&self->traffic);
        for (Node *frame; (frame = pop_node(&events.received_frames));) free(frame);
        release_sent_frames(self, events.sent_frames);
    }
    Py_RETURN_NONE;
}

static void free_stream(StreamObject *self) {
    Py_DECREF(call_close(self, NULL));
    Py_XDECREF(self->tls);
    Py_TYPE(self)->tp_free(self);
}

static int check_open(StreamObject *self) {
    if (!self->poller) PyErr_SetString(PyExc_ValueError, "the stream is not open");
    return self->poller != NULL;
}

static PyObject *call_send_frame(StreamObject *self, PyObject *buffers) {
    size_t count = PyTuple_GET_SIZE(buffers);
    SentFrame *frame = PyMem_Calloc(1, sizeof(SentFrame) + count * sizeof(Py_buffer));
    if (!frame) return PyErr_NoMemory();
    for (size_t i = 0; i < count; i++) {
        if (PyObject_GetBuffer(PyTuple_GET_ITEM(buffers, i), &frame->buffers[i], PyBUF_SIMPLE)) break;
        frame->buffer_count++;
        frame->unsent_payload_size += i ? frame->buffers[i].len : 0;
    }
    if (!PyErr_Occurred() && (!count || !frame->buffers[0].len || (count > 1 && !frame->unsent_payload_size)))
        PyErr_SetString(PyExc_ValueError, "the prefix or the payload of a frame is empty");
    if (PyErr_Occurred() || !check_open(self)) {
        free_sent_frame(frame);
        return NULL;
    }
    self->bulk_frame_count += count > 1;
    queue_frame(&self->poller->poller, &self->channel, frame);
    release_sent_frames(self, take_sent_frames(&self->poller->poller, &self->channel));
    Py_RETURN_NONE;
}

static PyObject *call_take_events(StreamObject *self, PyObject *unused) {
    if (!check_open(self)) return NULL;
    ChannelEvents events = take_channel_events(&self->poller->poller, &self->channel);
    PyObject *frames = PyList_New(0);
    for (ReceivedFrame *frame; (frame = (ReceivedFrame *)pop_node(&events.received_frames));) {
        self->channel.stream.undelivered_byte_count -= estimate_frame_memory(frame);
        PyObject *item = convert_frame(frame);
        if (frames && (!item || PyList_Append(frames, item))) Py_CLEAR(frames);
        Py_XDECREF(item);
    }
    release_sent_frames(self, events.sent_frames);
    return Py_BuildValue("Ni", frames, events.state);
}

static PyObject *call_resume(StreamObject *self, PyObject *unused) {
    if (!check_open(self)) return NULL;
    resume_channel(&self->poller->poller, &self->channel);
    Py_RETURN_NONE;
}

static PyObject *call_count_unacknowledged_bytes(StreamObject *self, PyObject *unused) {
    int kernel_count = 0;
    if (self->poller) ioctl(self->channel.stream.descriptor, TIOCOUTQ, &kernel_count);
    return PyLong_FromLongLong(self->channel.stream.queued_byte_count + kernel_count);
}

static PyObject *call_create_error(StreamObject *self, PyObject *unused) {
    Stream *stream = &self->channel.stream;
    if (stream->error_text) return PyObject_CallFunction(PyExc_ConnectionError, "s", stream->error_text);
    if (!stream->error_number) Py_RETURN_NONE;
    return PyObject_CallFunction(PyExc_OSError, "is", stream->error_number, strerror(stream->error_number));
}

static int set_max_frame_bytes(StreamObject *self, PyObject *value, void *unused) {
    size_t byte_count = PyLong_AsSize_t(value ? value : Py_None);
    if (PyErr_Occurred()) return -1;
    self->channel.stream.max_frame_bytes = byte_count;
    return 0;
}

#define DEFINE_GETTER(name, expression) \
    static PyObject *get_##name(StreamObject *self, void *unused) { return expression; }

DEFINE_GETTER(tls, Py_NewRef(self->tls))
DEFINE_GETTER(max_frame_bytes, PyLong_FromUnsignedLongLong(self->channel.stream.max_frame_bytes))
DEFINE_GETTER(encrypted_byte_count, PyLong_FromUnsignedLongLong(self->channel.stream.encrypted_byte_count))
DEFINE_GETTER(queued_byte_count, PyLong_FromLongLong(self->channel.stream.queued_byte_count))
DEFINE_GETTER(bulk_frame_count, PyLong_FromSize_t(self->bulk_frame_count))
DEFINE_GETTER(last_received_at, PyFloat_FromDouble(self->channel.stream.last_received_nanoseconds / 1e9))
DEFINE_GETTER(is_receiving_frame, PyBool_FromLong(self->channel.stream.is_receiving_frame))

static PyGetSetDef stream_attributes[] = {
    {"tls", (getter)get_tls},
    {"max_frame_bytes", (getter)get_max_frame_bytes, (setter)set_max_frame_bytes},
    {"encrypted_byte_count", (getter)get_encrypted_byte_count},
    {"queued_byte_count", (getter)get_queued_byte_count},
    {"bulk_frame_count", (getter)get_bulk_frame_count},
    {"last_received_at", (getter)get_last_received_at},
    {"is_receiving_frame", (getter)get_is_receiving_frame},
    {NULL},
};

static PyMethodDef stream_methods[] = {
    {"open", (PyCFunction)call_open, METH_VARARGS},
    {"close", (PyCFunction)call_close, METH_NOARGS},
    {"send_frame", (PyCFunction)call_send_frame, METH_VARARGS},
    {"take_events", (PyCFunction)call_take_events, METH_NOARGS},
    {"resume", (PyCFunction)call_resume, METH_NOARGS},
    {"count_unacknowledged_bytes", (PyCFunction)call_count_unacknowledged_bytes, METH_NOARGS},
    {"create_error", (PyCFunction)call_create_error, METH_NOARGS},
    {NULL},
};

static PyTypeObject stream_type = {
    PyVarObject_HEAD_INIT(NULL, 0) "_streams.Stream",
    .tp_basicsize = sizeof(StreamObject),
    .tp_new = create_stream,
    .tp_dealloc = (destructor)free_stream,
    .tp_getset = stream_attributes,
    .tp_methods = stream_methods,
};

/* The module. */

static PyObject *call_load_libssl(PyObject *module, PyObject *path) {
    static int is_loaded;
    PyObject *encoded_path = NULL;
    if (path != Py_None && !PyUnicode_FSConverter(path, &encoded_path)) return NULL;
    const char *path_text = encoded_path ? PyBytes_AS_STRING(encoded_path) : NULL;
    if (!is_loaded) is_loaded = load_libssl(path_text) && create_bio_method();
    Py_XDECREF(encoded_path);
    return PyBool_FromLong(is_loaded);
}

static PyMethodDef methods[] = {{"load_libssl", call_load_libssl, METH_O}, {NULL}};

static struct PyModuleDef definition = {PyModuleDef_HEAD_INIT, "_streams", NULL, -1, methods};

PyMODINIT_FUNC PyInit__streams(void) {
    PyObject *module = PyModule_Create(&definition);
    if (module && (PyType_Ready(&payload_type) || PyModule_AddType(module, &poller_type) ||
                   PyModule_AddType(module, &stream_type) || PyModule_AddIntMacro(module, STREAM_SUSPENDED) ||
                   PyModule_AddIntMacro(module, STREAM_ENDED)))
        Py_CLEAR(module);
    return module;
}
