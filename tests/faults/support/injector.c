// A failing disk and a cut line for one node, by LD_PRELOAD. It knows nothing of the stores, only of system calls.
//
// INJECTOR_ROOT     Only the files below this folder fail.
// INJECTOR_CONTROL  names a file that holds a `struct control`. injector.py changes it while the node runs.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <fcntl.h>
#include <limits.h>
#include <netinet/in.h>
#include <pthread.h>
#include <signal.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/socket.h>
#include <sys/stat.h>
#include <unistd.h>

enum fault { READ_ERROR, WRITE_ERROR, SYNC_ERROR, NO_SPACE, FLIPPED_WRITE, LOST_WRITE, TORN_WRITE, BAD_SECTOR, FAULTS };
enum { SECTOR = 512, MAX_BAD = 64, MAX_HITS = 4096, SAMPLE = 16, MILLION = 1000000 };

static volatile struct control {
    int64_t dice;
    int64_t chance[FAULTS];  // in a million, for each call
    int64_t struck[FAULTS];
    int64_t cut_ports[2];
    struct { int64_t inode, from, until; } bad[MAX_BAD];
    int64_t hits;
    char hit[MAX_HITS][SAMPLE];  // What was meant to be written around each flipped bit.
} *control;

// Bytes that have been written and not synced. The stores only append, so losing them leaves zeros.
static struct unsynced {
    struct unsynced *next;
    ino_t inode;
    off_t from, until;
    char path[];
} *unsynced;
// Held for the whole of a write or a sync, so that nothing slips past a power cut.
static pthread_mutex_t disk = PTHREAD_MUTEX_INITIALIZER;
static const char *root;

#define REAL(name) ({ static typeof(name) *real; real ? real : (real = dlsym(RTLD_NEXT, #name)); })

__attribute__((constructor)) static void start(void) {
    int fd = open(getenv("INJECTOR_CONTROL"), O_RDWR);
    control = mmap(NULL, sizeof *control, PROT_READ | PROT_WRITE, MAP_SHARED, fd, 0);
    if (control == MAP_FAILED || close(fd)) abort();
    root = getenv("INJECTOR_ROOT");
}

static uint64_t below(uint64_t limit) {  // SplitMix64
    uint64_t x = __atomic_add_fetch(&control->dice, 0x9e3779b97f4a7c15, __ATOMIC_RELAXED);
    x = (x ^ x >> 30) * 0xbf58476d1ce4e5b9;
    x = (x ^ x >> 27) * 0x94d049bb133111eb;
    return (x ^ x >> 31) % limit;
}

static int count(enum fault fault) { return __atomic_add_fetch(&control->struck[fault], 1, __ATOMIC_RELAXED), 1; }

static int strikes(enum fault fault) { return (int64_t)below(MILLION) < control->chance[fault] && count(fault); }

static int fail(int error) { return errno = error, -1; }

struct file {
    struct stat stat;
    char path[PATH_MAX];
};

static int is_ours(int fd, struct file *file) {
    if (!root || fstat(fd, &file->stat) || !(S_ISREG(file->stat.st_mode) || S_ISDIR(file->stat.st_mode))) return 0;
    char link[32];
    snprintf(link, sizeof link, "/proc/self/fd/%d", fd);
    ssize_t length = readlink(link, file->path, sizeof file->path - 1);
    file->path[length < 0 ? 0 : length] = 0;
    const char *rest = file->path + strlen(root);
    return !strncmp(file->path, root, strlen(root)) && (!strncmp(rest, "/meta", 5) || !strncmp(rest, "/blocks", 7));
}

// As in the kernel, a read is cut short before a bad sector. Returns how much may be read.
static ssize_t readable(const struct file *file, off_t at, size_t wanted) {
    if (strikes(READ_ERROR)) return fail(EIO);
    int64_t sound = wanted;
    for (int i = 0; i < MAX_BAD; i++)
        if (control->bad[i].inode == (int64_t)file->stat.st_ino && at < control->bad[i].until && at < file->stat.st_size)
            if (control->bad[i].from < at + sound) sound = control->bad[i].from > at ? control->bad[i].from - at : 0;
    return sound || !wanted ? sound : (count(BAD_SECTOR), fail(EIO));
}

ssize_t pread(int fd, void *buffer, size_t size, off_t at) {
    struct file file;
    ssize_t sound = is_ours(fd, &file) ? readable(&file, at, size) : (ssize_t)size;
    return sound < 0 ? -1 : REAL(pread)(fd, buffer, sound, at);
}

ssize_t read(int fd, void *buffer, size_t size) {
    struct file file;
    ssize_t sound = is_ours(fd, &file) ? readable(&file, lseek(fd, 0, SEEK_CUR), size) : (ssize_t)size;
    return sound < 0 ? -1 : REAL(read)(fd, buffer, sound);
}

