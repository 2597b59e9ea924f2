// An i386 program without a C library. Truncates "file" to 5 bytes by its path, and exits with the
// errno.

enum { kExit = 1, kTruncate = 92 };

static int run_system_call(int number, int first, int second) {
  __asm__ volatile("int $0x80" : "+a"(number) : "b"(first), "c"(second) : "memory");
  return number;
}

void _start(void) { run_system_call(kExit, -run_system_call(kTruncate, (int)"file", 5), 0); }
