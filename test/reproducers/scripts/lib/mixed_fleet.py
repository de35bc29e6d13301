"""Starts a fleet of 40c47cac, and upgrades the site r1 to REPRO_BINARY, as step 2 of upgrade.md does."""


from lib.releases import build_release

RELEASED_BINARY = build_release("40c47cac")
