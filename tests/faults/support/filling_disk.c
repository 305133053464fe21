// A disk that fills amid a flush of the rows' index, by LD_PRELOAD.
//
// FULL      names a file. Nothing fails unless it exists.
// FULL_AT   is a step after a new table: 1 and 2 are the manifest's first writes, 3 is its sync, and 4 is the sync of the folder in
//           which it has been named. From that one on, all in the index fail.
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

static int fails(int fd, int is_sync) {
    char link[32], path[4096] = {0};
    snprintf(link, sizeof link, "/proc/self/fd/%d", fd);
    if (readlink(link, path, sizeof path - 1) < 0 || !strstr(path, "/rows/index") || access(getenv("FULL"), F_OK)) return 0;
    has_table |= !!strstr(path, ".sst");
    if (has_table && strstr(path, "/index/MANIFEST") && steps < 3) steps = is_sync ? 3 : steps ? 2 : 1;
    if (steps == 3 && is_sync && !strcmp(strrchr(path, '/'), "/index")) steps = 4;
    if (steps < atoi(getenv("FULL_AT"))) return 0;
    close(creat(getenv("FULL_MET"), 0600));
    return errno = ENOSPC, 1;
}

ssize_t write(int fd, const void *from, size_t n) { return fails(fd, 0) ? -1 : REAL(write)(fd, from, n); }
int fdatasync(int fd) { return fails(fd, 1) ? -1 : REAL(fdatasync)(fd); }
int fsync(int fd) { return fails(fd, 1) ? -1 : REAL(fsync)(fd); }
