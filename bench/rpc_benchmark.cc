#include <benchmark/benchmark.h>
#include <google/protobuf/empty.pb.h>

#include <future>
#include <thread>

#include "rpc/rpc_client.h"
#include "rpc/rpc_server.h"
#include "runtime/system_runtime.h"

namespace epochfs {
namespace {

using google::protobuf::Empty;

constexpr Method<Empty, Empty> kDiscard{{1, "Discard", kAnyRole}};

Keyring MakeKeyring() { return {Role::kServer, std::string(kKeySize, 'k')}; }

// Calls a server on another thread, over loopback.
void MeasureCalls(benchmark::State& state) {
  const auto server_runtime = SystemRuntime::Create();
  std::promise<Address> bound_address;
  Event stopped;
  const std::jthread server_thread([&] {
    RpcServer server(*server_runtime, MakeKeyring());
    server.Register(kDiscard,
                    [](CallContext&, Empty&) -> Task<Result<Empty>> { co_return Empty(); });
    bound_address.set_value(server.Listen("127.0.0.1:0").value());
    server_runtime->Run(stopped.Wait());
  });

  const Address address = bound_address.get_future().get();
  const auto runtime = SystemRuntime::Create();
  ConnectionPool pool(*runtime, MakeKeyring());
  const CallOptions options{.payload = {Bytes::FromString(std::string(state.range(0), 'x'))}};
  const auto send_call = [&]() -> Task<> {
    CHECK(co_await RpcClient(pool).Call(kDiscard, address, Empty(), options));
  };
  TaskScope calls;
  while (state.KeepRunningBatch(state.range(1))) {
    for (int64_t index = 0; index < state.range(1); ++index) calls.Spawn(send_call());
    runtime->Run(calls.Join());
  }
  server_runtime->Post([&] { stopped.Set(); });
}
BENCHMARK(MeasureCalls)
    ->ArgNames({"payload_bytes", "concurrency"})
    ->ArgsProduct({{0, 8 * kKiB, 128 * kKiB}, {1, 64}})
    ->MeasureProcessCPUTime()
    ->UseRealTime();

void MeasureWorkerRoundTrip(benchmark::State& state) {
  const auto runtime = SystemRuntime::Create();
  while (state.KeepRunning()) runtime->Run(runtime->RunOnWorker([] {}));
}
BENCHMARK(MeasureWorkerRoundTrip)->MeasureProcessCPUTime()->UseRealTime();

void MeasureSignFields(benchmark::State& state) {
  const Keyring keyring = MakeKeyring();
  while (state.KeepRunning()) benchmark::DoNotOptimize(keyring.SignFields("append", {1, 2, 3, 4}));
}
BENCHMARK(MeasureSignFields);

// A copy of a keyring fetches the algorithm and computes the key schedule again.
void MeasureSignFieldsWithNewContext(benchmark::State& state) {
  const Keyring keyring = MakeKeyring();
  while (state.KeepRunning()) {
    benchmark::DoNotOptimize(Keyring(keyring).SignFields("append", {1, 2, 3, 4}));
  }
}
BENCHMARK(MeasureSignFieldsWithNewContext);

}  // namespace
}  // namespace epochfs

BENCHMARK_MAIN();
