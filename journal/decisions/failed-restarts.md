# What runs after a daemon has failed

## Problem

Every daemon of a host executed the installed program and read the config file. A file that was staged or mistyped left the host without a daemon, and only the
60 s restart lease of a reload, which needs a controller, delayed the takeover. Three scripts lost a guest and its acknowledged writes that way.

## Options

| Option | Result |
|---|---|
| Refuse a reload without the restart lease | Not built. It does not help after a crash. With a graceful stop that also waits for the lease, a host whose controllers have moved could never get their new addresses. |
| Run `--check-config` before the reload | Not built. It finds neither an address that cannot be bound nor a changed `shards`. |
| Keep reading the file after a failed reload, and fall back later | Not built. The guests' requests would wait for that time, and without the lease it would have to end within 3 s. |
| **The launcher holds the last working files, and a failure returns to them at once** | A failed reload costs the guests one more start. |

The daemon stores the files in the launcher's descriptor store and selects the config itself, so that also works under a launcher of 0.3.0. Only the choice of the
program needs a new launcher.

## Crash loops

Files count as working once a daemon has started with them. A program that crashes a moment later would then be kept for good, and restoring the previous one would have no effect.

| Option | Result |
|---|---|
| Retain the files only after a second of service | A crash within that second would undo a reload that had reported success. |
| Alternate between the retained and the installed files | Two quick crashes would apply a staged config. |
| **The installed files for every fourth daemon of a loop** | A correction takes effect within 4 s. Four crashes, each within a second of a start, apply a staged config that is valid. |

## What remains

A new daemon that hangs in its start is ended only after 30 s, which needs the restart lease. A program with another version of the cache's region still discards it.
