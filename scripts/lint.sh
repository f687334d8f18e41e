#!/usr/bin/env bash
# Runs every linter. It needs a complete build in build-asan/, which `scripts/test.sh lint` makes.
set -euo pipefail
cd "$(dirname "$0")/.."

# Prints the project's files that match the find expression "$@", separated by NUL.
find_files() {
  find . \( -path './build*' -o -path ./.git \) -prune -o -type f \( "$@" \) -print0
}

find_files -name '*.cc' -o -name '*.h' | xargs -0 clang-format-19 --dry-run --Werror
find_files -name '*.sh' -o -path ./.ci/run | xargs -0 shellcheck -x
find_files -name '*.py' | xargs -0 /usr/bin/python3 -m flake8 --max-line-length 110
find_files -name '*.py' -not -path './tests/*' |
  xargs -0 -r /usr/bin/python3 -m mypy --strict --ignore-missing-imports --cache-dir build/mypy-cache
# Each translation unit of that build has many source files, for which the headers are parsed once.
run-clang-tidy-19 -p build-asan -quiet -config-file .clang-tidy -source-filter '(?!.*\.pb\.cc$)' |
  grep -v -e 'warnings\? generated' -e '^$'
echo "Lint passed"
