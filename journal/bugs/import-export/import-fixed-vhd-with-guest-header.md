# A fixed VHD was imported as what its guest wrote to sector 0

**Found by** an independent test of imports and exports, model-run.

**How it showed.** A fixed VHD of 32 MiB that began with a dynamic VHD of 8 MiB was imported as the inner disk.

**Cause.** QEMU prefers a header to the footer, and nothing compared them.

**Fix.** The footer decides. A fixed VHD is read as raw data without QEMU. Any other VHD needs a valid footer that agrees with its header,
which also refuses a fixed VHD that has lost its footer.

**Cost.** A dynamic VHD without its footer is refused, although its data may be complete. So is a fixed VHD whose first sector looks like a
differencing VHD.

**Test.** `test_the_first_sector_of_a_fixed_vhd_is_only_data`
