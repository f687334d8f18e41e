#!/usr/bin/env bash
# Unpacks Debian's OpenStack, MariaDB and RabbitMQ, without installing them or changing the system's APT state.
# It does nothing if that has been done. Prints the path of the unpacked tree, for tools/openstack_demo.
set -euo pipefail

output_directory=${XDG_CACHE_HOME:-$HOME/.cache}/handoff/openstack
packages=(python3-{keystone,placement,glance,nova,cinder,neutron} {nova,cinder,glance,neutron}-common
  python3-{libvirt,openstacksdk,pymysql} uwsgi-{core,plugin-python3} mariadb-server rabbitmq-server
  genisoimage iptables openssh-{client,server,sftp-server})

unpack_packages() {
  echo "Unpacking OpenStack in $PWD"
  rm -rf apt root partial
  mkdir -p apt/{lists,archives}/partial
  local apt=(apt-get -qq -o "Dir::State::Lists=$PWD/apt/lists" -o "Dir::Cache=$PWD/apt" -o Debug::NoLocking=true
    -o "APT::Sandbox::User=$(id -un)")
  "${apt[@]}" update
  # This includes each dependency that the system lacks.
  "${apt[@]}" install --yes --download-only --reinstall --no-install-recommends "${packages[@]}"
  find apt/archives -name '*.deb' -exec dpkg-deb --extract {} partial \;
  rm -r apt
  # The tree overlays /usr, into which the system's /lib points.
  cp --archive --link partial/lib partial/usr
  ln -s ebtables-nft partial/usr/sbin/ebtables
  # Some packages have test data with syntax errors.
  /usr/bin/python3 -W ignore -m compileall -qq -j 0 -x /tests/ -s partial -p / partial/usr/lib/python3 || true
  mv partial root
}

mkdir -p "$output_directory"
cd "$output_directory"
exec {lock}>lock
flock "$lock"
[[ -d root ]] || unpack_packages >&2
echo "$PWD/root"
