package faults

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/hulvane/epilog/internal/harness/checker"
	"github.com/hulvane/epilog/internal/harness/netem"
)

const (
	followerCount = 4
	// scopedSite is the site of follower-3 and follower-4, which has no replica.
	scopedSite = "shop"
)

// followerDelay gives a follower's links a round trip of 20 ms. BBR sizes its window by the shortest round trip
// that it has seen. With the delay of emulatedPath, the emulator's own delays on a busy machine would be several
// times that, and would throttle the stream.
const followerDelay = 10 * time.Millisecond

func (r *run) restoreFollowerLinks() {
	// The loss is that of the peers' links, and applies to each hop of a chain.
	r.setPaths(r.followers, netem.Path{Delay: followerDelay, Jitter: emulatedPath.Jitter, Loss: emulatedPath.Loss})
}

// withFollowers adds the followers of describeFollowers, which join once the load runs.
func (s Scenario) withFollowers() Scenario {
	s.hasFollowers = true
	return s
}

// describeFollowers lays out two chains. An arrow points to an upstream, and the first is preferred:
//
//	follower-2 -> follower-1 -> replica-3, replica-1
//	follower-4 -> follower-3 -> replica-2, replica-1
//	follower-4 -> follower-1
//
// The first two are full followers of the site replica-3. The others are scoped, and follower-4 has a narrower token.
// The scenarios without followers take out replica-2 and replica-3, and run their commands at replica-1.
func (r *run) describeFollowers() {
	first := r.describeFollower(r.replicas[2], r.replicas[0])
	r.describeFollower(first)
	third := r.describeFollower(r.replicas[1], r.replicas[0])
	r.describeFollower(third, first)
	if r.network != nil {
		r.restoreFollowerLinks()
	}
}

func (r *run) describeFollower(upstreams ...*node) *node {
	n := r.describeNode("follower", len(r.followers)+1)
	n.upstreams = upstreams
	var addresses []string
	for _, upstream := range upstreams {
		addresses = append(addresses, upstream.HTTP)
	}
	// Its bundle has only a configuration file. JSON is YAML too.
	directory := filepath.Join(r.getDeploymentDirectory(), "nodes", n.Name)
	config, err := json.Marshal(map[string]any{
		"name": n.Name, "upstream": addresses, "token-file": r.getTokenPath(n), "tls-ca": r.getCertificatePath(),
	})
	r.requireNoError(errors.Join(err, os.MkdirAll(directory, 0o700),
		os.WriteFile(filepath.Join(directory, filepath.Base(n.getConfigPath())), config, 0o600)))
	r.followers = append(r.followers, n)
	return n
}

// getTokenPath is outside the follower's directory, so that no disk fault reaches the token.
func (r *run) getTokenPath(n *node) string { return filepath.Join(r.Directory, n.Name+".token") }

// joinFollowers starts the followers under load, and adds their clients to the workload.
func (r *run) joinFollowers() {
	r.setSitePrefixes(r.listFirstPrefixes())
	for _, n := range r.followers {
		r.issueToken(n)
	}
	r.workload.AddEndpoints(r.installNodes(r.followers...))
	r.startNodes(r.followers...)
	r.waitForRecovery(r.followers...)
}

func (r *run) listScopedFollowers() []*node { return r.followers[2:] }

// qualifyPrefixes puts names under the workload's prefix, and adds the keys that every scope needs.
func (r *run) qualifyPrefixes(names ...string) (prefixes []string) {
	for _, name := range append(names, "marker/", probeKey) {
		prefixes = append(prefixes, r.workload.GetPrefix()+name)
	}
	return prefixes
}

// listFirstPrefixes has one key of a five-key group, so an upstream must split its transactions and prefix deletes.
func (r *run) listFirstPrefixes() []string {
	return slices.Concat(r.qualifyPrefixes("rule/", "group/0/", "group/1/2"), []string{r.workload.GetFeedPrefix()},
		r.listScopedOverlayPrefixes(2))
}

// listSecondPrefixes differs from listFirstPrefixes by a new, a wider, a narrower and a removed prefix.
func (r *run) listSecondPrefixes() []string {
	return r.qualifyPrefixes("register/", "group/", "rule/1")
}

