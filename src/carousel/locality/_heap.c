/* An allocator that puts small objects which are made together side by side.
 *
 * Python's own reuses whichever block was freed last. When long-lived objects are freed in no order,
 * each new object then lies on a page of its own, and every use of it waits for memory. Here each
 * size has a range of addresses, in which a cursor sweeps over the free blocks. The range grows until
 * a third of it is free, so a sweep finds many blocks on each page. It is in huge pages.
 *
 * Memory is kept for reuse at its size, and not given back to the kernel. Whatever this does not
 * serve goes to the allocator that was there before. journal/leader-throughput.md has the gain.
 */

#include <Python.h>
#include <sys/mman.h>

#ifdef Py_GIL_DISABLED
#error "the cursors rely on the interpreter lock"
#endif

#define GRAIN 16
#define SIZES 16                      /* of 16 to 256 bytes */
#define SPACE ((size_t)1 << 31)       /* of addresses, for each size */
#define SMALL_PAGES ((size_t)2 << 20) /* at the start of each, so that a small process stays small */
#define RUN 64                        /* blocks, whose bits are one word */
#define MAP_BYTES (SPACE / GRAIN / 8)

typedef struct {
    uint64_t *map;       /* a bit for each free block, but for those of the cursor's run */
    uint64_t here;       /* and for those */
    uint32_t cursor, runs;
    size_t free;         /* bits in the map */
} Size;

static char *base;
static Size sizes[SIZES];
static PyMemAllocatorEx before[2];

/* To the next run with a free block. False if there is none, nor room for another. */
static int move_on(Size *size, char *space, size_t bytes) {
    do {
        if (++size->cursor < size->runs) continue;
        int full = (size->runs + 1) * RUN * bytes > SPACE;
        if (size->free && (full || 3 * size->free >= size->runs * RUN)) {
            size->cursor = 0;
        } else if (full) {
            size->cursor = size->runs;
            return 0;
        } else {
            size->map[size->cursor = size->runs++] = UINT64_MAX;
            size->free += RUN;
        }
    } while (!size->map[size->cursor]);
    size->here = size->map[size->cursor];
    size->map[size->cursor] = 0;
    for (uint64_t bits = size->here; bits; bits &= bits - 1, size->free--)
        __builtin_prefetch(space + (size->cursor * RUN + __builtin_ctzll(bits)) * bytes, 1);
    return 1;
}

static void *take(size_t wanted) {
    size_t number = (wanted - 1) / GRAIN, bytes = (number + 1) * GRAIN;
    if (number >= SIZES) return NULL;
    Size *size = &sizes[number];
    char *space = base + number * SPACE;
    if (!size->here && !move_on(size, space, bytes)) return NULL;
    size_t block = size->cursor * RUN + __builtin_ctzll(size->here);
    size->here &= size->here - 1;
    return space + block * bytes;
}

static int is_ours(void *block) { return (uintptr_t)block - (uintptr_t)base < SIZES * SPACE; }

static void *allocate(void *context, size_t bytes) {
    PyMemAllocatorEx *other = context;
    void *block = take(bytes);
    return block ? block : other->malloc(other->ctx, bytes);
}

static void *allocate_zeros(void *context, size_t count, size_t each) {
    PyMemAllocatorEx *other = context;
    void *block = take(count * each); /* the caller has checked for overflow */
    return block ? memset(block, 0, count * each) : other->calloc(other->ctx, count, each);
}

static void release(void *context, void *block) {
    PyMemAllocatorEx *other = context;
    if (is_ours(block)) {
        size_t offset = (char *)block - base, number = offset / SPACE;
        uint32_t index = (uint32_t)(offset % SPACE / GRAIN) / (uint32_t)(number + 1);
        Size *size = &sizes[number];
        uint64_t bit = (uint64_t)1 << index % RUN;
        if (index / RUN == size->cursor) {
            size->here |= bit;
        } else {
            size->map[index / RUN] |= bit;
            size->free++;
        }
    } else {
        other->free(other->ctx, block);
    }
}

static void *resize(void *context, void *block, size_t bytes) {
    PyMemAllocatorEx *other = context;
    if (!block) return allocate(context, bytes);
    if (!is_ours(block)) return other->realloc(other->ctx, block, bytes);
    size_t had = (((char *)block - base) / SPACE + 1) * GRAIN;
    if (bytes <= had && bytes > had / 2) return block;
    void *moved = allocate(context, bytes);
    if (moved) {
        memcpy(moved, block, Py_MIN(had, bytes));
        release(context, block);
    }
    return moved;
}

static PyObject *install(PyObject *module, PyObject *unused) {
    PyMemAllocatorDomain domains[] = {PYMEM_DOMAIN_OBJ, PYMEM_DOMAIN_MEM};
    if (base) Py_RETURN_TRUE;
    char *all = mmap(NULL, SIZES * (SPACE + MAP_BYTES), PROT_READ | PROT_WRITE,
                     MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0);
    if (all == MAP_FAILED) Py_RETURN_FALSE;
    base = all;
    for (size_t number = 0; number < SIZES; number++) {
        madvise(base + number * SPACE + SMALL_PAGES, SPACE - SMALL_PAGES, MADV_HUGEPAGE);
        sizes[number].map = (uint64_t *)(base + SIZES * SPACE + number * MAP_BYTES);
    }
    for (int n = 0; n < 2; n++) {
        PyMemAllocatorEx ours = {&before[n], allocate, allocate_zeros, resize, release};
        PyMem_GetAllocator(domains[n], &before[n]);
        PyMem_SetAllocator(domains[n], &ours);
    }
    Py_RETURN_TRUE;
}

static PyMethodDef functions[] = {
    {"install", install, METH_NOARGS, "For the rest of the process. False if it has no addresses."},
    {NULL, NULL, 0, NULL},
};

static struct PyModuleDef definition = {PyModuleDef_HEAD_INIT, "_heap", NULL, 0, functions};

PyMODINIT_FUNC PyInit__heap(void) { return PyModuleDef_Init(&definition); }
