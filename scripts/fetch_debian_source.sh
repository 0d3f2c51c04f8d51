#!/usr/bin/env bash
# Usage: fetch_debian_source.sh SUITE PACKAGE OUTPUT_DIRECTORY [UPSTREAM_VERSION]
# Unpacks a Debian source package, with Debian's patches, into OUTPUT_DIRECTORY/PACKAGE. It uses this machine's mirror
# and checks the archive's signature, needs no root, and leaves the system's apt configuration unchanged.
set -euo pipefail
suite=$1 package=$2
state=$(realpath --canonicalize-missing "$3/apt-$suite")
mkdir -p "$state"/{lists/partial,cache/archives/partial,empty}

# shellcheck disable=SC2016  # apt expands the field.
mirror=$(apt-get indextargets --no-release-info --format '$(REPO_URI)' 'Release: bookworm' | sed -n 1p)
echo "deb-src [signed-by=/usr/share/keyrings/debian-archive-keyring.gpg] ${mirror:?no apt source for bookworm} $suite main" \
  > "$state/sources.list"
options=(-qq -o "Dir::Etc::SourceList=$state/sources.list" -o "Dir::Etc::SourceParts=$state/empty"
         -o "Dir::State::Lists=$state/lists" -o "Dir::Cache=$state/cache" -o "APT::Sandbox::User=$(id -un)")
apt-get "${options[@]}" update

version=
if [[ $# -eq 4 ]]; then
  version=$(apt-cache "${options[@]}" showsrc --only-source "$package" | sed -n "s/^Version: \($4-.*\)/\1/p" | sort -V | tail -1)
  : "${version:?$suite has no version $4 of $package}"
fi

download_directory=$(mktemp --directory --tmpdir="$state")
(cd "$download_directory" && apt-get "${options[@]}" source --only-source "$package${version:+=$version}")
mv "$download_directory/$package"-*/ "$3/$package"
rm -r "$download_directory"
