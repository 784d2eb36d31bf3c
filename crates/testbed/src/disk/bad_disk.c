/* Makes a storage node's disk misbehave, from outside the product. Start the node with this library
 * in LD_PRELOAD; then, for as long as one of these files lies beside its data folder F:
 *
 *   F.slow      every fsync takes 100 ms longer
 *   F.full      every write fails with ENOSPC
 *   F.failing   every fsync fails with EIO
 *   F.tearing   the process dies in a write to its journal, of which only the start arrives
 *
 * Build it with: cc -O2 -shared -fPIC -o bad_disk.so bad_disk.c -ldl
 */
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <limits.h>
#include <signal.h>
#include <stdbool.h>
#include <stdio.h>
#include <string.h>
#include <unistd.h>

enum { SLOW_MICROS = 100000, LONGEST_FAULT = 16, BLOCK = 4096, TORN_AT = 64 };

static int (*real_fsync)(int), (*real_fdatasync)(int);
static ssize_t (*real_pwrite64)(int, const void *, size_t, off64_t);

__attribute__((constructor)) static void find_real_calls(void) {
    real_fsync = dlsym(RTLD_NEXT, "fsync");
    real_fdatasync = dlsym(RTLD_NEXT, "fdatasync");
    real_pwrite64 = dlsym(RTLD_NEXT, "pwrite64");
}

static bool find_path(int fd, char *path) {
    char link[32];
    snprintf(link, sizeof link, "/proc/self/fd/%d", fd);
    return readlink(link, path, PATH_MAX) > 0 && path[0] == '/';
}

/* `fd` is the data folder itself, or a file in it. */
static bool suffers(int fd, bool is_folder, const char *fault) {
    char path[PATH_MAX + LONGEST_FAULT] = {0};
    if (!find_path(fd, path)) return false;
    strcpy(is_folder ? strchr(path, 0) : strrchr(path, '/'), fault);
    return access(path, F_OK) == 0;
}

static int sync_badly(int (*real)(int), int fd, bool is_folder) {
    if (suffers(fd, is_folder, ".failing")) return errno = EIO, -1;
    if (suffers(fd, is_folder, ".slow")) usleep(SLOW_MICROS);
    return real(fd);
}

/* A node calls fsync on its folder, and fdatasync on its files. */
int fsync(int fd) { return sync_badly(real_fsync, fd, true); }
int fdatasync(int fd) { return sync_badly(real_fdatasync, fd, false); }

/* Lets a write pass if the tear would take nothing from it. */
static void tear(int fd, const char *bytes, size_t length, off64_t offset) {
    static _Alignas(BLOCK) char torn[BLOCK];
    char path[PATH_MAX + 1] = {0};
    static const char zeros[BLOCK];
    if (length < BLOCK || !memcmp(bytes + TORN_AT, zeros, BLOCK - TORN_AT)) return;
    if (!find_path(fd, path) || !strstr(path, "-journal")) return;
    memcpy(torn, bytes, TORN_AT);
    real_pwrite64(fd, torn, BLOCK, offset);
    raise(SIGKILL);
}

ssize_t pwrite64(int fd, const void *bytes, size_t length, off64_t offset) {
    if (suffers(fd, false, ".full")) return errno = ENOSPC, -1;
    if (suffers(fd, false, ".tearing")) tear(fd, bytes, length, offset);
    return real_pwrite64(fd, bytes, length, offset);
}
