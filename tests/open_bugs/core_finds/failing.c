/* One daemon's disk, by LD_PRELOAD. While the file DISK.fails exists, each call on a file under the folder DISK fails
   with EIO. The chance of that, in percent, is the size of DISK.fails. */
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/stat.h>
#include <unistd.h>

static int fails(int fd, const char *path) {
    char name[512], target[512] = "";
    struct stat flag;
    snprintf(name, sizeof name, "%s.fails", getenv("DISK"));
    if (stat(name, &flag)) return 0;
    if (!path || !*path) {
        snprintf(name, sizeof name, "/proc/self/fd/%d", fd);
        if (readlink(name, target, sizeof target - 1) < 0) return 0;
        path = target;
    }
    return strstr(path, getenv("DISK")) && arc4random_uniform(100) < flag.st_size && (errno = EIO);
}

#define WRAP(type, name, parameters, arguments, fd, path)       \
    type name parameters {                                      \
        static type(*real) parameters;                          \
        if (!real) real = dlsym(RTLD_NEXT, #name);              \
        return fails(fd, path) ? -1 : real arguments;           \
    }

WRAP(ssize_t, read, (int fd, void *to, size_t count), (fd, to, count), fd, 0)
WRAP(ssize_t, write, (int fd, const void *from, size_t count), (fd, from, count), fd, 0)
WRAP(ssize_t, pread64, (int fd, void *to, size_t count, off64_t at), (fd, to, count, at), fd, 0)
WRAP(ssize_t, pwrite64, (int fd, const void *from, size_t count, off64_t at), (fd, from, count, at), fd, 0)
WRAP(int, fsync, (int fd), (fd), fd, 0)
WRAP(int, fdatasync, (int fd), (fd), fd, 0)
WRAP(int, ftruncate64, (int fd, off64_t length), (fd, length), fd, 0)
WRAP(int, open64, (const char *path, int flags, int mode), (path, flags, mode), -1, path)
WRAP(int, rename, (const char *from, const char *to), (from, to), -1, from)
WRAP(int, unlink, (const char *path), (path), -1, path)
