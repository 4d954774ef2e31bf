// Preloaded into a command. It is killed just before the KILL_AT-th of the calls by which files come, go or last.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <signal.h>
#include <stdatomic.h>
#include <stdlib.h>
#include <sys/stat.h>
#include <unistd.h>

static atomic_int steps;

#define STEP(name, parameters, arguments)                                  \
    int name parameters {                                                  \
        if (++steps == atoi(getenv("KILL_AT"))) kill(getpid(), SIGKILL);   \
        return ((int(*) parameters)dlsym(RTLD_NEXT, #name)) arguments;     \
    }

STEP(fsync, (int file), (file))
STEP(fdatasync, (int file), (file))
STEP(mkdir, (const char *path, mode_t mode), (path, mode))
STEP(unlink, (const char *path), (path))
STEP(rename, (const char *from, const char *to), (from, to))
STEP(linkat, (int at, const char *from, int to_at, const char *to, int flags), (at, from, to_at, to, flags))
