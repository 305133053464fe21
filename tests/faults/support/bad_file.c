// Every `read` of the file whose inode is $BAD_INODE fails, as on a bad sector.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <stdlib.h>
#include <sys/stat.h>
#include <unistd.h>
ssize_t read(int fd, void *to, size_t n) {
    struct stat it;
    if (!fstat(fd, &it) && S_ISREG(it.st_mode) && it.st_ino == strtoull(getenv("BAD_INODE"), 0, 10)) return errno = EIO, -1;
    return ((ssize_t (*)(int, void *, size_t))dlsym(RTLD_NEXT, "read"))(fd, to, n);
}
