// A kernel that writes back no sooner than it must, by LD_PRELOAD.
//
// The node advises the kernel to start writing some files at once, and the next flush of any file then saves them. That
// hides a missing sync. Here such advice is ignored, as a kernel is free to do.
//
// SKIP_SYNCS_OF  is part of the names of files whose syncs do nothing, to show that a test notices.
#define _GNU_SOURCE
#include <linux/filter.h>
#include <linux/seccomp.h>
#include <stddef.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/prctl.h>
#include <sys/syscall.h>
#include <unistd.h>

// The node makes this call without the C library.
__attribute__((constructor)) static void ignore_advice(void) {
    struct sock_filter steps[] = {
        BPF_STMT(BPF_LD | BPF_W | BPF_ABS, offsetof(struct seccomp_data, nr)),
        BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, SYS_fadvise64, 0, 1),
        BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ERRNO),
        BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ALLOW),
    };
    struct sock_fprog filter = {sizeof steps / sizeof *steps, steps};
    if (prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0) || prctl(PR_SET_SECCOMP, SECCOMP_MODE_FILTER, &filter)) abort();
}

int fdatasync(int fd) {
    char link[32], path[4096] = {0}, *skipped = getenv("SKIP_SYNCS_OF");
    snprintf(link, sizeof link, "/proc/self/fd/%d", fd);
    if (skipped && readlink(link, path, sizeof path - 1) > 0 && strstr(path, skipped)) return 0;
    return syscall(SYS_fdatasync, fd);
}
