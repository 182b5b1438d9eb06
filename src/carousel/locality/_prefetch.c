/* Hints that bring a batch's scattered objects into the processor's cache.
 *
 * The interpreter waits for each load from memory before it finds the next. Here each step along
 * the pointers is taken for a whole batch at once, so the waits overlap.
 * Nothing is changed and nothing is returned: prefetch.py says how they are used.
 */

#define Py_BUILD_CORE_MODULE
#include <Python.h>
#include <internal/pycore_dict.h>

#ifdef Py_GIL_DISABLED
#error "another thread could resize a dictionary under these hints"
#endif

#define GROUP 64 /* loads that are begun before the first is awaited */
#define LINE 64
#define MAX_PROBES 3
#define MAX_FIELDS 32

/* A prefetch of any address is harmless. */
static void touch(const void *address) { __builtin_prefetch(address, 1); }

static void touch_object(PyObject *object) {
    touch((char *)object - 16); /* the collector's links */
    touch((char *)object + LINE - 16);
    touch((char *)object + 2 * LINE - 32);
}

/* These objects are on their way. Bring what their fields name. */
static void touch_fields(PyObject **objects, int count) {
    for (int n = 0; n < count; n++) {
        PyObject *object = objects[n];
        void **fields = (void **)(object + 1);
        Py_ssize_t size = (Py_TYPE(object)->tp_basicsize - sizeof(PyObject)) / sizeof(void *);
        if (PyType_IS_GC(Py_TYPE(object)) && !PyType_Check(object)) /* freeing it changes these two */
            touch(((void **)object)[-1]), touch(((void **)object)[-2]);
        if (PyTuple_CheckExact(object))
            fields = (void **)&PyTuple_GET_ITEM(object, 0), size = PyTuple_GET_SIZE(object);
        for (Py_ssize_t field = 0; field < Py_MIN(size, MAX_FIELDS); field++) touch(fields[field]);
    }
}

typedef struct {
    PyDictKeysObject *table;
    size_t hash, perturb, slot;
    PyDictKeyEntry *entry;
} Probe;

static void *index_at(Probe *probe) {
    PyDictKeysObject *table = probe->table;
    probe->slot &= ((size_t)1 << table->dk_log2_size) - 1;
    return table->dk_indices + (probe->slot << (table->dk_log2_index_bytes - table->dk_log2_size));
}

static Py_ssize_t read_index(Probe *probe) {
    void *at = index_at(probe);
    switch (probe->table->dk_log2_index_bytes - probe->table->dk_log2_size) {
    case 0: return *(int8_t *)at;
    case 1: return *(int16_t *)at;
    case 2: return *(int32_t *)at;
    default: return *(int64_t *)at;
    }
}

/* Follows the look-ups as dictobject.c makes them. Returns how many values it has found. */
static int follow(Probe *probes, int count, PyObject **values) {
    int found = 0;
    for (int round = 0; round < MAX_PROBES && count; round++) {
        int left = 0;
        for (int n = 0; n < count; n++) touch(index_at(&probes[n]));
        for (int n = 0; n < count; n++) {
            Py_ssize_t index = read_index(&probes[n]);
            if (index == DKIX_EMPTY || probes[n].table->dk_kind != DICT_KEYS_GENERAL) continue;
            probes[n].entry = index < 0 ? NULL : DK_ENTRIES(probes[n].table) + index;
            touch(probes[n].entry);
            probes[left++] = probes[n];
        }
        count = 0;
        for (int n = 0; n < left; n++) {
            Probe probe = probes[n];
            if (probe.entry && (size_t)probe.entry->me_hash == probe.hash && probe.entry->me_value) {
                touch(probe.entry->me_key);
                touch_object(values[found++] = probe.entry->me_value);
            } else {
                probe.perturb >>= 5;
                probe.slot = probe.slot * 5 + probe.perturb + 1;
                probes[count++] = probe;
            }
        }
    }
    return found;
}

