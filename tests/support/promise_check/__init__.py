"""An NBD client and a disk model that check P1-P4 and share nothing with tools/checker."""
