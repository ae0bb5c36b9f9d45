# build.sh runs nfpm in the directory that holds the staged files.
name: rackswarm
version: ${PACKAGE_VERSION}
version_schema: none
arch: ${PACKAGE_ARCHITECTURE}
section: net
maintainer: ${PACKAGE_MAINTAINER}
license: Apache-2.0
description: |
  topology-aware distribution of signed releases to server fleets
  Each piece of a release crosses each site link and each rack uplink about once.
depends:
  - systemd | systemd-sysusers
suggests: # for the example hooks
  - curl
  - polkitd
contents:
  - src: root/usr
    dst: /usr
    type: tree
  - dst: /etc/rackswarm
    type: dir
scripts:
  postinstall: debian/postinst
  preremove: debian/prerm
  postremove: debian/postrm
