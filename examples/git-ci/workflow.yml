# Copy to .github/workflows/routes.yml. The runner needs epilog on its PATH, and a route to a node.
name: routes
on:
  pull_request:
    paths: [routes.yaml]
  push:
    branches: [main]
    paths: [routes.yaml]
permissions:
  contents: read
env:
  EPILOG_ENDPOINTS: ${{ vars.EPILOG_ENDPOINTS }}
  EPILOG_TLS_CA: ci/tls-ca.crt
defaults:
  run:
    shell: bash
jobs:
  review:
    if: github.event_name == 'pull_request'
    runs-on: self-hosted
    steps:
      - uses: actions/checkout@v4
      - run: ci/review.sh routes/ routes.yaml | tee -a "$GITHUB_STEP_SUMMARY"
        env:
          EPILOG_TOKEN: ${{ secrets.EPILOG_REVIEW_TOKEN }}
  publish:
    if: github.event_name == 'push'
    runs-on: self-hosted
    # Keep EPILOG_PUBLISH_TOKEN in this environment and limit it to main, so that no pull request can use the token.
    environment: production
    # A prefix has one rollout at a time.
    concurrency: routes
    steps:
      - uses: actions/checkout@v4
        with:
          # The branch's newest commit, so that repeating an old job cannot publish old routes.
          ref: main
      - run: exec ci/publish.sh routes/ routes.yaml ring=canary:5m,percent=25:10m ci/health.sh
        env:
          EPILOG_TOKEN: ${{ secrets.EPILOG_PUBLISH_TOKEN }}
