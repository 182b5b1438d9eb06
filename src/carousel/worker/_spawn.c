/* Starts a command without copying its runner's memory.
 *
 * A fork of the interpreter costs more than a short command does. `posix_spawn` and `vfork` stop
 * the parent, which has to begin tracing the child before that runs. So this child shares the
 * memory, has a stack of its own, and waits for a byte. It then does what `spawning._become` does.
 * journal/one-process-an-attempt.md has what it gains.
 */

#define PY_SSIZE_T_CLEAN
#define Py_LIMITED_API 0x030B0000
#include <Python.h>
#include <errno.h>
#include <fcntl.h>
#include <linux/capability.h>
#include <linux/filter.h>
#include <linux/futex.h>
#include <linux/seccomp.h>
#include <sched.h>
#include <signal.h>
#include <sys/prctl.h>
#include <sys/syscall.h>
#include <unistd.h>

enum { KEEP_SPECULATION = 4 };

/* There is one child at a time. It reads this until its exec. */
static struct {
    PyObject *arguments; /* which own the texts */
    char **programs, **argv, **env, *input, *output;
    int log, gate, opener;
    long long capabilities; /* those that it keeps, or -1 to leave its privileges alone */
    struct sock_fprog filter;
    volatile int error, is_confined;
    pid_t shares_memory; /* the kernel clears it at the exec or the exit */
} child;
static char stack[1 << 16] __attribute__((aligned(16)));

static int disarm(void) {
    struct __user_cap_header_struct header = {_LINUX_CAPABILITY_VERSION_3, 0};
    struct __user_cap_data_struct now[2], kept[2] = {{0}};
    if (syscall(SYS_capget, &header, now)) return -1;
    kept[0].effective = kept[0].permitted = now[0].permitted & child.capabilities;
    return syscall(SYS_capset, &header, kept) || prctl(PR_SET_NO_NEW_PRIVS, 1L, 0L, 0L, 0L);
}

static int filter(void) {
    return syscall(SYS_seccomp, SECCOMP_SET_MODE_FILTER, KEEP_SPECULATION, &child.filter);
}

static int place(int file, int number) { return file < 0 || dup2(file, number) < 0; }

/* Returns only if the command cannot start, with the reason. */
static int execute(void) {
    static const int reset[] = {SIGPIPE, SIGXFSZ, SIGQUIT, SIGTERM, SIGINT, SIGHUP, SIGUSR1};
    const int create = O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC;
    int error = 0;
    sigset_t none;
    char go;
    close(child.opener);
    setsid();
    for (size_t n = 0; n < sizeof reset / sizeof *reset; n++) signal(reset[n], SIG_DFL);
    if (read(child.gate, &go, 1) != 1) return EPIPE;
    if (child.capabilities >= 0 && disarm()) return errno;
    child.is_confined = 1;
    if (place(open(child.input, O_RDONLY | O_CLOEXEC), 0)) return errno;
    if (place(*child.output ? open(child.output, create, 0666) : child.log, 1)) return errno;
    if (place(child.log, 2)) return errno;
    /* Any of its processes may then install a filter, and setuid programs gain nothing. */
    if (child.filter.len && !prctl(PR_SET_NO_NEW_PRIVS, 1L, 0L, 0L, 0L)) filter();
    sigemptyset(&none);
    sigprocmask(SIG_SETMASK, &none, NULL);
    for (char **program = child.programs; *program; program++) {
        execve(*program, child.argv, child.env);
        if (!error && errno != ENOENT && errno != ENOTDIR) error = errno;
    }
    return error ? error : errno;
}

static int become(void *nothing) {
    child.error = execute();
    _exit(127);
}

static int point_at(PyObject *tuple, char ***texts) {
    Py_ssize_t count = PyTuple_Size(tuple);
    char **grown = count < 0 ? NULL : PyMem_Realloc(*texts, (count + 1) * sizeof *grown);
    if (!grown) return count < 0 ? 0 : PyErr_NoMemory() != NULL;
    (*texts = grown)[count] = NULL;
    while (count--)
        if (PyBytes_AsStringAndSize(PyTuple_GetItem(tuple, count), grown + count, NULL)) return 0;
    return 1;
}

static PyObject *start(PyObject *module, PyObject *arguments) {
    Py_ssize_t filter_bytes;
    if (!PyArg_ParseTuple(arguments, "O&O&O&yyiiiLy#", point_at, &child.programs, point_at,
                          &child.argv, point_at, &child.env, &child.input, &child.output,
                          &child.log, &child.gate, &child.opener, &child.capabilities,
                          &child.filter.filter, &filter_bytes)) return NULL;
    Py_XDECREF(child.arguments);
    child.arguments = Py_NewRef(arguments);
    child.filter.len = filter_bytes / sizeof(struct sock_filter);
    child.error = child.is_confined = 0;
    child.shares_memory = 1;
    int pid = clone(become, stack + sizeof stack, CLONE_VM | CLONE_CHILD_CLEARTID | SIGCHLD, NULL,
                    NULL, NULL, &child.shares_memory);
    return pid < 0 ? PyErr_SetFromErrno(PyExc_OSError) : PyLong_FromLong(pid);
}

/* The two share `errno`, so the parent waits. Not for long: the child may need its tracer. */
static PyObject *release(PyObject *module, PyObject *nothing) {
    struct timespec patience = {1, 0};
    if (write(child.opener, ".", 1) == 1)
        syscall(SYS_futex, &child.shares_memory, FUTEX_WAIT, 1, &patience);
    Py_RETURN_NONE;
}

static PyObject *failure(PyObject *module, PyObject *nothing) {
    return Py_BuildValue("ii", child.error, child.is_confined);
}

static PyMethodDef functions[] = {
    {"start", start, METH_VARARGS, "Make the command's process, which waits. Returns its id."},
    {"release", release, METH_NOARGS, "Let it start the command."},
    {"failure", failure, METH_NOARGS, "Why it could not, and whether it was confined by then."},
    {NULL, NULL, 0, NULL},
};

static struct PyModuleDef definition = {PyModuleDef_HEAD_INIT, "_spawn", NULL, 0, functions};

PyMODINIT_FUNC PyInit__spawn(void) { return PyModuleDef_Init(&definition); }
