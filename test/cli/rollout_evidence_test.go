package cli_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/hulvane/epilog/client"
	"github.com/hulvane/epilog/internal/base/testutil"
	"github.com/hulvane/epilog/test/testcluster"
)

// buildFirstCheck returns a --check that runs each of commands, which are arguments of epilog, once.
func (f rolloutFleet) buildFirstCheck(name string, commands ...string) string {
	script := "test -e " + name + " && exit; touch " + name
	for _, command := range commands {
		script += " && " + testcluster.GetExecutable() + " " + command
	}
	return "--check=" + script
}

func TestStageFailsUnlessASiteServesTheChangeThroughout(t *testing.T) {
	f := startRolloutFleet(t)
	const stage, untested = "--stages=ring=canary:0s", "would not test it"
	for i, commands := range [][]string{
		{"override put routes/api own --only=ring=canary", "override del routes/api --only=ring=canary"},
		{"site label replica-1 ring-", "site label replica-1 ring=canary"},
	} {
		check := f.buildFirstCheck(fmt.Sprint("hiding", i), commands...)
		f.RequireExit(9, untested, f.buildApply("v2", stage, check)...)
	}
	f.RequireSuccess(f.buildApply("v2", stage, f.buildFirstCheck("unrelated", "site label replica-1 tier=large",
		"override put routes/other own --only=ring=canary", "put routes/temporary 1 --ttl=1h"))...)

	f.RequireSuccess("del", "routes/api")
	f.RequireExit(9, "a temporary value hides", f.buildApply("v3", stage,
		f.buildFirstCheck("brief", "put routes/api fix --ttl=1h", "put routes/api v3 --ttl=1h"))...)
	f.RequireExit(9, "a temporary value hides", f.buildApply("v4", stage)...)
	f.RequireExit(9, "a temporary value hides", f.buildApply("v4", "--only=ring=canary", "--wait")...)
	f.RequireExit(0, "served whole at 0 of its 1 site", "rollout", "status")
	f.RequireSuccess("rollout", "abort", "--prefix=routes/")
	f.RequireSuccess(f.buildApply("v3", stage)...) // The temporary value equals the staged one.
	f.requireValues("v3 v3 v3 v3")
}

func TestMinimumPercentageNeedsASiteThatIsUpAndServesTheChange(t *testing.T) {
	f := startRolloutFleet(t)
	f.RequireSuccess("site", "label", "replica-2", "ring=canary")
	f.Nodes[2].Kill()
	flags := []string{"--stages=ring=canary:0s", "--min-percent=50", "--timeout=1s"}
	f.RequireSuccess(f.buildApply("v2", append(flags, `--check=test "$EPILOG_ROLLOUT_SITES" = replica-1`)...)...)
	f.RequireSuccess("override", "put", "routes/api", "own", "--only=site=replica-1")
	f.RequireExit(9, "would not test it: replica-2", f.buildApply("v3", flags...)...)
}

func TestStageChecksASiteWithOneReplicaInMaintenance(t *testing.T) {
	f := startRolloutFleet(t)
	f.RequireSuccess("site", "label", "replica-2", "site=replica-1")
	f.RequireSuccess("site", "maintenance", "replica-1", "on")
	f.RequireSuccess(f.buildApply("v2", "--stages=ring=canary:0s", `--check=test "$EPILOG_ROLLOUT_SITES" = replica-1`)...)
}

func TestStageFailsAtACanaryThatDoesNotStoreTheChange(t *testing.T) {
	f := startRolloutFleet(t)
	f.RequireSuccess("site", "add", "shop", "--follower", "--prefix=routes/shop/", "--prefix=waf/",
		"--prefix=web/")
	f.RequireSuccess("site", "label", "shop", "ring=shops")
	token, err := f.NewClient().CreateToken(t.Context(),
		client.Token{Name: "till", Join: "shop", ReadPrefixes: []string{"routes/", "web/shop/"}})
	testutil.RequireNoError(t, err)
	f.RequireSuccess("wait", fmt.Sprint(token.Index), "--site=replica-1")
	follower := f.NewFollower("till", token.Secret, f.Nodes[1].HTTP)
	testcluster.StartNodes(t, follower)
	f.RequireSuccess("put", "barrier", "1", "--wait")

	const stage = "--stages=ring=shops:0s"
	f.RequireExit(9, "outside the prefixes of shop", f.buildApply("v2", stage)...)
	f.RequireSuccess("apply", "--prefix=routes/", f.WriteFile("shop.yaml", "{api: v1, shop/cart: v2}"), stage)
	// The site may store this prefix, but the token of its only follower does not allow it.
	f.RequireExit(9, "would not test it: shop", "apply", "--prefix=waf/", "v2.yaml", stage, "--timeout=1s")
	f.RequireExit(9, "outside the tokens of the followers of shop", "apply", "--prefix=waf/", "v2.yaml",
		"--only=ring=shops", "--wait")
	f.RequireSuccess("rollout", "abort", "--prefix=waf/")
	// Its follower stores less of this prefix than the site may, but every changed key.
	f.RequireSuccess("apply", "--prefix=web/", f.WriteFile("web.yaml", "{shop/cart: v1}"), stage, "--timeout=5s")

	// The check gets a site that stores a part of the change, and none that stores nothing of it.
	f.RequireSuccess("site", "label", "replica-2", "ring=shops")
	for prefix, sites := range map[string]string{"routes/": "replica-2 shop", "waf/": "replica-2"} {
		f.RequireSuccess("apply", "--prefix="+prefix, f.WriteFile("part.yaml", "{api: v2, shop/cart: v3}"), stage,
			`--check=test "$EPILOG_ROLLOUT_SITES" = "`+sites+`"`)
	}
	f.RequireSuccess("site", "label", "replica-2", "ring-")

	f.RequireSuccess("guard", "set", "--prefix=waf/", "--require-stages=ring=shops:0s")
	f.RequireExit(6, "no site of ring=shops stores every changed key", "apply", "--prefix=waf/",
		f.WriteFile("waf.yaml", "{api: v3, shop/cart: v3}"), "--only=ring=shops")
	f.RequireSuccess("guard", "set", "--prefix=routes/", "--require-stages=ring=shops:0s")
	// The other key only gets a deadline.
	f.RequireSuccess("apply", "--prefix=routes/", f.WriteFile("shop.yaml", "{api: v2, shop/cart: v4}"), stage,
		"--ttl=1h", "--yes")
	f.RequireExit(6, "no site of ring=shops stores every changed key",
		f.buildApply("v3", "--only=ring=shops", "--yes")...)
}

