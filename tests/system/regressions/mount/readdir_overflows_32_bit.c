// Counts the entries of the working directory through the 32-bit glibc. It has its own declarations
// and entry point, so that it needs only the runtime library (libc6-i386).
void* opendir(const char* path);
void* readdir(void* stream);
void* readdir64(void* stream);
long telldir(void* stream);
void seekdir(void* stream, long offset);
int* __errno_location(void);
int printf(const char* format, ...);
void exit(int status);

enum { kMaxEntryCount = 5000, kSeekIndex = 50 };

__attribute__((force_align_arg_pointer)) void _start(void) {
  void* stream = opendir(".");
  if (!stream) exit(1);
  int entry_count = 0;
  *__errno_location() = 0;
#ifdef USES_SEEKDIR
  while (entry_count < kMaxEntryCount && readdir64(stream)) {
    if (++entry_count == kSeekIndex) seekdir(stream, telldir(stream));
  }
#else
  while (entry_count < kMaxEntryCount && readdir(stream)) ++entry_count;
#endif
  printf("entry_count=%d errno=%d\n", entry_count, *__errno_location());
  exit(0);
}
