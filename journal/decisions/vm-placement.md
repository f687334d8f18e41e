# Choosing a destination

## Problem

A clone that moves to a host without its base image reads the image's hot set from storage again, during the flush storm.
Placing only by image would concentrate load.

## Image affinity

`controller_test --gtest_filter='*Wave*'` places 2,560 VMs on 360 hosts that have 26 VMs each. 647 of them are clones of 20
Zipf-distributed images. A host with the image counts as having `bonus` fewer VMs. One seed, no I/O:

| Bonus | Clones placed on a host without their image | Most VMs on a host (mean 33.1) |
|---|---|---|
| 0 | 298 | 34 |
| 0.5 (breaks ties only) | 4 | 34 |
| 1.5 | 0 | 34 |
| **2.5** | 0 | 34 |
| 8.5 | 0 | 34 |

The expected trade-off did not appear at this size, because many hosts already have each image. It does exist in a small
cluster, where the imbalance can reach the bonus. 2.5 leaves a margin over the smallest sufficient value and limits that
imbalance to three VMs.

## A failing destination

The first version remembered failed destinations only for each VM. A host whose hypervisor rejects every VM stays the
emptiest, so every VM tried it first: 12 failed attempts for 12 VMs, drained one at a time (simulated). A destination that
fails in the Prepare phase now ranks last for 5 s, which keeps the test at or below 2 failed attempts. Later phases do not
count, because a failing source would then penalize every healthy destination.
