"""The self-verifying Linux guest as an ordinary libvirt domain."""

from harness.polling import wait_until
from harness.programs import get_program_path, run_program
from harness.qemu import QemuGuest, get_guest_directory

DOMAIN_TEMPLATE = """<domain type='qemu'>
  <name>linux</name>
  <memory unit='MiB'>{memory_mib}</memory>
  <os>
    <type arch='x86_64' machine='{machine}'>hvm</type>
    <kernel>{directory}/vmlinuz</kernel><initrd>{directory}/initrd</initrd><cmdline>{arguments}</cmdline>
    {firmware}
  </os>
  <features><acpi/></features>
  <devices>
    <serial type='pty'><log file='{console_path}' append='on'/></serial>
    {devices}
  </devices>
  {elements}
</domain>"""
UEFI_FIRMWARE = """<loader readonly='yes' type='pflash'>/usr/share/OVMF/OVMF_CODE_4M.fd</loader>
    <nvram template='/usr/share/OVMF/OVMF_VARS_4M.fd'></nvram>"""
# Each byte is the instruction HLT.
HALTING_FIRMWARE = b"\xf4" * (64 << 10)
# Each PCI device of a q35 machine needs a port, also one that is hot-plugged.
PCI_PORTS = "".join(f"<controller type='pci' model='pcie-{model}'/>"
                    for model in ["root"] + ["root-port"] * 8)


def start_libvirt_cluster(cluster, libvirtds, *arguments, **run_options):
    """Starts one host for each running Libvirtd, and imports the guest's disk as the image "base"."""
    options = [f"--node-option={libvirtd.host_name}:libvirt-uri={libvirtd.uri}" for libvirtd in libvirtds]
    cluster.start("--hosts", len(libvirtds), *options, *arguments, **run_options)
    cluster.run_json("image", "import", "base", get_guest_directory() / "root.img")
    cluster.libvirtds = {libvirtd.host_name: libvirtd for libvirtd in libvirtds}
    return cluster


def restart_host_beside_libvirtd(cluster, name):
    """Moves a host into the mount namespace of its libvirtd, which has the UEFI variable stores."""
    cluster.kill_nodes(name)
    run_program("nsenter", "--target", cluster.libvirtds[name].get_pid(), "--mount", *cluster.command,
                "cluster", "up", "--dir", cluster.directory)


def reload_host(cluster, name):
    """Returns once the next daemon of host-0 owns the disks of the VM `name`."""
    def get_epoch():
        return cluster.run_json("vm", "show", name)["epoch"]

    previous_epoch = get_epoch()
    run_program(get_program_path("handoff-host"), "reload", cluster.get_nodes()["host-0"]["pid"])
    wait_until(lambda: get_epoch() > previous_epoch, "the new daemon has the domain")


def define_minimal_domain(libvirtd, directory, devices, firmware=None, name="minimal"):
    """Without `firmware`, the guest executes no code and sends no request."""
    (directory / "firmware").write_bytes(HALTING_FIRMWARE)
    firmware = f"<loader type='rom'>{directory}/firmware</loader>" if firmware is None else firmware
    (directory / "minimal.xml").write_text(f"""<domain type='qemu'><name>{name}</name>
      <memory unit='MiB'>128</memory><os><type arch='x86_64' machine='pc'>hvm</type>{firmware}</os>
      <features><acpi/></features><devices>{devices}</devices></domain>""")
    libvirtd.run_virsh("define", directory / "minimal.xml")


def start_minimal_domain(cluster, directory, devices, firmware=None):
    """Starts the adopted domain "minimal" on host-0, and returns its Libvirtd."""
    define_minimal_domain(cluster.libvirtds["host-0"], directory, devices, firmware)
    cluster.run_json("vm", "adopt", "minimal", "--host", "host-0")
    cluster.run_json("vm", "start", "minimal", "--host", "host-0")
    return cluster.libvirtds["host-0"]


def format_handoff_disk(name, target, elements=""):
    return f"""<disk type='network'><driver name='qemu' type='raw' cache='none'/>
      <source protocol='nbd' name='{name}'>
        <host transport='unix' socket='/run/handoff/handoff.sock'/>
      </source>
      <target dev='{target}'/>{elements}</disk>"""


def create_file_disk(path, target):
    """Writes the guest's disk as a qcow2 file, and returns its element."""
    run_program("qemu-img", "convert", "-O", "qcow2", get_guest_directory() / "root.img", path)
    return f"""<disk type='file'><driver name='qemu' type='qcow2'/><source file='{path}'/>
      <target dev='{target}'/></disk>"""


