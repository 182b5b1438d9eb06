/* Takes the steps of transfers without the interpreter lock, on the caller's thread or on its own.
 * steps.py says what each step does. The caller keeps the connection and the steps' buffers alive
 * until it has the outcome. journal/transfer_pool.md has what this gains.
 *
 * The module is given the addresses of the TLS and checksum functions, so it links to no library.
 */

#define Py_LIMITED_API 0x030B0000
#include <Python.h>
#include <endian.h>
#include <errno.h>
#include <fcntl.h>
#include <netinet/in.h>
#include <netinet/tcp.h>
#include <pthread.h>
#include <semaphore.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/sendfile.h>
#include <sys/stat.h>
#include <unistd.h>
#ifdef __SSE2__
#include <emmintrin.h>
#endif

enum { SEND, READ, FILL, FRAME, OPEN, TAKE, SEND_FILE, CREATE, POUR, PIECES, SYNC, RENAME,
       SEND_BODY, FILL_BODY, TAKE_PAGES };
/* Troubles. A positive one is a file's errno. */
enum { HUNG_UP = -1, STALLED = -2, MISMATCH = -3, BAD_PIECE = -4, TOO_LONG = -5, FORGED = -6 };
enum { VERSION = 10, MOST_STEPS = 99, CACHED_BYTES = 1 << 18, STACK_BYTES = 1 << 20 };
/* So many bytes of TLS records are read at once, in a stream that is longer than the least. */
enum { GATHERED_BYTES = 1 << 17, LEAST_GATHERED_BYTES = 1 << 17, MOST_RECORD_BYTES = 19 << 10 };
enum { SPACE_BYTES = CACHED_BYTES + GATHERED_BYTES };
/* A frame of the open data channel has CACHED_BYTES, but for the last of a body, and then a tag. */
enum { TAG_BYTES = 16 };
enum { SSL_WANT_READ = 2, SSL_WANT_WRITE = 3 };

static struct {
    int (*read)(void *tls, void *space, int size);
    int (*write)(void *tls, void *data, int size);
    int (*get_error)(void *tls, int result);
    void (*clear_errors)(void);
    int (*use_socket)(void *tls, int socket);
    void (*use_buffers)(void *tls, void *to_read, void *to_write);
    void *(*buffer_over)(const void *data, int size);
    long (*set_result_at_end)(void *buffer, int result);
    uint32_t (*adler32)(uint32_t sum, const void *data, uint32_t size);
} lent;

/* As in open_data.py. */
typedef struct {
    int (*encrypt)(void *cipher, void *tag, size_t tag_size, const void *secret, size_t secret_size,
                   const void *open, size_t open_size, const void *nonce, const void *key);
    unsigned char key[16];
    uint64_t frames;
} Tagging;

typedef struct {
    int kind;
    char *data;
    int64_t length, size, number;
} Step;

typedef struct {
    int64_t transfer, count;
    int32_t steps_done, trouble;
    uint32_t adler32;
    unsigned char padding[4];
} Outcome;

/* One thread, and its present transfer. */
typedef struct Runner {
    struct Runner *next_idle;
    sem_t called;
    char *space;
    char *pages; /* if not NULL, what is appended is put in this mapping of the file */
    int report_to, socket, ticks, step_count, file, owns_file, is_gathering;
    void *tls;
    Tagging *tagging; /* if bodies go by the open data channel */
    Step steps[MOST_STEPS];
    const char *created;
    Outcome outcome;
} Runner;

static pthread_mutex_t idle_lock = PTHREAD_MUTEX_INITIALIZER;
static Runner *idle; /* The last to fall idle is called first, since its memory is warm. */

static int64_t least(int64_t a, int64_t b) { return a < b ? a : b; }

static int must_wait(Runner *r, int result) {
    int error = lent.get_error(r->tls, result);
    lent.clear_errors();
    return error == SSL_WANT_READ || error == SSL_WANT_WRITE;
}

/* These two move some bytes, and return their count or a trouble. */
static int move_raw(Runner *r, int is_write, char *data, int size, int flags, int ticks) {
    while (ticks--) {
        int count = is_write ? write(r->socket, data, size) : recv(r->socket, data, size, flags);
        if (count > 0) return count;
        if (!count || (errno != EAGAIN && errno != EINTR)) return HUNG_UP;
    }
    return STALLED;
}

