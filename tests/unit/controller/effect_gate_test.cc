#include "controller/catalog/effect_gate.h"

#include "protocol/methods/drain_methods.h"
#include "tests/unit/controller/leader_fixture.h"

namespace handoff::controller {
namespace {

class EffectGateTest : public LeaderFixture {
 protected:
  Result<> pass_gate(uint16_t method_id) {
    return simulation.run([&](Runtime&) { return gate(method_id, get_time() + 1s); });
  }

  const rpc::CallGate gate = create_effect_gate(writer);
};

TEST_F(EffectGateTest, QueriesPassWhileTheCatalogIsReadOnly) {
  for (const uint16_t method_id :
       {wire::kGetHostStatus.id, wire::kMeasureDrain.id, wire::kInspectDomain.id}) {
    EXPECT_OK(pass_gate(method_id)) << method_id;
  }
}

TEST_F(EffectGateTest, ChangesPassOnlyWhileTheCatalogIsWritable) {
  for (const uint16_t method_id : {wire::kOpenGroup.id, wire::kPrepareDrain.id, wire::kReplaceDisks.id,
                                   wire::kChangeDomain.id, wire::kResizeDisk.id}) {
    writer.set_status(make_error(ErrorCode::kFailedPrecondition, "the catalog is read-only"));
    EXPECT_ERROR(pass_gate(method_id), ErrorCode::kTimeout) << method_id;
    writer.set_status({});
    EXPECT_OK(pass_gate(method_id)) << method_id;
  }
}

}  // namespace
}  // namespace handoff::controller
