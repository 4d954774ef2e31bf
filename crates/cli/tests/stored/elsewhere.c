// Preloaded into every process of a stored network, whose certified directory names `localhost` and fixed ports.
// STORED_HOST is the loopback address that `localhost` then means, so that any number of copies can run at once.
// STORED_SKEW_S, if it is set, is added to the calendar clock.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <netdb.h>
#include <stdlib.h>
#include <string.h>
#include <sys/syscall.h>
#include <sys/time.h>
#include <time.h>
#include <unistd.h>

static long skew_s;
static __typeof__(clock_gettime) *true_clock;

int getaddrinfo(const char *host, const char *port, const struct addrinfo *hints, struct addrinfo **found) {
    __typeof__(getaddrinfo) *look_up = dlsym(RTLD_NEXT, "getaddrinfo");
    return look_up(host && !strcmp(host, "localhost") ? getenv("STORED_HOST") : host, port, hints, found);
}

int clock_gettime(clockid_t clock, struct timespec *time) {
    // The allocator reads the clock before `begin` has run.
    int result = true_clock ? true_clock(clock, time) : syscall(SYS_clock_gettime, clock, time);
    if (clock == CLOCK_REALTIME) time->tv_sec += skew_s;
    return result;
}

// Node's `Date`.
int gettimeofday(struct timeval *time, void *zone) {
    int result = syscall(SYS_gettimeofday, time, zone);
    time->tv_sec += skew_s;
    return result;
}

__attribute__((constructor)) static void begin(void) {
    true_clock = dlsym(RTLD_NEXT, "clock_gettime");
    if (getenv("STORED_SKEW_S")) skew_s = atol(getenv("STORED_SKEW_S"));
}