// listTokenPrefixes returns the --read prefixes of a follower's token, or nil.
func (r *run) listTokenPrefixes(n *node) []string {
	if n != r.followers[3] {
		return nil
	}
	return append(r.qualifyPrefixes("group/", "rule/12"), r.listScopedOverlayPrefixes(1)...)
}

// setSitePrefixes creates scopedSite, or changes its scope.
func (r *run) setSitePrefixes(prefixes []string) {
	for _, n := range r.listScopedFollowers() {
		r.workload.AddScope(n.Name, intersectPrefixes(prefixes, r.listTokenPrefixes(n)))
	}
	arguments := []string{"site", "add", scopedSite, "--follower", "--region", regions[0], "--yes"}
	r.runEpilog(append(arguments, repeatFlag("--prefix", prefixes)...)...)
}

// intersectPrefixes takes nil limits for no limit.
func intersectPrefixes(prefixes, limits []string) (common []string) {
	if limits == nil {
		return prefixes
	}
	for _, prefix := range slices.Concat(prefixes, limits) {
		query := checker.Query{Prefix: prefix}
		if (checker.Scope{Prefixes: prefixes}).ContainsQuery(query) &&
			(checker.Scope{Prefixes: limits}).ContainsQuery(query) && !slices.Contains(common, prefix) {
			common = append(common, prefix)
		}
	}
	return common
}

func repeatFlag(flag string, values []string) (arguments []string) {
	for _, value := range values {
		arguments = append(arguments, flag, value)
	}
	return arguments
}

func (r *run) getFollowerSite(n *node) string {
	if slices.Contains(r.listScopedFollowers(), n) {
		return scopedSite
	}
	return r.followers[0].upstreams[0].Name
}

// issueToken writes a new join token to the follower's token file.
func (r *run) issueToken(n *node) {
	site := r.getFollowerSite(n)
	n.tokenName = fmt.Sprint(n.Name, "-", r.workload.GetTime().Milliseconds())
	r.logEvent("create the join token %s", n.tokenName)
	output, err := r.captureEpilog(append([]string{"token", "create", n.tokenName, "--join", site, "--json"},
		repeatFlag("--read", r.listTokenPrefixes(n))...)...)
	var token struct{ Secret string }
	if err := errors.Join(err, json.NewDecoder(strings.NewReader(output)).Decode(&token)); err != nil {
		r.abortRun("create the join token %s: %v: %s", n.tokenName, err, output)
	}
	r.requireNoError(os.WriteFile(r.getTokenPath(n), []byte(token.Secret), 0o600))
}

// findCurrentUpstream returns the node whose stream the follower n receives.
func (r *run) findCurrentUpstream(n *node) *node {
	var offset int
	r.waitUntil(recoveryTimeout, n.Name+" has an upstream", func() bool {
		parents := r.getStatus(n).Parents
		offset = slices.IndexFunc(n.upstreams, func(upstream *node) bool {
			return len(parents) > 0 && parents[0].Name == upstream.Name
		})
		return offset >= 0
	})
	return n.upstreams[offset]
}

// listChainHeads returns the followers whose upstreams are replicas.
func (r *run) listChainHeads() []*node { return []*node{r.followers[0], r.followers[2]} }

// listChainTails returns the followers whose upstreams are followers.
func (r *run) listChainTails() []*node { return excludeNodes(r.followers, r.listChainHeads()...) }

func listPreferredUpstreams(followers []*node) (upstreams []*node) {
	for _, n := range followers {
		upstreams = append(upstreams, n.upstreams[0])
	}
	return upstreams
}

// waitForPreferredUpstreams makes sure that the next fault of an upstream hits a stream.
func (r *run) waitForPreferredUpstreams(followers ...*node) {
	for _, n := range followers {
		expected := []struct{ Name string }{{n.upstreams[0].Name}}
		r.waitUntil(recoveryTimeout, n.Name+" follows "+expected[0].Name, func() bool {
			return slices.Equal(r.getStatus(n).Parents, expected)
		})
	}
}
