// Preloaded into validators. While the file FAIL_WHILE exists, reads of files with FAIL_NAME in their paths fail.
#define _GNU_SOURCE
#include <errno.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>

ssize_t pread64(int file, void *buffer, size_t size, off64_t at) {
    char link[64], path[4096] = "";
    snprintf(link, sizeof link, "/proc/self/fd/%d", file);
    int is_named = readlink(link, path, sizeof path - 1) > 0 && strstr(path, getenv("FAIL_NAME"));
    if (is_named && access(getenv("FAIL_WHILE"), F_OK) == 0) {
        errno = EIO;
        return -1;
    }
    return syscall(SYS_pread64, file, buffer, size, at);
}