static int move(Runner *r, int is_write, char *data, int64_t size, int ticks) {
    int wanted = (int)least(size, CACHED_BYTES);
    if (!r->tls) return move_raw(r, is_write, data, wanted, 0, ticks);
    while (ticks--) {
        int count = (is_write ? lent.write : lent.read)(r->tls, data, wanted);
        if (count > 0) return count;
        if (!must_wait(r, count)) return HUNG_UP;
    }
    return STALLED;
}

/* This function and those that follow return a trouble, or 0. */
static int move_all(Runner *r, int is_write, char *data, int64_t size) {
    for (int count; size; data += count, size -= count)
        if ((count = move(r, is_write, data, size, r->ticks)) < 0) return count;
    return 0;
}

static int move_all_raw(Runner *r, int is_write, char *data, int size) {
    for (int count; size; data += count, size -= count)
        if ((count = move_raw(r, is_write, data, size, MSG_WAITALL, r->ticks)) < 0) return count;
    return 0;
}

static void make_tag(Runner *r, const char *frame, int size, char *tag) {
    uint64_t nonce[2] = {htole64(r->tagging->frames++), 0};
    r->tagging->encrypt(NULL, tag, TAG_BYTES, NULL, 0, frame, size, nonce, r->tagging->key);
}

/* Sends a frame, of which the socket has taken so many bytes already, and its tag. */
static int send_frame(Runner *r, char *frame, int size, int sent) {
    char tag[TAG_BYTES];
    make_tag(r, frame, size, tag);
    int trouble = move_all_raw(r, 1, frame + sent, size - sent);
    return trouble ? trouble : move_all_raw(r, 1, tag, TAG_BYTES);
}

/* Reads a frame into the runner's space. A wrong tag ends the line and the key's use, so the time
 * that the comparison takes tells nobody anything of use.
 */
static int receive_frame(Runner *r, int size) {
    char tag[TAG_BYTES];
    int trouble = move_all_raw(r, 0, r->space, size + TAG_BYTES);
    if (trouble) return trouble;
    make_tag(r, r->space, size, tag);
    return memcmp(tag, r->space + size, TAG_BYTES) ? FORGED : 0;
}

static int move_frames(Runner *r, int is_write, char *data, int64_t size) {
    for (int count, trouble; size; data += count, size -= count) {
        count = (int)least(size, CACHED_BYTES);
        if ((trouble = is_write ? send_frame(r, data, count, 0) : receive_frame(r, count))) return trouble;
        if (!is_write) memcpy(data, r->space, count);
    }
    return 0;
}

/* On a socket, OpenSSL makes two system calls for each record of 16 KB. So during a long stream it
 * reads from a buffer in memory instead, which it frees when it gets another, or its socket back.
 */
static int gather(Runner *r, const char *records, int size) {
    void *buffer = lent.buffer_over(records, size);
    if (!buffer) return HUNG_UP;
    lent.set_result_at_end(buffer, -1); /* which means that more may come */
    lent.use_buffers(r->tls, buffer, buffer);
    r->is_gathering = 1;
    return 0;
}

static int stop_gathering(Runner *r) {
    if (!r->is_gathering) return 0;
    r->is_gathering = 0;
    lent.use_buffers(r->tls, NULL, NULL);
    return lent.use_socket(r->tls, r->socket) ? 0 : HUNG_UP;
}

/* Reads `size` bytes, and counts them off those that are `left` of a stream. The first record is not
 * gathered, since a handshake may be due. Nor is the last, so no byte of what follows is taken.
 */
static int receive(Runner *r, char *data, int64_t size, int64_t *left) {
    char *records = r->space + CACHED_BYTES;
    int count, trouble = 0;
    while (size && !trouble) {
        if (!r->is_gathering) {
            if ((count = move(r, 0, data, size, r->ticks)) < 0) return count;
            if (r->tls && *left - count > LEAST_GATHERED_BYTES) trouble = gather(r, records, 0);
        } else if ((count = lent.read(r->tls, data, (int)least(size, CACHED_BYTES))) <= 0) {
            if (!must_wait(r, count)) return HUNG_UP;
            int sure = (int)least(*left - MOST_RECORD_BYTES, GATHERED_BYTES);
            if (sure < MOST_RECORD_BYTES) trouble = stop_gathering(r);
            else if ((count = move_raw(r, 0, records, sure, MSG_WAITALL, r->ticks)) < 0) return count;
            else trouble = gather(r, records, count);
            continue;
        }
        data += count, size -= count, *left -= count;
    }
    return trouble;
}

