# A restart overwrote the UEFI variable store of an unrelated domain

**Found by** model-run tests of 0.3.0.

**How it showed.** Two hosts had a domain of the same name. The restart of the adopted one replaced the other's store, and then
failed.

**Cause.** `restore_definition` wrote the file before libvirt had accepted the definition, and nothing checked whose it was.

**Fix.** A boot and an incoming migration are refused if another domain of the host has the name or the path. The file is written
after the definition.

**Cost.** Both read the XML of every domain of the host, for a UEFI domain only.

**Tests.** `test_the_store_of_another_domain_is_never_written`
