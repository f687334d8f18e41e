# A rollout did not find an etcd member with several client URLs

**Found by** a review of the code, model-run.

**How it showed.** With one member down, a rollout ran its command on the machine of a second, whose first client URL was not an address of that machine.
etcd sorts the URLs, so `https://127.0.0.1:2379` precedes `https://192.168.0.5:2379`.

**Cause.** The controller reported only the first client URL.

**Fix.** `Node.other_addresses` has the other client URLs and the peer URLs, and any of them locates the member.

**Cost.** None.

**Test.** `test_an_etcd_member_with_several_client_urls_is_found_on_its_machine`
