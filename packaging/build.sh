#!/usr/bin/env bash
# Builds a tarball and a Debian package with the same files.
#
# Usage: [GOARCH=arm64] [DEBFULLNAME=NAME DEBEMAIL=ADDRESS] packaging/build.sh [VERSION [OUTPUT_DIRECTORY]]
set -euo pipefail
umask 022

readonly nfpm=github.com/goreleaser/nfpm/v2/cmd/nfpm@v2.48.0

repository=$(realpath "$(dirname "$0")/..")
output_directory=$(realpath -m "${2:-$repository/dist}")
cd "$repository"
version=${1:-0.0.0+git$(git log -1 --format=%cd.%h --date=format:%Y%m%d%H%M%S)}
version=${version#v}
if [[ ! $version =~ ^[0-9][0-9A-Za-z.+~-]*$ ]]; then
	echo "version '$version': expected a Debian version, such as 1.2.0" >&2
	exit 2
fi
architecture=$(go env GOARCH)
maintainer="${DEBFULLNAME:-rackswarm maintainers} <${DEBEMAIL:-maintainers@rackswarm.invalid}>"
unset GOARCH GOOS # the tools below run on this host

staging_directory=$(mktemp -d)
trap 'rm -rf "$staging_directory"' EXIT
root=$staging_directory/root
share=$root/usr/share

CGO_ENABLED=0 GOOS=linux GOARCH=$architecture go build -trimpath \
	-ldflags "-s -w -X rackswarm/internal/command/cli.version=$version" -o "$root/usr/bin/rackswarm" ./cmd/rackswarm
install -Dm644 -t "$root/etc/rackswarm" packaging/rackswarm.toml # only in the tarball
install -Dm644 -t "$share/rackswarm" packaging/rackswarm.toml
install -Dm644 -t "$root/usr/lib/systemd/system" packaging/systemd/*.service
install -Dm644 packaging/systemd/sysusers.conf "$root/usr/lib/sysusers.d/rackswarm.conf"
install -Dm755 -t "$share/rackswarm/hooks" packaging/hooks/{reload-triton,restart-service}
install -Dm644 -t "$share/rackswarm/hooks" packaging/hooks/restart-service.rules
install -Dm644 -t "$share/doc/rackswarm" README.md CHANGELOG.md LICENSE packaging/debian/copyright
install -Dm644 packaging/debian/lintian-overrides "$share/lintian/overrides/rackswarm"
changelog=changelog
[[ $version != *-* ]] || changelog=changelog.Debian # A hyphen starts a Debian revision.
printf 'rackswarm (%s) unstable; urgency=medium\n\n  * See CHANGELOG.md in this directory.\n\n -- %s  %s\n' \
	"$version" "$maintainer" "$(date --rfc-email ${SOURCE_DATE_EPOCH:+"--date=@$SOURCE_DATE_EPOCH"})" |
	gzip -9 --no-name >"$share/doc/rackswarm/$changelog.gz"
# The relative paths are kept, so that the links in docs/ resolve.
cp -r --no-preserve=mode --parents docs packaging/{rackswarm.toml,prometheus/alerts.yml,hooks,examples} "$share/doc/rackswarm/"

# The binary is static, so it must carry the notices of what it links.
{
	echo "go $(go env GOROOT)"
	CGO_ENABLED=0 go list -deps -f '{{with .Module}}{{if not .Main}}{{.Path}} {{.Dir}}{{end}}{{end}}' ./cmd/rackswarm | sort -u
} | while read -r module module_directory; do
	find "$module_directory/" -maxdepth 1 -regextype posix-extended -iregex '.*/(licen[cs]e|copying|notice)[^/]*' \
		-exec install -Dm644 -t "$share/doc/rackswarm/licenses/$module" {} +
done

install_completion() {
	go run ./cmd/rackswarm completion "$1" | install -Dm644 /dev/stdin "$share/$2"
}
install_completion bash bash-completion/completions/rackswarm
install_completion fish fish/vendor_completions.d/rackswarm.fish

mkdir -p "$output_directory"
name=rackswarm_${version}_$architecture
tar --create --gzip --file "$output_directory/$name.tar.gz" --directory "$staging_directory" \
	--sort=name --owner=0 --group=0 --numeric-owner --transform "s,^root,$name," root
cp -r packaging/debian "$staging_directory/"
(
	cd "$staging_directory"
	PACKAGE_VERSION=$version PACKAGE_ARCHITECTURE=$architecture PACKAGE_MAINTAINER=$maintainer \
		go run "$nfpm" package --config debian/nfpm.yaml --target "$output_directory/$name.deb" >&2
)
printf '%s\n' "$output_directory/$name".{tar.gz,deb}