static PyObject *entries(PyObject *module, PyObject *arguments) {
    PyObject *tables, *keys, *values[GROUP], *each[GROUP];
    Probe probes[GROUP];
    if (!PyArg_ParseTuple(arguments, "OO!", &tables, &PyList_Type, &keys)) return NULL;
    int several = PyList_Check(tables);
    Py_ssize_t size = PyList_GET_SIZE(keys);
    if (several) size = Py_MIN(size, PyList_GET_SIZE(tables));
    for (Py_ssize_t first = 0; first < size; first += GROUP) {
        int count = 0, most = Py_MIN(size - first, GROUP);
        for (int n = 0; n < most; n++) {
            touch(each[n] = several ? PyList_GET_ITEM(tables, first + n) : tables);
            touch(PyList_GET_ITEM(keys, first + n));
        }
        for (int n = 0; n < most; n++) {
            PyObject *key = PyList_GET_ITEM(keys, first + n);
            int plain = PyLong_CheckExact(key) || Py_TYPE(key)->tp_hash == PyBaseObject_Type.tp_hash;
            if (!plain || !PyDict_Check(each[n])) continue; /* any other hash could run Python code */
            size_t hash = PyObject_Hash(key);
            probes[count] = (Probe){((PyDictObject *)each[n])->ma_keys, hash, hash, hash, NULL};
            touch(probes[count++].table);
        }
        touch_fields(values, follow(probes, count, values));
    }
    Py_RETURN_NONE;
}

static PyObject *objects(PyObject *module, PyObject *list) {
    PyObject *group[GROUP];
    if (!PyList_Check(list)) return PyErr_Format(PyExc_TypeError, "a list is needed");
    for (Py_ssize_t first = 0; first < PyList_GET_SIZE(list); first += GROUP) {
        int count = Py_MIN(PyList_GET_SIZE(list) - first, GROUP);
        for (int n = 0; n < count; n++) touch_object(group[n] = PyList_GET_ITEM(list, first + n));
        touch_fields(group, count);
    }
    Py_RETURN_NONE;
}

static PyObject *rows(PyObject *module, PyObject *const *arguments, Py_ssize_t count) {
    if (!count || !PyList_Check(arguments[0])) return PyErr_Format(PyExc_TypeError, "a list is needed");
    for (Py_ssize_t column = 1; column < count; column++) {
        Py_buffer view;
        if (PyObject_GetBuffer(arguments[column], &view, PyBUF_STRIDES)) return NULL;
        for (Py_ssize_t n = 0; view.ndim && n < PyList_GET_SIZE(arguments[0]); n++) {
            PyObject *row = PyList_GET_ITEM(arguments[0], n);
            if (!PyLong_CheckExact(row)) continue;
            size_t offset = PyLong_AsUnsignedLongMask(row) * view.strides[0];
            touch((void *)((uintptr_t)view.buf + offset));
        }
        PyBuffer_Release(&view);
    }
    Py_RETURN_NONE;
}

static PyObject *scattered(PyObject *module, PyObject *arguments) {
    PyObject *numbers;
    Py_buffer tables, places, addresses;
    Py_ssize_t row_bytes;
    if (!PyArg_ParseTuple(arguments, "O!y*y*y*n", &PyList_Type, &numbers, &tables, &places, &addresses,
                          &row_bytes))
        return NULL;
    size_t count = Py_MIN(tables.len / sizeof(uint16_t), places.len / sizeof(uint32_t));
    for (Py_ssize_t n = 0; n < PyList_GET_SIZE(numbers); n++) {
        PyObject *number = PyList_GET_ITEM(numbers, n);
        size_t at = PyLong_CheckExact(number) ? PyLong_AsUnsignedLongMask(number) : count;
        if (at >= count) continue;
        size_t table = ((uint16_t *)tables.buf)[at], place = ((uint32_t *)places.buf)[at];
        if (table < addresses.len / sizeof(uintptr_t))
            touch((void *)(((uintptr_t *)addresses.buf)[table] + place * row_bytes));
    }
    PyBuffer_Release(&tables), PyBuffer_Release(&places), PyBuffer_Release(&addresses);
    Py_RETURN_NONE;
}

static PyMethodDef functions[] = {
    {"entries", entries, METH_VARARGS, NULL},
    {"objects", objects, METH_O, NULL},
    {"rows", (PyCFunction)(void (*)(void))rows, METH_FASTCALL, NULL},
    {"scattered", scattered, METH_VARARGS, NULL},
    {NULL, NULL, 0, NULL},
};

static struct PyModuleDef definition = {PyModuleDef_HEAD_INIT, "_prefetch", NULL, 0, functions};

PyMODINIT_FUNC PyInit__prefetch(void) { return PyModuleDef_Init(&definition); }
