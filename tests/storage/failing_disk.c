/* An LD_PRELOAD library that fails the writes or syncs of the database, and records what a power loss would leave.
 *
 * It follows Linux: a failed sync marks the dirty pages clean, and later reads still get them from the page cache.
 * $FAILING_DISK is a directory with these files:
 *
 *   fail-sync, fail-write   While one exists, that call fails with EIO. Each failure appends a byte to it.
 *   NAME                    The durable content of the database or its log.
 *   NAME.dirty              One byte per page. It outlives the process, as the page cache does.
 */
#define _GNU_SOURCE
#include <errno.h>
#include <fcntl.h>
#include <limits.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

#define PAGE_BYTES 4096

static const char *match_name(const char *path) {
    const char *name = strrchr(path, '/');
    return name && (!strcmp(name, "/ledger.sqlite3") || !strcmp(name, "/ledger.sqlite3-wal")) ? name + 1 : NULL;
}

static const char *get_name(int descriptor, char *path) {
    char link[64];
    snprintf(link, sizeof link, "/proc/self/fd/%d", descriptor);
    ssize_t length = readlink(link, path, PATH_MAX - 1);
    path[length < 0 ? 0 : length] = 0;
    return match_name(path);
}

static int open_record(const char *name, const char *suffix, int flags) {
    char path[PATH_MAX];
    snprintf(path, sizeof path, "%s/%s%s", getenv("FAILING_DISK"), name, suffix);
    return open(path, O_RDWR | flags, 0600);
}

static int should_fail(const char *trigger_name) {
    int trigger = open_record(trigger_name, "", O_APPEND);
    if (trigger < 0) return 0;
    syscall(SYS_write, trigger, "x", 1);
    close(trigger);
    return 1;
}

static int fail_with_io_error(void) {
    errno = EIO;
    return -1;
}

ssize_t pwrite64(int descriptor, const void *data, size_t byte_count, off64_t offset) {
    char path[PATH_MAX];
    const char *name = get_name(descriptor, path);
    if (name && byte_count) {
        /* The frame headers get through, so a transaction fails with a part of it written. */
        if (byte_count >= PAGE_BYTES && should_fail("fail-write")) return fail_with_io_error();
        int dirty = open_record(name, ".dirty", O_CREAT);
        for (off_t page = offset / PAGE_BYTES; page <= (off_t)(offset + byte_count - 1) / PAGE_BYTES; page++)
            syscall(SYS_pwrite64, dirty, "\1", 1, page);
        close(dirty);
    }
    return syscall(SYS_pwrite64, descriptor, data, byte_count, offset);
}

int fsync(int descriptor) {
    char path[PATH_MAX], page_content[PAGE_BYTES], is_dirty;
    const char *name = get_name(descriptor, path);
    if (!name) return syscall(SYS_fsync, descriptor);
    int dirty = open_record(name, ".dirty", O_CREAT), durable = open_record(name, "", O_CREAT);
    int has_failed = should_fail("fail-sync");
    for (off_t page = 0; !has_failed && pread(dirty, &is_dirty, 1, page) == 1; page++) {
        ssize_t byte_count = is_dirty ? pread(descriptor, page_content, PAGE_BYTES, page * PAGE_BYTES) : 0;
        if (byte_count > 0) syscall(SYS_pwrite64, durable, page_content, byte_count, page * PAGE_BYTES);
    }
    struct stat status;
    if (!has_failed && !fstat(descriptor, &status)) syscall(SYS_ftruncate, durable, status.st_size);
    syscall(SYS_ftruncate, dirty, 0);
    close(dirty);
    close(durable);
    return has_failed ? fail_with_io_error() : 0;
}

int fdatasync(int descriptor) { return fsync(descriptor); }

int unlink(const char *path) {
    if (match_name(path)) close(open_record(match_name(path), "", O_CREAT | O_TRUNC));
    return syscall(SYS_unlinkat, AT_FDCWD, path, 0);
}
