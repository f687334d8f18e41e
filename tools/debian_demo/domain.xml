<domain type='qemu'>
  <name>db</name>
  <memory unit='GiB'>1</memory>
  <vcpu>2</vcpu>
  <os>
    <type arch='x86_64' machine='q35'>hvm</type>
    <loader readonly='yes' type='pflash'>/usr/share/OVMF/OVMF_CODE_4M.fd</loader>
    <nvram template='/usr/share/OVMF/OVMF_VARS_4M.fd'/>
  </os>
  <features><acpi/><apic/></features>
  <cpu mode='custom' check='none'><model>Westmere</model></cpu>
  <devices>
    <disk type='file'>
      <driver name='qemu' type='qcow2'/>
      <source file='@DIRECTORY@/db.qcow2'/>
      <target dev='vda'/>
    </disk>
    <interface type='bridge'><source bridge='br0'/><model type='virtio'/></interface>
    <serial type='pty'/>
    <graphics type='vnc'/>
  </devices>
</domain>
