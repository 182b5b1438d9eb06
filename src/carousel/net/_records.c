/* SSL_read gives one TLS record of 16 KB a call. Called from Python, each call hands over the
 * interpreter lock, and threads that receive side by side then spend their time waking each other.
 * This loop fills a whole buffer without the lock. It is given SSL_read's address, so it links to
 * no TLS library and knows nothing of TLS. See journal/real-bytes.md.
 */

#define Py_LIMITED_API 0x030B0000
#include <Python.h>

#define MOST_BYTES_A_CALL (1 << 20)

typedef int (*reader)(void *connection, void *space, int size);

static PyObject *read_all(PyObject *module, PyObject *arguments) {
    unsigned long long function, connection;
    Py_buffer space;
    Py_ssize_t done = 0;
    if (!PyArg_ParseTuple(arguments, "KKw*", &function, &connection, &space)) {
        return NULL;
    }
    Py_BEGIN_ALLOW_THREADS
    while (done < space.len) {
        Py_ssize_t left = space.len - done;
        int size = left < MOST_BYTES_A_CALL ? (int)left : MOST_BYTES_A_CALL;
        int count = ((reader)(uintptr_t)function)(
            (void *)(uintptr_t)connection, (char *)space.buf + done, size);
        if (count <= 0) {
            break;
        }
        done += count;
    }
    Py_END_ALLOW_THREADS
    PyBuffer_Release(&space);
    return PyLong_FromSsize_t(done);
}

static PyMethodDef functions[] = {
    {"read_all", read_all, METH_VARARGS, "Read until the buffer is full or a call gives nothing."},
    {NULL, NULL, 0, NULL},
};

static struct PyModuleDef definition = {PyModuleDef_HEAD_INIT, "_records", NULL, 0, functions};

PyMODINIT_FUNC PyInit__records(void) { return PyModuleDef_Init(&definition); }
