# `disk flatten` and `image delete` succeed while an export still reads the image, and the export then fails

**Found by** model-run tests of 0.3.0.

**How it showed.** A clone without snapshots was being exported while it was flattened and its image was deleted.

**Cause.** `pin_layers` pins only layers, so the export of a disk directly above an image holds no pin, and `release_replaced_chain` finds no reader.

**Fix.** None yet.

**Tests.** `test_an_export_survives_the_flattening_of_its_disk_and_the_deletion_of_the_image` in `tests/integration/storage/test_flattening.py` is an expected failure.
