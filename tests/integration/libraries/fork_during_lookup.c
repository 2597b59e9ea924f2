// Usage: fork_during_lookup CONFIG. Forks while the library's thread is inside a resolver that
// takes a mutex in each lookup and at the exit of each thread, as glibc's does. CONFIG must have
// host names. Exits with 0 if no child inherits the locked mutex.
#define _GNU_SOURCE
#include <assert.h>
#include <epochfs/epochfs.h>
#include <netdb.h>
#include <pthread.h>
#include <semaphore.h>
#include <sys/wait.h>
#include <unistd.h>

static pthread_mutex_t resolver_mutex = PTHREAD_MUTEX_INITIALIZER;
static pthread_key_t resolver_state_key;
static sem_t mutex_locked;

static void hold_resolver_mutex(void* state) {
  (void)state;
  pthread_mutex_lock(&resolver_mutex);
  sem_post(&mutex_locked);
  usleep(200000);
  pthread_mutex_unlock(&resolver_mutex);
}

int getaddrinfo(const char* host, const char* service, const struct addrinfo* hints,
                struct addrinfo** entries) {
  (void)host, (void)service, (void)hints, (void)entries;
  pthread_setspecific(resolver_state_key, &resolver_state_key);
  hold_resolver_mutex(NULL);
  return EAI_AGAIN;
}

static void* connect_repeatedly(void* config_path) {
  for (epochfs_client* client;;) assert(epochfs_connect(config_path, &client) < 0);
}

int main(int argc, char** argv) {
  assert(argc == 2 && sem_init(&mutex_locked, 0, 0) == 0);
  assert(pthread_key_create(&resolver_state_key, hold_resolver_mutex) == 0);
  pthread_t connecting_thread;
  assert(pthread_create(&connecting_thread, NULL, connect_repeatedly, argv[1]) == 0);
  for (int fork_count = 0; fork_count < 4; ++fork_count) {
    sem_wait(&mutex_locked);
    if (fork() == 0) _exit(pthread_mutex_trylock(&resolver_mutex));
    int child_status;
    if (wait(&child_status) < 0 || child_status != 0) _exit(1);
  }
  _exit(0);
}