// RocksDB reads its manifest through stdio, which calls no `read` that could be replaced.
size_t (fread_unlocked)(void *buffer, size_t size, size_t items, FILE *stream) {
    struct file file;
    if (is_ours(fileno(stream), &file) && readable(&file, ftello(stream), size * items) != (ssize_t)(size * items))
        return fail(EIO), 0;
    return REAL(fread_unlocked)(buffer, size, items, stream);
}

static void lose_some_sectors(const struct unsynced *write) {
    static const char zeros[SECTOR];
    struct stat now;
    int fd = open(write->path, O_WRONLY);
    if (fd < 0) return;
    if (!fstat(fd, &now) && now.st_ino == write->inode)
        for (off_t at = write->from, end; at < write->until && at < now.st_size; at = end) {
            end = at - at % SECTOR + SECTOR < write->until ? at - at % SECTOR + SECTOR : write->until;
            if (below(2)) REAL(pwrite)(fd, zeros, end - at, at);
        }
    close(fd);
}

static void cut_the_power(void) {
    for (struct unsynced *write = unsynced; write; write = write->next) lose_some_sectors(write);
    kill(getpid(), SIGKILL);
    pause();
}

static void flip_a_bit(char *bytes, size_t size) {
    size_t at = below(size);
    int64_t slot = size < SAMPLE ? MAX_HITS : __atomic_fetch_add(&control->hits, 1, __ATOMIC_RELAXED);
    if (slot < MAX_HITS) memcpy((char *)control->hit[slot], bytes + (at + SAMPLE <= size ? at : size - SAMPLE), SAMPLE);
    bytes[at] ^= 1 << below(8);
}

// A negative `at` writes at the file's own position.
static ssize_t write_ours(int fd, const struct file *file, const void *buffer, size_t size, off_t at) {
    int error = strikes(WRITE_ERROR) ? EIO : strikes(NO_SPACE) ? ENOSPC : 0;
    // Some of it may be written first. The caller then comes back with the rest.
    if (error && (size < 2 || below(2))) return fail(error);
    if (error) size = 1 + below(size - 1);
    char *bytes = memcpy(malloc(size), buffer, size);
    if (strikes(FLIPPED_WRITE)) flip_a_bit(bytes, size);
    if (strikes(LOST_WRITE)) memset(bytes, 0, size);

    pthread_mutex_lock(&disk);
    ssize_t written = at < 0 ? REAL(write)(fd, bytes, size) : REAL(pwrite)(fd, bytes, size, at);
    error = errno;
    if (written > 0) {
        off_t from = at < 0 ? lseek(fd, 0, SEEK_CUR) - written : at;
        struct unsynced *write = malloc(sizeof *write + strlen(file->path) + 1);
        *write = (struct unsynced){unsynced, file->stat.st_ino, from, from + written};
        strcpy(write->path, file->path);
        unsynced = write;
    }
    if (strikes(TORN_WRITE)) cut_the_power();
    pthread_mutex_unlock(&disk);
    free(bytes);
    return written < 0 ? fail(error) : written;
}

ssize_t pwrite(int fd, const void *buffer, size_t size, off_t at) {
    struct file file;
    return size && is_ours(fd, &file) ? write_ours(fd, &file, buffer, size, at) : REAL(pwrite)(fd, buffer, size, at);
}

ssize_t write(int fd, const void *buffer, size_t size) {
    struct file file;
    return size && is_ours(fd, &file) ? write_ours(fd, &file, buffer, size, -1) : REAL(write)(fd, buffer, size);
}

// As in Linux, a sync that fails gives up the pages that it could not write, and the next one succeeds without them.
// The real disk need not sync, since only the process ever dies.
int fsync(int fd) {
    struct file file;
    if (!is_ours(fd, &file)) return REAL(fsync)(fd);
    int fails = strikes(SYNC_ERROR);
    pthread_mutex_lock(&disk);
    for (struct unsynced **link = &unsynced, *write; (write = *link);)
        if (write->inode == file.stat.st_ino) {
            if (fails) lose_some_sectors(write);
            *link = write->next;
            free(write);
        } else {
            link = &write->next;
        }
    pthread_mutex_unlock(&disk);
    return fails ? fail(EIO) : 0;
}

int fdatasync(int fd) { return fsync(fd); }
ssize_t pread64(int fd, void *buffer, size_t size, off_t at) { return pread(fd, buffer, size, at); }
ssize_t pwrite64(int fd, const void *buffer, size_t size, off_t at) { return pwrite(fd, buffer, size, at); }

ssize_t sendmsg(int fd, const struct msghdr *message, int flags) {
    const struct sockaddr_in *to = message->msg_name;  // The port lies in the same place for IPv6.
    int port = to && to->sin_family != AF_NETLINK ? ntohs(to->sin_port) : -1;
    int is_cut = port > 0 && (port == control->cut_ports[0] || port == control->cut_ports[1]);
    return is_cut ? (ssize_t)message->msg_iov->iov_len : REAL(sendmsg)(fd, message, flags);
}
