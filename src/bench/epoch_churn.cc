#include "bench/epoch_churn.h"

#include "bench/run_context.h"

namespace epochfs::bench {

EpochChurn::EpochChurn(Runtime& runtime, const ClusterAccess& access, const BenchOptions& options)
    : runtime_(runtime),
      options_(options),
      map_addresses_(access.map_addresses),
      pool_(runtime, access.keyring),
      administrator_(pool_, map_addresses_) {
  tasks_.Spawn(Run(FromSeconds(ToSeconds(1min) / options.epochs_per_minute)));
}

double EpochChurn::GetEpochsPerMinute() const {
  return static_cast<double>(epoch_count_) * ToSeconds(1min) /
         ToSeconds(runtime_.GetTime() - start_time_);
}

Task<> EpochChurn::Run(Duration interval) {
  for (TimePoint next_time = start_time_ + interval / 2;; next_time += interval) {
    co_await runtime_.Sleep(std::max<Duration>(next_time - runtime_.GetTime(), 0s));
    if (IsPaused()) continue;
    // Clients keep working without the map service, so its failure only lowers the reported rate.
    if (const Status status = co_await CommitEpoch(); !status) {
      LOG(kWarning, "could not commit an epoch: {}", status.error().message);
    }
  }
}

bool EpochChurn::IsPaused() const {
  const Duration offset = runtime_.GetTime() - start_time_ - FromSeconds(options_.warmup_seconds);
  return options_.should_alternate_epochs && offset >= 0s &&
         offset / FromSeconds(options_.interval_seconds) % 2 == 0;
}

Task<Status> EpochChurn::CommitEpoch() {
  MapServiceClient instance(pool_, map_addresses_);
  CO_RETURN_IF_ERROR(co_await instance.RegisterInstance());
  CO_RETURN_IF_ERROR(co_await administrator_.Blocklist({instance.identity().instance_id}));
  ++epoch_count_;
  co_return {};
}

}  // namespace epochfs::bench
