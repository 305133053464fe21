// A power cut amid a write to a manifest of the rows' index, by LD_PRELOAD. The sector under way may hold earlier bytes too.
//
// CUT_POWER  names a file. While that exists, such writes are counted.
// CUT_AT     At this one the file is deleted, and the process ends.
// GARBAGE    If it is 1, the sector is left with garbage. Otherwise it stays as it was.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <fcntl.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/random.h>
#include <unistd.h>

static _Atomic int writes;

static void cut_power_if_due(int fd, size_t more) {
    char link[32], path[4096] = {0}, garbage[512];
    snprintf(link, sizeof link, "/proc/self/fd/%d", fd);
    if (readlink(link, path, sizeof path - 1) < 0 || !strstr(path, "/rows/index/MANIFEST")) return;
    if (++writes != atoi(getenv("CUT_AT")) || unlink(getenv("CUT_POWER"))) return;
    off_t end = lseek(fd, 0, SEEK_END), earlier = end % sizeof garbage;
    ssize_t len = earlier + more < sizeof garbage ? earlier + more : sizeof garbage;
    if (atoi(getenv("GARBAGE")) && (getrandom(garbage, len, 0) != len || pwrite(open(path, O_WRONLY), garbage, len, end - earlier) != len)) abort();
    kill(getpid(), SIGKILL);
    pause();
}

ssize_t write(int fd, const void *from, size_t n) {
    static typeof(write) *real;
    if (!real) real = dlsym(RTLD_NEXT, "write");
    return cut_power_if_due(fd, n), real(fd, from, n);
}
