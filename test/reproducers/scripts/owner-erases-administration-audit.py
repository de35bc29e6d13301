#!/usr/bin/env python3
# A token with `--own search/` sends 100 transactions that freeze prefixes of its own. Its freezes share the audit's
# class with tokens, sites and certificates, and one entry can take as much as a thousand typical ones. So they displace every entry of the
# administrator, such as the creation of an administrator's token, and the token's own earlier removal of a guard.
# Expected: the audit keeps "about 60,000 entries of each class" (docs/guarantees.md), and an owner has no effect
# outside its prefix.
# --control sends as many transactions with one short freeze each.
import json

from lib.deploy import IS_CONTROL, exit_with_verdict, start_fleet

TRANSACTION_COUNT = 100

with start_fleet() as fleet:
    owner_token = fleet.create_token("search-team", "--own", "search/")
    fleet.create_token("second-administrator", "--admin")
    fleet.run_cli("guard", "set", "--prefix", "search/", "--no-empty-values", check=True)
    fleet.run_cli("guard", "remove", "--prefix", "search/", "--yes", token=owner_token, check=True)

    def list_early_entries():
        entries = json.loads(fleet.run_cli("audit", "--json", check=True).stdout)
        text = json.dumps(entries)
        return len(entries), [subject for subject in ("second-administrator", "guard remove") if subject in text]

    for number in range(1, TRANSACTION_COUNT + 1):
        freezes = [{"prefix": f"search/customer-{i}/", "reason": f"review {number}. " * (1 if IS_CONTROL else 150)}
                   for i in range(1 if IS_CONTROL else 200)]
        fleet.send_request("voter-1", "POST", "/v1/txn", token=owner_token,
                           body={"ops": [{"op": "put", "key": "search/batch", "value": str(number)}], "freeze": freezes})
    entry_count, kept = list_early_entries()
    exit_with_verdict(len(kept) < 2, f"after {TRANSACTION_COUNT} transactions of an owner the audit has {entry_count} entries, "
                      f"and {len(kept)} of 2 earlier ones (a new administrator's token, the removal of a guard)")
