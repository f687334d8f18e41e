# A host's certificate was accepted as the API's and as etcd's

**Found by** an independent test of security, model-run.

**How it showed.** On a shared machine, a server with the host's key answered `vm stop`, and supplied the controller's records.

**Cause.** gRPC's verifier checks the authority and the address, but no role.

**Fix.** The verifier requires the role `controller`, and then runs gRPC's check of the address.

**Cost.** An etcd certificate that `handoff cert` did not issue needs `OU=controller`.

**Test.** `ApiServerTest.AClientAcceptsOnlyAControllerAtTheAddress`
