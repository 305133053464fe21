// A disk that fills amid a flush of the rows' index, by LD_PRELOAD.
//
// FULL      names a file. Nothing fails unless it exists.
// FULL_AT   counts the writes and syncs of the manifest after a new table. From that one on, all in the index fail.
// FULL_MET  names a file that is made at the first failure.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <fcntl.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

#define REAL(name) ((typeof(name) *)dlsym(RTLD_NEXT, #name))

static _Atomic int has_table, steps;

static int fails(int fd) {
    char link[32], path[4096] = {0};
    snprintf(link, sizeof link, "/proc/self/fd/%d", fd);
    if (readlink(link, path, sizeof path - 1) < 0 || !strstr(path, "/rows/index/") || access(getenv("FULL"), F_OK)) return 0;
    has_table |= !!strstr(path, ".sst");
    steps += has_table && strstr(path, "/index/MANIFEST");
    if (steps < atoi(getenv("FULL_AT"))) return 0;
    close(creat(getenv("FULL_MET"), 0600));
    return errno = ENOSPC, 1;
}

ssize_t write(int fd, const void *from, size_t n) { return fails(fd) ? -1 : REAL(write)(fd, from, n); }
int fdatasync(int fd) { return fails(fd) ? -1 : REAL(fdatasync)(fd); }
