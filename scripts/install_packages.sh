#!/usr/bin/env bash
# Installs the missing Debian packages of scripts/packages.txt that have one of the given tags, or all without a tag
# argument.
set -euo pipefail

# One package can provide another, as some nodejs packages provide npm.
installed=$(dpkg-query --show --showformat='${db:Status-Status} ${Package} ${Provides} \n' | grep '^installed' | tr , ' ')
missing=()
while read -r package tag architecture; do
  [[ -z $package || $package == \#* ]] && continue
  [[ $# -eq 0 || " $* " == *" $tag "* ]] || continue
  [[ -z $architecture || $architecture == $(dpkg --print-architecture) ]] || continue
  [[ $installed == *" $package "* ]] || missing+=("$package")
done < "$(dirname "$0")/packages.txt"
[[ ${#missing[@]} -eq 0 ]] && exit 0

as_root=()
[[ $EUID -eq 0 ]] || as_root=(sudo)
echo "Installing: ${missing[*]}" >&2
"${as_root[@]}" apt-get update -qq >&2
"${as_root[@]}" env DEBIAN_FRONTEND=noninteractive apt-get install -qq --yes --no-install-recommends \
  -o DPkg::Lock::Timeout=300 "${missing[@]}" >&2
