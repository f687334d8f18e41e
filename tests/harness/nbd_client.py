import nbd


def connect_to_export(attachment):
    """Returns a libnbd handle for a JSON document with nbd_uri. It lets the server judge every request."""
    handle = nbd.NBD()
    handle.set_strict_mode(0)
    handle.connect_uri(attachment["nbd_uri"])
    return handle
