# A rollout blocked a deferred host because of its own cordon

**Found by** an independent test of the operator's tools, model-run.

**How it showed.** The last host's drain left a VM behind. Instead of a second drain, it was `blocked`: "rollout-1 has cordoned the host".

**Cause.** The step that deferred the host admitted it again, from a report that predates the release of its cordon.

**Fix.** A host is admitted only if it was pending when the step began. Ignoring the rollout's own name would be wrong: after a restore of etcd,
that cordon can be the only trace of a running command.

**Cost.** 200 ms for each deferred host.

**Test.** `test_the_last_host_is_drained_again_if_it_is_deferred`
