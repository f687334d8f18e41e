# A volume got the contents of a deleted Glance image with the same ID

**Found by** model-run tests of 0.3.0.

**How it showed.** After a purge of Glance's database, another project uploaded an image with a deleted one's ID. Its volume had the deleted image's data.

**Cause.** The Cinder driver found the base image by `glance-ID` alone, and base images outlive Glance's.

**Fix.** The name also has a digest of the image's hash, checksum, owner and creation time. The hash alone would not do, because an image at an external location has none.

**Cost.** One more request to Glance for each volume. After the upgrade, each image is imported once more, and its new clones share no cached block with the earlier ones.

**Tests.** `test_new_image_with_the_id_of_a_purged_one_has_its_own_data` in `tests/integration/openstack/cloud_checks.py`
