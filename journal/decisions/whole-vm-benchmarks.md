# Measuring whole VMs

Storms sent no RAM, so they loaded neither the links nor the final pass. An emulated guest's clock stops with it, so it cannot measure
its own gap. [The manual](../../docs/performance.md) has the figures.

## RAM of stand-ins

Resident RAM does not fit for 2,560 guests. A page is therefore a slice of one 4 MiB pool, selected by the boot, the index and the
version. Writes are cyclic, so one counter determines every version. The destination compares each page, and the sum of the versions
with the counter. The pool stays in the CPU's cache, so a stand-in costs less memory bandwidth than QEMU, and no page faults.

The first sender stopped the guest as soon as its first pass was written. With 1 MiB of RAM, the load then took 4.4 ms of a median
pause of 8.6 ms (`demo.toml`, one run on a loaded machine). The inferred cause is that the pass was still in socket buffers. A copy now
lasts at least 100 ms, like QEMU's. That change's own gain was not measured; the load took 0.44 ms in `real-wave.toml`.

## Gaps of Linux guests

A client on the bridge pings each guest and receives a heartbeat after each write and read, with the kernel's timestamps. The pause
is the longest of these gaps and the hosts' figure, so it includes the destination's translation of guest code. In `real-wave.toml`
its median was 182 ms. That has not been profiled.
