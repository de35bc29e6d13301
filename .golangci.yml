version: "2"
linters:
  default: standard
  enable:
    - bodyclose
    - depguard
    - errorlint
    - forbidigo
    - gocritic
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
    forbidigo:
      forbid:
        - pattern: ^synctest\.Test$
          msg: it can crash under -race; call virtualtime.RunTest
  exclusions:
    presets:
      - std-error-handling
formatters:
  enable:
    - gofmt
    - goimports
issues:
  max-issues-per-linter: 0
  max-same-issues: 0
run:
  allow-parallel-runners: true