class DomainGuest(QemuGuest):
    """A domain named "linux" that is defined on host-0. `settings` are kernel arguments of the verifier."""

    def __init__(self, cluster, directory, devices, firmware="", machine="q35", memory_mib=256,
                 guest_directory=None, elements="", **settings):
        self.cluster = cluster
        self.directory = directory
        self.console_path = directory / "console.log"
        self.boot_id = None
        arguments = ["console=ttyS0 quiet no_timer_check", *(f"{key}={settings[key]}" for key in settings)]
        self.xml_path = directory / "linux.xml"
        self.xml_path.write_text(DOMAIN_TEMPLATE.format(
            directory=guest_directory or get_guest_directory(), arguments=" ".join(arguments),
            firmware=firmware, machine=machine, memory_mib=memory_mib, console_path=self.console_path,
            elements=elements, devices=devices + (PCI_PORTS if machine == "q35" else "")))
        self.run_virsh("host-0", "define", self.xml_path)

    @classmethod
    def define_on_handoff_disks(cls, cluster, directory, devices="", **options):
        """Returns a guest with the new disks "raw" and "root"."""
        cluster.run_json("disk", "create", "root", "--size", "128M", "--base", "base")
        cluster.run_json("disk", "create", "raw", "--size", "4G")
        disks = format_handoff_disk("raw", "vda") + format_handoff_disk("root", "vdb")
        return cls(cluster, directory, disks + devices, **options)

    @classmethod
    def define_on_file(cls, cluster, directory, devices="", **options):
        """Returns a guest whose disk is a qcow2 file."""
        return cls(cluster, directory, create_file_disk(directory / "root.qcow2", "vda") + devices, **options)

    @classmethod
    def start_on_handoff_disks(cls, cluster, directory, devices="", **options):
        """Returns a running, adopted guest."""
        guest = cls.define_on_handoff_disks(cluster, directory, devices, **options)
        guest.adopt()
        cluster.run_json("vm", "start", "linux", "--host", "host-0")
        guest.wait_for_boot()
        return guest

    @classmethod
    def start_on_file(cls, cluster, directory, devices="", **options):
        """Returns a guest that libvirt has started on a qcow2 file, and that is not yet adopted."""
        guest = cls.define_on_file(cluster, directory, devices, **options)
        guest.run_virsh("host-0", "start", "linux")
        guest.wait_for_boot()
        return guest

    def run_virsh(self, host, *arguments, **run_options):
        return self.cluster.libvirtds[host].run_virsh(*arguments, **run_options).stdout

    def adopt(self):
        return self.cluster.run_json("vm", "adopt", "linux", "--host", "host-0")

    def move_file_into_handoff(self):
        """Copies the disk of start_on_file to the new disk "root"."""
        self.cluster.run_json("disk", "create", "root", "--size", "128M")
        path = self.directory / "root.xml"
        path.write_text(self.cluster.run_text("vm", "attach-disk", "linux", "root").stdout)
        self.run_virsh("host-0", "blockcopy", "linux", "vda", "--xml", path, "--reuse-external",
                       "--transient-job", "--wait", "--pivot")
        wait_until(lambda: not self.get_domain()["blockers"], "the controller knows the new disk")

    def copy_into_qcow2_disk(self, target, *options):
        """Copies a device of up to 128 MiB to a qcow2 image on the new disk "qcow2"."""
        self.cluster.run_json("disk", "create", "qcow2", "--size", "160M")
        path = self.directory / "qcow2.xml"
        xml = self.cluster.run_text("vm", "attach-disk", "linux", "qcow2").stdout
        path.write_text(xml.replace('type="raw"', 'type="qcow2"'))
        self.run_virsh("host-0", "blockcopy", "linux", target, "--xml", path, "--transient-job", "--wait",
                       "--pivot", *options)

    def get_domain(self):
        return self.get_vm()["spec"]["qemu"]["domain"]

    def read_console(self):
        """Omits an incomplete last line, in which "errors=0" may end after "error"."""
        text = self.console_path.read_text(errors="replace") if self.console_path.exists() else ""
        return text[:text.rfind("\n") + 1]

    def list_process_hosts(self):
        """Returns the host of each QEMU process."""
        return [name for name, libvirtd in self.cluster.libvirtds.items() for _ in libvirtd.list_qemu_pids()]

    def assert_runs_only_on(self, host):
        wait_until(lambda: self.list_process_hosts() == [host], f"the only QEMU process is on {host}")
        wait_until(lambda: (vm := self.get_vm())["host"] == host and vm["state"] == "running",
                   f"the controller reports the VM on {host}")
        self.wait_for_progress()
