version: "2"
linters:
  default: standard
  enable:
    - bodyclose
    - depguard
    - errorlint
    - forbidigo
    - gocritic
    - lll
    - misspell
    - nolintlint
    - revive
    - unconvert
    - unparam
  settings:
    depguard:
      rules:
        consensus:
          files:
            - "**/internal/consensus/**"
          deny:
            - pkg: github.com/hulvane/epilog/internal/replication/membership
              desc: a false suspicion must not be able to cause an election
            - pkg: github.com/hulvane/epilog/internal/replication/gossip
              desc: gossip must not be able to cause an election or change the voter set
        # The layers of docs/design/architecture.md. Tests may import any layer.
        foundation:
          files: ["**/internal/base/**", "**/internal/model/**", "!$test"]
          list-mode: lax
          allow: [github.com/hulvane/epilog/internal/base, github.com/hulvane/epilog/internal/model]
          deny:
            - {pkg: github.com/hulvane/epilog/internal/, desc: base and model depend on no other layer}
        storage-and-transport:
          files: ["**/internal/store/**", "**/internal/transport/**", "!$test"]
          list-mode: lax
          allow:
            - github.com/hulvane/epilog/internal/base
            - github.com/hulvane/epilog/internal/model
            - github.com/hulvane/epilog/internal/store
            - github.com/hulvane/epilog/internal/transport
          deny:
            - {pkg: github.com/hulvane/epilog/internal/, desc: the store and the transport know nothing of their users}
        replication:
          files: ["**/internal/consensus/**", "**/internal/replication/**", "!$test"]
          deny:
            - {pkg: github.com/hulvane/epilog/internal/leader, desc: replication carries blocks and knows no request}
            - {pkg: github.com/hulvane/epilog/internal/service, desc: replication carries blocks and knows no request}
        leader:
          files: ["**/internal/leader/**", "!$test"]
          deny:
            - {pkg: github.com/hulvane/epilog/internal/service, desc: imports point downward}
        below-adapters:
          files: ["**/internal/consensus/**", "**/internal/replication/**", "**/internal/leader/**", "**/internal/service/**", "!$test"]
          deny:
            - {pkg: github.com/hulvane/epilog/internal/api, desc: imports point downward}
            - {pkg: github.com/hulvane/epilog/internal/node, desc: imports point downward}
            - {pkg: github.com/hulvane/epilog/internal/cli, desc: imports point downward}
        adapters:
          files: ["**/internal/api/**", "!$test"]
          deny:
            - {pkg: github.com/hulvane/epilog/internal/consensus, desc: an adapter uses the service}
            - {pkg: github.com/hulvane/epilog/internal/replication, desc: an adapter uses the service}
            - {pkg: github.com/hulvane/epilog/internal/node, desc: an adapter uses the service}
            - {pkg: github.com/hulvane/epilog/internal/cli, desc: an adapter uses the service}
        node:
          files: ["**/internal/node/**", "**/internal/archive/**", "!$test"]
          deny:
            - {pkg: github.com/hulvane/epilog/internal/cli, desc: imports point downward}
        product:
          files: ["**/internal/**", "**/client/**", "**/replica/**", "!**/internal/harness/**", "!$test"]
          deny:
            - {pkg: github.com/hulvane/epilog/internal/harness, desc: the product does not depend on its test harness}
    lll:
      line-length: 120
      tab-width: 4
    forbidigo:
      forbid:
        - pattern: ^synctest\.Test$
          msg: it can crash under -race; call virtualtime.RunTest
        - pattern: ^http\.(DefaultClient|DefaultTransport|Get|Post)$
          msg: closing an httptest.Server can fail its requests; use testutil.HTTPClient
  exclusions:
    presets:
      - std-error-handling
    rules:
      # Struct tags, raw strings and the paragraphs of help texts cannot be wrapped.
      - {linters: [lll], source: '`|^[A-Z]'}
      - {linters: [lll], path: ^journal/}
formatters:
  enable:
    - gofmt
    - goimports
issues:
  max-issues-per-linter: 0
  max-same-issues: 0
run:
  allow-parallel-runners: true
