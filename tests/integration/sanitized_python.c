// A Python interpreter that is linked with the sanitizer runtime, so that it can load an
// instrumented libepochfs.so. Unlike LD_PRELOAD, this does not affect its child processes.
#include <Python.h>

// CPython does not free all of its memory at exit.
__attribute__((visibility("default"))) const char* __asan_default_options(void) {
  return "detect_leaks=0";
}

int main(int argument_count, char** arguments) { return Py_BytesMain(argument_count, arguments); }
