/* Renames and fsyncs for filing.py, with one release of the interpreter lock for them all. */

#define Py_LIMITED_API 0x030B0000
#include <Python.h>
#include <errno.h>
#include <fcntl.h>
#include <stdio.h>
#include <string.h>
#include <unistd.h>

/* Returns an errno, or 0. */
static int perform(const char *path, const char *target) {
    if (*target) return rename(path, target) ? errno : 0;
    int folder = open(path, O_RDONLY | O_CLOEXEC);
    if (folder < 0) return errno;
    int error = fsync(folder) ? errno : 0;
    close(folder);
    return error;
}

/* Each call is two texts that end in NUL: a path, and its new name or nothing. */
static PyObject *perform_all(PyObject *module, PyObject *arguments) {
    Py_buffer calls, errors;
    if (!PyArg_ParseTuple(arguments, "y*w*", &calls, &errors)) return NULL;
    Py_BEGIN_ALLOW_THREADS
    const char *path = calls.buf, *end = path + calls.len;
    for (int *error = errors.buf, *last = error + errors.len / sizeof *error;
         error < last && path < end; error++) {
        const char *target = path + strlen(path) + 1;
        while ((*error = perform(path, target)) == EINTR) continue;
        path = target + strlen(target) + 1;
    }
    Py_END_ALLOW_THREADS
    PyBuffer_Release(&calls);
    PyBuffer_Release(&errors);
    Py_RETURN_NONE;
}

static PyMethodDef functions[] = {
    {"perform_all", perform_all, METH_VARARGS, "Make the calls in turn, and note their errnos."},
    {NULL, NULL, 0, NULL},
};

static struct PyModuleDef definition = {PyModuleDef_HEAD_INIT, "_filing", NULL, 0, functions};

PyMODINIT_FUNC PyInit__filing(void) { return PyModuleDef_Init(&definition); }
