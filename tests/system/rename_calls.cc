// The ways to call rename that libc does not offer, for ctypes. Each returns 0 or a negated errno.
#include <fcntl.h>
#include <liburing.h>
#include <sys/mman.h>

#include <cerrno>
#include <climits>
#include <cstdio>

extern "C" int rename_with_io_uring(const char* source, const char* destination) {
  io_uring ring{};
  if (const int status = io_uring_queue_init(1, &ring, 0); status != 0) return status;
  io_uring_prep_renameat(io_uring_get_sqe(&ring), AT_FDCWD, source, AT_FDCWD, destination, 0);
  io_uring_submit(&ring);
  io_uring_cqe* completion = nullptr;
  int status = -EINTR;
  while (status == -EINTR) status = io_uring_wait_cqe(&ring, &completion);
  if (status == 0) status = completion->res;
  io_uring_queue_exit(&ring);
  return status;
}

// Raises SIGSEGV if the kernel lacks the 32-bit ABI.
extern "C" int rename_with_32_bit_abi(const char* source, const char* destination) {
  constexpr int kRenameNumber = 38;
  void* memory = mmap(nullptr, 2 * PATH_MAX, PROT_READ | PROT_WRITE,
                      MAP_PRIVATE | MAP_ANONYMOUS | MAP_32BIT, -1, 0);
  if (memory == MAP_FAILED) return -errno;
  char* paths = static_cast<char*>(memory);
  std::snprintf(paths, PATH_MAX, "%s", source);
  std::snprintf(paths + PATH_MAX, PATH_MAX, "%s", destination);
  int status = kRenameNumber;
  asm volatile("int $0x80"
               : "+a"(status)
               : "b"(paths), "c"(paths + PATH_MAX)
               : "r8", "r9", "r10", "r11", "memory");
  munmap(memory, 2 * PATH_MAX);
  return status;
}
