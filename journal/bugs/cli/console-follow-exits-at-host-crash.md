# The manual overstated what `vm console --follow` survives

**Found by** an independent test of the QEMU fixes, model-run.

**Symptom.** Followers exited with an error when the host or QEMU crashed. A new sentence of the manual said that only a stopped VM ends them.

**Cause.** The controller repeats a console read only during a migration or a graceful restart of the host.

**Fix.** The sentence now describes that. The behavior is unchanged, so there is no new test, and the script still sees the exits.
