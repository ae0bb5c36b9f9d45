#!/usr/bin/env bash
# Follows docs/install.md under a real systemd: installation, rollouts with a
# hook, a crash, an upgrade and removal. run.sh runs it inside a container.
set -euxo pipefail
trap 'journalctl --no-pager --lines 60 --unit "rackswarm-*" --unit transcriber' ERR
cd /check

readonly units=(rackswarm-tracker rackswarm-origin rackswarm-agent)
readonly config=/etc/rackswarm/rackswarm.toml
readonly health_url=http://127.0.0.1:9000/healthz
export RACKSWARM_CREDENTIALS=/check/fleet/operator RACKSWARM_TRACKER=127.0.0.1:7070

# The model of a release is its name.
publish_release() {
	mkdir "$1"
	printf %s "$1" >"$1/model.bin"
	head --bytes 20M /dev/urandom >"$1/weights.bin"
	rackswarm publish "$1" --name "$1" --wait --timeout 1m
}

require_loaded_model() { [[ $(curl --silent --fail $health_url) == "$1" ]]; }

require_failure() { if "$@"; then false; fi; }

get_agent_property() { systemctl show --value --property "$1" rackswarm-agent; }

: Installation starts nothing, and an incomplete configuration fails the start.
dpkg --install rackswarm_1.0.0_*.deb
require_failure systemctl is-active "${units[@]}"
require_failure systemctl start rackswarm-agent
journalctl --unit rackswarm-agent --grep 'missing flags'
systemctl stop rackswarm-agent

rackswarm init fleet
cp -r fleet/node /etc/rackswarm/ && chown -R rackswarm: /etc/rackswarm/node && chmod 700 /etc/rackswarm/node
sed --in-place --regexp-extended \
	-e "s,^#tracker = .*,tracker = \"$RACKSWARM_TRACKER\"," -e 's,^#(site|rack|node-name|dscp) = ,\1 = ,' \
	-e "s,^#activation-hook = .*,activation-hook = \"sleep 86400 \& /usr/share/rackswarm/hooks/restart-service transcriber.service $health_url\"," $config

useradd --system --groups rackswarm transcriber
cat >/etc/systemd/system/transcriber.service <<-UNIT
	[Service]
	User=transcriber
	Restart=always
	ExecStart=/usr/bin/python3 /check/transcriber.py
UNIT
cp /usr/share/rackswarm/hooks/restart-service.rules /etc/polkit-1/rules.d/50-rackswarm.rules
systemctl enable --now "${units[@]}"

: The inference user reads releases, but no credentials.
publish_release v1
require_loaded_model v1
require_failure runuser -u transcriber -- cat /etc/rackswarm/node/identity.pem
require_failure runuser -u transcriber -- touch /var/lib/rackswarm-agent/current/model.bin
require_failure runuser -u nobody -- cat /var/lib/rackswarm-agent/current/model.bin
curl --silent --fail 'http://127.0.0.1:7090/servers?state=active' | grep ams-r1-07

: A service that cannot load the release fails the rollout.
require_failure publish_release broken
rackswarm status | grep 'transcriber.service exited'
until systemctl is-failed transcriber; do sleep 0.2; done # It has reached its start limit.
rackswarm rollback v1 --wait --timeout 1m
require_loaded_model v1

# The agent rewrites this file if it takes its data directory for a restored one.
get_inode_file_time() { stat --format %y /var/lib/rackswarm-agent/state/records/inode; }
inode_file_time=$(get_inode_file_time)

: systemd restarts an agent that crashed. SIGQUIT exits as a Go panic does.
systemctl kill --signal QUIT rackswarm-agent
publish_release v2
require_loaded_model v2

: An upgrade keeps the configuration, and restarts the agent but not the inference service.
agent_pid=$(get_agent_property MainPID)
transcriber_pid=$(systemctl show --value --property MainPID transcriber)
dpkg --install rackswarm_1.0.1_*.deb
[[ $(rackswarm --version) == "rackswarm 1.0.1" && $(get_agent_property MainPID) != "$agent_pid" ]]
rackswarm publish v2 --name v2 --wait --timeout 1m
[[ $(systemctl show --value --property MainPID transcriber) == "$transcriber_pid" ]]
background_paths=$(grep --files-with-matches --null-data --line-regexp '8640[0]' /proc/[0-9]*/cmdline)
for path in $background_paths; do # The hooks' background processes have survived too, and so has their /tmp.
	touch "${path%/*}/root/tmp/probe"
done

: An invalid configuration fails the restart, but not the upgrade.
echo 'unknown-key = 1' >>$config
dpkg --install rackswarm_1.0.1_*.deb 2>&1 | grep 'rackswarm-agent failed to restart'
[[ $(dpkg-query --show --showformat '${db:Status-Status}' rackswarm) == installed ]]
sed --in-place '$d' $config

: A certificate that root renews stays readable for the nodes.
rackswarm certificate renew /etc/rackswarm/node
systemctl restart "${units[@]}"
publish_release v3
rackswarm verify --data-dir /var/lib/rackswarm-agent --credentials /etc/rackswarm/node
require_failure journalctl --unit 'rackswarm-*' --grep 'not permitted|permission denied'

: No restart or upgrade has counted as a restore.
[[ $(get_inode_file_time) == "$inode_file_time" ]]

: Removal stops the units and keeps the active release.
dpkg --purge rackswarm
require_failure systemctl is-active "${units[@]}"
[[ -z $(find /etc/systemd/system -name 'rackswarm-*') ]]
systemctl restart transcriber
curl --silent --fail --retry 10 --retry-connrefused $health_url
require_loaded_model v3
