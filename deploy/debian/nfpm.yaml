# deploy/release sets the variables.
name: epilog
version: ${VERSION}
arch: ${GOARCH}
section: database
maintainer: The Epilog authors <hulvane@users.noreply.github.com>
homepage: https://github.com/hulvane/epilog
description: |-
  replicated configuration store for edge fleets
  Voters agree on one history of writes, and gossip spreads it to a read replica at every site.
depends: [passwd]
suggests: [libnginx-mod-http-lua, lua-cjson]
contents:
  - {src: "${BINARY}", dst: /usr/bin/epilog, expand: true}
  - {src: deploy/epilog@.service, dst: /usr/lib/systemd/system/epilog@.service}
  - {src: deploy/epilog-follower.service, dst: /usr/lib/systemd/system/epilog-follower.service}
  - {src: deploy/epilog-render@.service, dst: /usr/lib/systemd/system/epilog-render@.service}
  - {src: lua/epilog.lua, dst: /usr/share/lua/5.1/epilog.lua}
  - {src: lua/epilog, dst: /usr/share/lua/5.1/epilog, type: tree}
  - {src: deploy/sysctl.conf, dst: /usr/lib/sysctl.d/10-epilog.conf}
  - {src: deploy/alerts.yml, dst: /usr/share/epilog/alerts.yml}
  - {src: examples/haproxy/reload.sh, dst: /usr/share/epilog/reload.sh}
  - {src: examples/nginx-lua/reload.sh, dst: /usr/share/epilog/reload-nginx.sh}
  - {src: "${STAGING}/completion.bash", dst: /usr/share/bash-completion/completions/epilog, expand: true}
  - {src: "${STAGING}/completion.fish", dst: /usr/share/fish/vendor_completions.d/epilog.fish, expand: true}
  - {src: "${STAGING}/manual", dst: /usr/share/doc/epilog, type: tree, expand: true}
  - {src: LICENSE, dst: /usr/share/doc/epilog/copyright}
scripts:
  postinstall: deploy/debian/postinst
  preremove: deploy/debian/prerm
