# A reload with a wrong libvirt URI could not be undone

**Found by** a model-run trial of reloads with bad configs.

**How it showed.** With `libvirt_uri` removed or mistyped, the reload succeeded, and a domain that had been adopted while running became
`unresponsive`. The reload with the corrected file timed out.

**Cause.** That domain's monitor is reached through `libvirtd`. The daemon waits for `libvirtd` before it exits, to pause a guest that could not
repeat its requests.

**Fix.** The launcher holds the URI. A daemon with another one fails its start if it would inherit an adopted domain, so the previous config runs
again.

**Cost.** Beside adopted domains, the URI changes only with a restart.

**Tests.** `test_a_reload_with_another_libvirt_uri_fails_and_leaves_the_domain_running` in `tests/integration/faults/test_failed_restarts.py`.
