#!/usr/bin/env bash
# Checks that the Debian package, the tarball and a build of HEAD from a git URL
# each run a rollout outside the checkout. It installs nothing and needs no root.
set -euo pipefail

repository=$(realpath "$(dirname "$0")/..")
work_directory=$(mktemp -d)
trap 'rm -rf "$work_directory"' EXIT
cd "$work_directory"

# The demo starts real processes, publishes, and verifies every server's files.
# The empty environment has no Go toolchain on its PATH.
run_rollout() {
	echo "== rollout with $1"
	env -i PATH=/nonexistent "$work_directory/$1" demo
}

"$repository/packaging/build.sh" 1.2.3 dist

lintian --fail-on error dist/*.deb
dpkg-deb --extract dist/*.deb deb
mkdir tarball
tar --extract --file dist/*.tar.gz --directory tarball --strip-components 1
diff --recursive deb/usr tarball/usr
diff deb/usr/share/rackswarm/rackswarm.toml tarball/etc/rackswarm/rackswarm.toml
# An edited conffile would stop an unattended upgrade at a prompt.
dpkg-deb --control dist/*.deb control
[[ -z $(cat control/conffiles 2>/dev/null) ]]
[[ $(deb/usr/bin/rackswarm --version) == "rackswarm 1.2.3" ]]

# systemd-analyze checks that ExecStart exists, and exits with 0 after most warnings.
mkdir units
for unit in deb/usr/lib/systemd/system/*.service; do
	sed "s,=/usr/bin/,=$work_directory/deb/usr/bin/," "$unit" >"units/${unit##*/}"
done
if ! warnings=$(systemd-analyze verify --recursive-errors=no units/*.service 2>&1) || [[ $warnings == *rackswarm* ]]; then
	echo "$warnings" >&2
	exit 1
fi

run_rollout deb/usr/bin/rackswarm
run_rollout tarball/usr/bin/rackswarm

git clone --quiet --depth 1 "file://$repository" clone
CGO_ENABLED=0 go build -C clone -o "$work_directory/git/rackswarm" ./cmd/rackswarm
rm -rf clone
run_rollout git/rackswarm