func TestStageNeedsNoEvidenceForAKeyThatOnlyGetsANewDeadline(t *testing.T) {
	f := startRolloutFleet(t)
	f.RequireSuccess(f.buildApply("v2", "--ttl=1h")...)
	f.RequireSuccess("put", "routes/api", "incident", "--ttl=24h")
	f.RequireExit(9, "a temporary value hides", f.buildApply("v3", "--ttl=2h", "--stages=ring=canary:0s")...)
	f.RequireSuccess(f.buildApply("v2", "--ttl=2h", "--stages=ring=canary:0s")...)
}

func TestRolloutsAndOverridesReportWhatTheSitesGot(t *testing.T) {
	f := startRolloutFleet(t)
	f.RequireExit(0, "0 added, 0 updated, 0 deleted, 0 unchanged; rollout", f.buildApply("v2",
		"--stages=ring=canary:0s", f.buildFirstCheck("unstaging", "put routes/api v1"))...)
	f.RequireSuccess("override", "put", "routes/api", "own", "--only=site=replica-1")
	f.RequireExit(9, "an override hides it at replica-1", "override", "put", "routes/api", "shared",
		"--only=percent=100", "--wait")
}

// listServingSites returns those of sites that read the value "new" for routes/a and routes/b.
func (f rolloutFleet) listServingSites(connection *client.Client, sites []string) []string {
	return slices.DeleteFunc(slices.Clone(sites), func(site string) bool {
		return slices.ContainsFunc([]string{"routes/a", "routes/b"}, func(key string) bool {
			result, err := connection.Get(f.t.Context(), key, client.WithSite(site), client.WithLinearizable())
			return err != nil || string(result.Item.Value) != "new"
		})
	})
}

// drawHidingCommand returns a command that may hide routes/a or routes/b at some sites, or show it again.
func drawHidingCommand(random *rand.Rand) string {
	choose := func(choices ...string) string { return choices[random.IntN(len(choices))] }
	key, site := choose("routes/a", "routes/b"), choose("replica-1", "replica-2", "replica-3")
	value, only := choose("new", "new", "new", "other"), choose("site="+site, "ring=canary")
	return choose("put "+key+" "+value+" --ttl=1h", "override put "+key+" "+value+" --only="+only,
		"override del "+key+" --only="+only, "site label "+site+" "+choose("ring=canary", "ring-"))
}

// The evidence resolves only some keys, and only for some sites. This reads both staged keys at every site.
func TestEvidenceAgreesWithReads(t *testing.T) {
	for name, paddingCount := range map[string]int{"small": 0, "large": 10_001} {
		t.Run(name, func(t *testing.T) {
			f, input := startRolloutFleet(t), []byte("api: v1\na: new\nb: new\n")
			for i := range paddingCount {
				input = fmt.Appendf(input, "padding-%d: new\n", i)
			}
			f.RequireSuccess("apply", "--prefix=routes/", f.WriteFile("new.yaml", string(input)), "--only=ring=canary",
				"--only=site=replica-2")
			connection, random := f.NewClient(), rand.New(rand.NewPCG(uint64(paddingCount), 0))
			fetchEvidence := func(options ...client.Option) (client.Rollout, uint64) {
				list, err := connection.ListRollouts(t.Context(), "routes/",
					append(options, client.WithLinearizable())...)
				testutil.RequireNoError(t, err)
				return list.Items[0], list.Index
			}
			rollout, sinceIndex := fetchEvidence()
			atStart, throughout, briefCount := rollout.Sites, rollout.Sites, 0
			for step := range 120 {
				command := drawHidingCommand(random)
				f.RunCommand(strings.Fields(command)...) // A refusal changes nothing, which is also a step.
				rollout, index := fetchEvidence()
				serving := f.listServingSites(connection, rollout.Sites)
				requireEqual(t, "sites after "+command, fmt.Sprint(rollout.Evidence.Sites), fmt.Sprint(serving))

				throughout = f.listServingSites(connection, throughout)
				rollout, _ = fetchEvidence(client.WithServedSince(sinceIndex))
				for _, site := range atStart {
					if slices.Contains(serving, site) && !slices.Contains(throughout, site) {
						requireEqual(t, site+" is listed after "+command,
							slices.Contains(rollout.Evidence.Sites, site), false)
						briefCount++
					}
				}
				if step%12 == 11 {
					sinceIndex, atStart, throughout = index, serving, serving
				}
			}
			if briefCount == 0 {
				t.Error("no site has lost and regained the change, expected some")
			}
		})
	}
}
