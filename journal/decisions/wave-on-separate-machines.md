# A wave on separate machines

**Question.** [On one machine](wave-time-profile.md), all servers shared one disk, which was busy for 95% of the drain, and no RAM crossed a network. Where does
the time of a full wave go when each server has its own device and link, and do the pause and the stalls hold there?

The smallest cluster that answers it has the 40 draining hosts of the real wave, one destination for each, and 12 servers. The 320 other hosts of the fleet take
no part in the wave, and have run on one machine.
