#!/usr/bin/env bash
# Installs missing packages and makes a release build of the programs in build/bin/.
set -euo pipefail
# shellcheck source=scripts/common.sh
source "$(dirname "$0")/common.sh"

install_packages scripts/packages.txt
configure_build build
cmake --build build --target programs >&2
