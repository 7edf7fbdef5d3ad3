#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <fcntl.h>
#include <pthread.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/socket.h>
#include <sys/stat.h>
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
enum { SOUND, FULL, TORN, UNSYNCED, SLOW, HUNG, UNREADABLE, SYNC_HANGS };
/* Until a file is synced, FAULT_FILE.unsynced/INODE says how to undo each write to it. A power cut in disks.py does that. */
static pthread_mutex_t undoing = PTHREAD_MUTEX_INITIALIZER;
static long long undo_path(int fd, char path[static 256]) {
    struct stat file;
    if (fstat(fd, &file) || !S_ISREG(file.st_mode)) return -1;
    snprintf(path, 256, "%s.unsynced/%lu", getenv("FAULT_FILE"), file.st_ino);
    return file.st_size;
}
static void keep_undo(int fd, long long count, long long at) {
    char path[256], own[64];
    long long size = undo_path(fd, path), replaced = size <= at ? 0 : size - at < count ? size - at : count;
    if (size < 0) return;
    struct timespec now;
    real_clock(CLOCK_MONOTONIC, &now);
    long long *entry = malloc(32 + replaced);
    entry[0] = now.tv_sec, entry[1] = at, entry[2] = size, entry[3] = 0;
    if (replaced) {
        snprintf(own, sizeof own, "/proc/self/fd/%d", fd);
        int readable = open(own, O_RDONLY);
        long long got = syscall(SYS_pread64, readable < 0 ? fd : readable, entry + 4, replaced, at);
        entry[3] = got < 0 ? 0 : got, close(readable);
    }
    int undo = open(path, O_WRONLY | O_CREAT | O_APPEND, 0600);
    syscall(SYS_write, undo, entry, 32 + entry[3]), close(undo), free(entry);
}
ssize_t pwrite64(int fd, const void *bytes, size_t count, off64_t at) {
    while (offset[1] == HUNG) usleep(2000);
    if (offset[1] == SLOW) usleep(rand() % 150000);
    if (offset[1] == FULL) return errno = ENOSPC, -1;
    int is_torn = offset[1] == TORN;
    pthread_mutex_lock(&undoing), keep_undo(fd, count, at);
    ssize_t written = syscall(SYS_pwrite64, fd, bytes, is_torn ? count / 2 : count, at);
    pthread_mutex_unlock(&undoing);
    return is_torn ? (errno = EIO, -1) : written;
}
static int sync_by(long call, int fd) {
    char path[256];
    while (offset[1] == SYNC_HANGS) usleep(2000);
    pthread_mutex_lock(&undoing);
    if (undo_path(fd, path) >= 0) unlink(path);
    pthread_mutex_unlock(&undoing);
    return syscall(call, fd);
}
int fsync(int fd) { return sync_by(SYS_fsync, fd); }
int fdatasync(int fd) { return offset[1] == UNSYNCED ? (errno = EIO, -1) : sync_by(SYS_fdatasync, fd); }
ssize_t pread64(int fd, void *bytes, size_t count, off64_t at) {
    return offset[1] == UNREADABLE ? (errno = EIO, -1) : syscall(SYS_pread64, fd, bytes, count, at);
}