static int fill(Runner *r, Step *step) {
    int64_t left = step->length;
    int trouble = receive(r, step->data, left, &left);
    r->outcome.count = step->length - left;
    return trouble;
}

static int read_frame(Runner *r, Step *step) {
    uint64_t length;
    int count = move(r, 0, step->data, sizeof length, step->number ? 1 : r->ticks), trouble;
    if (count < 0) return step->number ? 0 : count;
    if ((trouble = move_all(r, 0, step->data + count, sizeof length - count))) return trouble;
    memcpy(&length, step->data, sizeof length);
    if ((length = le64toh(length)) > step->length - sizeof length) length = 0;
    r->outcome.count = sizeof length + length;
    return move_all(r, 0, step->data + sizeof length, length);
}

static int open_file(Runner *r, Step *step) {
    struct stat facts;
    if ((r->file = open(step->data, O_RDONLY | O_CLOEXEC)) < 0) return errno;
    r->owns_file = 1;
    if (step->size < 0) return 0;
    return fstat(r->file, &facts) ? errno : facts.st_size == step->size ? 0 : MISMATCH;
}

static void close_file(Runner *r) {
    if (r->owns_file) close(r->file);
    r->file = -1, r->owns_file = 0;
}

static void cork(Runner *r, int on) { setsockopt(r->socket, IPPROTO_TCP, TCP_CORK, &on, sizeof on); }

/* The file's pages go to the socket uncopied. If they change meanwhile, the tag is wrong. */
static int send_frame_of_file(Runner *r, off_t at, int size) {
    for (int got = 0, count; got < size; got += count)
        if ((count = pread(r->file, r->space + got, size - got, at + got)) <= 0)
            return count ? errno : MISMATCH;
    ssize_t sent = sendfile(r->socket, r->file, &at, size);
    return send_frame(r, r->space, size, sent < 0 ? 0 : (int)sent);
}

static int send_file(Runner *r, Step *step) {
    off_t at = step->number, end = at + step->size;
    cork(r, 1);
    int trouble = move_all(r, 1, step->data, step->length);
    while (r->tagging && at < end && !trouble) {
        int size = (int)least(end - at, CACHED_BYTES);
        at += (trouble = send_frame_of_file(r, at, size)) ? 0 : size;
    }
    while (at < end && !trouble) {
        /* After trouble in the quick way, the plain one tells if it is the file's or the line's. */
        if (!r->tls && sendfile(r->socket, r->file, &at, end - at) > 0) continue;
        int count = pread(r->file, r->space, least(end - at, CACHED_BYTES), at);
        if (count <= 0) trouble = count ? errno : MISMATCH;
        else trouble = move_all(r, 1, r->space, count);
        at += trouble ? 0 : count;
    }
    r->outcome.count = at - step->number;
    cork(r, 0);
    return trouble;
}

/* Ordinary stores would first read each line of the target from memory, and then crowd the cache. */
static void copy_past_cache(char *to, const char *from, int64_t size) {
    int64_t at = least(-(uintptr_t)to % 64, size);
    memcpy(to, from, at);
#ifdef __SSE2__
    for (; at + 16 <= size; at += 16)
        _mm_stream_si128((__m128i *)(to + at), _mm_loadu_si128((const __m128i *)(from + at)));
    _mm_sfence();
#endif
    memcpy(to + at, from + at, size - at);
}

static int append(Runner *r, const char *data, int64_t size) {
    if (r->pages) return copy_past_cache(r->pages, data, size), r->pages += size, 0;
    for (ssize_t count; size; data += count, size -= count)
        if ((count = write(r->file, data, size)) < 0) return errno;
    return 0;
}

static int keep(Runner *r, const char *data, int64_t size) {
    r->outcome.adler32 = lent.adler32(r->outcome.adler32, data, (uint32_t)size);
    return append(r, data, size);
}

static int drop(Runner *r, const char *data, int64_t size) { return 0; }

static int pour(Runner *r, int64_t size, int (*sink)(Runner *, const char *, int64_t)) {
    int trouble = 0;
    while (size > 0 && !trouble) {
        int64_t count = least(size, CACHED_BYTES);
        if (r->tagging) trouble = receive_frame(r, (int)count), size -= count;
        else trouble = receive(r, r->space, count, &size);
        if (!trouble) trouble = sink(r, r->space, count);
    }
    return trouble;
}

