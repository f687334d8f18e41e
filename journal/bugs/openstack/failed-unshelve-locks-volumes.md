# A failed unshelve leaves handoff's VM behind, so the instance's volumes can never be deleted

**Found by** model-run tests of 0.3.0.

**How it showed.** An unshelve on a cordoned host failed, and the tenant deleted the instance. Cinder showed its volume as available, but could not delete it.

**Cause.** Nothing in `HandoffDriver._create_guest` undoes `AdoptVm` when the start fails. Nova calls `destroy` neither after a failed unshelve nor for an
offloaded instance.

**Fix.** None yet.

**Tests.** `test_a_failed_unshelve_leaves_no_vm` in `tests/integration/openstack/fault_checks.py` is an expected failure.
