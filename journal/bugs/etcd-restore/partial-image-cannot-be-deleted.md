# An image with only a partial replica could be neither recovered nor deleted

**Found by** a review of the [fix for restores beside lost servers](restore-beside-two-lost-servers-hides-vms.md), model-run, and reproduced in the simulation.

**How it showed.** One server missed the end of an import, the other two were declared lost, and the leader changed. `storage recover` said to import the image again,
`image delete` failed with "2 storage servers did not list their logs", and the image kept those servers from being deleted.

**Cause.** `image delete` accepted an incomplete search only if all servers of the image were lost.

**Fix.** It also does so if `storage recover` finds a log of the image truncated, every absent server is declared lost, and no other server has an unrecorded clone.

**Cost.** As when all its servers are lost, an unrecorded clone that only lost servers have finds no image if they return.

**Test.** `PartialImageTest`
