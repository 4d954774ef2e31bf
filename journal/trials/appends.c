// The system calls of one append, for many logs on one disk, beside work that nearly fills the processors.
//   cc -O2 appends.c && ./a.out FOLDER LOGS WORK_US SECONDS WAY...
#define _GNU_SOURCE
#include <fcntl.h>
#include <linux/aio_abi.h>
#include <linux/io_uring.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/resource.h>
#include <sys/syscall.h>
#include <sys/wait.h>
#include <sys/uio.h>
#include <time.h>
#include <unistd.h>
#define N 16384
#define MAX 400
static long now(int c) { struct timespec t; clock_gettime(c, &t); return t.tv_sec * 1000000L + t.tv_nsec / 1000; }
static int cmp(const void *a, const void *b) { return *(int *)a - *(int *)b; }
static char *dir, *buf;
static int make(char *name, int id, long size, int zeros, int direct) {
  char p[200]; sprintf(p, "%s/%s%d", dir, name, id); unlink(p);
  int f = open(p, O_RDWR | O_CREAT | (direct ? O_DIRECT : 0), 0600);
  if (zeros) for (long at = 0; at < size; at += 1 << 18) pwrite(f, buf, size < 1 << 18 ? size : 1 << 18, at);
  else fallocate(f, 0, 0, size);
  fsync(f); return f;
}
static long busy() { long v[8]; FILE *f = fopen("/proc/stat", "r"); fscanf(f, "cpu %ld %ld %ld %ld %ld %ld %ld", v, v+1, v+2, v+3, v+4, v+5, v+6); fclose(f); return v[2] + v[5] + v[6]; }
// Letters: the log's write (d direct, s direct and synchronous, b buffered, a AIO, u io_uring); how many files; whether the
// third is buffered (b); the flush (f the log's, c a clean file's, - none); whether the log is zeroed (z).
int main(int argc, char **argv) {
  dir = argv[1]; int logs = atoi(argv[2]), work = atoi(argv[3]), rounds = atoi(argv[4]) * 33;
  buf = aligned_alloc(4096, 1 << 18); memset(buf, 1, 1 << 18);
  for (int w = 5; w < argc; w++) {
    char *way = argv[w]; int files = way[1] - '0';
    volatile long *sh = mmap(0, 4096 + 4L * logs * MAX, 3, MAP_SHARED | MAP_ANONYMOUS, -1, 0); int *took = (int *)(sh + 512);
    for (int id = 0; id < logs; id++) if (!fork()) {
      int f[3] = {make("log", id, (long)N * rounds, way[4] == 'z', way[0] != 'b'), make("mark", id, 1 << 18, 1, way[0] != 'b'), make("begun", id, 4096, 1, way[2] != 'b')};
      int clean = open(dir, O_RDONLY), n = way[2] == 'b' && files == 3 ? 2 : files; if (way[3] == 'c') clean = open(argv[0], O_RDONLY);
      aio_context_t ctx = 0; struct io_uring_params p = {.flags = 1 << 12 | 1 << 13}; int ring = 0; char *q = 0; struct io_uring_sqe *e = 0;
      if (way[0] == 'a') syscall(SYS_io_setup, 4, &ctx);
      if (way[0] == 'u') { ring = syscall(425, 4, &p); q = mmap(0, 4096, 3, 1, ring, 0); e = mmap(0, 256, 3, 1, ring, IORING_OFF_SQES); for (int i = 0; i < 4; i++) ((int *)(q + p.sq_off.array))[i] = i; }
      __sync_fetch_and_add(sh, 1); while (!sh[1]) usleep(20000);
      long due = sh[1] + id * 30000L / logs; struct rusage r0, r1; getrusage(RUSAGE_SELF, &r0);
      for (int r = 0; r < rounds; r++, due += 30000) {
        long t = now(1); if (due > t) usleep(due - t);
        for (long c = now(3) + work; now(3) < c;) for (volatile int i = 0; i < 30000; i++);
        long at[3] = {(long)r * N, r % 2 << 17, 0}, len[3] = {N, N, 4096}; t = now(1);
        if (n < files) pwrite(f[2], buf, 4096, 0);
        struct iocb cb[3] = {0}, *cbs[3] = {cb, cb + 1, cb + 2}; struct io_event ev[3];
        for (int i = 0; i < n; i++) switch (way[0]) {
          case 'd': pwrite(f[i], buf, len[i], at[i]); break;
          case 's': pwritev2(f[i], &(struct iovec){buf, len[i]}, 1, at[i], RWF_DSYNC); break;
          case 'b': pwrite(f[i], buf, len[i], at[i]); sync_file_range(f[i], at[i], len[i], 2); break;
          case 'a': cb[i] = (struct iocb){.aio_lio_opcode = 1, .aio_fildes = f[i], .aio_buf = (long)buf, .aio_nbytes = len[i], .aio_offset = at[i]}; break;
          case 'u': e[(*(int *)(q + p.sq_off.tail))++ % 4] = (struct io_uring_sqe){.opcode = IORING_OP_WRITE, .fd = f[i], .addr = (long)buf, .len = len[i], .off = at[i]};
        }
        if (way[0] == 'b') for (int i = n; i--;) sync_file_range(f[i], at[i], len[i], 1);
        if (way[0] == 'a') syscall(SYS_io_submit, ctx, n, cbs), syscall(SYS_io_getevents, ctx, n, n, ev, 0);
        if (way[0] == 'u') syscall(426, ring, n, n, 1, 0, 0), *(int *)(q + p.cq_off.head) += n;
        if (way[3] != '-') fdatasync(way[3] == 'c' ? clean : f[0]);
        took[id * rounds + r] = now(1) - t;
      }
      getrusage(RUSAGE_SELF, &r1); __sync_fetch_and_add(sh + 2, r1.ru_nvcsw - r0.ru_nvcsw); __sync_fetch_and_add(sh + 3, 1); _exit(0);
    }
    while (sh[0] < logs) usleep(10000);
    long b = busy(), all = (long)logs * rounds; sh[1] = now(1) + 50000;
    while (sh[3] < logs) usleep(10000);
    b = busy() - b; while (wait(0) > 0);
    qsort(took, all, 4, cmp);
    printf("%s p50 %d p99 %d sleeps %.1f kernel_us %ld\n", way, took[all / 2], took[all * 99 / 100], (double)sh[2] / all - 1, b * 10000 / all); fflush(stdout);
  }
}
