# A VM without a guest was `running`

**Found by** an independent test of the control plane, model-run. With a full server, a crashed VM
stayed `running` without an alert, and `vm start` succeeded.

**Cause.** The host kept the group in the state CLOSING until it could flush. The state, `vm start` and the reconciler took any recorded
owner for a running guest.

**Fix.** A VM whose host reports an ended guest at the recorded epoch is `starting`. `vm start` and the reconciler repeat the close, and
report its obstacle.

**Test.** `closing_vm_test.cc`.
