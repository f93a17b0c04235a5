/* The Python module `_forks`, whose interface _forks.pyi describes. Its handlers also run for a fork by native code. */
#include <Python.h>

#include <fcntl.h>
#include <pthread.h>
#include <stdlib.h>
#include <unistd.h>

/* Any thread may fork, also without the GIL. */
static pthread_mutex_t mutex = PTHREAD_MUTEX_INITIALIZER;
static int *descriptors;
static size_t descriptor_count;

static void lock_descriptors(void) { pthread_mutex_lock(&mutex); }

static void unlock_descriptors(void) { pthread_mutex_unlock(&mutex); }

/* The child's Python objects still own the numbers, so each one must stay open. */
static void replace_descriptors(void) {
    int null_descriptor = descriptor_count ? open("/dev/null", O_RDWR | O_CLOEXEC) : -1;
    if (null_descriptor >= 0) {
        for (size_t index = 0; index < descriptor_count; index++) dup3(null_descriptor, descriptors[index], O_CLOEXEC);
        close(null_descriptor);
    }
    descriptor_count = 0;
    unlock_descriptors();
}

static PyObject *add_descriptor(PyObject *module, PyObject *argument) {
    int descriptor = PyObject_AsFileDescriptor(argument);
    if (descriptor < 0) return NULL;
    lock_descriptors();
    int *resized = realloc(descriptors, (descriptor_count + 1) * sizeof *descriptors);
    if (resized) (descriptors = resized)[descriptor_count++] = descriptor;
    unlock_descriptors();
    return resized ? Py_NewRef(Py_None) : PyErr_NoMemory();
}

static PyObject *remove_descriptor(PyObject *module, PyObject *argument) {
    int descriptor = PyObject_AsFileDescriptor(argument);
    if (descriptor < 0) return NULL;
    lock_descriptors();
    for (size_t index = descriptor_count; index-- > 0;)
        if (descriptors[index] == descriptor) descriptors[index] = descriptors[--descriptor_count];
    unlock_descriptors();
    Py_RETURN_NONE;
}

static PyMethodDef methods[] = {
    {"add_descriptor", add_descriptor, METH_O}, {"remove_descriptor", remove_descriptor, METH_O}, {NULL}};

static struct PyModuleDef definition = {PyModuleDef_HEAD_INIT, "_forks", NULL, -1, methods};

PyMODINIT_FUNC PyInit__forks(void) {
    /* A second registration would lock the mutex twice. */
    static int is_registered;
    if (!is_registered && pthread_atfork(lock_descriptors, unlock_descriptors, replace_descriptors))
        return PyErr_NoMemory();
    is_registered = 1;
    return PyModule_Create(&definition);
}
