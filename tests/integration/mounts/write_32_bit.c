// An i386 program without a C library. Reads a `struct Command` from stdin, makes that write to
// "file", which it opens without O_LARGEFILE, and prints the result as a binary int.

enum { kExit = 1, kRead = 3, kWrite = 4, kOpen = 5, kPwrite64 = 181 };
enum { kIoSetup = 245, kIoGetEvents = 247, kIoSubmit = 248 };
enum { kWriteOnly = 1, kAioWriteVector = 8, kFirstBufferSize = 5 };

static struct Command {
  int call_number;
  int open_flags;
  int write_flags;
  int size;
  char data[16 << 20];
} command;

int run_system_call(int number, int, int, int, int, int, int);
__asm__(
    "run_system_call: push %ebx; push %esi; push %edi; push %ebp;"
    "mov 20(%esp), %eax; mov 24(%esp), %ebx; mov 28(%esp), %ecx; mov 32(%esp), %edx;"
    "mov 36(%esp), %esi; mov 40(%esp), %edi; mov 44(%esp), %ebp; int $0x80;"
    "pop %ebp; pop %edi; pop %esi; pop %ebx; ret");

static int write_with_aio(int descriptor, const int* buffers) {
  static int context, event[8], request[16];  // The words of an io_event and of an iocb.
  request[3] = command.write_flags;
  request[4] = kAioWriteVector;
  request[5] = descriptor;
  request[6] = (int)buffers;
  request[8] = 2;
  const int* requests[] = {request};
  int result = run_system_call(kIoSetup, 1, (int)&context, 0, 0, 0, 0);
  if (result == 0) result = run_system_call(kIoSubmit, context, 1, (int)requests, 0, 0, 0);
  if (result == 1) result = run_system_call(kIoGetEvents, context, 1, 1, (int)event, 0, 0);
  return result == 1 ? event[4] : result;
}

static int write_data(int descriptor) {
  const int number = command.call_number, address = (int)command.data;
  const int buffers[] = {address, kFirstBufferSize, address + kFirstBufferSize,
                         command.size - kFirstBufferSize};
  if (number == kIoSubmit) return write_with_aio(descriptor, buffers);
  if (number == kWrite || number == kPwrite64)
    return run_system_call(number, descriptor, address, command.size, 0, 0, 0);
  return run_system_call(number, descriptor, (int)buffers, 2, 0, 0, command.write_flags);
}

void _start(void) {
  int offset = 0, count;
  while ((count = run_system_call(kRead, 0, (int)&command + offset, sizeof(command) - offset, 0, 0,
                                  0)) > 0) {
    offset += count;
  }
  const int result =
      write_data(run_system_call(kOpen, (int)"file", kWriteOnly | command.open_flags, 0, 0, 0, 0));
  run_system_call(kWrite, 1, (int)&result, sizeof(result), 0, 0, 0);
  run_system_call(kExit, 0, 0, 0, 0, 0, 0);
}
