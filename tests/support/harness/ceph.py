"""A private Ceph cluster on loopback, with one monitor and one OSD in memory."""

import contextlib
import socket
import subprocess
import uuid

from harness.programs import run_program

CONFIG_TEMPLATE = """[global]
fsid = {cluster_id}
mon_host = v2:127.0.0.1:{port}
public_addr = 127.0.0.1
cluster_addr = 127.0.0.1
ms_bind_msgr1 = false
auth_cluster_required = none
auth_service_required = none
auth_client_required = none
keyring = {directory}/keyring
run_dir = {directory}
crash_dir = {directory}
admin_socket = ""
log_file = ""
mon_cluster_log_file = {directory}/cluster.log
mon_data = {directory}/monitor
mon_data_avail_crit = 0
osd_data = {directory}/osd
osd_objectstore = memstore
osd_pool_default_size = 1
"""


class Ceph(contextlib.ExitStack):
    def __init__(self, directory):
        super().__init__()
        self.directory = directory
        self.config_path = directory / "ceph.conf"

    def run_command(self, program, *arguments):
        return run_program(program, "--conf", self.config_path, *arguments)

    def start_daemon(self, program, name):
        process = subprocess.Popen([program, "--conf", self.config_path, "-f", "-i", name])
        self.enter_context(process)
        self.callback(process.kill)

    def start(self):
        (self.directory / "osd").mkdir(parents=True)
        with socket.create_server(("127.0.0.1", 0)) as listener:
            port = listener.getsockname()[1]
        cluster_id, osd_id = uuid.uuid4(), uuid.uuid4()
        self.config_path.write_text(
            CONFIG_TEMPLATE.format(cluster_id=cluster_id, port=port, directory=self.directory))
        map_path = self.directory / "monmap"
        self.run_command("ceph-authtool", "-C", self.directory / "keyring", "--gen-key", "-n", "mon.")
        self.run_command("monmaptool", "--create", "--fsid", cluster_id, "--addv", "a",
                         f"[v2:127.0.0.1:{port}]", map_path)
        self.run_command("ceph-mon", "-i", "a", "--mkfs", "--monmap", map_path)
        self.start_daemon("ceph-mon", "a")
        self.run_command("ceph", "osd", "new", osd_id, 0)
        self.run_command("ceph-osd", "-i", 0, "--mkfs", "--osd-uuid", osd_id)
        self.start_daemon("ceph-osd", "0")
        self.run_command("ceph", "osd", "pool", "create", "rbd", 1, 1)
        return self

    def format_disk(self, image_name, target):
        return f"""<disk type='network'><driver name='qemu' type='raw'/>
          <source protocol='rbd' name='rbd/{image_name}'><config file='{self.config_path}'/></source>
          <target dev='{target}'/></disk>"""
