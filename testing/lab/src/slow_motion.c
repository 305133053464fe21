/* Slow motion: every clock and timeout of a process runs SLOW_BY times slower, from the moments in SLOW_FROM. */
#define _GNU_SOURCE
#include <dlfcn.h>
#include <linux/futex.h>
#include <poll.h>
#include <pthread.h>
#include <stdarg.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/epoll.h>
#include <sys/socket.h>
#include <sys/syscall.h>
#include <sys/time.h>
#include <time.h>

#define REAL(name) ({ static typeof(name) *real; real ? real : (real = dlsym(RTLD_NEXT, #name)); })
typedef struct timespec Time;
static double factor = 1;
/* By clock: the wall's, and the monotonic one. */
static long origin[2];

static long nanos(const Time *time) { return time->tv_sec * 1000000000 + time->tv_nsec; }
static Time time_of(long nanos) { return (Time){nanos / 1000000000, nanos % 1000000000}; }
static Time scaled(clockid_t clock, const Time *time, double by) {
    long from = origin[clock != CLOCK_REALTIME];
    return time->tv_sec - from / 1000000000 > 1e8 ? *time : time_of(from + (long)((nanos(time) - from) * by));
}
#define DEADLINE(clock, time) ((Time[]){scaled(clock, time, factor)})
#define WAIT(time) ((Time[]){time_of(nanos(time) * factor)})

/* The first process sets the origins, and its children inherit them. */
__attribute__((constructor)) static void begin(void) {
    char text[64], *given = getenv("SLOW_FROM"), *by = getenv("SLOW_BY");
    if (!given || sscanf(given, "%ld %ld", &origin[0], &origin[1]) != 2) {
        for (clockid_t clock = CLOCK_REALTIME; clock <= CLOCK_MONOTONIC; clock++) {
            Time now;
            REAL(clock_gettime)(clock, &now);
            origin[clock] = nanos(&now);
        }
        snprintf(text, sizeof text, "%ld %ld", origin[0], origin[1]);
        setenv("SLOW_FROM", text, 1);
    }
    factor = by ? atof(by) : 1;
}

int clock_gettime(clockid_t clock, Time *time) {
    int failed = REAL(clock_gettime)(clock, time);
    if (!failed && (clock == CLOCK_REALTIME || clock == CLOCK_MONOTONIC)) *time = scaled(clock, time, 1 / factor);
    return failed;
}

int gettimeofday(struct timeval *time, void *zone) {
    Time now;
    clock_gettime(CLOCK_REALTIME, &now);
    TIMESPEC_TO_TIMEVAL(time, &now);
    return 0;
}

int clock_nanosleep(clockid_t clock, int flags, const Time *time, Time *left) {
    return REAL(clock_nanosleep)(clock, flags, flags & TIMER_ABSTIME ? DEADLINE(clock, time) : WAIT(time), left);
}

int nanosleep(const Time *time, Time *left) { return REAL(nanosleep)(WAIT(time), left); }

int epoll_wait(int poller, struct epoll_event *events, int most, int millis) {
    return REAL(epoll_wait)(poller, events, most, millis > 0 && millis < 1e7 ? millis * factor : millis);
}

int pthread_cond_timedwait(pthread_cond_t *condition, pthread_mutex_t *lock, const Time *time) {
    return REAL(pthread_cond_timedwait)(condition, lock, DEADLINE(CLOCK_REALTIME, time));
}

int pthread_cond_clockwait(pthread_cond_t *condition, pthread_mutex_t *lock, clockid_t clock, const Time *time) {
    return REAL(pthread_cond_clockwait)(condition, lock, clock, DEADLINE(clock, time));
}

/* The kernel stamps each packet with the time of its arrival. */
int recvmmsg(int socket, struct mmsghdr *messages, unsigned most, int flags, Time *timeout) {
    int count = REAL(recvmmsg)(socket, messages, most, flags, timeout);
    for (int at = 0; at < count; at++) {
        struct msghdr *message = &messages[at].msg_hdr;
        for (struct cmsghdr *note = CMSG_FIRSTHDR(message); note; note = CMSG_NXTHDR(message, note))
            if (note->cmsg_level == SOL_SOCKET && note->cmsg_type == SCM_TIMESTAMPNS)
                *(Time *)CMSG_DATA(note) = scaled(CLOCK_REALTIME, (Time *)CMSG_DATA(note), 1 / factor);
    }
    return count;
}

/* Rust's locks and parked threads wait through this. */
long syscall(long number, ...) {
    long word[6];
    va_list words;
    va_start(words, number);
    for (int at = 0; at < 6; at++) word[at] = va_arg(words, long);
    va_end(words);
    int operation = word[1] & FUTEX_CMD_MASK;
    Time time;
    if (number == SYS_futex && word[3] && (operation == FUTEX_WAIT || operation == FUTEX_WAIT_BITSET)) {
        clockid_t clock = word[1] & FUTEX_CLOCK_REALTIME ? CLOCK_REALTIME : CLOCK_MONOTONIC;
        time = *(operation == FUTEX_WAIT ? WAIT((Time *)word[3]) : DEADLINE(clock, (Time *)word[3]));
        word[3] = (long)&time;
    }
    return REAL(syscall)(number, word[0], word[1], word[2], word[3], word[4], word[5]);
}
