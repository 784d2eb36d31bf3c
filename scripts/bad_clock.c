/* Gives one process clocks of its own, from outside the product. The machine's are not touched.
 * Start it with this library in LD_PRELOAD, and with:
 *
 *   CLOCK_RATE   how fast its clocks run, such as 1.08
 *   CLOCK_SHIFT  the seconds by which its time of day is wrong
 *
 * A node reads the time from the vDSO without asking libc, so the library redirects the process's private
 * copy of that function. For x86-64 only. Build it with: cc -O2 -shared -fPIC -o bad_clock.so bad_clock.c -ldl
 */
#define _GNU_SOURCE
#include <dlfcn.h>
#include <linux/futex.h>
#include <stdarg.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <time.h>

static const int64_t SECOND = 1000000000;
static long (*real_syscall)(long, ...);
static int64_t began[CLOCK_BOOTTIME + 1], shift;
static double rate;

static int64_t nanos(const struct timespec *time) { return time->tv_sec * SECOND + time->tv_nsec; }
static struct timespec spec(int64_t nanos) { return (struct timespec){nanos / SECOND, nanos % SECOND}; }

static int read_clock(clockid_t clock, struct timespec *time) {
    if (real_syscall(SYS_clock_gettime, clock, time)) return -1;
    if (clock == CLOCK_REALTIME) *time = spec(nanos(time) + shift);
    if (clock == CLOCK_MONOTONIC || clock == CLOCK_BOOTTIME)
        *time = spec(began[clock] + (int64_t)((nanos(time) - began[clock]) * rate));
    return 0;
}

/* The kernel keeps the true time, so a deadline must be turned back into it. */
long syscall(long number, ...) {
    long a[6];
    struct timespec deadline;
    va_list list;
    va_start(list, number);
    for (int i = 0; i < 6; i++) a[i] = va_arg(list, long);
    va_end(list);
    if (number == SYS_futex && (int)(a[1] & ~FUTEX_PRIVATE_FLAG) == FUTEX_WAIT_BITSET && a[3]) {
        deadline = spec(began[CLOCK_MONOTONIC] + (int64_t)((nanos((void *)a[3]) - began[CLOCK_MONOTONIC]) / rate));
        a[3] = (long)&deadline;
    }
    return real_syscall(number, a[0], a[1], a[2], a[3], a[4], a[5]);
}

static void redirect(void *function, void *target) {
    unsigned char jump[] = {0x48, 0xb8, 0, 0, 0, 0, 0, 0, 0, 0, 0xff, 0xe0}; /* movabs rax, target; jmp rax */
    uintptr_t start = 0, end = 0;
    char line[4096];
    FILE *maps = fopen("/proc/self/maps", "r");
    while (fgets(line, sizeof line, maps))
        if (strstr(line, "[vdso]")) sscanf(line, "%lx-%lx", &start, &end);
    fclose(maps);
    if (!function || mprotect((void *)start, end - start, PROT_READ | PROT_WRITE | PROT_EXEC)) perror("bad_clock"), exit(1);
    memcpy(jump + 2, &target, sizeof target);
    memcpy(function, jump, sizeof jump);
}

__attribute__((constructor)) static void take_over_the_clocks(void) {
    struct timespec time;
    real_syscall = dlsym(RTLD_NEXT, "syscall");
    rate = atof(getenv("CLOCK_RATE") ?: "1");
    shift = atoll(getenv("CLOCK_SHIFT") ?: "0") * SECOND;
    for (clockid_t clock = 0; clock <= CLOCK_BOOTTIME; clock++) {
        clock_gettime(clock, &time);
        began[clock] = nanos(&time);
    }
    redirect(dlsym(dlopen("linux-vdso.so.1", RTLD_LAZY | RTLD_NOLOAD), "__vdso_clock_gettime"), read_clock);
}
