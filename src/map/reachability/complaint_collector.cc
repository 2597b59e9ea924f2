#include "map/reachability/complaint_collector.h"

#include "map/map_methods.h"
#include "map/reachability/link_probe.h"

namespace epochfs {
namespace {

// The leader needs to know only whether there are several.
constexpr size_t kMaxClientHostCount = 2;
// Bounds a heartbeat if clients have lost hundreds of storage nodes.
constexpr int kMaxReportedNodeCount = 8;
// A slow server looks lossy to all its clients at once, and a measurement has 16 to 61 probes.
constexpr int kMaxLossMeasurementCountPerSecond = 8;

Duration GetComplaintLifetime(bool is_packet_loss) {
  return (is_packet_loss ? kLossReportInterval : kProbeRetryInterval) * 5 / 2;
}

}  // namespace

ComplaintCollector::ComplaintCollector(Runtime& runtime, const ClusterMap& map, RpcServer& server)
    : runtime_(runtime), map_(map), server_(server) {
  server.Register(kReportSilentServer,
                  [this](CallContext& context, pb::ReportSilentServerRequest& request)
                      -> Task<Result<pb::ReportSilentServerResponse>> {
                    CO_RETURN_IF_ERROR(RecordReport(context, request));
                    co_return pb::ReportSilentServerResponse();
                  });
  server.Register(
      kAdmitLossMeasurement,
      [this](CallContext&, google::protobuf::Empty&) -> Task<Result<google::protobuf::Empty>> {
        CO_RETURN_IF_ERROR(AdmitLossMeasurement());
        co_return google::protobuf::Empty();
      });
}

Status ComplaintCollector::AdmitLossMeasurement() {
  if (runtime_.GetTime() >= admission_window_end_time_) {
    admission_window_end_time_ = runtime_.GetDeadline(1s);
    admitted_measurement_count_ = 0;
  }
  if (admitted_measurement_count_ == kMaxLossMeasurementCountPerSecond) {
    return MakeError(ErrorCode::kUnavailable,
                     "the limit of {} loss measurements per second is reached",
                     kMaxLossMeasurementCountPerSecond);
  }
  ++admitted_measurement_count_;
  return {};
}

Status ComplaintCollector::RecordReport(const CallContext& context,
                                        const pb::ReportSilentServerRequest& request) {
  if (context.instance_id == InstanceId{} || map_.IsBlocklisted(context.instance_id)) {
    return MakeError(ErrorCode::kNotPermitted, "instance_id={} is anonymous or blocklisted",
                     context.instance_id);
  }
  if (!map_.metadata_servers().contains(request.server_name()) &&
      map_.FindNodeByName(request.server_name()) == nullptr) {
    return MakeError(ErrorCode::kNotFound, "the map has no server with server_name={:.100}",
                     request.server_name());
  }
  const bool is_packet_loss = request.is_about_packet_loss();
  Complaints& complaints = complaints_[{request.server_name(), is_packet_loss}];
  if (request.has_answered()) {
    complaints.erase(context.instance_id);
    return {};
  }
  const TimePoint now = runtime_.GetTime();
  const auto [entry, is_new] = complaints.try_emplace(context.instance_id);
  Complaint& complaint = entry->second;
  if (is_new || now - complaint.last_time > GetComplaintLifetime(is_packet_loss))
    complaint.first_time = now;
  complaint.last_time = now;
  complaint.host = context.peer_host;
  return {};
}

void ComplaintCollector::FillReport(pb::ReachabilityReport& report) {
  for (std::string& host : server_.ListPeerHosts(Role::kClient, kMaxClientHostCount))
    report.add_client_hosts(std::move(host));
  const TimePoint now = runtime_.GetTime();
  int node_count = 0;
  for (auto& [key, complaints] : complaints_) {
    const auto& [server_name, is_packet_loss] = key;
    absl::erase_if(complaints, [&](const Complaints::value_type& entry) {
      return now - entry.second.last_time > GetComplaintLifetime(is_packet_loss);
    });
    if (complaints.empty()) continue;
    if (!map_.metadata_servers().contains(server_name) && ++node_count > kMaxReportedNodeCount)
      continue;
    const auto get_silence = [](const Complaints::value_type& entry) {
      return entry.second.last_time - entry.second.first_time + kProbeRetryInterval;
    };
    const auto add_complaint = [&](const Complaints::value_type& entry) {
      pb::ClientComplaint& complaint = *report.add_complaints();
      complaint.set_server_name(server_name);
      complaint.set_instance_id(ToInteger(entry.first));
      complaint.set_host(entry.second.host);
      complaint.set_has_packet_loss(is_packet_loss);
      if (!is_packet_loss) complaint.set_silence_ms(get_silence(entry) / 1ms);
    };
    const auto& longest = *std::ranges::max_element(complaints, {}, get_silence);
    add_complaint(longest);
    if (complaints.size() == 1) continue;
    add_complaint(*std::ranges::max_element(complaints, {}, [&](const auto& entry) {
      return std::tuple(entry.first != longest.first, entry.second.host != longest.second.host,
                        get_silence(entry));
    }));
  }
}

}  // namespace epochfs
