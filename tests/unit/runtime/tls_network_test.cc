#include "runtime/tls/tls_network.h"

#include <gmock/gmock.h>

#include "runtime/http_client.h"
#include "runtime/metrics_server.h"
#include "runtime/system_runtime.h"
#include "support/assertions.h"
#include "support/temporary_directory.h"

namespace epochfs {
namespace {

class TlsNetworkTest : public testing::Test {
 protected:
  TlsFiles GenerateFiles(const std::string& name) {
    const std::string prefix = directory_.path() + "/" + name;
    const TlsFiles files{.certificate_path = prefix + ".crt", .private_key_path = prefix + ".key"};
    EXPECT_OK(GenerateTlsFiles(files, {"127.0.0.1:1", "localhost:1"}));
    return files;
  }

  Task<Result<HttpResponse>> FetchMetrics(TlsFiles client_files, TlsFiles server_files) {
    CO_ASSIGN_OR_RETURN(const auto client_network,
                        CreateTlsNetwork(runtime_->network(), client_files));
    CO_ASSIGN_OR_RETURN(const auto server_network,
                        CreateTlsNetwork(runtime_->network(), server_files));
    MetricsServer server(*runtime_, *server_network);
    CO_ASSIGN_OR_RETURN(const Address address, server.Listen("127.0.0.1:0"));
    HttpClient client(*runtime_, *client_network);
    co_return co_await client.Send(address, {"GET", "/metrics", ""}, 1min);
  }

  TemporaryDirectory directory_;
  std::unique_ptr<SystemRuntime> runtime_ = SystemRuntime::Create();
};

TEST_F(TlsNetworkTest, ConnectsPeersWithTheSameKey) {
  const TlsFiles files = GenerateFiles("shared");
  ASSERT_OK_AND_ASSIGN(const HttpResponse response, runtime_->Run(FetchMetrics(files, files)));
  EXPECT_EQ(response.status_code, HttpResponse::kOk);
}

TEST_F(TlsNetworkTest, RefusesAServerWithAnotherKey) {
  const auto response = runtime_->Run(FetchMetrics(GenerateFiles("own"), GenerateFiles("other")));
  ASSERT_FALSE(response);
  EXPECT_THAT(response.error().message, testing::HasSubstr("certificate verify failed"));
}

TEST_F(TlsNetworkTest, RefusesAKeyThatDoesNotMatchTheCertificate) {
  TlsFiles files = GenerateFiles("own");
  files.private_key_path = GenerateFiles("other").private_key_path;
  EXPECT_ERROR(CreateTlsNetwork(runtime_->network(), files), ErrorCode::kInvalidArgument);
}

}  // namespace
}  // namespace epochfs
