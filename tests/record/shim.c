#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <fcntl.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/socket.h>
#include <sys/syscall.h>
#include <sys/timex.h>
#include <time.h>
#include <unistd.h>
/* Faults for one daemon, by LD_PRELOAD. The file FAULT_FILE holds two numbers: the nanoseconds by which its wall clock is off, and
   the state of its disk, as in `DISKS` in rig.py. LAG_MS slows each read of its socket. It sets nothing on the machine. */
static long long none[2];
static volatile long long *offset = none;
static int (*real_clock)(clockid_t, struct timespec *);
static int (*real_recv)(int, struct mmsghdr *, unsigned, int, struct timespec *);
__attribute__((constructor)) static void begin(void) {
    real_clock = dlsym(RTLD_NEXT, "clock_gettime"), real_recv = dlsym(RTLD_NEXT, "recvmmsg");
    int file = getenv("FAULT_FILE") ? open(getenv("FAULT_FILE"), O_RDONLY) : -1;
    if (file >= 0) offset = mmap(0, 16, PROT_READ, MAP_SHARED, file, 0);
}
static void shift(struct timespec *t) {
    long long ns = t->tv_sec * 1000000000LL + t->tv_nsec;
    if (ns) ns += *offset, t->tv_sec = ns / 1000000000, t->tv_nsec = ns % 1000000000;
}
int clock_gettime(clockid_t id, struct timespec *t) {
    int failed = real_clock(id, t);
    if (!failed && id == CLOCK_REALTIME) shift(t);
    return failed;
}
int recvmmsg(int fd, struct mmsghdr *all, unsigned most, int flags, struct timespec *wait) {
    int count = real_recv(fd, all, most, flags, wait);
    if (count > 0 && getenv("LAG_MS")) usleep(1000 * atoi(getenv("LAG_MS")));
    for (int i = 0; i < count; i++)
        for (struct cmsghdr *c = CMSG_FIRSTHDR(&all[i].msg_hdr); c; c = CMSG_NXTHDR(&all[i].msg_hdr, c))
            if (c->cmsg_level == SOL_SOCKET && (c->cmsg_type == SCM_TIMESTAMPNS || c->cmsg_type == SCM_TIMESTAMPING))
                shift((struct timespec *)CMSG_DATA(c));
    return count;
}
int adjtimex(struct timex *state) {
    static int turn;
    if (state->modes) return errno = EPERM, -1;
    memset(state, 0, sizeof *state), state->maxerror = 50 + turn++ % 2;
    return TIME_OK;
}
enum { SOUND, FULL, TORN, UNSYNCED, SLOW, HUNG, UNREADABLE };
/* A write that waits here is not in the file yet, so a kill loses it as a power cut would. */
ssize_t pwrite64(int fd, const void *bytes, size_t count, off64_t at) {
    while (offset[1] == HUNG) usleep(2000);
    if (offset[1] == SLOW) usleep(rand() % 150000);
    if (offset[1] == FULL) return errno = ENOSPC, -1;
    if (offset[1] == TORN) return syscall(SYS_pwrite64, fd, bytes, count / 2, at), errno = EIO, -1;
    return syscall(SYS_pwrite64, fd, bytes, count, at);
}
int fdatasync(int fd) { return offset[1] == UNSYNCED ? (errno = EIO, -1) : syscall(SYS_fdatasync, fd); }
ssize_t pread64(int fd, void *bytes, size_t count, off64_t at) {
    return offset[1] == UNREADABLE ? (errno = EIO, -1) : syscall(SYS_pread64, fd, bytes, count, at);
}