static int pour_pieces(Runner *r, int64_t most) {
    for (int64_t length;; r->outcome.count += length) {
        int trouble = move_all(r, 0, (char *)&length, sizeof length);
        if (trouble) return trouble;
        if ((length = le64toh(length)) < 0) return BAD_PIECE;
        if (!length) return 0;
        int fits = length <= most - r->outcome.count;
        if ((trouble = pour(r, length, fits ? keep : drop))) return trouble;
        if (!fits) return TOO_LONG;
    }
}

static int take_step(Runner *r, Step *step) {
    int result;
    switch (step->kind) {
    case SEND:
        return move_all(r, 1, step->data, step->length);
    case READ:
        close_file(r);
        if ((result = move(r, 0, step->data, step->length, r->ticks)) < 0) return result;
        r->outcome.count = result;
        return 0;
    case FILL:
        return fill(r, step);
    case SEND_BODY:
    case FILL_BODY:
        return move_frames(r, step->kind == SEND_BODY, step->data, step->length);
    case TAKE_PAGES:
        r->pages = (char *)(uintptr_t)step->number;
        return 0;
    case FRAME:
        return read_frame(r, step);
    case OPEN:
        close_file(r);
        return open_file(r, step);
    case TAKE:
        r->file = (int)step->number;
        return 0;
    case SEND_FILE:
        return send_file(r, step);
    case CREATE:
        close_file(r);
        r->file = open(r->created = step->data, O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC, 0666);
        return (r->owns_file = r->file >= 0) ? 0 : errno;
    case POUR:
        r->outcome.adler32 = (uint32_t)step->number;
        result = keep(r, step->data, step->length);
        return result ? result : pour(r, step->size - step->length, keep);
    case PIECES:
        return pour_pieces(r, step->size);
    case SYNC:
        return fsync(r->file) ? errno : 0;
    case RENAME:
        if (r->outcome.adler32 != step->number) return MISMATCH;
        return rename(r->created, step->data) ? errno : 0;
    }
    return EINVAL;
}

static void take_steps(Runner *r) {
    for (Outcome *so_far = &r->outcome; so_far->steps_done < r->step_count; so_far->steps_done++) {
        int trouble = take_step(r, &r->steps[so_far->steps_done]), after = stop_gathering(r);
        if ((so_far->trouble = trouble ? trouble : after)) break;
    }
    close_file(r);
}

static void fall_idle(Runner *r) {
    pthread_mutex_lock(&idle_lock);
    r->next_idle = idle;
    idle = r;
    pthread_mutex_unlock(&idle_lock);
}

static void *run(void *runner) {
    for (Runner *r = runner;;) {
        while (sem_wait(&r->called)) {}
        take_steps(r);
        Outcome outcome = r->outcome;
        int report_to = r->report_to;
        fall_idle(r);
        while (write(report_to, &outcome, sizeof outcome) < 0 && errno == EINTR) {}
    }
    return NULL;
}

/* Returns an idle runner, or a new one. Its thread takes no signals. */
static Runner *hire(void) {
    pthread_mutex_lock(&idle_lock);
    Runner *r = idle;
    if (r) idle = r->next_idle;
    pthread_mutex_unlock(&idle_lock);
    if (r || !(r = malloc(sizeof *r + SPACE_BYTES))) return r;
    r->space = (char *)(r + 1);
    pthread_t thread;
    pthread_attr_t settings;
    sigset_t all, before;
    sem_init(&r->called, 0, 0);
    pthread_attr_init(&settings);
    pthread_attr_setstacksize(&settings, STACK_BYTES);
    sigfillset(&all);
    pthread_sigmask(SIG_SETMASK, &all, &before);
    int error = pthread_create(&thread, &settings, run, r);
    pthread_sigmask(SIG_SETMASK, &before, NULL);
    pthread_attr_destroy(&settings);
    if (!error) return r;
    free(r);
    errno = error;
    return NULL;
}

static int parse_step(PyObject *row, Step *step) {
    Py_buffer data;
    long long size, number;
    if (!PyArg_ParseTuple(row, "iy*LL", &step->kind, &data, &size, &number)) return 0;
    step->data = data.buf, step->length = data.len, step->size = size, step->number = number;
    PyBuffer_Release(&data);
    return 1;
}

