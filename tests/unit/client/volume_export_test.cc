#include <gmock/gmock.h>
#include <grpcpp/server_builder.h>

#include <filesystem>

#include "api/controller.grpc.pb.h"
#include "base/common/sizes.h"
#include "cli/client/volume_transfer.h"
#include "tests/support/require_success.h"
#include "tests/support/temporary_directory.h"

namespace handoff::client {
namespace {

using grpc::ServerContext;
using grpc::Status;

// Its volume has 1 MiB, and is replaced by one of 2 MiB when the first export starts.
class RecreatingController : public v1::Controller::Service {
 public:
  Status CheckLeader(ServerContext*, const wire::Empty*, v1::Leader*) override { return Status::OK; }

  Status GetDisk(ServerContext*, const v1::NameRequest*, v1::Disk* disk) override {
    return describe_volume(*disk);
  }

  Status GetImage(ServerContext*, const v1::NameRequest*, v1::Image* image) override {
    return describe_volume(*image);
  }

  Status ExportVolume(ServerContext*, const v1::ExportVolumeRequest*,
                      grpc::ServerWriter<v1::DataChunk>*) override {
    generation_ = 2;
    return Status::OK;
  }

 private:
  Status describe_volume(auto& volume) const {
    volume.set_size(generation_ * kMiB);
    volume.set_create_time_ns(generation_);
    return Status::OK;
  }

  std::atomic<int> generation_ = 1;
};

TEST(VolumeExportTest, FailsIfTheVolumeIsRecreatedAfterItsSizeWasRead) {
  for (const VolumeKind kind : {VolumeKind::kDisk, VolumeKind::kImage}) {
    const test::TemporaryDirectory directory;
    const std::string address = "unix:" + directory.get_child_path("api");
    RecreatingController controller;
    grpc::ServerBuilder builder;
    builder.AddListeningPort(address, grpc::InsecureServerCredentials()).RegisterService(&controller);
    const auto server = builder.BuildAndStart();
    const auto client = test::require_success(ApiClient::create({.controller_addresses = {address}}));
    const ExportOptions options{.kind = kind, .name = "data", .path = directory.get_child_path("export")};

    const auto result = export_volume(*client, options);
    ASSERT_FALSE(result);
    EXPECT_THAT(result.error().message, testing::HasSubstr("created again"));
    EXPECT_FALSE(std::filesystem::exists(options.path));

    ASSERT_TRUE(export_volume(*client, options));
    EXPECT_EQ(std::filesystem::file_size(options.path), 2 * kMiB);
  }
}

}  // namespace
}  // namespace handoff::client
