// Preloaded into a validator by siege.rs. The first line of the file that MISHAPS names holds two numbers: the seconds
// that are added to the calendar clock, and the error with which every write and sync fails from then on, if not 0.
// A third number has the process killed after that many writes, counted from the first batch of its log's next segment.
// A negative error makes syncs slow, and fails those that the validator then leaves to its second thread.
// If there is a file of that name with `.no-rings` after it, io_uring is refused, as in a container. Only then can writes be counted.
// With `.unusable-rings`, a ring can be made, and its use is refused.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <linux/filter.h>
#include <linux/seccomp.h>
#include <pthread.h>
#include <signal.h>
#include <stdatomic.h>
#include <stddef.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/prctl.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

static atomic_long skew;
static atomic_int last_write, lent_error;
static int (*true_clock)(clockid_t, struct timespec *);

int clock_gettime(clockid_t clock, struct timespec *time) {
    int result = true_clock ? true_clock(clock, time) : syscall(SYS_clock_gettime, clock, time);
    if (clock == CLOCK_REALTIME) time->tv_sec += skew;
    return result;
}

static int is_page_of(const char *kind, const char *bytes, size_t length) {
    return length >= 4096 && !memcmp(bytes + 4, kind, 2);
}

// The log, its end mark and the bookmark have one writer, which changes threads while syncs are slow. So its writes are
// told by what they hold. Snapshots and the zeros of a spare segment come in between, and do not count.
ssize_t pwrite64(int file, const void *bytes, size_t length, off64_t at) {
    static atomic_int writes;
    ssize_t result = syscall(SYS_pwrite64, file, bytes, length, at);
    int is_batch = is_page_of("RL", bytes, length), is_bookmark = length < 4096;
    int is_mark = is_page_of("RC", bytes, length) || is_page_of("RE", bytes, length);
    int counts = writes ? is_batch || is_mark || is_bookmark : is_batch && at == 0;
    if (last_write && counts && ++writes == last_write) raise(SIGKILL);
    return result;
}

int fdatasync(int file) {
    char thread[16] = "";
    if (lent_error) usleep(10000), prctl(PR_GET_NAME, thread);
    if (strcmp(thread, "sync")) return syscall(SYS_fdatasync, file);
    errno = lent_error;
    return -1;
}

// The store makes some system calls without the C library, so they are failed in the kernel.
static void fail_calls(int write_call, int error, int syncs_too) {
#define FAIL(call, is_on) \
    BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, call, 0, 1), \
    BPF_STMT(BPF_RET | BPF_K, is_on ? SECCOMP_RET_ERRNO | error : SECCOMP_RET_ALLOW)
    struct sock_filter rules[] = {
        BPF_STMT(BPF_LD | BPF_W | BPF_ABS, offsetof(struct seccomp_data, nr)),
        FAIL(write_call, 1), FAIL(SYS_fdatasync, syncs_too), FAIL(SYS_fsync, syncs_too),
        BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ALLOW),
    };
    struct sock_fprog program = {sizeof rules / sizeof *rules, rules};
    if (prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0) ||
        syscall(SYS_seccomp, SECCOMP_SET_MODE_FILTER, SECCOMP_FILTER_FLAG_TSYNC, &program)) abort();
}

static void *watch(void *path) {
    for (int error = 0, last = 0; !error && !last; usleep(20000)) {
        long seconds;
        FILE *file = fopen(path, "r");
        if (!file) continue;
        if (fscanf(file, "%ld %d %d", &seconds, &error, &last) >= 2) skew = seconds;
        fclose(file);
        if (error > 0) fail_calls(SYS_pwritev2, error, 1);
        if (error < 0) lent_error = -error;
        // Without that call, the store writes through the C library and then syncs.
        if (last || error < 0) fail_calls(SYS_pwritev2, ENOSYS, 0);
        last_write = last;
    }
    return NULL;
}

__attribute__((constructor)) static void begin(void) {
    pthread_t thread;
    true_clock = dlsym(RTLD_NEXT, "clock_gettime");
    char path[4096];
    snprintf(path, sizeof path, "%s.no-rings", getenv("MISHAPS"));
    if (!access(path, F_OK)) fail_calls(SYS_io_uring_setup, EPERM, 0);
    snprintf(path, sizeof path, "%s.unusable-rings", getenv("MISHAPS"));
    if (!access(path, F_OK)) fail_calls(SYS_io_uring_enter, EPERM, 0);
    pthread_create(&thread, NULL, watch, getenv("MISHAPS"));
}
