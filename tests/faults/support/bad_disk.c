// One disk that hangs, or that answers with errors, by LD_PRELOAD.
//
// BAD_FOLDER  names the folder that stands for that disk.
// BAD_STATE   names a file. Its first byte says what is wrong in that folder: with `h` no read, write or sync returns,
//             with `s` no sync does, with `r` writes and syncs fail as if it had turned read-only, and with `e` all fail.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <fcntl.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <unistd.h>

#define REAL(name) ({ static typeof(name) *real; real ? real : (real = dlsym(RTLD_NEXT, #name)); })

enum work { READ, WRITE, SYNC };
static volatile char *state;

__attribute__((constructor)) static void start(void) {
    int fd = open(getenv("BAD_STATE"), O_RDONLY);
    state = mmap(NULL, 1, PROT_READ, MAP_SHARED, fd, 0);
    if (state == MAP_FAILED || close(fd)) abort();
}

static int fails(int fd, enum work work) {
    if (!state || !*state) return 0;
    char link[32], path[512] = {0}, *folder = getenv("BAD_FOLDER");
    snprintf(link, sizeof link, "/proc/self/fd/%d", fd);
    if (readlink(link, path, sizeof path - 1) < 0 || strncmp(path, folder, strlen(folder))) return 0;
    while (*state == 'h' || (*state == 's' && work == SYNC)) usleep(100000);
    if (*state == 'r' && work != READ) return errno = EROFS, 1;
    if (*state == 'e') return errno = EIO, 1;
    return 0;
}

ssize_t read(int fd, void *to, size_t n) { return fails(fd, READ) ? -1 : REAL(read)(fd, to, n); }
ssize_t pread(int fd, void *to, size_t n, off_t at) { return fails(fd, READ) ? -1 : REAL(pread)(fd, to, n, at); }
ssize_t pread64(int fd, void *to, size_t n, off_t at) { return pread(fd, to, n, at); }
ssize_t write(int fd, const void *from, size_t n) { return fails(fd, WRITE) ? -1 : REAL(write)(fd, from, n); }
ssize_t pwrite(int fd, const void *from, size_t n, off_t at) { return fails(fd, WRITE) ? -1 : REAL(pwrite)(fd, from, n, at); }
ssize_t pwrite64(int fd, const void *from, size_t n, off_t at) { return pwrite(fd, from, n, at); }
int fsync(int fd) { return fails(fd, SYNC) ? -1 : REAL(fsync)(fd); }
int fdatasync(int fd) { return fails(fd, SYNC) ? -1 : REAL(fdatasync)(fd); }
