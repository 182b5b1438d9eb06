/* The allocator that lost to src/carousel/locality/_heap.c. It runs in place of that file at ca19c9a. */

/* An allocator for small objects that always reuses the block that was freed last.
 *
 * Python's own keeps a list of free blocks in each pool of 16 KB. When long-lived objects are freed
 * in no order, most pools have one free block, so each call reads and relinks the headers of pools
 * that have left the cache. Here a block's address gives its size, and each size has one stack of
 * free blocks, so no call reads anything but the top of a stack. The space is in huge pages.
 *
 * Memory is kept for reuse at its size, and not given back to the kernel. Whatever this does not
 * serve goes to the allocator that was there before.
 */

#include <Python.h>
#include <sys/mman.h>

#ifdef Py_GIL_DISABLED
#error "the stacks rely on the interpreter lock"
#endif

#define GRAIN 16
#define SIZES 16                    /* of 16 to 256 bytes */
#define SPACE ((size_t)1 << 31)     /* of addresses, for each size */
#define SMALL_PAGES ((size_t)2 << 20) /* at the start of each, so that a small process stays small */

typedef struct {
    uint32_t *free; /* offsets in its space */
    uint32_t count, used;
} Size;

static char *base;
static Size sizes[SIZES];
static PyMemAllocatorEx before[2];

static void *take(size_t bytes) {
    size_t number = (bytes - 1) / GRAIN;
    if (number >= SIZES) return NULL;
    Size *size = &sizes[number];
    char *space = base + number * SPACE;
    if (size->count) {
        if (size->count > 4) __builtin_prefetch(space + size->free[size->count - 5], 1);
        return space + size->free[--size->count];
    }
    if (size->used > SPACE - SIZES * GRAIN) return NULL;
    size->used += (number + 1) * GRAIN;
    return space + size->used - (number + 1) * GRAIN;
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
        size_t offset = (char *)block - base;
        Size *size = &sizes[offset / SPACE];
        size->free[size->count++] = offset % SPACE;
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
    size_t stack = SPACE / GRAIN * sizeof(uint32_t);
    if (base) Py_RETURN_TRUE;
    char *all = mmap(NULL, SIZES * (SPACE + stack), PROT_READ | PROT_WRITE,
                     MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0);
    if (all == MAP_FAILED) Py_RETURN_FALSE;
    base = all;
    for (size_t number = 0; number < SIZES; number++) {
        madvise(base + number * SPACE + SMALL_PAGES, SPACE - SMALL_PAGES, MADV_HUGEPAGE);
        sizes[number].free = (uint32_t *)(base + SIZES * SPACE + number * stack);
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
