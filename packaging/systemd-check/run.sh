#!/usr/bin/env bash
# Boots Debian in a container without a network, and runs guest.sh in it. It needs
# root, debootstrap and systemd-nspawn. BASE_DIRECTORY caches the Debian system.
#
# Usage: packaging/systemd-check/run.sh BASE_DIRECTORY
set -euo pipefail

base_directory=$(realpath -m "${1:?usage: run.sh BASE_DIRECTORY}")
script_directory=$(realpath "$(dirname "$0")")
work_directory=$(mktemp -d)
trap 'rm -rf "$work_directory"' EXIT
root=$work_directory/root

if [[ ! -x $base_directory/usr/bin/pkaction ]]; then
	debootstrap --variant=minbase --include=systemd,systemd-sysv,dbus,libpam-systemd,curl,python3 bookworm "$base_directory"
	# debootstrap cannot resolve the virtual packages that polkitd depends on.
	DEBIAN_FRONTEND=noninteractive chroot "$base_directory" apt-get install -qq --no-install-recommends polkitd
fi
cp -a "$base_directory" "$root"
cp -r "$script_directory" "$root/check"
for version in 1.0.0 1.0.1; do
	"$script_directory/../build.sh" $version "$root/check"
done

cat >"$root/etc/systemd/system/check.service" <<-UNIT
	[Unit]
	Wants=multi-user.target
	After=multi-user.target
	SuccessAction=exit
	FailureAction=exit

	[Service]
	Type=oneshot
	ExecStart=/check/guest.sh
	TimeoutStartSec=5min
	StandardOutput=file:/check/output.log
UNIT
exit_code=0
systemd-nspawn --quiet --boot --directory "$root" --machine "rackswarm-check-$$" --private-network --register=no --keep-unit \
	--link-journal=no --console=passive -- --unit=check.service || exit_code=$?
cat "$root/check/output.log"
exit $exit_code
