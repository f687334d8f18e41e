# Exceeded limits were answered with INVALID_ARGUMENT

**Found by** an independent test of the API, model-run.

**How it showed.** A disk above 16 TiB, or a VM with too many disks or vCPUs, got `INVALID_ARGUMENT`. `docs/api.md` says
`RESOURCE_EXHAUSTED`.

**Cause.** One check served the limits and the ranges of options.

**Fix.** The sizes and counts in the manual's table of limits use the documented code.

**Cost.** A program that matched the undocumented code sees another.

**Test.** `VolumeTest` and `VmTest`. The former had asserted the wrong code.
