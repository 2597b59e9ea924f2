// An i386 program without a C library. Calls chown("file", -1, -1), and exits with its errno.

enum { kExit = 1, kChown32 = 212 };

void _start(void) {
  int result;
  __asm__ volatile("int $0x80" : "=a"(result) : "a"(kChown32), "b"("file"), "c"(-1), "d"(-1));
  __asm__ volatile("int $0x80" : : "a"(kExit), "b"(-result));
}
