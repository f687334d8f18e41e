# libvirt rejected the CPU model `max`

**Found by** an independent test of QEMU guests, model-run.

**How it showed.** `vm create --driver libvirt --cpu max` failed with "Unknown CPU model max".

**Cause.** The domain always named a custom model.

**Fix.** `max` and `host` select libvirt's modes `maximum` and `host-passthrough`. The latter needs KVM, and was not run.

**Tests.** `test_a_domain_with_cpu_model_max_boots_and_migrates`
