"""Cinder and Nova drivers for handoff. docs/guides/openstack.md describes them."""
