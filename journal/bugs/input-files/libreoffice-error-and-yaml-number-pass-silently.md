# LibreOffice's errors were stored, and nested numbers changed without a notice

**Found by** an independent tester (a model).

**How it showed.** `Err:502` in a CSV file became a value. `+4930123` and `1_0` in a nested YAML value became `4930123` and `10`, and nothing was reported.

**Cause.** Only errors that start with `#` were known. Only a number that became a string had a notice.

**Fix.** An unquoted `Err:5NN`, also in four translations, is refused. Each nested YAML or TOML literal whose text changes has a notice.

**Tests.** The cases `calc.csv` and `phone.yaml` in `internal/cli/ruleset/input/format_test.go`.
