// Reads up to 100 bytes of stdin with the 32-bit read(2). Exits with the errno, or with 0 on
// success.
static char buffer[100];

void _start(void) {
  enum { kExitCall = 1, kReadCall = 3 };
  int result;
  __asm__ volatile("int $0x80"
                   : "=a"(result)
                   : "a"(kReadCall), "b"(0), "c"(buffer), "d"(sizeof(buffer))
                   : "memory");
  __asm__ volatile("int $0x80" : : "a"(kExitCall), "b"(result < 0 ? -result : 0));
}
