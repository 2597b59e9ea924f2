// Usage: store_zeros PATH. Truncates and rewrites a mapped page, and keeps running while another
// thread loads it. Then stores zeros to it, and exits with 1 unless the file has them.
#include <err.h>
#include <fcntl.h>
#include <pthread.h>
#include <semaphore.h>
#include <string.h>
#include <sys/mman.h>
#include <time.h>
#include <unistd.h>

enum { kFileSize = 4000, kTruncatedSize = 1000, kTailSize = 3000, kRoundCount = 200 };

static sem_t load_request;

static void* LoadPageOnRequest(void* mapping) {
  while (sem_wait(&load_request) == 0) (void)*(volatile char*)mapping;
  return NULL;
}

static double GetTimeSeconds(void) {
  struct timespec time;
  clock_gettime(CLOCK_MONOTONIC, &time);
  return (double)time.tv_sec + (double)time.tv_nsec / 1e9;
}

int main(int argument_count, char** arguments) {
  if (argument_count != 2) errx(2, "usage: store_zeros PATH");
  static const char kZeros[kTailSize];
  char content[kFileSize];
  char tail[kTailSize];
  memset(content, 'o', sizeof(content));
  const int file = open(arguments[1], O_RDWR | O_CREAT, 0644);
  if (pwrite(file, content, kFileSize, 0) != kFileSize) err(2, "pwrite");
  char* const mapping = mmap(NULL, kFileSize, PROT_READ | PROT_WRITE, MAP_SHARED, file, 0);
  if (mapping == MAP_FAILED) err(2, "mmap");
  pthread_t thread;
  sem_init(&load_request, 0, 0);
  if (pthread_create(&thread, NULL, LoadPageOnRequest, mapping) != 0) errx(2, "pthread_create");
  for (int round_index = 0; round_index < kRoundCount; ++round_index) {
    (void)*(volatile char*)mapping;
    if (ftruncate(file, kTruncatedSize) != 0) err(2, "ftruncate");
    if (pwrite(file, content, kTailSize, kTruncatedSize) != kTailSize) err(2, "pwrite");
    sem_post(&load_request);
    const double deadline = GetTimeSeconds() + 0.005;
    while (GetTimeSeconds() < deadline) continue;
    memset(mapping + kTruncatedSize, 0, kTailSize);
    if (msync(mapping, kFileSize, MS_SYNC) != 0) err(2, "msync");
    if (pread(file, tail, kTailSize, kTruncatedSize) != kTailSize) err(2, "pread");
    if (memcmp(tail, kZeros, kTailSize) != 0) errx(1, "round_index=%d lost its store", round_index);
  }
  return 0;
}
