"""Nova loads its compute_driver only from the package nova.virt."""

from handoff_openstack.nova_driver import HandoffDriver

__all__ = ["HandoffDriver"]