/* Gives the runner its transfer, or returns 0 with an exception set. */
static int brief(Runner *r, PyObject *line, PyObject *rows) {
    unsigned long long tls, tagging;
    if (!PyArg_ParseTuple(line, "iKiK", &r->socket, &tls, &r->ticks, &tagging)) return 0;
    if ((r->step_count = (int)PyTuple_Size(rows)) > MOST_STEPS)
        return PyErr_SetString(PyExc_ValueError, "a transfer has too many steps"), 0;
    for (int n = 0; n < r->step_count; n++)
        if (!parse_step(PyTuple_GetItem(rows, n), &r->steps[n])) return 0;
    r->tls = (void *)(uintptr_t)tls, r->pages = NULL, r->file = -1, r->owns_file = r->is_gathering = 0;
    r->tagging = (Tagging *)(uintptr_t)tagging, r->outcome = (Outcome){0};
    return r->step_count >= 0;
}

static PyObject *start(PyObject *module, PyObject *arguments) {
    long long transfer;
    int report_to;
    PyObject *line, *rows;
    if (!PyArg_ParseTuple(arguments, "LiOO", &transfer, &report_to, &line, &rows)) return NULL;
    Runner *r = hire();
    if (!r) return PyErr_SetFromErrno(PyExc_OSError);
    if (!brief(r, line, rows)) return fall_idle(r), NULL;
    r->report_to = report_to, r->outcome.transfer = transfer;
    sem_post(&r->called);
    Py_RETURN_NONE;
}

static PyObject *take(PyObject *module, PyObject *arguments) {
    PyObject *line, *rows, *outcome = NULL;
    Py_buffer space;
    Runner r;
    if (!PyArg_ParseTuple(arguments, "OOw*", &line, &rows, &space)) return NULL;
    if (space.len < SPACE_BYTES) PyErr_SetString(PyExc_ValueError, "the space is too small");
    else if (brief(&r, line, rows)) {
        r.space = space.buf;
        Py_BEGIN_ALLOW_THREADS
        take_steps(&r);
        Py_END_ALLOW_THREADS
        outcome = PyBytes_FromStringAndSize((char *)&r.outcome, sizeof r.outcome);
    }
    PyBuffer_Release(&space);
    return outcome;
}

static PyObject *sum_file(PyObject *module, PyObject *arguments) {
    int file;
    long long most, total = 0;
    uint32_t sum;
    ssize_t count = 0;
    if (!PyArg_ParseTuple(arguments, "iLI", &file, &most, &sum)) return NULL;
    char *space = malloc(CACHED_BYTES);
    if (!space) return PyErr_NoMemory();
    Py_BEGIN_ALLOW_THREADS
    while (total < most && (count = read(file, space, least(most - total, CACHED_BYTES))) > 0)
        sum = lent.adler32(sum, space, (uint32_t)count), total += count;
    Py_END_ALLOW_THREADS
    if (count < 0 && errno != EINTR) PyErr_SetFromErrno(PyExc_OSError);
    free(space);
    return PyErr_Occurred() ? NULL : Py_BuildValue("NI", PyBool_FromLong(count), sum);
}

static PyObject *lend(PyObject *module, PyObject *arguments) {
    int version;
    PyObject *addresses;
    if (!PyArg_ParseTuple(arguments, "iS", &version, &addresses)) return NULL;
    if (version != VERSION || PyBytes_Size(addresses) != sizeof lent)
        return PyErr_Format(PyExc_ImportError, "the module is out of date: install again");
    memcpy(&lent, PyBytes_AsString(addresses), sizeof lent);
    Py_RETURN_NONE;
}

static void forget_runners(void) {
    pthread_mutex_init(&idle_lock, NULL);
    idle = NULL;
}

static PyMethodDef functions[] = {
    {"lend", lend, METH_VARARGS, "Take the addresses of the functions that transfers call."},
    {"start", start, METH_VARARGS, "Start a transfer, whose outcome is written to a pipe."},
    {"sum_file", sum_file, METH_VARARGS, "Add a file's next bytes to an adler32."},
    {"take", take, METH_VARARGS, "Take steps on this thread, and return their outcome."},
    {NULL, NULL, 0, NULL},
};

static struct PyModuleDef definition = {PyModuleDef_HEAD_INIT, "_transfer_pool", NULL, 0, functions};

PyMODINIT_FUNC PyInit__transfer_pool(void) {
    pthread_atfork(NULL, NULL, forget_runners);
    return PyModuleDef_Init(&definition);
}
