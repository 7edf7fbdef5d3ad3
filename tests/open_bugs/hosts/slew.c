// Slews the clocks of one process as a time daemon would, by the figures in the file "slew".
#define _GNU_SOURCE
#include <dlfcn.h>
#include <fcntl.h>
#include <linux/futex.h>
#include <stdarg.h>
#include <sys/mman.h>
#include <sys/socket.h>
#include <sys/syscall.h>
#include <sys/timerfd.h>
#include <unistd.h>
#define G 1000000000L
#define REAL(f) static typeof(f) *real; if (!real) real = dlsym(RTLD_NEXT, #f)
static volatile struct { long from, span, ppm, wall; } none, *c = &none;
__attribute__((constructor)) static void begin(void) { c = mmap(0, 32, PROT_READ, MAP_SHARED, open("slew", O_RDONLY), 0); }
static long ns(const struct timespec *t) { return t->tv_sec * G + t->tv_nsec; }
static long gained(long mono) { long in = mono - c->from; return (in < 0 ? 0 : in > c->span ? c->span : in) * c->ppm / 1000000; }
static void add(struct timespec *t, long by) { by += ns(t); t->tv_sec = by / G; t->tv_nsec = by % G; }
static void unslew(struct timespec *t) {
    if (t->tv_sec > 4 * G || t->tv_sec < 1) return;
    long at = ns(t); for (int i = 0; i < 8; i++) at = ns(t) - gained(at); add(t, at - ns(t)); }
int clock_gettime(clockid_t id, struct timespec *t) { REAL(clock_gettime); int r = real(id, t);
    if (id == CLOCK_MONOTONIC || id == CLOCK_REALTIME) add(t, gained(ns(t) - (id == CLOCK_REALTIME) * c->wall)); return r; }
int clock_nanosleep(clockid_t id, int flags, const struct timespec *t, struct timespec *left) {
    REAL(clock_nanosleep); struct timespec u = *t; if (flags) unslew(&u); return real(id, flags, &u, left); }
int timerfd_settime(int fd, int flags, const struct itimerspec *t, struct itimerspec *old) {
    REAL(timerfd_settime); struct itimerspec u = *t; if (flags) unslew(&u.it_value); return real(fd, flags, &u, old); }
long syscall(long n, ...) { REAL(syscall); long a[6]; va_list v; va_start(v, n); for (int i = 0; i < 6; i++) a[i] = va_arg(v, long);
    struct timespec u; if (n == SYS_futex && (a[1] & 0x17f) == FUTEX_WAIT_BITSET && a[3]) { u = *(struct timespec *)a[3]; unslew(&u); a[3] = (long)&u; }
    return real(n, a[0], a[1], a[2], a[3], a[4], a[5]); }
int recvmmsg(int fd, struct mmsghdr *m, unsigned n, int flags, struct timespec *t) { REAL(recvmmsg); int got = real(fd, m, n, flags, t);
    for (int i = 0; i < got; i++) for (struct cmsghdr *h = CMSG_FIRSTHDR(&m[i].msg_hdr); h; h = CMSG_NXTHDR(&m[i].msg_hdr, h))
        if (h->cmsg_level == SOL_SOCKET && (h->cmsg_type == SCM_TIMESTAMPNS || h->cmsg_type == SCM_TIMESTAMPING))
            add((struct timespec *)CMSG_DATA(h), gained(ns((struct timespec *)CMSG_DATA(h)) - c->wall));
    return got; }
