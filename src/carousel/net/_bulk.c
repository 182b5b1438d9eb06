/* Loops that move many TLS records without the interpreter lock.
 *
 * SSL_read gives one record of 16 KB a call. Called from Python, each call hands over the lock, and
 * threads that work side by side then spend their time waking each other. The loops are given the
 * addresses of SSL_read, SSL_write and adler32, so they link to no library and know nothing of TLS.
 * Each stops at any trouble with the connection, which the caller's next call then meets and names.
 * journal/real-bytes.md has what they gain.
 */

#define Py_LIMITED_API 0x030B0000
#include <Python.h>
#include <endian.h>
#include <errno.h>
#include <string.h>
#include <unistd.h>

typedef unsigned long long address;
typedef int (*mover)(void *connection, void *space, int size);
typedef uint32_t (*summer)(uint32_t sum, const void *data, uint32_t size);

static Py_ssize_t least(Py_ssize_t a, Py_ssize_t b) { return a < b ? a : b; }

/* With no function, the connection is a plain socket's descriptor. */
static Py_ssize_t fill(address function, address connection, char *space, Py_ssize_t size) {
    Py_ssize_t done = 0, count = 1;
    while (done < size && count > 0) {
        int wanted = (int)least(size - done, INT_MAX);
        count = function ? ((mover)function)((void *)connection, space + done, wanted)
                         : read((int)connection, space + done, wanted);
        done += count > 0 ? count : 0;
    }
    return done;
}

/* Returns an errno, or 0. */
static int write_all(int file, const char *data, Py_ssize_t size) {
    while (size) {
        Py_ssize_t count = write(file, data, size);
        if (count < 0 && errno != EINTR) return errno;
        if (count > 0) data += count, size -= count;
    }
    return 0;
}

static PyObject *read_all(PyObject *module, PyObject *arguments) {
    address function, connection;
    Py_buffer space;
    Py_ssize_t done;
    if (!PyArg_ParseTuple(arguments, "KKw*", &function, &connection, &space)) return NULL;
    Py_BEGIN_ALLOW_THREADS
    done = fill(function, connection, space.buf, space.len);
    Py_END_ALLOW_THREADS
    PyBuffer_Release(&space);
    return PyLong_FromSsize_t(done);
}

/* A frame is a length in 8 bytes, the lowest first, and then so many bytes. */
static PyObject *read_frame(PyObject *module, PyObject *arguments) {
    address function, connection;
    Py_buffer space;
    Py_ssize_t done;
    uint64_t length;
    if (!PyArg_ParseTuple(arguments, "KKw*", &function, &connection, &space)) return NULL;
    Py_BEGIN_ALLOW_THREADS
    done = fill(function, connection, space.buf, least(sizeof length, space.len));
    if (done == sizeof length) {
        memcpy(&length, space.buf, sizeof length);
        length = le64toh(length);
        if (length <= (uint64_t)(space.len - done))
            done += fill(function, connection, (char *)space.buf + done, length);
    }
    Py_END_ALLOW_THREADS
    PyBuffer_Release(&space);
    return PyLong_FromSsize_t(done);
}

static PyObject *receive_file(PyObject *module, PyObject *arguments) {
    address function, connection, adler32;
    Py_buffer space;
    Py_ssize_t size, done = 0;
    unsigned int sum;
    int file, error = 0;
    if (!PyArg_ParseTuple(arguments, "KKw*inKI", &function, &connection, &space, &file, &size,
                          &adler32, &sum)) return NULL;
    Py_BEGIN_ALLOW_THREADS
    while (done < size && !error) {
        Py_ssize_t wanted = least(size - done, space.len);
        Py_ssize_t count = fill(function, connection, space.buf, wanted);
        sum = ((summer)adler32)(sum, space.buf, (uint32_t)count);
        error = write_all(file, space.buf, count);
        done += count;
        if (!count || count < wanted) break;
    }
    Py_END_ALLOW_THREADS
    PyBuffer_Release(&space);
    errno = error;
    return error ? PyErr_SetFromErrno(PyExc_OSError) : Py_BuildValue("nI", done, sum);
}

static PyObject *send_file(PyObject *module, PyObject *arguments) {
    address function, connection;
    Py_buffer space;
    Py_ssize_t size, done = 0;
    long long offset;
    int file;
    if (!PyArg_ParseTuple(arguments, "KKw*iLn", &function, &connection, &space, &file, &offset,
                          &size)) return NULL;
    Py_BEGIN_ALLOW_THREADS
    while (done < size) {
        Py_ssize_t count = pread(file, space.buf, least(size - done, space.len), offset + done);
        if (count <= 0 || ((mover)function)((void *)connection, space.buf, (int)count) <= 0) break;
        done += count;
    }
    Py_END_ALLOW_THREADS
    PyBuffer_Release(&space);
    return PyLong_FromSsize_t(done);
}

static PyMethodDef functions[] = {
    {"read_all", read_all, METH_VARARGS, "Fill a buffer. Returns the count."},
    {"read_frame", read_frame, METH_VARARGS, "Read a frame, if it fits. Returns the count."},
    {"receive_file", receive_file, METH_VARARGS, "Append to a file. Returns the count and sum."},
    {"send_file", send_file, METH_VARARGS, "Send part of a file. Returns the count."},
    {NULL, NULL, 0, NULL},
};

static struct PyModuleDef definition = {PyModuleDef_HEAD_INIT, "_bulk", NULL, 0, functions};

PyMODINIT_FUNC PyInit__bulk(void) { return PyModuleDef_Init(&definition); }
